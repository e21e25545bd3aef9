#include "gtm/library/globals/merges.h"

#include <unwind.h>

#include <utility>

#include "base/check.h"
#include "gtm/library/engine/signals.h"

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

bool asks_for(const Read& read, const Key& source, const Key& first) {
  if (const auto* get = std::get_if<Get>(&read)) return get->key == source && first == source;
  const auto* query = std::get_if<Query>(&read);
  return query != nullptr && query->key == source && first != source;
}

}  // namespace

Result Merging::read(const Read& read) {
  if (has_ended_) return send_group();
  if (is_copied_) return {};  // No node follows.
  if (const auto* data = std::get_if<Data>(&read); data != nullptr && !source_) {
    last_read_ = *(source_ = data->key);
    if (!process_.interpreter().is_in_transaction()) return read_start();
  }
  std::optional<Result> first = std::exchange(first_, std::nullopt);
  Result result = first && asks_for(read, *source_, first->key) ? std::move(*first) : process_.read(read);
  if (!result.ok() || !source_ || !std::holds_alternative<Query>(read)) return result;
  last_read_ = result.key;
  // The engine stops at the node after its source, whose value may be too long for it.
  if (!source_->contains(result.key)) result.value.reset();
  return result;
}

// The engine next gets the source's value or, if $DATA says that it has none, its first descendant. If that
// had gone meanwhile, it would raise an error or copy nothing, whatever else the source had by then.
Result Merging::read_start() {
  Page page{.root = *source_, .limit = 1};
  Result found = process_.read(page);
  for (; found.ok() && found.nodes.empty() && found.flag; found = process_.read(page)) page.after = found.key;
  if (!found.ok()) return found;
  if (found.nodes.empty()) return {};
  const NodeView node = *found.nodes.begin();
  first_ = Result{.value = std::string(node.value), .key = {std::string(node.key)}};
  const bool has_value = first_->key == *source_;
  return {.number = (has_value ? 1U : 0U) + (!has_value || found.flag ? 10U : 0U)};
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
