#include "gtm/library/merges.h"

#include <unwind.h>

#include <utility>

#include "base/check.h"
#include "gtm/library/signals.h"

namespace larch::gtm {
namespace {

Process* process = nullptr;
void (*next_merge)() = nullptr;
std::optional<Merging>& merging = *new std::optional<Merging>;
bool has_jumped = false;

// A trigger on a local destination may replace `merging`, which then has nothing to send.
[[gnu::noinline]] void merge() {
  {
    const SignalsPostponed postponed;
    merging.emplace(*process);
  }
  next_merge();
  if (merging && merging->end()) {
    Value unused{};  // The destination is now the last reference.
    process->interpreter().original<void(Value*)>(Operation::data)(&unused);
    LARCH_CHECK(!merging->end());
  }
  const SignalsPostponed postponed;
  merging.reset();
}

bool is_called_from_merge() {
  bool found = false;
  const auto look = [](_Unwind_Context* frame, void* result) {
    if (::_Unwind_GetRegionStart(frame) != reinterpret_cast<uintptr_t>(&merge)) return _URC_NO_REASON;
    *static_cast<bool*>(result) = true;
    return _URC_END_OF_STACK;
  };
  ::_Unwind_Backtrace(look, &found);
  return found;
}

}  // namespace

Result Merging::read(const Read& read) {
  if (has_ended_) return send_group();
  if (is_copied_) return {};  // No node follows.
  if (const auto* data = std::get_if<Data>(&read); data != nullptr && !source_)
    last_read_ = *(source_ = data->key);
  Result result = process_.read(read);
  if (!result.ok() || !source_ || !std::holds_alternative<Query>(read)) return result;
  last_read_ = result.key;
  // The engine stops at the node after its source, whose value may be too long for it.
  if (!source_->contains(result.key)) result.value.reset();
  return result;
}

Result Merging::update(Update update) {
  // A trigger's updates are in a transaction, and are no part of the copy.
  if (process_.interpreter().is_in_transaction()) return process_.execute(std::move(update));
  const Set& set = std::get<Set>(update);
  if (source_) {
    is_copied_ = true;
    const size_t below = last_read_.bytes.size() - source_->bytes.size();
    return process_.execute(Merge{{set.key.bytes.substr(0, set.key.bytes.size() - below)}, *source_});
  }
  const size_t bytes = set.key.bytes.size() + set.value.size();
  if (group_.updates.size() == kMaxAtomicSteps || group_bytes_ + bytes > kMaxAtomicBytes) {
    if (Result result = send_group(); !result.ok()) return result;
  }
  group_bytes_ += bytes;
  group_.updates.push_back(std::move(update));
  return {};
}

bool Merging::end() {
  has_ended_ = true;
  return !group_.updates.empty();
}

Result Merging::send_group() {
  group_bytes_ = 0;
  return process_.execute(std::exchange(group_, {}));
}

void intercept_merges(Process& this_process) {
  process = &this_process;
  next_merge = process->interpreter().replace(Operation::merge, merge);
  process->engine().before(process->engine().long_jump(), [](Call&) { has_jumped = true; });
}

// An error ends the command with a jump, but the engine also jumps within it, to read a local file again.
Merging* running_merge() {
  if (merging && std::exchange(has_jumped, false) && !is_called_from_merge()) merging.reset();
  return merging ? &*merging : nullptr;
}

}  // namespace larch::gtm
