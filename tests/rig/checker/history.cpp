#include "history.h"

#include <fmt/core.h>

#include <algorithm>
#include <ctime>
#include <fstream>
#include <stdexcept>

#include "../text.h"

namespace rig {
namespace {

constexpr Time kMissedBeats = kSecond / 4;

void add_event(Session& session, Time time, const Words& words) {
  const std::string& event = words.at(2);
  if (event == ">") {
    Call call{.session = &session,
              .number = session.calls.size(),
              .cell = words.at(3),
              .text = words.at(4),
              .start = time};
    for (size_t i = 5; i < words.size(); ++i) call.text += " " + words[i];
    if (call.is("close")) session.closing = std::min(session.closing, time);
    session.calls.push_back(std::move(call));
  } else if (event == "<") {
    Call& call = session.calls.at(std::stoul(words.at(3)));
    call.status = call.answered == kForever ? words.at(4) : "answered_twice";
    call.answer = words.size() > 5 ? words[5] : "";
    call.answered = time;
    // A gateway may answer an unlock by itself.
    const bool vouches = call.carried_out() && (session.gateway.empty() || !call.unlocks());
    if (vouches) session.first_live = std::min(session.first_live, time);
    if (vouches) session.last_live = std::max(session.last_live, call.start);
    // A closed or abandoned session is refused in the same words.
    if (call.status == "expired" && call.start < std::min(session.abandoned, session.closing)) {
      session.told_expired = std::min(session.told_expired, time);
    }
  } else if (event == "refused") {
    session.calls.at(std::stoul(words.at(3))).status = "unavailable";
  } else if (event == "live") {
    session.last_live = std::max(session.last_live, time);
  } else if (event == "expired") {
    if (time < session.closing) session.told_expired = std::min(session.told_expired, time);
  } else if (event == "through") {
    session.gateway = words.at(3);
    session.connected = time;
  } else if (event == "abandon") {
    session.abandoned = time;
  } else {
    throw std::runtime_error("no such event");
  }
}

void settle_ends(Session& session) {
  Time next_success = kForever;
  for (auto call = session.calls.rbegin(); call != session.calls.rend(); ++call) {
    call->end = call->unknown() ? next_success : call->answered;
    if (call->carried_out()) next_success = call->answered;
  }
}

}  // namespace

std::string Call::describe() const {
  const auto shown = [](Time time) {
    return time == kForever ? "never" : fmt::format("{}.{:06}", time / kSecond, time % kSecond);
  };
  return fmt::format("{} to {}  {} call {}: {} {} -> {} {}", shown(start), shown(answered), session->name,
                     number, cell, text, status, answer);
}

void History::load_terms(std::istream& log) {
  for (std::string line; std::getline(log, line);) {
    if (line.find(" info: leading term ") == std::string::npos) continue;
    std::tm local{.tm_isdst = -1};
    const char* fraction = strptime(line.c_str(), "%F %T", &local);
    if (fraction == nullptr) throw std::runtime_error("no time in the line: " + line);
    new_terms.push_back(std::mktime(&local) * kSecond + static_cast<Time>(std::stod(fraction) * kSecond));
  }
  std::sort(new_terms.begin(), new_terms.end());
}

void History::load(const std::string& path) {
  std::ifstream file(path);
  if (!file) throw std::runtime_error("cannot read " + path);
  if (path.ends_with(".log")) return load_terms(file);
  Process& process = processes.emplace_back(Process{.file = path});
  std::map<std::string, Session*> own;
  Time boot = 0;
  Time last_beat = kForever;
  size_t line_number = 1;
  for (std::string line; std::getline(file, line) && !file.eof(); ++line_number) try {
      const Words words = split(line);
      if (words.at(0) == "clock") {
        const std::pair<int, Time> clock(clocks_.size(), std::stoll(words.at(2)));
        std::tie(process.clock, boot) = clocks_.try_emplace(words[1], clock).first->second;
        if (!ahead.empty()) boot -= ahead.at(process.clock);
      } else if (words[0] == "agents") {
        process.agents = split(words.at(1), ',');
      } else if (words[0] == "fault") {
        faults.push_back({{static_cast<Time>(std::stod(words.at(1)) * kSecond),
                           static_cast<Time>(std::stod(words.at(2)) * kSecond)},
                          words.at(3),
                          words.size() > 4 ? words[4] : ""});
      } else {
        const Time time = boot + std::stoll(words[0]);
        process.last_seen = std::max(process.last_seen, time);
        if (words.at(2) == "beat") {
          if (time - last_beat > kMissedBeats) process.pauses.push_back({last_beat, time});
          last_beat = time;
        } else if (words[2] == "reopens") {
          process.reopens = true;
        } else if (words[2] == "copy") {
          ++reads_of_copies;
        } else if (words[2] == "deferred") {
          ++deferred_calls;
        } else {
          Session*& session = own[words[1]];
          if (session == nullptr)
            session = &sessions.emplace_back(Session{&process, process.file + ":" + words[1]});
          add_event(*session, time, words);
        }
      }
    } catch (const std::exception& error) {
      throw std::runtime_error(fmt::format("{}, line {}: {}", path, line_number, error.what()));
    }
  for (const auto& [number, session] : own) settle_ends(*session);
}

}  // namespace rig
