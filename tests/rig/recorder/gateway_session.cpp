#include "gateway_session.h"

#include <fmt/core.h>

#include <set>
#include <thread>

#include "../text.h"

namespace rig {
namespace {

using namespace std::chrono_literals;
using larch::Status;

// No wait can be cancelled, and OMI never waits.
std::string nearest_timeout(const std::string& protocol, const std::string& timeout,
                            larch::Timeout cancel_after) {
  if (protocol == "omi") return "0";
  return timeout == "ever" && cancel_after <= 1s ? "1000" : timeout;
}

// Only the library has these.
std::string nearest_call_out(const std::string& text, larch::Timeout cancel_after) {
  const Words words = split(text);
  const std::string& verb = words[0];
  if (text.starts_with("atomic"))
    return text.find(";piece") == std::string::npos && text.find(";extract") == std::string::npos ? text : "";
  if (verb == "walk") return fmt::format("walk {} on subtree 1", words[1]);
  if ((verb != "lock" && verb != "unlock") || words[1] != "shared") return verb == "merge" ? text : "";
  const std::string call = fmt::format("{} shared {}", verb, split(words[2], ',')[0]);
  return verb == "lock" ? call + " " + nearest_timeout("gtm", words[3], cancel_after) : call;
}

// Empty if there is none.
std::string nearest_call(const std::string& protocol, const std::string& text, larch::Timeout cancel_after) {
  if (std::string call = nearest_call_out(text, cancel_after); protocol == "gtm" && !call.empty())
    return call;
  const bool mumps = protocol != "omi";
  static const std::set<std::string> in_both{"get",  "data", "order",      "set",
                                             "incr", "kill", "unlock_all", "close"};
  const Words words = split(text);
  const std::string& verb = words[0];
  if (verb == "lock" || verb == "unlock") {
    const std::string call = fmt::format("{} exclusive {}", verb, mumps ? words[2] : split(words[2], ',')[0]);
    return verb == "lock" ? call + " " + nearest_timeout(protocol, words[3], cancel_after) : call;
  }
  if (verb == "query") return fmt::format("next {} {}", words[1], mumps ? "on" : words[2]);
  const bool its_own = mumps ? verb == "zkill" : verb == "piece" || verb == "extract";
  return its_own || in_both.contains(verb) ? text : "";
}

}  // namespace

GatewaySession::GatewaySession(const std::string& command, Record& record, std::string tag)
    : RecordedSession(record, std::move(tag)),
      relay_(command),
      protocol_(relay_.read_line().value_or("")),
      connected_(protocol_ == "gtm" || protocol_ == "omi") {
  if (connected_) {
    record_.add(began_, number_, "through " + protocol_);
  } else {
    std::this_thread::sleep_for(200ms);
  }
}

std::vector<Outcome> GatewaySession::run_together(const std::vector<Step>& steps,
                                                  larch::Timeout cancel_after) {
  std::vector<Outcome> outcomes;
  for (const Step& step : steps) {
    const std::string text = nearest_call(protocol_, step.text, cancel_after);
    if (!connected_) break;
    outcomes.push_back(text.empty() ? Outcome{} : call({step.cell, text}));
    if (!outcomes.back().ok() && text.starts_with("lock")) break;
  }
  outcomes.resize(steps.size(), {Status::aborted});
  return outcomes;
}

Outcome GatewaySession::call(const Step& step) {
  const int64_t number = record_call(step);
  record_.flush();
  const bool interrupted = protocol_ == "gtm" && number % 8 == 0;
  const auto interrupt_after = interrupted ? std::optional(number % 3 * 1ms) : std::nullopt;
  std::string reply =
      relay_
          .ask(fmt::format("{}{} {} {}", tag_, step.cell.kind, step.cell.number, step.text), interrupt_after)
          .value_or("relay_died");
  if (reply.starts_with("ok ")) reply = "ok " + abridged(reply.substr(3));
  record_answer(number, reply);
  const Words words = split(reply);
  const std::string& status = words.at(0);
  static const std::set<std::string> harmless{"ok",    "lock_timeout", "deadlock", "condition_failed",
                                              "limit", "view_lost"};
  if (status == "expired") {
    expired_ = true;
  } else if (step.text == "close" || !harmless.contains(status)) {
    abandon();
  }
  return {status == "ok" ? Status::ok : Status::aborted, words.size() > 1 ? words[1] : ""};
}

void GatewaySession::abandon() {
  note("abandon");
  record_.flush();
  relay_.kill();
  connected_ = false;
}

}  // namespace rig
