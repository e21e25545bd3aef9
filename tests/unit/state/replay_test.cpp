#include <set>

#include "driver.h"
#include "state/views/verify_marks.h"

namespace larch::state {
namespace {

constexpr size_t kEntries = 600;

Options with_small_tables(Options options) {
  options.max_ended_sessions = 3;
  options.keep_closed = 2s;
  options.max_abandoned_locks = 4;
  options.max_views = options.max_views_before_format_4 = 4;
  options.entry_output_for_writes = 40;
  options.entry_output_for_views = 10;
  options.lock_work_per_entry = 4;
  options.least_work_on_waits = 1;
  options.short_search = 0;
  options.search_step_cost = 20ms;
  options.max_view_age = 5s;
  return options;
}

std::string answers_in(const Outcome& outcome) {
  std::string bytes;
  for (const Outgoing& outgoing : outcome.outgoing) {
    bytes += codec::encode(outgoing.attachment) + wire::encode(outgoing.message);
  }
  return bytes;
}

std::string summary_of(const Outcome& outcome) {
  const Counts& counts = outcome.counts;
  return codec::encode(outcome.next_timeout) + codec::encode(outcome.merging) +
         codec::encode(counts.oldest_lock) +
         codec::encode(std::vector{counts.sessions, counts.locks, counts.waits, counts.views, counts.expiries,
                                   outcome.last_fence.value, uint64_t{outcome.format}});
}

struct Logged {
  Entry entry;
  std::string answers;
  std::string summary;
  std::string digest;  // If the entry holds a mark, whose token is its position.
};

// Clients that repeat themselves, skip ahead, cancel and fall silent, against a machine that never restarts.
class Recording {
 public:
  explicit Recording(uint64_t seed) : dice_(seed), driver_(never_folding()) {
    while (log.size() < kEntries) add_entry();
    // Every lease ends, and so every wait.
    count_replies(driver_.apply({}));
    for (Duration passed{}; passed < kSessionLease; passed += kMaxTick)
      count_replies(driver_.apply({}, kMaxTick));
    EXPECT_TRUE(unanswered_.empty());
  }

  std::vector<Logged> log;

 private:
  static Options never_folding() {
    Options options = with_small_tables(shrunken());
    options.fold_after_records = Options{}.fold_after_records;
    return options;
  }

  void add_entry() {
    Entry entry{ClusterTime(dice_.below(3) * 125'000)};
    entry.starts_term = dice_.one_in(15);
    if (dice_.one_in(100)) entry.inputs.push_back({kAttachment, RaiseFormat{kNewestFormat}});
    for (const Ruling& ruling : driver_.outcome().rulings) entry.inputs.push_back({{}, ruling});
    while (!dice_.one_in(5)) entry.inputs.push_back(random_input());
    const bool marked = dice_.one_in(10);
    if (marked) entry.inputs.push_back({kAttachment, MarkForVerify{{log.size()}}});
    const Outcome& outcome = driver_.apply_entry(entry);
    count_replies(outcome);
    for (const OpenSession& opened : outcome.opened) clients_[opened.id] = {{opened.id, 1}};
    while (clients_.size() > 10) clients_.erase(clients_.begin());
    log.push_back({entry, answers_in(outcome), summary_of(outcome),
                   marked ? driver_.machine().take_digest_job({log.size()})() : ""});
  }

  void count_replies(const Outcome& outcome) {
    for (const Outgoing& outgoing : outcome.outgoing) {
      const auto* reply = std::get_if<wire::Reply>(&outgoing.message);
      if (reply == nullptr) continue;
      EXPECT_EQ(unanswered_.erase({outgoing.attachment, reply->route}), 1U);
      const auto client = clients_.find(reply->session);
      if (client != clients_.end() && reply->result.status != Status::retry) {
        client->second.answered = std::max(client->second.answered, reply->number);
      }
    }
  }

  Input random_input() {
    const AttachmentId attachment{1 + dice_.below(3)};
    if (clients_.empty() || dice_.one_in(50)) return {attachment, wire::Open{{}, dice_.below(100), 1, {}}};
    const Client& client = dice_.pick(clients_).second;
    if (dice_.one_in(300)) return {attachment, EndSession{client.id()}};
    if (dice_.one_in(10)) return {attachment, wire::Ping{{}, {1}, {client.credentials}}};
    if (dice_.one_in(20)) return {attachment, wire::Cancel{client.credentials, client.answered + 1}};
    if (dice_.one_in(10)) return {attachment, MergeStep{}};
    wire::Request request = client.request(random_command(), dice_.one_in(5) ? dice_.below(3) : 1);
    request.confirmed = {dice_.below(client.answered.value + 1)};
    request.route = ++last_route_;
    unanswered_.emplace(attachment, request.route);
    if (frees_locks(request.command) && dice_.one_in(2))
      return {attachment, Fenced{std::move(request), driver_.outcome().last_fence + 1 + dice_.below(5)}};
    if (dice_.one_in(2)) return {attachment, Advised{std::move(request), {.is_short_of_space = true}}};
    return {attachment, std::move(request)};
  }

  Command random_command() {
    if (dice_.one_in(150)) return CloseSession{};
    if (dice_.one_in(20)) return OpenView{};
    if (dice_.one_in(20)) return CloseView{{dice_.below(20)}};
    if (dice_.one_in(10)) return UnlockAll{};
    if (dice_.one_in(8)) return undo(random_lock(dice_));
    if (dice_.one_in(4)) return within(600ms, exclusive(Key::of("Hot")));  // So that there are heirs.
    return dice_.one_in(2) ? random_lock(dice_) : random_write(dice_);
  }

  Dice dice_;
  Driver driver_;
  std::map<SessionId, Client> clients_;
  wire::Route last_route_;
  std::set<std::pair<AttachmentId, wire::Route>> unanswered_;
};

void replay(const std::vector<Logged>& log, Dice& dice) {
  const Options options = with_small_tables(shrunken());
  MemoryStore store;
  std::optional<Machine> machine(std::in_place, store, options);
  for (size_t next = 0; next < log.size();) {
    std::string expected;
    do {
      for (const Touch& touch : touches_of(log[next].entry)) machine->warm(touch);
      machine->apply(Entry(log[next].entry), {Index{next + 1}});
      machine->check_invariants();
      expected += log[next].answers;
      if (const auto job = machine->take_digest_job({next}); job || !log[next].digest.empty()) {
        ASSERT_EQ(job(), log[next].digest) << "entry " << next;
      }
      if (dice.one_in(8)) store.start_flush();
    } while (++next < log.size() && !dice.one_in(3));

    if (dice.one_in(12)) {
      store.crash();
      machine.emplace(store, options);
      next = store.bookmark().index.value;
      continue;
    }
    const Outcome outcome = machine->commit();
    ASSERT_EQ(answers_in(outcome), expected) << "before entry " << next;
    ASSERT_EQ(summary_of(outcome), log[next - 1].summary) << "before entry " << next;
  }
}

TEST(Replay, EachRequestGetsOneReplyWhichNeitherGroupingNorCrashesChange) {
  for (uint64_t seed = 1; seed <= 25; ++seed) {
    Dice dice(seed);
    replay(Recording(seed).log, dice);
    ASSERT_FALSE(HasFailure()) << "seed " << seed;
  }
}

TEST(Digest, ItChangesWithANodeOrALock) {
  std::set<std::string> digests;
  const Key key = Key::of("A");
  for (const Command& command :
       std::vector<Command>{UnlockAll{}, Set{key, "1"}, Set{key, "2"}, exclusive(key), shared(key)}) {
    Driver driver;
    Client client = driver.open();
    driver.call(client, command);
    EXPECT_TRUE(digests.insert(digest_of(driver.memory())).second);
  }
}

}  // namespace
}  // namespace larch::state
