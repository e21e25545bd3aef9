#pragma once

#include <set>

#include "sim/diary.h"

namespace larch::sim {

// Holds each grant that a caller is told against the rules of locks, and against what the log decides,
// earlier or later. It shares no code with the lock table.
class GrantWatch {
 public:
  struct Start {
    uint64_t fence = 0;  // Some caller has been told this.
    size_t unlocks = 0;  // Of this caller.
  };

  // What a new holder must see.
  struct Floor {
    struct Predecessor {
      const Diary* diary = nullptr;
      size_t writes = 0;  // Made before it unlocked.
      RequestNumber confirmed;
    };
    Version version = 0;
    std::vector<Predecessor> predecessors;
  };

  explicit GrantWatch(Timeline& timeline) : timeline_(timeline) {}

  // From the log, in order.
  void on_new_term(const Diary& diary);
  void on_fenced(uint64_t fence) { chosen_early_.insert(fence); }
  void on_outcome(const Diary& diary, RequestNumber number, const Result& result, Version version);
  void on_expired(const Diary& diary);
  void on_replaced(const Diary& diary) { sessions_[diary.number].ended = false; }

  bool holds_any(const Diary& diary) const {
    const auto session = sessions_.find(diary.number);
    return session != sessions_.end() && !session->second.holds.empty();
  }
  const std::vector<Hold>& holds_of(const Diary& diary) { return sessions_[diary.number].holds; }
  bool is_next(const Diary& diary, RequestNumber number) {
    return sessions_[diary.number].used + 1 == number;
  }
  bool is_held_by_another(const Diary& diary, const Hold& hold) const;
  // For a run that commits now: a lock that it took for granted, and then read the clock under.
  void check_assumed(const Diary& diary, const Lock& lock, bool shows_warnings) const;
  void check_clock(const Diary& diary, const Hold& hold, const Reading& reading) const;
  void on_run(const Diary& diary, const Attempt& attempt);  // Just before its outcome.

  // From callers.
  Start begin_lock(const Diary& diary) const { return {highest_told_, diary.unlocks.size()}; }
  Floor on_told(Diary& diary, const Start& start, const Lock& lock, const Result& result);
  // Nothing, while the log lacks a write that a predecessor's library knew to be done.
  std::optional<Version> version_of(const Floor& floor) const;

  // Whether the log has caught up with every grant that was told.
  bool settled() const { return unsettled_ == 0; }

 private:
  struct Outcome {
    Result result;
    Version version = 0;
    bool after_unfinished = false;  // It took over from a holder that expired without asking to unlock.
  };
  // A lock call in the log.
  struct Call {
    Lock lock;
    bool outlived_leader = false;
    std::optional<Outcome> outcome;
    std::optional<Result> told;
  };
  struct Session {
    const Diary* diary = nullptr;
    RequestNumber used;
    bool ended = false;
    RequestNumber latest_lock;
    Call call;  // The library sends nothing behind a lock call until it is answered.
    std::map<RequestNumber, Call> told_from_escrow;  // And not yet in the log.
    std::vector<Hold> holds;                         // As the log has it, once for each count.
    // The latest that it can have read from the clock before it freed each name, and in the present commit.
    std::map<std::pair<Key, LockMode>, std::vector<Reading>> freed;
    std::vector<Reading> in_run;
    std::set<Key> warned;  // Those whose unlock clears the warning that their grant gave.
  };
  // The latest grant of one name that a session was told.
  struct Tenure {
    Hold hold;
    Diary* diary = nullptr;
    uint64_t fence = 0;
    size_t unlock = 0;  // Which of Diary::unlocks ends it.
  };
  enum class Work { none, perhaps, finished, unfinished };
  // What an expired session may have left half done.
  struct Remains {
    Hold hold;
    Work work = Work::none;
    std::vector<Key> taken_over;
  };

  // The lock call that has the session's next number, if the log has one.
  Call* next_call(const Diary& diary);
  void on_lock_outcome(const Diary& diary, Call& call, const Result& result, Version version);
  bool leads_back_to(const Session& asker, const Lock& asked);  // Through holders that wait.
  void on_unlock(Session& session, const Unlock& unlock);
  void on_commit(Session& session, const Commit& commit);
  void on_unlock_all(Session& session);
  void compare(const Diary& diary, const Call& call);
  Work work_left_under(const Lock& lock) const;
  void check_fence(const Diary& diary, const Start& start, uint64_t fence);
  void succeed(const Diary& diary, const Hold& hold, uint64_t fence, Floor& floor);

  Timeline& timeline_;
  std::map<uint32_t, Session> sessions_;  // By Diary::number.
  std::vector<Tenure> tenures_;
  std::vector<Remains> remains_;
  std::set<uint64_t> chosen_early_;
  std::set<uint64_t> told_fences_;
  size_t unsettled_ = 0;
  uint64_t highest_told_ = 0;
};

}  // namespace larch::sim
