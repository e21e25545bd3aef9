#pragma once

#include <deque>
#include <map>
#include <memory>

#include "client/async_client.h"
#include "consensus/disk.h"
#include "sim/model.h"
#include "sim/timeline.h"
#include "state/machine.h"
#include "state/memory_store.h"

namespace larch::sim {

// A position in the one order of all writes.
using Version = size_t;

// What one session's caller has asked and been told.
struct Diary {
  struct Write {
    Command command;
    std::optional<Result> effect;  // What the model answered, once it has applied.
    Version version = 0;
    bool refused = false;  // The caller was told that it did not apply.
  };
  struct Hold {
    Key name;
    LockMode mode = LockMode::exclusive;
  };

  uint32_t number = 0;                    // Sent as the owner's user, which ties it to the log.
  const AsyncSession* session = nullptr;  // While the caller has it.
  std::deque<Write> writes;
  size_t next_write = 0;  // All before it have applied, or never may.
  Version seen = 0;
  Version granted_at = 0;   // Of the last lock.
  std::vector<Hold> holds;  // As the caller believes.
  std::map<RequestNumber, Command> logged;
  Time renewed{};
  Time expired = Time::max();
  bool ordered_to_end = false;
  bool expired_in_use = false;  // Its caller still had it.
};

// Holds every answer against the promises. The committed log only suggests an order of the writes. The run is
// linearizable if the model, taking them in that order, gives every answer, at a version that no call which
// had already ended was past.
class History {
 public:
  struct Start {
    Version floor = 0;
    Time time{};
  };

  History(Timeline& timeline, const state::Options& options, bool checks_tables);

  // From the log, in order.
  void on_committed(const consensus::Entry& entry, Time proposed);

  // From callers.
  Diary& open_diary();
  Start begin_read() const { return {floor_, timeline_.now()}; }
  void end_read(Diary& diary, const Start& start, const Read& read, const Result& result);
  static size_t begin_write(Diary& diary, const Command& command);
  void end_write(Diary& diary, size_t write, const Result& result);
  void on_granted(Diary& diary, const Lock& lock);
  // Call whenever the library says that the session is live.
  void check_live(const Diary& diary);

  state::Machine& reference() { return machine_; }
  const Model& latest() const { return *versions_.back(); }
  const std::deque<Diary>& diaries() const { return diaries_; }

 private:
  void note_inputs(const state::Entry& entry);
  void note_renewals(const state::Entry& entry, Time proposed);
  void on_reply(const wire::Reply& reply);
  void take_effect(Diary& diary, const Command& command);
  void on_ended(Diary& diary);
  void observe(Diary& diary, Version version);
  bool answers(Version version, const Read& read, const Result& result) const;
  Diary* find(SessionId id);

  Timeline& timeline_;
  const bool checks_tables_;
  // Only says which logged requests were carried out, and when sessions ended.
  state::MemoryStore store_;
  state::Machine machine_;
  Term term_;
  std::vector<std::shared_ptr<const Model>> versions_;
  Version floor_ = 0;  // Some caller has seen this.
  std::deque<Diary> diaries_;
  std::map<uint64_t, Diary*> by_nonce_;
  std::map<SessionId, Diary*> by_id_;
  std::map<ViewId, Version> views_;
  std::vector<SessionId> closed_now_;
  std::vector<const Diary*> asked_now_;
};

}  // namespace larch::sim
