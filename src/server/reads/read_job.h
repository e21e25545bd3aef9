#pragma once

#include <absl/functional/function_ref.h>

#include <memory>

#include "base/codec.h"
#include "server/locks/habits.h"
#include "state/machine.h"
#include "tree/provenance.h"

namespace larch::server {

inline constexpr size_t kMaxAnswerBytes = 1 << 20;  // Answers end with the result that passes this.
inline constexpr size_t kMaxFillBytes = 1 << 20;

class Itineraries;

// One Reads message on its way through the reading threads.
struct ReadJob {
  state::AttachmentId attachment;
  uint64_t of_publisher = 0;  // Its number there.
  size_t bytes = 0;           // Of memory that `reads` takes, roughly.
  InputNumber last_applied;   // Of this leader, when the job began.
  Index newest_seen;          // It has seen no later entry.
  bool queued = false;        // It has been through the PageQueue.
  bool may_be_slow = false;   // It is the one job that may pass any number of a purge's kills.
  bool met_purge = false;     // It met many of those. Unless it may be slow, it then has no results.
  size_t answer_bytes = 0;    // Of the results, without the fill.
  size_t most_bytes = kMaxAnswerBytes;
  wire::Reads reads;
  wire::Answers answers;
  std::shared_ptr<Itineraries> itineraries;  // If its agent takes no lease, so that a guess holds up nobody.
  // For a claim: all but its answers, and the unapplied writes that those must show.
  wire::Claimed claimed;
  std::vector<Update> uncommitted;
  std::optional<std::vector<Update>> foreseen;  // What a run's forecasts then come to.
  // For a grant, in place of `reads`.
  std::vector<Habit> habits;
  std::optional<wire::Brought> brought;
};

// A job is large, and passes through many queues and two threads, so only its address moves.
using ReadJobPtr = std::unique_ptr<ReadJob>;
inline ReadJobPtr make_job(ReadJob&& job) { return std::make_unique<ReadJob>(std::move(job)); }

// The view of the last page among these reads that has one.
ViewId view_walked_by(const wire::Reads& reads);

// Sets job.answers. Fills have no ids yet, and may already be out of date.
void run(const state::Machine& machine, ReadJob& job);

// The nodes of one global around the request's position. Its span is empty if the request is malformed, or if
// the first node is larger than the budget.
wire::Fill read_fill(Reader& tree, const wire::FillRequest& request);
// The same for those reads, within their rights, and with the records that their pursuit leads to.
void add_fill(Reader& tree, const wire::Reads& reads, wire::Answers& answers,
              Itineraries* itineraries = nullptr);

// Leaves out what writes have touched, and says whether the rest is worth leasing.
bool trim_to_lease(wire::Fill& fill, absl::FunctionRef<std::vector<Span>(const Span&)> writes_over);

}  // namespace larch::server
