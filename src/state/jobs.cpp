#include "state/jobs.h"

#include "base/check.h"
#include "state/locks/lock_table.h"
#include "tree/job_locks.h"

namespace larch::state {
namespace {

// Those who only ask whether a job lives share its lock.
const Stake* hold_of_job(LockNode& node) { return node.first_live(exclusive_here); }

// An agent of 0.10.0 names no sender.
bool may_signal(const SignalJob& order, const wire::Owner& job) {
  const std::string& sender = order.sender.value;
  return sender.empty() || sender == "root" || sender == job.user ||
         (order.account.value != 0 && order.account.value == job.account.value);
}

// The old formats' lock table can't be searched.
Result too_early() { return Result::failure(Status::invalid, "confirm the cluster's upgrade first"); }

}  // namespace

Result signal_job(Tables& tables, const SignalJob& order, std::vector<Outgoing>& outgoing) {
  LockTable* table = tables.locks->table();
  if (table == nullptr) return too_early();
  const Place place = table->tree().find(job_lock(order.job).bytes);
  const Stake* hold = place.is_exact ? hold_of_job(*place.node) : nullptr;
  if (hold == nullptr) return {};
  Session& session = *tables.sessions.find(hold->holder->key.session);
  LARCH_CHECK(!session.ended());
  if (!may_signal(order, session.identity.owner))
    return Result::failure(Status::denied, "only root and the job's own user may signal it");
  const std::optional<Caller> listener = session.progress.listener.value;
  if (!listener) return Result::failure(Status::invalid, "that job or its agent is too old to take signals");
  tables.sessions.count_signal(session, order.signal);
  wire::Pong pong{.route = listener->route, .signals = {{session.id, session.progress.signals.value}}};
  outgoing.push_back({listener->attachment, std::move(pong)});
  return {.flag = true};
}

Result list_jobs(const Tables& tables, const ListJobs& range) {
  LockTable* table = tables.locks->table();
  if (table == nullptr) return too_early();
  Result page;
  const Key first = job_lock(range.first);
  const Key last = job_lock(range.last);
  const Key root = first.parent();
  const Place place = table->tree().find(root.bytes);
  if (!place.is_exact) return page;
  LockNode::Children& numbers = place.node->children;
  for (auto at = numbers.lower_bound(first.bytes.substr(root.bytes.size())); at != numbers.end(); ++at) {
    const Key name{root.bytes + at->first};
    if (last < name) break;
    const Stake* hold = hold_of_job(at->second);
    const uint32_t job = job_named(name);
    if (hold == nullptr || job == 0) continue;
    page.flag = page.nodes.packed.size() >= ListJobs::kPageBytes;
    if (page.flag) break;
    const Session& session = tables.sessions.at(hold->holder->key.session);
    const wire::JobInfo info{.job = job,
                             .owner = session.identity.owner,
                             .age = tables.now - session.identity.opened,
                             .locks = tables.locks->hold_count_of(session.id) - 1,
                             .is_waiting = session.progress.waiting.has_value()};
    page.nodes.add({.has_value = true, .value = codec::encode(info)});
  }
  return page;
}

// A job takes its number before any other lock.
uint32_t job_of(const Tables& tables, SessionId session) {
  const LockTable* table = tables.locks->table();
  const Holder* holder = table != nullptr ? table->holds().of(session) : nullptr;
  if (holder == nullptr || holder->holds.empty()) return 0;
  const Stake& oldest = *holder->holds.begin();
  return oldest.kind == exclusive_here ? job_named({oldest.node->name()}) : 0;
}

}  // namespace larch::state
