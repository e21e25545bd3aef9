#include "lock_model.h"

#include "lock_bed.h"
#include "state/locks/referee.h"
#include "state/locks/rings.h"
#include "state/views/verify_marks.h"

namespace larch::state {
namespace {

constexpr uint32_t kMostCount = 3;
constexpr size_t kMostLocks = 6;

using Seen = std::map<std::string, size_t>;

// Two tables take the same random calls as the model. One of them often restarts from its rows.
class Comparison {
 public:
  Comparison(uint64_t seed, Seen& seen, size_t fewest_sessions)
      : dice_(seed), seen_(seen), sessions_(fewest_sessions + dice_.below(10)) {}

  void step() {
    if (dice_.one_in(3) || steady_.now == 0s) begin_entry();
    const SessionId session{1 + dice_.below(sessions_)};
    if (dice_.one_in(8)) {
      end_all(session);
    } else if (!model_.waits.contains(session)) {
      dice_.one_in(3) ? unlock(session) : lock(session);
    } else if (dice_.one_in(5)) {
      both([&](LockBed& bed) { bed->drop_wait(session); });
      model_.waits.erase(session);
    } else if (dice_.one_in(3)) {
      // No ruling may break a promise, however foolish it is.
      follow({static_cast<Ruling::What>(1 + dice_.below(3)), steady_->waits().find(session)->id});
    }
    compare_grants();
    if (dice_.one_in(4)) break_rings();
    compare_state();
    follow_heirs();
  }
  void finish() {
    both([](LockBed& bed) { bed.save(); });
    EXPECT_EQ(digest_of(steady_.store), digest_of(restarting_.store));
    seen_["moves"] += model_.moves;
    seen_["reservations"] += model_.reservations;
    seen_["waits put off"] += model_.put_off;
  }

 private:
  Options random_options() {
    Options options = shrunken();
    options.max_lock_count = kMostCount;
    options.max_session_locks = kMostLocks;
    options.marks_erased_at_once = 1 + dice_.below(2);
    options.least_work_on_waits = 1;
    if (dice_.one_in(2)) options.lock_work_per_entry = 1 + dice_.below(8);
    if (dice_.one_in(5)) options.max_abandoned_locks = 2 + dice_.below(6);
    return options;
  }
  template <class Act>
  void both(Act act) {
    act(steady_);
    act(restarting_);
  }

  void begin_entry() {
    if (dice_.one_in(5)) restarting_.restart();
    const ClusterTime elapsed = dice_.one_in(3) ? 100ms : 1us;
    both([&](LockBed& bed) { bed.begin_entry(elapsed); });
    model_.work.fill(1 + (elapsed == 1us ? 0 : steady_.options.lock_work_per_entry));
    compare_grants();
  }

  void lock(SessionId session) {
    LockModel::Waiter waiter{session, random_lock(dice_)};
    const Lock request = waiter.lock;
    std::ranges::sort(waiter.lock.names);
    const bool is_sure = steady_->is_sure(session, request);
    const bool can_grant = steady_->can_grant(session, request, {});
    const std::optional<Result> result = steady_.lock(session, request);
    ASSERT_EQ(restarting_.lock(session, request), result);
    EXPECT_EQ(can_grant, result && result->ok() && !result->flag);
    EXPECT_TRUE(can_grant || !is_sure);
    heirs_.erase(session);

    const std::optional<size_t> position = model_.first_held_up(waiter);
    if (is_over_limit(session, request)) {
      ++seen_["limits"];
      ASSERT_EQ(result.value().status, Status::limit);
    } else if (!position) {
      grant(waiter, result.value());
    } else if (request.timeout == 0ms) {
      ASSERT_EQ(result.value().status, Status::lock_timeout);
    } else {
      ASSERT_FALSE(result);
      waiter.position = *position;
      waiter.ticket = ++model_.last_ticket;
      model_.waits[session] = waiter;
    }
    if (is_sure) expect_unawaited(request);
  }

  void expect_unawaited(const Lock& request) {
    for (const auto& [session, waiter] : model_.waits) {
      EXPECT_EQ(std::ranges::find_first_of(waiter.lock.names, request.names, LockModel::overlap),
                waiter.lock.names.end());
    }
  }

  bool is_over_limit(SessionId session, const Lock& lock) const {
    auto after = model_.holds;
    std::erase_if(after, [&](const auto& hold) { return std::get<SessionId>(hold.first) != session; });
    for (const Key& name : lock.names) {
      if (++after[{session, lock.mode, name}].count > kMostCount) return true;
    }
    return after.size() > kMostLocks;
  }

  // Ended holds and blurred marks may cause a needless warning, but never hide one.
  void grant(LockModel::Waiter waiter, const Result& result) {
    ASSERT_TRUE(result.ok());
    EXPECT_LT(std::exchange(fence_, result.number), result.number);
    const auto& [names, mode, timeout, is_berth] = waiter.lock;
    const bool warns =
        std::ranges::any_of(names, [&, mode = mode](const Key& name) { return model_.warns(mode, name); });
    const bool is_exact = steady_.options.max_abandoned_locks > 100 && !had_ended_holds_;
    EXPECT_TRUE(result.flag == warns || (result.flag && !is_exact));
    seen_[had_ended_holds_ ? "warnings beside ended holds" : "warnings"] += warns ? 1 : 0;
    for (const Key& name : names) {
      LockModel::Hold& hold = model_.holds[{waiter.session, mode, name}];
      ++hold.count;
      const bool clears = steady_->holds().find(waiter.session, mode, name.bytes)->clears_warning;
      EXPECT_TRUE(clears ? hold.was_warned || result.flag
                         : mode == LockMode::shared || !model_.warns(mode, name));
      hold.was_warned = clears;
    }
    model_.waits.erase(waiter.session);
  }

  void unlock(SessionId session) {
    if (model_.holds.empty()) return;
    const auto [holder, mode, name] = dice_.pick(model_.holds).first;
    if (!dice_.one_in(5) && !model_.waits.contains(holder)) session = holder;
    const Unlock request{{name}, mode};
    const auto own = model_.holds.find({session, mode, name});
    if (mode == LockMode::exclusive && dice_.one_in(8)) {
      both([&](LockBed& bed) { bed->restore_warning(session, request.names); });
      if (own != model_.holds.end()) own->second.was_warned = false;
    }
    if (own != model_.holds.end()) note_heir(session, mode, name);
    both([&](LockBed& bed) { bed->unlock(session, request); });
    if (model_.holds.contains({session, mode, name}) && --model_.holds[{session, mode, name}].count == 0)
      model_.release(session, mode, name, Freeing::unlocked);
    const auto heirs = heirs_.extract(session);
    if (heirs && mode == LockMode::exclusive && heirs.mapped().contains(name)) {
      EXPECT_EQ(compare_grants().at(0), heirs.mapped().at(name).session);
      ++seen_["hand-overs to heirs"];
    }
  }

  void note_heir(SessionId holder, LockMode mode, const Key& name) {
    const LockModel::Waiter* heir = mode == LockMode::exclusive ? model_.heir_to(holder, name) : nullptr;
    if (heir != nullptr) model_.heirs.push_back(heir->session);
  }

  void end_all(SessionId session) {
    const auto why = static_cast<Freeing>(dice_.below(3));
    model_.waits.erase(session);
    if (const Holder* holder = steady_->holds().of(session)) {
      for (const Stake& hold : holder->holds) note_heir(session, mode_of(hold.kind), {hold.node->name()});
    }
    both([&](LockBed& bed) { bed->unlock_all(session, why); });
    for (const auto& [key, hold] : decltype(model_.holds)(model_.holds)) {
      if (std::get<SessionId>(key) == session)
        model_.release(session, std::get<LockMode>(key), std::get<Key>(key), why);
    }
    had_ended_holds_ |= steady_->counts().ended_holds > 0;
    if (const auto heirs = heirs_.extract(session)) {
      const std::vector<SessionId> granted = compare_grants();
      for (const auto& [name, heir] : heirs.mapped()) EXPECT_EQ(std::ranges::count(granted, heir.session), 1);
    }
  }

  void follow(const Ruling& ruling) {
    both([&](LockBed& bed) { bed.follow(ruling); });
    LockModel::Waiter& waiter = model_.waits.at(ruling.wait.session);
    if (ruling.what == Ruling::What::relent) {
      waiter.insists_after.reset();
      waiter.only_reserves = false;
    } else if (ruling.what != Ruling::What::deadlock) {
      waiter.is_excused = true;
      if (ruling.what == Ruling::What::insist && !waiter.insists_after)
        waiter.insists_after = model_.last_ticket;
    } else if (steady_->waits().find(ruling.wait) == nullptr) {
      model_.waits.erase(ruling.wait.session);
    }
  }

  void break_rings() {
    for (std::vector<Ruling> rulings; !(rulings = search_for_rings(steady_->waits()).rulings).empty();) {
      for (const Ruling& ruling : rulings) {
        const bool is_deadlock = ruling.what == Ruling::What::deadlock;
        ASSERT_TRUE(model_.is_on_ring(model_.waits.at(ruling.wait.session), !is_deadlock));
        ++seen_[is_deadlock ? "deadlocks" : "excuses"];
      }
      for (const Ruling& ruling : rulings) {
        if (!model_.waits.contains(ruling.wait.session) || dice_.one_in(5)) continue;
        follow(ruling);
        compare_grants();
      }
    }
    Referee().look(steady_->waits(), steady_->holds(), steady_.now + 500ms);  // Which clears the suspects.
    for (const auto& [session, waiter] : model_.waits) ASSERT_FALSE(model_.is_on_ring(waiter, true));
  }

  std::vector<SessionId> compare_grants() {
    std::vector<SessionId> granted;
    while (!testing::Test::HasFailure()) {
      const LockModel::Waiter* expected = model_.next_grant();
      const std::optional<Grant> got = steady_->next_grant(steady_.now);
      const std::optional<Grant> same = restarting_->next_grant(steady_.now);
      EXPECT_EQ(got.value_or(Grant{}).session, expected != nullptr ? expected->session : SessionId{});
      EXPECT_EQ(got.value_or(Grant{}).session, same.value_or(Grant{}).session);
      if (!got || !same || expected == nullptr) break;
      EXPECT_EQ(got->result, same->result);
      grant(*expected, got->result);
      granted.push_back(got->session);
      ++seen_["later grants"];
    }
    return granted;
  }

  void compare_state() {
    both([](LockBed& bed) { bed->check_invariants(); });
    const LockCounts counts = steady_->counts();
    had_ended_holds_ = counts.ended_holds > 0;
    ASSERT_EQ(counts.holds, model_.holds.size());
    ASSERT_EQ(counts.waits, model_.waits.size());
    ASSERT_EQ(counts.has_work_left, restarting_->counts().has_work_left);
    for (const auto& [key, hold] : model_.holds) {
      const auto& [session, mode, name] = key;
      ASSERT_EQ(steady_->holds().find(session, mode, name.bytes)->count, hold.count);
    }
  }

  // An heir stays one until its holder makes a call, or its own wait is ended.
  void follow_heirs() {
    for (const auto& [key, hold] : model_.holds) {
      const auto& [session, mode, name] = key;
      if (mode == LockMode::shared) continue;
      const Wait* heir = steady_->heir_to(*steady_->holds().find(session, mode, name.bytes));
      auto& known = heirs_[session];
      if (const auto last = known.extract(name); last && steady_->waits().find(last.mapped()) != nullptr) {
        EXPECT_EQ(heir, steady_->waits().find(last.mapped()));
      }
      if (heir != nullptr && !model_.waits.contains(session)) known[name] = heir->id;
    }
  }

  Dice dice_;
  Seen& seen_;
  const size_t sessions_;
  LockBed steady_{random_options()};
  LockBed restarting_{steady_.options};
  LockModel model_;
  std::map<SessionId, std::map<Key, WaitId>> heirs_;  // By holder.
  uint64_t fence_ = 0;
  bool had_ended_holds_ = false;
};

Seen compare(uint64_t seeds, size_t fewest_sessions) {
  // For longer runs, with --gtest_repeat and --gtest_shuffle.
  const uint64_t first =
      GTEST_FLAG_GET(shuffle) ? testing::UnitTest::GetInstance()->random_seed() * seeds : 0;
  Seen seen;
  for (uint64_t seed = first; seed < first + seeds && !testing::Test::HasFailure(); ++seed) {
    Comparison comparison(seed, seen, fewest_sessions);
    for (int step = 0; step < 1000 && !testing::Test::HasFailure(); ++step) {
      SCOPED_TRACE(testing::Message() << "seed " << seed << ", step " << step);
      comparison.step();
    }
    comparison.finish();
  }
  return seen;
}

TEST(LockRules, TheTableAgreesWithTheModelAndNoRingIsLeft) {
  const Seen seen = compare(60, 3);
  EXPECT_EQ(seen.size(), 10U);
  for (const auto& [what, count] : seen) EXPECT_GT(count, 10U) << what;
}

TEST(LockRules, AlsoWhenManyWaitAlike) { EXPECT_GT(compare(10, 25).at("later grants"), 100U); }

}  // namespace
}  // namespace larch::state
