#include "wire/commands.h"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

#include "base/overloaded.h"
#include "base/parts.h"
#include "tree/spans.h"
#include "tree/transaction/guesses.h"
#include "tree/zwr.h"

namespace larch {
namespace {

void check_names(const std::vector<Key>& names) {
  if (names.empty()) throw Error(Status::invalid, "a lock call needs at least one name");
  if (names.size() > kMaxLockNames) {
    throw Error(Status::limit, fmt::format("a lock call takes at most {} names", kMaxLockNames));
  }
  for (const Key& name : names) check_lock_name(name);
}

void check_batch(const Batch& batch) {
  check(Atomic{.updates = batch.updates});
  size_t names = 0;
  for (const Lock& lock : batch.locks) names += lock.names.size();
  for (const Unlock& unlock : batch.unlocks) names += unlock.names.size();
  if (names > 2 * kMaxLockNames) {
    throw Error(Status::limit, fmt::format("a batch takes at most {} lock names", 2 * kMaxLockNames));
  }
  for (const Lock& lock : batch.locks) check_names(lock.names);
  for (const Unlock& unlock : batch.unlocks) check_names(unlock.names);
  if (std::ranges::any_of(batch.updates,
                          [](const Update& each) { return std::holds_alternative<Increment>(each); }))
    throw Error(Status::invalid, "an increment can't be deferred");
}

// So that it fits in a client's frame.
constexpr size_t kMaxRequestBytes = (3 << 20) - 4096;
// A part is short work for the log, so that other sessions' calls pass between two.
constexpr size_t kBytesInPart = 128 << 10;
constexpr size_t kUpdatesInPart = 1024;

void check_limit(size_t size, size_t limit, const char* unit) {
  if (size > limit)
    throw Error(Status::limit, fmt::format("the transaction has {} {}; the limit is {}", size, unit, limit));
}

void check_updates(const std::vector<Update>& updates) {
  check_limit(updates.size(), kMaxAtomicSteps, "updates in one request");
  for (const Update& update : updates) check(update);
}

void check_commit(const Commit& commit) {
  check_updates(commit.updates);
  check_limit(commit.conditions.size(), kMaxAtomicSteps, "conditions");
  check_limit(commit.guesses.size(), kMaxAtomicSteps, "guesses");
  for (const Condition& condition : commit.conditions) check(condition);
  for (const Condition& guess : commit.guesses) check_guess(guess);
  size_t names = 0;
  for (const LockStep& step : commit.locks) {
    std::visit(Overloaded{[&](const UnlockAll& /*all*/) { ++names; },
                          [&](const BriefLock& brief) {
                            check_names(brief.lock.names);
                            names += brief.lock.names.size();
                          },
                          [&](const auto& call) {
                            check_names(call.names);
                            names += call.names.size();
                          }},
               step);
  }
  check_limit(names, 2 * kMaxLockNames, "lock names");
  // Its reads are costly to unpack, so those who need them check them.
  check_limit(commit.proof.reads.size(), kMaxShortProofBytes, "bytes of proof");
  check_limit(commit.proof.long_reads.value.size(), kMaxProofBytes, "bytes of proof");
  if (!std::ranges::is_sorted(commit.proof.fences.value, {}, &Key::bytes))
    throw Error(Status::invalid, "the transaction's proof is malformed");
  check_limit(commit.cover.size(), kMaxCoverSpans, "spans in its cover");
  for (const std::vector<Span>* spans : {&commit.cover, &commit.forbidden.value}) {
    if (!std::ranges::all_of(*spans, &Span::is_sound) || !are_apart(*spans))
      throw Error(Status::invalid, "the transaction's cover is malformed");
  }
  check_limit(codec::size_of(commit), kMaxRequestBytes, "bytes in one request");
}

size_t bytes_in(std::span<const Update> updates) {
  size_t bytes = 0;
  for (const Update& update : updates) bytes += bytes_of(update);
  return bytes;
}

void check_part(const CommitPart& part) {
  check_limit(part.bytes_in_all, kMaxCommitBytes, "bytes of keys and values");
  if (part.updates.empty()) throw Error(Status::invalid, "a part of a transaction is empty");
  check_updates(part.updates);
  check_limit(codec::size_of(part), kMaxRequestBytes, "bytes in one request");
}

}  // namespace

std::string attempt_of(const Refusal& refusal) {
  const char* verb = refusal.cause == Refusal::Cause::may_not_write ? "write" : "read";
  if (refusal.cause == Refusal::Cause::may_not_lock) verb = "lock";
  Scanner key(refusal.key.bytes);
  const bool is_local = key.skip(kLocalLockMark);
  const std::string_view name = key.word().substr(0, kMaxNameLength);
  return name.empty() ? fmt::format("{} the whole tree", verb)
                      : fmt::format("{} {}{}", verb, is_local ? "" : "^", name);
}

Result denial(const Refusal& refusal) {
  return Result::failure(Status::denied, fmt::format("this agent has no right to {}{}", attempt_of(refusal),
                                                     refusal.key.empty() ? "" : " at that place"));
}

bool needs_parts(std::span<const Update> updates) {
  return updates.size() > kMaxAtomicSteps || bytes_in(updates) > kMaxAtomicBytes / 2;
}

std::vector<Command> in_parts(Commit&& commit) {
  const size_t bytes = bytes_in(commit.updates);
  check_limit(commit.updates.size(), kMaxCommitUpdates, "updates");
  check_limit(bytes, kMaxCommitBytes, "bytes of keys and values");

  std::vector<Command> requests;
  if (needs_parts(commit.updates)) {
    std::vector<Span> spans;
    size_t in_part = 0;
    CommitPart* part = nullptr;
    for (Update& update : std::exchange(commit.updates, {})) {
      check(update);
      in_part += bytes_of(update);
      if (part == nullptr || in_part > kBytesInPart || part->updates.size() == kUpdatesInPart) {
        part = &std::get<CommitPart>(requests.emplace_back(CommitPart{commit.parts++, bytes}));
        in_part = bytes_of(update);
      }
      spans.push_back(span_of(update));
      part->updates.push_back(std::move(update));
    }
    commit.cover = coarsened(united(std::move(spans)), {kMaxCoverSpans, kBytesInPart});
  }
  // These only spare it needless conflicts.
  for (std::string* extra : {&commit.proof.long_reads.value, &commit.reads.finer.value}) {
    if (!extra->empty() && codec::size_of(commit) > kMaxRequestBytes) extra->clear();
  }
  check_commit(commit);
  requests.emplace_back(std::move(commit));
  return requests;
}

void check(const Command& command) {
  std::visit(
      Overloaded{
          [](const Update& update) { check(update); }, [](const Merge& merge) { check(merge); },
          [](const Atomic& atomic) { check(atomic); }, [](const Batch& batch) { check_batch(batch); },
          [](const Commit& commit) { check_commit(commit); },
          [](const CommitPart& part) { check_part(part); },
          [](const Lock& lock) {
            check_names(lock.names);
            if (lock.timeout && *lock.timeout < 0ms) {
              throw Error(Status::invalid, "a lock's timeout can't be negative");
            }
            if (lock.is_berth.value && lock.mode == LockMode::shared)
              throw Error(Status::invalid, "a shared lock has no berths");
          },
          [](const Unlock& unlock) { check_names(unlock.names); },
          [](const UnknownCommand& /*command*/) {
            throw Error(Status::invalid,
                        "the agent or the servers are too old for this call, or an upgrade is unconfirmed");
          },
          [](const RestoreWarning& warning) { check_names(warning.names); }, [](const auto& /*plain*/) {}},
      command);
}

bool is_valid(const Command& command) {
  try {
    check(command);
    return true;
  } catch (const Error&) {
    return false;
  }
}

bool asks_for_berth(const Command& command) {
  const auto* lock = std::get_if<Lock>(&command);
  return lock != nullptr && lock->is_berth.value;
}

bool frees_locks(const Command& command) {
  return std::holds_alternative<Unlock>(command) || std::holds_alternative<UnlockAll>(command) ||
         std::holds_alternative<CloseSession>(command);
}

bool frees_every_lock(const Command& command) {
  const auto* batch = std::get_if<Batch>(&command);
  bool found = batch != nullptr ? batch->unlock_all : std::holds_alternative<CloseSession>(command);
  for_each_part<UnlockAll>(command, [&](const UnlockAll& /*all*/) { found = true; });
  return found;
}

std::span<const Update> updates_of(const Command& command) {
  if (const auto* update = std::get_if<Update>(&command)) return {update, 1};
  if (const auto* atomic = std::get_if<Atomic>(&command)) return atomic->updates;
  if (const auto* batch = std::get_if<Batch>(&command)) return batch->updates;
  if (const auto* commit = std::get_if<Commit>(&command)) return commit->updates;
  return {};
}

size_t conditions_in(const Command& command) {
  if (const auto* commit = std::get_if<Commit>(&command))
    return commit->conditions.size() + commit->guesses.size();
  const auto* group = std::get_if<Atomic>(&command);
  return group == nullptr ? 0 : group->conditions.size();
}

size_t locks_in(const Command& command) {
  size_t count = 0;
  for_each_part<Lock>(command, [&](const Lock& /*lock*/) { ++count; });
  return count;
}

size_t grants_in(const Command& command) {
  if (const auto* batch = std::get_if<Batch>(&command)) return batch->locks.size();
  const auto* commit = std::get_if<Commit>(&command);
  if (commit == nullptr) return std::holds_alternative<Lock>(command) && !asks_for_berth(command) ? 1 : 0;
  return static_cast<size_t>(std::ranges::count_if(
      commit->locks, [](const LockStep& step) { return std::holds_alternative<Lock>(step); }));
}

std::vector<Span> spans_written(const Command& command) {
  if (const auto* merge = std::get_if<Merge>(&command)) return {Span::subtree(merge->destination)};
  std::vector<Span> spans;
  if (const auto* commit = std::get_if<Commit>(&command)) spans = commit->cover;
  spans.reserve(spans.size() + updates_of(command).size());
  for (const Update& update : updates_of(command)) spans.push_back(span_of(update));
  // Or the leader would list each cached range of a global once for each step that kills it.
  return spans.size() > 1 ? united(std::move(spans)) : spans;
}

}  // namespace larch
