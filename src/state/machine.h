#pragma once

#include <algorithm>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <stop_token>
#include <vector>

#include "feed/pieces.h"
#include "state/data/scout.h"
#include "state/data/touches.h"
#include "state/data/writes.h"
#include "state/entry.h"
#include "state/options.h"
#include "state/sessions/secret.h"
#include "state/store.h"
#include "wire/message.h"

namespace larch::state {

struct Outgoing {
  AttachmentId attachment;
  wire::Message message;  // A Reply, Pong or Opened.
};

// False for refusals and repeats.
inline bool uses_number(const wire::Reply& reply) {
  const Status status = reply.result.status;
  return !reply.repeat && status != Status::retry && status != Status::expired &&
         status != Status::unknown_session;
}

struct Counts {
  uint64_t sessions = 0;
  uint64_t locks = 0;
  uint64_t freed_locks = 0;  // Still to be removed.
  uint64_t waits = 0;
  uint64_t doubted_waits = 0;  // An earlier leader may have told them that they have their locks.
  uint64_t views = 0;
  uint64_t expiries = 0;  // Ever.
  Duration oldest_lock{};
  // Of the tables that refuse or hold up requests once they are full.
  struct {
    uint64_t sessions = 0;
    uint64_t locks = 0;
    uint64_t views = 0;
    uint64_t merges = 0;
    uint64_t parts = 0;
  } percent_full;
};

// Stands for the process that opened a session.
using ClientHash = uint64_t;

struct OpenSession {
  SessionId id;
  SecretCheck secret;
  ClientHash client = 0;
  RequestNumber used;
  bool wants_reprieves = false;
};

// The large ones among a session's stored replies.
struct LargeReplies {
  SessionId session;
  RequestNumber newest;
  size_t bytes = 0;
  ClientHash client = 0;
};

struct Waiter {
  AttachmentId attachment;
  wire::Route route;
};
// A waiter that will be granted a lock when its holder unlocks it, whatever other sessions do meanwhile.
struct Heir {
  Key name;
  SessionId session;
  RequestNumber request;
  AttachmentId attachment;
  wire::Route route;
  Duration time_left{};          // Of cluster time, until its wait or either session's lease could end.
  std::optional<Waiter> behind;  // Next in the name's queue.
};
struct Succession {
  SessionId holder;
  RequestNumber next_request;
  bool holds_nothing_else = false;
  std::vector<Heir> heirs;
};

// One of a list of locks, which a commit could not take now.
struct TakenLock {
  size_t position = 0;
  SessionId holder;               // None if only a waiter is in its way.
  Duration held_for{};            // For ever, if a grant would warn of an expiry.
  bool is_behind_berths = false;  // Or waits for those. So others have given up their claims for it.
};

// What the steps of one merge will read, in order.
struct Front {
  std::string name;  // The same for as long as they go on from where they were.
  Span unread;
};

// What a batch of entries did.
struct Outcome {
  std::optional<Duration> next_entry() const {
    return next_timeout && next_look ? std::min(next_timeout, next_look) : next_timeout;
  }

  std::vector<Outgoing> outgoing;  // In the order decided.
  std::vector<OpenSession> opened;
  std::vector<SessionId>
      doomed;  // Refused from now on. They keep their locks until they are among the ended.
  std::vector<SessionId> ended;
  std::vector<std::pair<SessionId, RequestNumber>> queued;  // Lock calls that began to wait.
  std::vector<std::pair<SessionId, Key>> berths;  // Those granted, in order, each with its first name.
  std::vector<LargeReplies> large_replies;        // Those that changed; in a Machine's first Outcome, all.
  std::optional<Duration> next_timeout;  // Cluster time until an entry is needed, as for a lease or a wait.
  std::optional<Duration> next_lapse;    // The same, for leases alone.
  // Sources and destinations of the merges that need more MergeSteps, and the counters of large commits that
  // have been put off. A Kill, Atomic or Merge that overlaps them may get `retry`, but no other command.
  std::vector<Span> merging;
  std::vector<Front> fronts;    // Of those merges.
  bool merges_hurried = false;  // Somebody waits for those steps.
  bool needs_commit_steps = false;
  // Each replaces its holder's last. An heir also stops being one with any Reply to it.
  std::vector<Succession> successions;
  // For a leader to log, and the cluster time until an entry is needed to look for more. Not replicated.
  std::vector<Ruling> rulings;
  std::optional<Duration> next_look;
  Fence last_fence;
  uint32_t format = 0;
  Counts counts;
  std::shared_ptr<const Standing> standing;
  Writes writes;
};

struct SessionInfo {
  SessionId id;
  wire::Owner owner;
  Duration age{};
  Duration lease_left{};
  bool ending = false;
  bool silent = false;  // It lives on a reprieve.
  uint64_t locks = 0;
  uint32_t job = 0;  // If it is an M process's.
};

struct LockInfo {
  Key name;
  LockMode mode = LockMode::exclusive;
  uint32_t count = 0;  // Zero for a waiter.
  SessionId session;
  wire::Owner owner;
  Duration age{};
  LARCH_FIELDS(name, mode, count, session, owner, age)
};

struct LockPage {
  std::vector<LockInfo> locks;  // By name; then holders before waiters, and the oldest first.
  Key next;                     // The next page's `after`, or empty at the end.
};

inline constexpr size_t kRowsInListing = 4096;

// Sessions, leases, locks and the tree, as a function of the log alone.
class Machine {
 public:
  // Hears, on the applying thread, of reads that are about to be made for that entry, and that it doesn't
  // name.
  using OnHiddenReads = std::function<void(Index, std::vector<Touch>&&)>;

  // Resumes from the store's bookmark.
  explicit Machine(Store& store, const Options& options = {}, OnHiddenReads on_hidden_reads = {});
  ~Machine();

  // The applying thread's calls. Entries take effect one by one, and reach the store and readers together,
  // at commit() or earlier between two entries. How they are grouped changes no answer.
  void apply(Entry&& entry, const Bookmark& bookmark);
  Outcome commit();
  // Before the first entry. `keep` gets what entries have changed, just before the store does.
  void record_changes(std::function<void(feed::Batch&&)> keep);
  // The successful result that an increment, a group or a lock call would have if it came next, without its
  // fencing number. Nothing changes. None if it would fail, has applied, or is a lock that anything but a
  // conflicting call could yet delay.
  std::optional<Result> preview(const wire::Request& request);
  std::vector<TakenLock> find_taken(SessionId session, const std::vector<ClaimedLock>& locks) const;
  uint32_t format() const;
  std::vector<OpenSession> open_sessions() const;  // But for doomed ones.
  std::vector<SessionInfo> sessions(SessionId after = {}, size_t most = kRowsInListing) const;  // By id.
  // Those that overlap `root`; all, if it is empty. A page has about `most`, and all or none of a name's.
  LockPage locks(const Key& root, const Key& after = {}, size_t most = kRowsInListing) const;
  std::vector<LockInfo> oldest_locks(size_t most) const;  // That many holds, and that many waits.
  // Computes the digest, on any thread, of the tree, sessions and locks at that mark. Empty without the mark.
  std::function<std::string()> take_digest_job(VerifyToken token, std::stop_token stop = {});
  void check_invariants() const;
  std::shared_ptr<const Standing> standing() const;
  std::vector<Act> acts() const;

  // Any thread's calls.
  // Checks and answers one read, on the live tree or on one of this session's views.
  // With `few`, one that would pass many of a purge's kills gets `retry`, and a scan's cursor throws that.
  enum class Kills : uint8_t { any, few };
  Result read(SessionId session, const Read& read, Kills passed = Kills::any) const;
  // No read that has ended can have seen a later entry.
  Index newest_visible() const;
  // Prepares the page that this view's walker will ask for next.
  void read_ahead(SessionId session, ViewId view) const;
  // Runs `scan` on the live tree.
  void read_tree(const std::function<void(Reader&)>& scan, Kills passed = Kills::any) const;
  void warm(const Touch& touch) const;
  // Each goes through the ranges that the applying thread is going to read, by Store::scout, and as far as so
  // many hurried steps of a merge can. The second returns where it stopped.
  Report scout(const Errand& errand, size_t steps) const;
  std::string scout(const Span& span, size_t steps) const;

 private:
  class Parts;
  std::unique_ptr<Parts> parts_;
  const OnHiddenReads on_hidden_reads_;
};

}  // namespace larch::state
