#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <set>
#include <vector>

#include "server/admin/counters.h"
#include "server/leader/attachments.h"
#include "server/options.h"
#include "tree/span_index.h"

namespace larch::server {

// Gives transactions that have lost their turns, in order of arrival; docs/transactions.md has the rules.
// Two claims are in each other's way if one writes what the other reads. Whatever this decides, the Resolver
// keeps histories serial.
class Claims {
 public:
  // A Reads whose one read is the Claim.
  struct Turn {
    AttachmentId attachment;
    wire::Reads reads;
  };

  Claims(Attachments& attachments, const Options& options, Counters& counters)
      : attachments_(attachments), options_(options), counters_(counters) {}

  static bool is_for(const wire::Reads& reads);  // Whether the first of them is a valid Claim.
  // In place of the session's last. Any further reads are left for the client to send again.
  void submit(AttachmentId attachment, wire::Reads&& reads);
  // Its claim has been used, or is of no more use.
  void end(SessionId session);
  // The lock's holder may need to write, so until the call is answered the claim holds back only other
  // claims.
  void on_lock_queued(Instant now, SessionId session, RequestNumber lock);
  void on_reply(const wire::Reply& reply);
  void on_detached(AttachmentId attachment);
  bool empty() const { return claims_.empty(); }
  bool is_holder(SessionId session) const;

  // If so, take_woken() will name the session, which must then ask again, or call on_write_gone(). Until then
  // no claim that could hold it back is granted.
  bool holds_back(SessionId session, const std::vector<Span>& writes);
  void on_write_gone(SessionId session);
  bool will_wake(SessionId session) const;
  std::vector<SessionId> take_woken() { return std::exchange(woken_, {}); }

  // Ends those that have been held for too long.
  void expire(Instant now);
  std::vector<Turn> grant(Instant now);
  Instant next_due(Instant now) const;

 private:
  using Ticket = Id<struct ClaimTag>;
  enum class Stage {
    waiting,
    absent,  // It keeps its place, but is passed until its client asks again.
    holding,
    paused,  // In its turn, but waiting for a lock.
    write,   // No claim, but a write that one holds back.
  };
  struct Entry {
    SessionId session;
    Stage stage = Stage::waiting;
    std::vector<Span> reads;
    std::vector<Span> writes;
    size_t bytes = 0;
    Turn turn;
    Instant deadline = kNever;
    Instant end_of_turn;
    Instant latest_end = kNever;  // However often its session claims again.
    RequestNumber lock;           // The last that it has been paused for.
    std::vector<Ticket> behind;   // To be looked at again when it goes.
  };

  void add(Ticket ticket, Entry&& entry);
  void hold(Ticket ticket, Entry& entry);
  void remove(Ticket ticket);
  void set_deadline(Ticket ticket, Entry& entry, Instant deadline);
  void wake_behind(Entry& entry);
  Ticket obstacle_of(Ticket ticket, const Entry& entry) const;
  void adopt_held_writes(Ticket ticket, Entry& entry);
  void call_the_roll(Instant now);
  void answer(const Turn& turn, Status status);

  Attachments& attachments_;
  const Options& options_;
  Counters& counters_;
  Ticket last_ticket_;
  Ticket last_without_pause_;  // It and earlier claims end if they wait for a lock.
  std::map<Ticket, Entry> entries_;
  size_t bytes_ = 0;
  absl::flat_hash_map<SessionId, Ticket> claims_;
  absl::flat_hash_map<SessionId, Ticket> held_writes_;
  SpanIndex<Ticket> reads_;
  SpanIndex<Ticket> writes_;
  SpanIndex<Ticket> held_;  // The reads of holders.
  std::set<std::pair<Instant, Ticket>> deadlines_;
  std::set<Ticket> unsettled_;  // Claims that may be grantable.
  std::vector<SessionId> woken_;
};

}  // namespace larch::server
