#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <set>

#include "consensus/log/disk.h"
#include "sim/model.h"
#include "sim/timeline.h"
#include "sim/watches/conflict_watch.h"
#include "sim/watches/feed_watch.h"
#include "sim/watches/grant_watch.h"
#include "sim/watches/place_watch.h"
#include "sim/watches/program_watch.h"
#include "sim/watches/queue_watch.h"
#include "sim/watches/rights_watch.h"
#include "state/machine.h"
#include "support/memory_store.h"

namespace larch::sim {

// Holds every answer against the promises. The committed log only suggests an order of the writes. The run is
// linearizable if the model, taking them in that order, gives every answer, at a version that no call which
// had already ended was past.
//
// A write may be answered from escrow, and read from its agent's cache, before the log has it. Such an answer
// waits to be checked, and all later ones wait behind it.
class History {
 public:
  struct Start {
    Moment moment = 0;
    Time time{};
    // It is answered before calls that were sent before it, so they need not see what it saw.
    bool jumps_queue = false;
  };

  History(Timeline& timeline, const state::Options& options, bool checks_tables);

  // From the log, in order.
  // An input takes effect from then, though its entry may have to wait for room.
  void on_logged(LogPoint last) { logged_at_.try_emplace(last, timeline_.now()); }
  void on_committed(const consensus::Entry& entry, Time proposed);

  // From leaders and keepers. These too only suggest an order: of the writes that the next leader recovers.
  void on_receipt(Term term, const wire::Receipt& receipt, const std::vector<ServerId>& keepers);
  void on_deposits(ServerId keeper, const consensus::Deposits& deposits);

  // From client libraries.
  void on_sent(const wire::Request& request, const std::string& agent);

  // From callers.
  void ignore_answers() { ignores_answers_ = true; }  // For a story whose log is not watched.
  Diary& open_diary();
  Start begin_read() const { return {moment(), timeline_.now()}; }
  void end_read(Diary& diary, const Start& start, const Read& read, const Result& result);
  // It may be of any earlier version. Only its program can be wrong to rely on it.
  void end_unleased_read(const Diary& diary, const Start& start, const Observation& observed);
  // They must all be of one instant.
  void end_reads(Diary& diary, const Start& start, const std::vector<Observation>& observed);
  size_t begin_write(Diary& diary, const Command& command) const;
  void end_write(Diary& diary, size_t write, const Result& answer);
  GrantWatch::Start begin_lock(const Diary& diary) const { return grants_.begin_lock(diary); }
  static void begin_unlock(Diary& diary, const Command& command);
  void end_unlock(Diary& diary);  // It succeeded.
  void on_granted(Diary& diary, const GrantWatch::Start& start, const Lock& lock, const Result& result);
  // For a grant that the library made by itself.
  void on_covered(Diary& diary, const GrantWatch::Start& start, const Lock& lock, const Result& result);
  // By a commit.
  void on_kept(Diary& diary, const GrantWatch::Start& start, const std::vector<Lock>& locks,
               const Result& result);
  // Call whenever the library says that the session is live.
  void check_live(const Diary& diary);

  // For M programs, which are checked at the end.
  Trace& open_trace() { return traces_.emplace_back(Trace{.number = traces_.size()}); }
  const std::deque<Trace>& traces() const { return traces_; }
  size_t versions() const { return versions_.size(); }
  const Model& tree_at(Version version) const { return *versions_.at(version).tree; }
  Version seen_before(Time time) const;  // By any caller.
  bool may_exist_by(Version version, Time time) const;

  // For subscribers.
  const PlaceWatch& places() const { return places_; }
  LogPoint last_logged() const { return logged_at_.empty() ? LogPoint{} : logged_at_.rbegin()->first; }
  const wire::Credentials& some_session() const { return last_sender_; }
  bool answers(Version version, const Read& read, const Result& result) const;

  // Empty once the log has borne out every answer.
  std::string unproven() const { return unchecked_.empty() ? "" : unchecked_.front().complaint(); }
  bool has_berth(const Diary& diary) const { return queues_.has_berth(diary); }
  bool grants_settled() const { return grants_.settled(); }
  state::Machine& reference() { return machine_; }
  const FeedWatch& feed() const { return feed_; }
  RightsWatch& rights() { return rights_; }
  const Model& latest() const { return *versions_.back().tree; }
  const std::deque<Diary>& diaries() const { return diaries_; }

  // The end of a call.
  struct Check {
    std::function<bool()> settle;  // False: the log may yet bear it out.
    std::function<std::string()> complaint;
  };
  void add_check(Check check);

 private:
  using Escrowed = std::tuple<Term, SessionId, RequestNumber>;
  struct Receipt {
    size_t place = 0;  // In the order given.
    std::vector<ServerId> keepers;
  };
  struct Stage {
    std::shared_ptr<const Model> tree;
    Moment began = 0;  // The latest, of the writes that made it.
  };

  Moment moment() const { return floors_.size() - 1 + unchecked_.size(); }
  void run_checks();
  bool has_unapplied_small_write(Moment began_by) const;
  void check_fences_rise(const state::Outcome& outcome);
  std::optional<size_t> place_of_last_receipt(const Escrowed& request) const;
  void put_in_order_of_receipts(Term term, std::vector<state::Outgoing>& recovered);
  void note_inputs(const state::Entry& entry);
  void note_renewals(const state::Entry& entry, Time proposed);
  void check_silences(const state::Entry& entry);
  void note_open(const wire::Open& open);
  std::vector<SessionId> note_expiries(const state::Outcome& outcome);
  void on_reply(const wire::Reply& reply);
  void expect_refused_writes_again(Diary& diary);
  void on_part(Diary& diary, const wire::Reply& reply, const Command& part);
  void on_no_room(Diary& diary, const wire::Reply& reply);
  void on_denied(Diary& diary, const wire::Reply& reply);
  void on_conflict(Diary& diary, const wire::Reply& reply);
  Result apply_transaction(const Diary& diary, const Diary::Write& write, Model& tree);
  void replay_run(const Diary& diary, const Commit& commit, const Attempt& attempt, const Model& after);
  void check_guess(const Diary& diary, const Observation& guess, const Reading& reading) const;
  void on_batch(Diary& diary, const wire::Reply& reply, const Batch& batch);
  void take_effect(Diary& diary, const wire::Reply& reply, const Command& command);
  void on_ended(Diary& diary);
  void observe(Diary& diary, Version version);
  void believe(Diary& diary, const GrantWatch::Start& start, const Lock& lock);
  Diary* find(SessionId id);

  Timeline& timeline_;
  const bool checks_tables_;
  bool ignores_answers_ = false;
  // Only says which logged requests were carried out, and when sessions ended.
  state::MemoryStore store_;
  state::Machine machine_;
  Term term_;
  std::optional<Time> term_began_;  // If in a format in which that lengthens leases.
  Duration log_time_{};
  Duration log_time_of_term_{};
  uint64_t highest_fence_ = 0;
  ConflictWatch conflicts_{timeline_};
  FeedWatch feed_{timeline_};
  PlaceWatch places_;
  wire::Credentials last_sender_;
  GrantWatch grants_{timeline_};
  QueueWatch queues_{timeline_};
  RightsWatch rights_{timeline_};
  std::vector<Stage> versions_;
  Version floor_ = 0;               // Some caller has seen this.
  std::vector<Version> floors_{0};  // The same, at each moment up to the first unchecked.
  std::deque<Check> unchecked_;
  std::map<Key, std::pair<Time, Result>> last_gets_;  // Of those that are checked, the latest to begin.
  std::vector<Time> ends_;                            // Of calls, by moment.
  std::map<LogPoint, Time> logged_at_;
  Time proposed_{};  // The latest entry.
  std::deque<Trace> traces_;
  std::map<Escrowed, Receipt> receipts_;
  std::map<std::pair<Escrowed, ServerId>, size_t> deposits_;  // Each one's place among the receipts.
  size_t last_place_ = 0;
  std::deque<Diary> diaries_;
  std::deque<Diary> replaced_;  // Sessions that expired before their callers heard of them.
  std::map<uint64_t, Diary*> by_nonce_;
  std::map<SessionId, Diary*> by_id_;
  std::map<ViewId, Version> views_;
  std::vector<const Diary*> asked_now_;
  std::map<SessionId, RequestNumber> waiting_;  // The lock calls that are in a queue.
};

}  // namespace larch::sim
