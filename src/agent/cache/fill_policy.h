#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <vector>

#include "base/time.h"
#include "tree/operations.h"

namespace larch::agent {

// Decides which misses are worth a range, and how wide. It affects only speed, never an answer.
//
// A file is a global, or any subtree that has proved too large for one fill, and its children are its
// records. So the record is the unit of caching at whatever depth a program keeps it. Each file has an
// account: hits earn, and ranges cost when they are lost. A file in debt gets a fill only now and then, or
// for a session that keeps reading one record, as the view of a chart does.
class FillPolicy {
 public:
  // The file and the record that a key lies in. A file's own node counts as its record.
  struct Place {
    uint64_t file = 0;
    uint64_t record = 0;
    size_t depth = 0;  // Subscripts of the file.
  };
  struct Miss {
    SessionId session;
    Place place;
    uint32_t streak = 0;
    bool in_record = true;  // False if the read steps from one record to another.
    uint32_t records = 1;   // Of this file, that the reads of its batch name.
    bool is_blind = true;   // No guess has answered it, and no walk says what comes next.
  };
  struct Plan {
    bool wide = false;  // Bounded by the file, not the record.
    uint32_t budget = 0;
  };

  FillPolicy();

  Place place_of(std::string_view key) const;
  // A record's fill ran out of budget within this span, so whatever encloses the span is a file.
  void on_overflow(Place place, const Span& span);
  void on_file(std::string_view key, size_t depth);  // Another agent has found one, above that key.

  // Returns how many different keys of this record the session has now read in a row.
  uint32_t on_read(SessionId session, Place place, const Key& key);
  void on_write(Instant now, SessionId session, Place place);

  bool is_worth_a_fill(const Miss& miss);
  Plan plan(Instant now, const Miss& miss);
  // For a lock on a name that isn't held. A plan, if such locks are followed by several reads.
  std::optional<Plan> plan_for_lock(SessionId session, Place place);
  // Takes so many pieces, which no read has asked for, from the file's allowance.
  bool may_fetch_ahead(Instant now, Place place, int pieces = 1);
  bool is_in_debt(uint64_t file) const;

  void on_fill(const Plan& plan, size_t packed_bytes, Duration took);
  void on_piece_read(Place place);  // For the first time since a wide fill brought it.
  // Of a record that a pointer has brought. It would have been a miss.
  void on_followed(Instant now, SessionId session, Place place);
  void on_hit(Place place, size_t bytes);
  // Hits on a client's copy aren't seen here, so the reads that earned the copy stand for them.
  void on_copy(Place place, size_t bytes);
  // Of a range that was recalled, or evicted unread, or of a fill that left out the miss.
  void on_loss(Place place, size_t bytes);

 private:
  struct Account {
    Account();

    int64_t credit;
    uint32_t misses = 0;
    uint64_t last_filled_in_debt = 0;  // A record.
    int suspicion = 0;                 // Misses that suggest a dictionary raise it, until a sample is due.
    bool is_sampled = false;
    int promise = 0;  // While it is above zero, the file is taken for a dictionary.
    Instant allowance_spent_until;
    uint32_t locks_read = 0;  // Falls with each lock, and rises faster if its session reads on under it.
  };
  struct Streak {
    uint64_t record = 0;
    uint64_t key = 0;
    uint32_t length = 0;
    uint32_t scattered = 0;  // Records missed in quick succession.
    Instant missed_at;
    uint64_t rank = 0;
    int trend = 0;  // How many records in a row have each been after the last, or if negative, before it.
    bool locked = false;  // The session has just locked `record`.
  };

  Account& account(uint64_t file);
  Streak& streak(SessionId session, Place place);
  bool is_scattering(Instant now, const Miss& miss);
  bool is_far() const;
  void earn(Place place, int64_t amount);

  absl::flat_hash_map<uint64_t, Account> files_;
  // A fixed table, indexed by hash. A collision costs at most a fill too many or too few.
  std::vector<Streak> streaks_;
  Duration quickest_ = Duration::max();  // Of all fills, so that a busy leader does not seem far away.
  std::optional<Duration> trip_;         // Of a record's fill, lately.
  Duration wide_delay_;                  // What a wide fill takes beyond that.
};

}  // namespace larch::agent
