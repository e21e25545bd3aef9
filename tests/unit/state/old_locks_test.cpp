#include <fmt/core.h>
#include <gtest/gtest.h>
#include <xxhash.h>

#include <map>
#include <random>
#include <set>

#include "state/frozen/locks/lock_index.h"
#include "state/locks/lock_rows.h"
#include "state/machine.h"
#include "state/merges/merged_reader.h"
#include "support/memory_store.h"

namespace larch::state {
namespace {

// As `larch verify` had it in release 0.7.0.
std::string old_digest_of(Reader& store) {
  Nodes all;
  const Rows rows(store);
  for (const auto& [key, value] : rows.all()) all.add({key, false, value});
  for (const Span& span : {all_marks(), all_hidden(), Span::subtree({})}) {
    const auto cursor = store.cursor(span);
    for (bool found = cursor->seek(span.begin); found; found = cursor->next())
      all.add({cursor->key(), true, cursor->value()});
  }
  const XXH128_hash_t sum = XXH3_128bits(all.packed.data(), all.packed.size());
  return fmt::format("{:016x}{:016x}", sum.high64, sum.low64);
}

// Random lock calls in an older format, with every ration so small that it matters. The digests below are
// those of release 0.7.0, so this must not change, and uses nothing that other tests might.
class OldLog {
 public:
  OldLog(uint64_t seed, uint32_t format) : random_(seed) {
    options_.max_locks = 150;
    options_.max_names_in_long_waits = 12;
    options_.max_names_passed = 2;
    options_.max_abandoned_locks = 20;
    options_.marks_erased_at_once = 1;
    options_.freeing_per_entry = 3;
    options_.freeing_per_call = 1;
    options_.short_search = 4;
    options_.search_step_cost = 2ms;
    restart();
    apply({.inputs = {{{}, RaiseFormat{format}}}});
  }

  void step() {
    Entry entry{ClusterTime(below(3) * 100'000)};
    entry.starts_term = below(30) == 0;
    if (below(4) == 0) entry.inputs.push_back({{1}, wire::Open{{}, random_(), 1, {}}});
    for (uint64_t left = used_.empty() ? 0 : below(5); left > 0; --left) {
      const auto& [id, used] = *std::next(used_.begin(), static_cast<ptrdiff_t>(below(used_.size())));
      if (below(12) == 0) {
        entry.inputs.push_back({{1}, wire::Cancel{{id, 1}, used + 1}});
      } else {
        entry.inputs.push_back({{below(20)}, wire::Request{{}, {id, 1}, used + 1, used, command()}});
      }
    }
    apply(std::move(entry));
    if (below(25) == 0) restart();
  }
  Outcome apply(Entry entry) {
    machine_->apply(std::move(entry), {++index_});
    Outcome outcome = machine_->commit();
    for (const Outgoing& outgoing : outcome.outgoing) {
      const auto* reply = std::get_if<wire::Reply>(&outgoing.message);
      if (reply == nullptr) continue;
      const Result& result = reply->result;
      answers_ += codec::encode(std::vector{reply->session.value, reply->number.value, result.number,
                                            static_cast<uint64_t>(result.status), result.flag ? 1UL : 0UL});
    }
    used_.clear();
    for (const OpenSession& open : machine_->open_sessions()) used_[open.id] = open.used;
    return outcome;
  }
  void restart() { machine_.emplace(store_, options_); }
  Machine& machine() { return *machine_; }
  MemoryStore& store() { return store_; }
  std::string transcript() { return answers_ + old_digest_of(store_); }

 private:
  uint64_t below(uint64_t bound) { return random_() % bound; }
  Key name() {
    Key key = Key::of(below(2) == 0 ? "A" : "B");
    for (uint64_t depth = below(15) == 0 ? 0 : 1 + below(2); depth > 0; --depth) key.append(below(4));
    return key;
  }
  Lock lock() {
    Lock lock{{name()}, below(2) == 0 ? LockMode::shared : LockMode::exclusive};
    while (below(4) == 0) lock.names.push_back(name());
    if (below(8) == 0) {
      for (uint64_t child = 0; child < 20; ++child) lock.names.push_back(lock.names.front().child(child));
    }
    if (below(2) == 0) lock.timeout = std::chrono::milliseconds(below(4) * 400);
    return lock;
  }
  Command command() {
    switch (below(40)) {
      case 0:
        return CloseSession{};
      case 1:
        return PassOnWarning{};
      case 2:
        return RestoreWarning{{name()}};
      case 3:
        return Batch{.locks = {lock()}};
      case 4:
      case 5:
      case 6:
      case 7:
        return UnlockAll{};
      default:
        Lock chosen = lock();
        return below(5) == 0 ? Command(Unlock{chosen.names, chosen.mode}) : Command(chosen);
    }
  }

  std::mt19937_64 random_;
  Options options_;
  MemoryStore store_;
  std::optional<Machine> machine_;
  Index index_;
  std::map<SessionId, RequestNumber> used_;
  std::string answers_;
};

TEST(OldLocks, EntriesOfEachFormatReplayAsInRelease070) {
  const std::map<uint32_t, uint64_t> digests{{1, 1676510868782185139U},
                                             {2, 11476913950478303176U},
                                             {4, 10414792385313304601U},
                                             {5, 12414507882734890071U}};
  for (const auto& [format, digest] : digests) {
    std::string all;
    for (uint64_t seed = 1; seed <= 10; ++seed) {
      OldLog log(seed, format);
      for (int step = 0; step < 1000; ++step) log.step();
      all += log.transcript();
    }
    EXPECT_EQ(XXH3_64bits(all.data(), all.size()), digest) << "format " << format;
  }
}

using Listing = std::multiset<std::tuple<SessionId, Key, LockMode, uint32_t>>;

struct OldKey {
  SessionId session;
  LockMode mode = LockMode::exclusive;
  Key name;
  LARCH_FIELDS(session, mode, name)
};

// What the rows of an older format say is held, and awaited with a count of zero.
Listing listing_in_rows(MemoryStore& store) {
  const Rows rows(store);
  std::set<SessionId> freed;
  rows.for_each<SessionId, Freeing>(Table::freed_holders,
                                    [&](SessionId id, Freeing /*why*/) { freed.insert(id); });
  Listing listing;
  rows.for_each<OldKey, old::Hold>(Table::old_holds, [&](const OldKey& key, const old::Hold& hold) {
    if (!freed.contains(key.session)) listing.emplace(key.session, key.name, key.mode, hold.count);
  });
  rows.for_each<SessionId, old::Wait>(Table::old_waits, [&](SessionId id, const old::Wait& wait) {
    for (const Key& name : std::set(wait.names.begin(), wait.names.end()))
      listing.emplace(id, name, wait.mode, 0);
  });
  return listing;
}

Listing listing_of(const Machine& machine, const std::set<SessionId>& but_for) {
  Listing listing;
  for (const LockInfo& lock : machine.locks({}).locks) {
    if (!but_for.contains(lock.session)) listing.emplace(lock.session, lock.name, lock.mode, lock.count);
  }
  return listing;
}

TEST(OldLocks, TheirHoldsAndWaitsAreHandedOverAndNoOldRowIsLeft) {
  size_t handed_over = 0;
  for (uint64_t seed = 1; seed <= 100; ++seed) {
    OldLog log(seed, 1 + seed % kFormat5);
    for (int step = 0; step < 150; ++step) log.step();
    Listing before = listing_in_rows(log.store());
    const Outcome outcome = log.apply({.inputs = {{{}, RaiseFormat{kFormat6}}}});
    std::set<SessionId> answered(outcome.ended.begin(),
                                 outcome.ended.end());  // Today's rules let a few go on.
    for (const Outgoing& each : outcome.outgoing)
      answered.insert(std::get<wire::Reply>(each.message).session);
    std::erase_if(before, [&](const auto& row) { return answered.contains(std::get<SessionId>(row)); });
    handed_over += before.size();
    ASSERT_EQ(listing_of(log.machine(), answered), before) << seed;
    log.machine().check_invariants();
    log.restart();
    ASSERT_EQ(listing_of(log.machine(), answered), before) << seed;
    const Rows rows(log.store());
    for (const auto& [key, value] : rows.all())
      ASSERT_EQ(std::string_view("hwdxXfFDsu").find(key[0]), key.npos);
    for (int step = 0; step < 100; ++step) {
      log.step();
      log.machine().check_invariants();
    }
  }
  EXPECT_GT(handed_over, 2000U);
}

}  // namespace
}  // namespace larch::state
