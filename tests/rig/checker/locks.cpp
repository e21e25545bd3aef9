// Who held which lock, for certain and possibly, and whether grants and refusals agree with that.
#include <algorithm>
#include <functional>
#include <set>
#include <utility>

#include "history.h"
#include "model.h"

namespace rig {
namespace {

struct Name {
  std::string cell;
  Path path;
  bool shared = false;

  bool operator<(const Name& other) const {
    return std::tie(cell, path, shared) < std::tie(other.cell, other.path, other.shared);
  }
  bool conflicts(const Name& other) const {
    return cell == other.cell && !(shared && other.shared) &&
           (covers(path, other.path) || covers(other.path, path));
  }
};

// One session's holding of one name, or its wait for it, from the start of `call`.
struct Claim {
  Name name;
  const Call* call = nullptr;
  Time certain_until = 0;
  Time possible_until = 0;
  const Call* last_write = nullptr;  // In the lock's own cell.
};

std::vector<Name> names_of(const Call& call) {
  const Words words = split(call.text);
  std::vector<Name> names;
  for (const std::string& path : split(words.at(2), ','))
    names.push_back({call.cell, parse_path(path), words[1] == "shared"});
  return names;
}

bool may_hand_over(const Call& call, const Name& name) {
  if (name.shared) return false;
  if (!call.is("unlock")) return call.is("unlock_all");
  const std::vector<Name> names = names_of(call);
  return names.size() == 1 && !(name < names.front()) && !(names.front() < name);
}

bool is_native(const Call& call) { return call.session->gateway.empty(); }
int64_t fence_of(const Call& grant) { return std::stoll(grant.answer); }

class LockCheck {
 public:
  LockCheck(const History& history, Verdict& verdict) : history_(history), verdict_(verdict) {
    for (const Session& session : history.sessions) follow(session);
    std::sort(grants_.begin(), grants_.end(),
              [](auto* one, auto* other) { return fence_of(*one) < fence_of(*other); });
    verdict.counts["grants"] = all_grants_.size();
    verdict.counts["covered_grants"] = covered_.size();
  }

  void check_fences() {
    const Call* latest = nullptr;  // Of those with smaller numbers, the one that started last.
    for (size_t i = 0; i < grants_.size(); ++i) {
      const Call& grant = *grants_[i];
      if (i > 0 && fence_of(*grants_[i - 1]) == fence_of(grant)) blame("fences-rise", *grants_[i - 1], grant);
      if (latest != nullptr && before(grant, latest->start, *latest)) blame("fences-rise", *latest, grant);
      if (latest == nullptr || grant.start > latest->start) latest = &grant;
    }
  }

  Handovers check_overlap() {
    // Fencing numbers give the order of the library's grants.
    for_neighbours(grants_, [this](const Claim& earlier, const Claim& later) { hand_over(earlier, later); });
    // Only time gives that of a gateway's: whoever can't have come first must have come second.
    std::sort(all_grants_.begin(), all_grants_.end(),
              [](auto* one, auto* other) { return one->end < other->end; });
    for_neighbours(all_grants_, [this](const Claim& one, const Claim& other) {
      if (is_fenced(*one.call) && is_fenced(*other.call)) return;
      if (!may_precede(other, one)) {
        hand_over(one, other);
      } else if (!may_precede(one, other)) {
        hand_over(other, one);
      }
    });
    return std::move(handovers_);
  }

  // An unlock can't overtake the write that it protects, and a former holder's write is refused.
  void check_guarded_writes() {
    for (auto& [counter, writes] : guarded_) {
      std::sort(writes.begin(), writes.end());
      for (size_t i = 1; i < writes.size(); ++i) {
        const Call& earlier = *writes[i - 1].second;
        const Call& later = *writes[i].second;
        if (std::stoll(earlier.answer) > std::stoll(later.answer))
          blame("locks-guard-writes", earlier, later);
      }
    }
  }

  // So neither a dead holder's lock nor a count that was raised twice can stay.
  void check_refusals() {
    std::sort(refusals_.begin(), refusals_.end(),
              [](auto* one, auto* other) { return one->end < other->end; });
    std::vector<const Claim*> waiting;
    for (const Claim& claim : claims_) waiting.push_back(&claim);
    std::sort(waiting.begin(), waiting.end(),
              [](auto* one, auto* other) { return one->call->start > other->call->start; });
    std::map<Name, std::map<const Session*, Time>> claimed_until;
    for (const Call* refusal : refusals_) {
      for (; !waiting.empty() && waiting.back()->call->start <= refusal->end + history_.skew;
           waiting.pop_back()) {
        Time& until = claimed_until[waiting.back()->name][waiting.back()->call->session];
        until = std::max(until, waiting.back()->possible_until);
      }
      const std::string timeout = split(refusal->text).at(3);
      const Time wait = refusal->status == "deadlock" ? 0
                        : timeout == "ever"           ? kForever
                                                      : std::stoll(timeout) * 1000;
      const Time decided = refusal->start + wait - wait / 50;  // Clocks may differ in rate by 2%.
      if (refusal->end < decided) verdict_.broken["timeouts-never-early"].push_back(refusal->describe());
      // GT.M times a wait by itself, so it may end while the cluster is too slow to grant it.
      const Time contested = is_native(*refusal) ? std::min(decided, refusal->end) : refusal->start;
      bool explained = false;
      for (const Name& name : names_of(*refusal)) {
        for (const auto& [claimed, sessions] : claimed_until) {
          explained =
              explained ||
              (claimed.conflicts(name) && std::any_of(sessions.begin(), sessions.end(), [&](auto& other) {
                 return other.first != refusal->session && other.second + history_.skew >= contested;
               }));
        }
      }
      // A wait of more than a lease outlasts every dead holder, however few writes show the time passing.
      if (!explained || wait >= 30 * kSecond)
        verdict_.broken["locks-come-free"].push_back(refusal->describe());
    }
  }

 private:
  struct Hold {
    int count = 0;
    Claim* claim = nullptr;
  };

  // Whether the cluster gave it a number of its own.
  bool is_fenced(const Call& grant) const { return is_native(grant) && !covered_.contains(&grant); }

  // It repeats the number of an earlier grant of the session, whose holdings cover each of its names.
  static bool is_covered(const Call& grant, const std::map<Name, Hold>& holds) {
    const auto has_cover = [&](const Name& name) {
      return std::any_of(holds.begin(), holds.end(), [&](const auto& each) {
        const auto& [held, hold] = each;
        return hold.count > 0 && held.cell == name.cell && covers(held.path, name.path) &&
               (!held.shared || (name.shared && held.path == name.path));
      });
    };
    const std::vector<Name> names = names_of(grant);
    const auto earlier = grant.session->calls.rend() - static_cast<ptrdiff_t>(grant.number);
    return std::all_of(names.begin(), names.end(), has_cover) &&
           std::any_of(earlier, grant.session->calls.rend(), [&](const Call& call) {
             return call.is("lock") && call.ok() && call.answer == grant.answer;
           });
  }

  bool before(const Call& call, Time time, const Call& timed_by) const {
    return call.end + history_.slack(*call.session, *timed_by.session) < time;
  }

  bool may_precede(const Claim& one, const Claim& other) const {
    return !before(*other.call, one.certain_until, *one.call);
  }

  void hand_over(const Claim& from, const Claim& to) {
    if (!may_precede(from, to)) blame("locks-never-overlap", *from.call, *to.call);
    if (from.last_write != nullptr) handovers_[to.call].push_back(from.last_write);
  }

  // Pairs each holding with every other session's latest earlier one of each conflicting name.
  void for_neighbours(const std::vector<const Call*>& grants,
                      const std::function<void(const Claim&, const Claim&)>& visit) {
    std::map<Name, std::map<const Session*, const Claim*>> holders;
    for (const Call* grant : grants) {
      for (const Claim* claim : claims_of_[grant]) {
        const std::string& cell = claim->name.cell;
        for (auto held = holders.lower_bound({cell}); held != holders.end() && held->first.cell == cell;
             ++held) {
          if (!held->first.conflicts(claim->name)) continue;
          for (const auto& [session, earlier] : held->second) {
            if (session != grant->session) visit(*earlier, *claim);
          }
        }
        holders[claim->name][grant->session] = claim;
      }
    }
  }

  void blame(const char* promise, const Call& one, const Call& other) {
    verdict_.broken[promise].push_back(one.describe() + "\n  and " + other.describe());
  }

  static void release(Hold& hold, const Call& call) {
    hold.claim->certain_until = std::min(hold.claim->certain_until, call.start);
    hold.claim->possible_until = std::min(hold.claim->possible_until, call.end);
    hold = {};
  }

  // For the first call that expiry refused. If it is an unlock, a leader may have passed the lock on as it
  // arrived, and then been lost.
  static void doubt(std::map<Name, Hold>& holds, const Call& call) {
    for (auto& [name, hold] : holds) {
      if (hold.count == 1 && may_hand_over(call, name))
        hold.claim->certain_until = std::min(hold.claim->certain_until, call.start);
    }
  }

  void follow(const Session& session) {
    const Period end{earliest_expiry(history_, session), latest_expiry(history_, session, progress_)};
    std::map<Name, Hold> holds;
    bool expired = false;
    for (const Call& call : session.calls) {
      if (call.status == "expired" && !std::exchange(expired, true)) doubt(holds, call);
      if (call.is("lock")) {
        follow_lock(call, end, holds);
      } else if (call.is("unlock") && (call.ok() || call.unknown())) {
        for (const Name& name : names_of(call)) {
          Hold& hold = holds[name];
          if (hold.count > 0 && --hold.count == 0) release(hold, call);
          if (hold.count == 0) holds.erase(name);
        }
      } else if ((call.is("unlock_all") || call.is("close")) && (call.ok() || call.unknown())) {
        for (auto& [name, hold] : holds) {
          if (hold.count > 0) release(hold, call);
        }
      } else if (call.is("incr") && call.cell.starts_with('G') && call.ok()) {
        const std::string path = split(call.text).at(1);
        const Hold& hold = holds[{"L0", parse_path(path)}];
        if (hold.count > 0 && is_fenced(*hold.claim->call))
          guarded_[call.cell + path].emplace_back(fence_of(*hold.claim->call), &call);
      } else if (call.ok() && !call.reads()) {
        for (auto& [name, hold] : holds) {
          if (hold.count > 0 && name.cell == call.cell) hold.claim->last_write = &call;
        }
      }
    }
  }

  void follow_lock(const Call& call, Period session_end, std::map<Name, Hold>& holds) {
    if (call.ok() && is_native(call) && is_covered(call, holds)) covered_.insert(&call);
    if (call.ok()) all_grants_.push_back(&call);
    if (call.ok() && is_fenced(call)) grants_.push_back(&call);
    if (call.status == "lock_timeout" || call.status == "deadlock") refusals_.push_back(&call);
    for (const Name& name : names_of(call)) {
      // The library gives back what is granted after its caller gave up, before it makes any later call.
      claims_.push_back({name, &call, 0, std::min(call.end, session_end.to)});
      if (!call.ok() || holds[name].count++ > 0) continue;
      holds[name].claim = &claims_.emplace_back(Claim{name, &call, session_end.from, session_end.to});
      claims_of_[&call].push_back(holds[name].claim);
    }
  }

  const History& history_;
  Verdict& verdict_;
  const std::vector<Time> progress_ = progress_of(history_);
  std::deque<Claim> claims_;
  std::map<const Call*, std::vector<const Claim*>> claims_of_;
  std::vector<const Call*> grants_;  // Those with fencing numbers.
  std::vector<const Call*> all_grants_;
  std::set<const Call*> covered_;
  Handovers handovers_;
  std::vector<const Call*> refusals_;
  std::map<std::string, std::vector<std::pair<int64_t, const Call*>>> guarded_;
};

}  // namespace

Handovers check_locks(const History& history, Verdict& verdict) {
  LockCheck check(history, verdict);
  check.check_fences();
  check.check_guarded_writes();
  check.check_refusals();
  return check.check_overlap();
}

}  // namespace rig
