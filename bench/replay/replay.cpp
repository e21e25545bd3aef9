// Plays a leader's recorded requests and reads straight to another leader, as many renamed copies at once.
// Each copy is one session that sends its requests in the recorded log's order, so that its guesses hold.
// replay RECORD ADDRESS AUTHORITY IDENTITY COPIES THREADS ACTIONS_RECORDED [fills] [claims]

#include <fmt/core.h>

#include <atomic>
#include <barrier>
#include <cstring>
#include <fstream>
#include <random>
#include <sstream>
#include <thread>

#include "base/codec.h"
#include "base/overloaded.h"
#include "fill/pointers.h"
#include "net/network.h"

namespace larch {
namespace {

constexpr std::string_view kMark = "Qq7x";
bool with_fills = false, with_claims = false;

void rename(std::string& key) {
  if (key.size() > 1) key.insert(key[0] == kLocalLockMark ? 2 : 1, kMark);
}
void rename(Key& key) { rename(key.bytes); }
void rename(Span& span) { rename(span.begin), rename(span.end); }
void rename(Condition& test) {
  rename(test.key);
  if (test.test > Test::data_gives && test.value.front() != 0) rename(test.value);
}
void rename(Update& update) {
  std::visit([](auto& each) { rename(each.key); }, update);
}
void rename(Forecast& each) { rename(each.key); }
void rename(ClaimedLock& each) { rename(each.name); }
void rename(LockStep& step);
void rename(Read& read);
template <class T>
void rename(std::vector<T>& all) {
  for (T& each : all) rename(each);
}
void rename(LockStep& step) {
  std::visit(Overloaded{[](UnlockAll&) {}, [](BriefLock& brief) { rename(brief.lock.names); },
                        [](auto& call) { rename(call.names); }},
             step);
}
void rename(Read& read) {
  std::visit(Overloaded{[](Page& page) { rename(page.root), rename(page.after); }, [](Guess&) {},
                        [](Claim& claim) {
                          rename(claim.reads), rename(claim.writes), rename(claim.locks);
                          rename(claim.forecasts), rename(claim.unwritten);
                          claim.place = {};
                          ReadList list;
                          for (Read& each : ReadList::unpack(claim.questions, 4096))
                            rename(each), list.add(each);
                          claim.questions = list.packed();
                        },
                        [](auto& each) { rename(each.key); }},
             read);
}

struct Step {
  std::string bytes;
  std::vector<size_t> marks;
  std::vector<size_t> dates;  // In the packed reads.
  enum { request, claim, fill } kind = request;
};

std::optional<Step> step_of(wire::Message message) {
  Step step;
  if (auto* request = std::get_if<wire::Request>(&message)) {
    const auto updates = updates_of(request->command);
    if (!updates.empty() && key_of(updates.front()).name() == "ZHRESULT" &&
        key_of(updates.back()).name() == "ZHRESULT")
      return {};  // The mix never reads this large file.
    if (request->frees) rename(*request->frees);
    if (auto* commit = std::get_if<Commit>(&request->command)) {
      if (commit->parts > 0) return {};
      rename(commit->conditions), rename(commit->guesses), rename(commit->updates), rename(commit->locks);
      commit->still_busy = {};
      commit->rights = {};
      auto reads = commit->reads.unpack();
      std::array<std::string, 2> packed;
      for (DatedSpans* kind : {&reads.keys, &reads.occupied}) rename(kind->spans);
      for (uint64_t date : {1, 0}) {
        for (DatedSpans* kind : {&reads.keys, &reads.occupied})
          kind->as_of.assign(kind->spans.size(), {date});
        packed[date] = (commit->reads = ReadSpans::pack({1}, reads)).packed;
      }
      for (size_t at = packed[0].size(); at-- > 0;) {
        if (packed[0][at] != packed[1][at]) step.dates.push_back(at);
      }
    } else if (auto* group = std::get_if<Atomic>(&request->command)) {
      rename(group->conditions), rename(group->updates);
    } else if (auto* update = std::get_if<Update>(&request->command)) {
      rename(*update);
    } else if (auto* merge = std::get_if<Merge>(&request->command)) {
      rename(merge->source), rename(merge->destination);
    } else if (auto* lock = std::get_if<Lock>(&request->command)) {
      rename(lock->names);
    } else if (auto* unlock = std::get_if<Unlock>(&request->command)) {
      rename(unlock->names);
    } else {
      return {};
    }
  } else {
    auto& reads = std::get<wire::Reads>(message);
    step.kind = std::holds_alternative<Claim>(reads.reads.front()) ? Step::claim : Step::fill;
    if (!(step.kind == Step::claim ? with_claims : with_fills)) return {};
    rename(reads.reads);
    reads.for_lock = {};
    if (reads.fill) rename(reads.fill->bounds), rename(reads.fill->position);
    if (reads.fill && !reads.fill->pursuit.empty()) {
      auto pursuit = codec::decode<fill::Pursuit>(reads.fill->pursuit);
      rename(pursuit.root);
      for (auto& lead : pursuit.leads) rename(lead.record);
      for (auto& rule : pursuit.rules) rename(rule.parts.front()), rename(rule.file);
      reads.fill->pursuit = codec::encode(pursuit);
    }
  }
  step.bytes = wire::encode(message);
  for (size_t at = 0; (at = step.bytes.find(kMark, at)) != std::string::npos; ++at) step.marks.push_back(at);
  return step;
}

std::vector<Step> steps;
size_t first_measured = 0;
std::atomic<uint64_t> played, refused, requests;

class Player final : public wire::Endpoint {
 public:
  Player(char** argv, size_t first, size_t count)
      : network_(loop_, {.tls = std::make_shared<net::Tls>(net::TlsFiles{argv[3], argv[4]})}),
        copies_(count) {
    for (Copy& copy : copies_) copy.name = fmt::format("a{:03}", first++);
    network_.serve(*this);
    link_ = network_.dial(argv[2]);
  }
  void play_to(size_t end) {
    end_ = end;
    busy_ = copies_.size();
    for (Copy& copy : copies_) {
      if (copy.session.id) go_on(copy);
    }
    loop_.run();
  }
  void on_open(Instant, wire::ConnectionId, wire::Role) override { send(wire::Attach{{random_() >> 1}}); }
  void on_close(Instant, wire::ConnectionId, const std::string& why) override {
    throw std::runtime_error(why);
  }
  Instant poll(Instant now) override {
    if (now < next_ping_ || !copies_.back().session.id) return next_ping_ > now ? next_ping_ : kNever;
    wire::Ping ping;
    for (Copy& copy : copies_) ping.sessions.push_back(copy.session);
    send(ping);
    return next_ping_ = now + 1s;
  }
  void on_message(Instant, wire::ConnectionId, wire::Message&& message) override {
    if (std::holds_alternative<wire::Attached>(message)) {
      for (uint64_t at = 0; at < copies_.size(); ++at)
        send(wire::Open{{at}, random_(), copies_[at].session.secret = random_()});
    } else if (auto* opened = std::get_if<wire::Opened>(&message)) {
      copies_[opened->route.value].session.id = opened->session;
      go_on(copies_[opened->route.value]);
    } else if (auto* reply = std::get_if<wire::Reply>(&message)) {
      Copy& copy = copies_[reply->route.value];
      if (reply->result.status == Status::retry) throw std::runtime_error("retry");
      if (!reply->result.ok() && ++refused < 4) fmt::print("{}\n", reply->result.value.value_or(""));
      ++requests;
      logged_ = reply->logged;
      go_on(copy);
    } else if (auto* answers = std::get_if<wire::Answers>(&message)) {
      if (const auto& fill = answers->fill; fill && fill->id) {
        wire::Release release;
        for (size_t at = 0; at <= fill->cuts.size() + fill->records.size(); ++at)
          release.ranges.push_back(fill->id + at);
        send(release);
      }
      if (answers->tag) go_on(copies_[answers->route.value]);
    } else if (auto* recall = std::get_if<wire::Recall>(&message); recall && recall->tag) {
      send(wire::Recalled{recall->tag});
    }
  }

 private:
  struct Copy {
    std::string name;
    wire::Credentials session;
    RequestNumber number;
    size_t next = 0;
  };
  void send(wire::Message message) { network_.give(link_, std::move(message)); }
  void go_on(Copy& copy) {
    const wire::Route route{static_cast<uint64_t>(&copy - copies_.data())};
    while (copy.next < end_) {
      const Step& step = steps[copy.next++];
      ++played;
      bytes_ = step.bytes;
      for (const size_t at : step.marks) std::memcpy(&bytes_[at], copy.name.data(), kMark.size());
      wire::Message message = wire::decode(bytes_);
      if (auto* reads = std::get_if<wire::Reads>(&message)) {
        reads->route = route, reads->session = copy.session, reads->tag = {step.kind == Step::claim};
        send(std::move(message));
        if (step.kind == Step::claim) return;
        continue;
      }
      auto& request = std::get<wire::Request>(message);
      request.route = route, request.session = copy.session, request.confirmed = copy.number;
      request.number = ++copy.number;
      if (auto* commit = std::get_if<Commit>(&request.command)) {
        for (const size_t at : step.dates)
          commit->reads.packed.replace(at, 1, codec::encode(static_cast<int64_t>(logged_.input.value)));
        if (!commit->reads.empty()) commit->reads.term = logged_.term;
        if (commit->deadline.value) commit->deadline.value = {logged_.term, Duration::max() / 2};
      }
      return send(std::move(message));
    }
    if (--busy_ == 0) loop_.stop();
  }

  net::Loop loop_;
  net::Network network_;
  wire::ConnectionId link_;
  std::vector<Copy> copies_;
  std::mt19937_64 random_{std::random_device()()};
  std::string bytes_;
  LogPoint logged_;
  size_t end_ = 0, busy_ = 0;
  Instant next_ping_;
};

}  // namespace
}  // namespace larch

int main(int argc, char** argv) {
  using namespace larch;
  for (int at = 8; at < argc; ++at) (argv[at][0] == 'f' ? with_fills : with_claims) = true;
  const std::string record = (std::stringstream() << std::ifstream(argv[1]).rdbuf()).str();
  size_t commits = 0, read_bytes = 0, proof_bytes = 0, updates = 0, deadlines = 0, guesses = 0;
  for (std::string_view rest = record; auto message = wire::take_frame(rest);) {
    auto* request = std::get_if<wire::Request>(&*message);
    if (auto* commit = request ? std::get_if<Commit>(&request->command) : nullptr;
        commit && commit->is_of_run) {
      if (first_measured == 0) first_measured = steps.size();
      ++commits, read_bytes += commit->reads.packed.size(), proof_bytes += commit->proof.list().size();
      updates += commit->updates.size(), deadlines += bool(commit->deadline.value),
          guesses += commit->guesses.size();
    }
    if (auto step = step_of(*std::move(message))) steps.push_back(*std::move(step));
  }
  fmt::print(stderr,
             "{} commits, {} with deadlines: {} B of reads, {} of proof, {} updates, {:.1f} guesses\n",
             commits, deadlines, read_bytes / commits, proof_bytes / commits, updates / commits,
             1.0 * guesses / commits);
  const size_t copies = std::stoul(argv[5]), threads = std::stoul(argv[6]);
  const size_t warm = first_measured + (steps.size() - first_measured) / 5;
  Instant began;
  std::barrier meet(threads, [&]() noexcept {
    if (began != Instant{}) {
      fmt::print("done {:.0f} {:.3f} {} {}\n", std::stod(argv[7]) * copies * 0.8,
                 seconds_in(BootClock::now() - began), requests.load(), refused.load());
    } else {
      fmt::print("measuring\n");
    }
    std::fflush(stdout);
    began = BootClock::now();
  });
  std::vector<std::jthread> players;
  for (size_t at = 0; at < threads; ++at) {
    players.emplace_back([&, at] {
      Player player(argv, at * (copies / threads), copies / threads);
      for (const size_t end : {warm, steps.size()}) player.play_to(end), meet.arrive_and_wait();
    });
  }
}
