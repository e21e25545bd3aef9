#include "gtm/library/globals/merges.h"

#include <unwind.h>

#include <algorithm>
#include <utility>

#include "gtm/library/globals/regions.h"

namespace larch::gtm {
namespace {

std::function<void()>* begin_merging = nullptr;
void (*next_merge)() = nullptr;
std::optional<Merging>& merging = *new std::optional<Merging>;
bool has_jumped = false;

// A run may begin in a MERGE.
class KeptMerging final : public rewind::State {
 public:
  void save() override { copy(merging, saved_); }
  void restore() override { copy(saved_, merging); }

 private:
  static void copy(const std::optional<Merging>& from, std::optional<Merging>& to) {
    to.reset();
    if (from) to.emplace(*from);
  }
  std::optional<Merging> saved_;
};

// A trigger on a local destination may replace `merging`, which then has nothing to send.
[[gnu::noinline]] void merge() {
  or_raise(*begin_merging);
  next_merge();
  or_raise([] {
    if (merging) merging->end();
    merging.reset();
  });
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

Merging::Merging(Process& process, Transactions& transactions)
    : process_(process),
      transactions_(transactions),
      frame_(process.interpreter().frame()),
      groups_([&process](Command group) { return process.execute(std::move(group)); }) {}

bool Merging::is_in_trigger() const { return process_.interpreter().frame() != frame_; }

Result Merging::read(const Read& read) {
  if (is_read_) return {};  // No node follows.
  if (const auto* data = std::get_if<Data>(&read); data != nullptr && !source_) {
    last_read_ = *(source_ = data->key);
    return read_start();
  }
  std::optional<Result> first = std::exchange(first_, std::nullopt);
  Result result =
      first && source_ && asks_for(read, *source_, first->key) ? std::move(*first) : read_on(read);
  if (std::holds_alternative<Query>(read)) last_read_ = result.key;
  return result;
}

Result Merging::page_after(const Key& node, uint32_t limit) {
  Page page{.root = *source_, .after = node, .limit = limit};
  Result found = transactions_.read(page);
  for (; found.nodes.empty() && found.flag; found = transactions_.read(page)) page.after = found.key;
  return found;
}

// The engine's last $QUERY would step out of the source, and make a transaction depend on its neighbour.
Result Merging::read_on(const Read& read) {
  const auto* query = std::get_if<Query>(&read);
  if (query == nullptr || !source_ || !transactions_.is_open() ||
      !query->key.bytes.starts_with(source_->bytes))
    return transactions_.read(read);
  if (ahead_.empty() || query->key != last_read_) {
    ahead_.clear();
    const Result found = page_after(query->key, kMaxPageNodes);
    for (const NodeView& node : found.nodes)
      ahead_.push_back({.value = std::string(node.value), .key = {std::string(node.key)}});
    if (!found.flag) ahead_.emplace_back();
    std::ranges::reverse(ahead_);
  }
  Result next = std::move(ahead_.back());
  ahead_.pop_back();
  return next;
}

// The engine next gets the source's value or, if $DATA says that it has none, its first descendant. If that
// had gone meanwhile, it would raise an error or copy nothing, whatever else the source had by then.
Result Merging::read_start() {
  const Result found = page_after({}, 1);
  if (found.nodes.empty()) return {};
  const NodeView node = *found.nodes.begin();
  first_ = Result{.value = std::string(node.value), .key = {std::string(node.key)}};
  const bool has_value = first_->key == *source_;
  return {.number = (has_value ? 1U : 0U) + (!has_value || found.flag ? 10U : 0U)};
}

Result Merging::set(Set set) {
  if (transactions_.is_open()) return transactions_.update(std::move(set));
  Runs& runs = transactions_.runs();
  if (source_) {
    const size_t below = last_read_.bytes.size() - source_->bytes.size();
    Key destination{set.key.bytes.substr(0, set.key.bytes.size() - below)};
    runs.want(process_.is_scratch(destination));
    is_read_ = true;
    return or_throw(runs.merge({std::move(destination), *std::exchange(source_, std::nullopt)}));
  }
  is_scratch_ = is_scratch_ && process_.is_scratch(set.key);
  groups_.add(std::move(set));
  return {};
}

// A run takes only the last group, so it is never cut in one.
void Merging::end() {
  if (groups_.empty()) return;
  transactions_.runs().want(is_scratch_);
  or_throw(transactions_.runs().apply(groups_.take()));
}

void intercept_merges(Process& process, Transactions& transactions) {
  begin_merging = new std::function<void()>([&] { merging.emplace(process, transactions); });
  next_merge = process.interpreter().replace(Operation::merge, merge);
  process.engine().before(process.engine().long_jump(), [](Call&) { has_jumped = true; });
  rewind::keep(*new KeptMerging);
  rewind::keep_values(has_jumped);
}

// An error ends the command with a jump, but the engine also jumps within it, to read a local file again.
Merging* running_merge() {
  if (merging && std::exchange(has_jumped, false) && !is_called_from_merge()) merging.reset();
  return merging && !merging->is_in_trigger() ? &*merging : nullptr;
}

}  // namespace larch::gtm
