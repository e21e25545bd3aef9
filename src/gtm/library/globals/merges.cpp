#include "gtm/library/globals/merges.h"

#include <unwind.h>

#include <algorithm>
#include <utility>

#include "gtm/library/engine/errors.h"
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
      is_into_variable_(process.interpreter().merges_into_variable()) {}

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

// Pages are of one instant in a run or a transaction. Elsewhere they are checked here. If that fails, a walk
// is sure to end, but passes over the caches.
void Merging::read_whole_source() {
  constexpr size_t kMostPagesInRun = 16;
  for (Page page{.root = *source_};; page.after = pages_.back().key) {
    pages_.push_back(transactions_.read(page));
    const bool is_checked =
        transactions_.is_open() || (transactions_.runs().is_open() && pages_.size() < kMostPagesInRun);
    if (!is_checked && (pages_.size() > 1 || pages_.back().flag)) break;
    if (!pages_.back().flag) return;
  }
  transactions_.runs().cut("merge");
  if (!read_and_check_source()) walk_source();
}

bool Merging::read_and_check_source() {
  const auto ask = [this](const Read& read) { return process_.prefer_copy(read, process_.read(read)); };
  Transaction reads;
  pages_.clear();
  for (Page page{.root = *source_}; pages_.empty() || pages_.back().flag; page.after = pages_.back().key)
    pages_.push_back(or_throw(reads.read(page, ask)));
  std::vector<Command> check = reads.check_requests(process_.has_reached_floor(), process_.restamp());
  return check.empty() || process_.execute_all(std::move(check)).ok();
}

// A server's restart may lose the walk's view, and must be only a delay.
void Merging::walk_source() {
  constexpr int kMostWalks = 8;
  for (int walks = 1;; ++walks) {
    Walk walk = process_.session().walk({.root = *source_});
    pages_ = {process_.read_page(walk)};
    while (pages_.back().ok() && pages_.back().flag) pages_.push_back(process_.read_page(walk));
    if (pages_.back().ok()) return;
    if (pages_.back().status != Status::view_lost || walks == kMostWalks) or_throw(std::move(pages_.back()));
  }
}

Result Merging::page_after(const Key& node, uint32_t limit) {
  while (!pages_.empty()) {
    Result next = std::move(pages_.front());
    pages_.pop_front();
    if (!next.nodes.empty() || !next.flag) return next;
  }
  Page page{.root = *source_, .after = node, .limit = limit};
  Result found = transactions_.read(page);
  for (; found.nodes.empty() && found.flag; found = transactions_.read(page)) page.after = found.key;
  return found;
}

void Merging::look_ahead(const Key& node, uint32_t limit) {
  ahead_.clear();
  const Result found = page_after(node, limit);
  for (const NodeView& each : found.nodes)
    ahead_.push_back({.value = std::string(each.value), .key = {std::string(each.key)}});
  if (!found.flag) ahead_.emplace_back();
  std::ranges::reverse(ahead_);
}

// The engine's last $QUERY would step out of the source, and make a transaction depend on its neighbour.
Result Merging::read_on(const Read& read) {
  const auto* query = std::get_if<Query>(&read);
  if (query == nullptr || !source_ || !(is_into_variable_ || transactions_.is_open()) ||
      !query->key.bytes.starts_with(source_->bytes))
    return transactions_.read(read);
  if (ahead_.empty() || query->key != last_read_) look_ahead(query->key, kMaxPageNodes);
  return take_next();
}

Result Merging::take_next() {
  Result next = std::move(ahead_.back());
  ahead_.pop_back();
  return next;
}

// The engine next gets the source's value or, if $DATA says that it has none, its first descendant. If that
// had gone meanwhile, it would raise an error or copy nothing, whatever else the source had by then.
Result Merging::read_start() {
  if (is_into_variable_) read_whole_source();
  look_ahead({}, 1);
  first_ = take_next();
  if (first_->key.empty()) return {};
  const bool has_value = first_->key == *source_;
  const bool has_more = ahead_.empty() || !ahead_.back().key.empty();
  return {.number = (has_value ? 1U : 0U) + (!has_value || has_more ? 10U : 0U)};
}

Result Merging::set(Set set) {
  if (source_ && sets_.empty()) {
    const size_t below = last_read_.bytes.size() - source_->bytes.size();
    Key destination{set.key.bytes.substr(0, set.key.bytes.size() - below)};
    // As the servers judge a merge, however this one is carried out.
    transactions_.check_right_to_write(destination);
    if (!transactions_.is_open()) {
      transactions_.runs().want(process_.is_scratch(destination));
      is_read_ = true;
      return or_throw(transactions_.runs().merge({std::move(destination), *std::exchange(source_, {})}));
    }
  }
  Update update = std::move(set);
  const size_t bytes = bytes_of(update);
  if (sets_.size() == kMaxCommitUpdates || bytes_ + bytes > kMaxCommitBytes) {
    if (transactions_.is_open())
      throw EngineError::too_large(process_.engine(), "the MERGE is too large for a transaction");
    send();
  }
  bytes_ += bytes;
  sets_.push_back(std::move(update));
  return {};
}

// The servers drop its parts if a minute passes between two, and a cut must be only a delay.
void Merging::send() {
  constexpr Duration kSlow = 30s;
  const std::vector<Update> sets = std::exchange(sets_, {});
  bytes_ = 0;
  for (;;) {
    const Instant began = BootClock::now();
    Result result = process_.execute_all(in_parts(Commit{.updates = sets}));
    if (result.status == Status::unavailable && BootClock::now() - began > kSlow) continue;
    or_throw(std::move(result));
    return;
  }
}

// A run takes only one group, so it is never cut in one.
void Merging::end() {
  if (sets_.empty()) return;
  if (transactions_.is_open()) return transactions_.update_all(std::exchange(sets_, {}));
  if (sets_.size() > kMaxAtomicSteps || bytes_ > kMaxAtomicBytes) return send();
  Runs& runs = transactions_.runs();
  runs.want(
      std::ranges::all_of(sets_, [this](const Update& set) { return process_.is_scratch(key_of(set)); }));
  or_throw(runs.apply({.updates = std::exchange(sets_, {})}));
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
