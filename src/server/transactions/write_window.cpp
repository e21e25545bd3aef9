#include "server/transactions/write_window.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "base/check.h"
#include "base/planted.h"
#include "base/prefetch.h"

namespace larch::server {
namespace {

constexpr size_t kChunks = 128;
constexpr size_t kWritesPerSlot = 8;
constexpr size_t kLinkedAtOnce = 32;
constexpr size_t kNoSlot = SIZE_MAX;
constexpr size_t kMostBytes = 64 << 20;
constexpr size_t kMostChunksDated = 1 << 16;
// About 20 ms of the core thread. A check that needs more counts as too old.
constexpr size_t kMostSteps = 1 << 18;
// The reader will look again once a pending write has applied, so it need not pass a whole flood of them.
constexpr size_t kStepsPastPending = 256;

enum class Overlap { none, part, whole };

// With the spans that were read before that input.
Overlap overlap_with(const FlatSpans& spans, std::string_view begin, std::string_view end,
                     InputNumber input) {
  Overlap found = Overlap::none;
  for (const FlatSpans::Read& read : spans.overlapping(begin, end)) {
    if (spans.date_of(read.as_of) >= input) continue;
    if (begin <= spans.begin_of(read) && spans.end_of(read) <= end) return Overlap::whole;
    found = Overlap::part;
  }
  return found;
}

}  // namespace

// A subtree that holds the start of a read, and most likely that of the next too.
struct WriteWindow::Level {
  Root root;
  Head within;
  InputNumber ranges_since{UINT64_MAX};  // Its chain of wider writes has been added from there on.
};

WriteWindow::WriteWindow(size_t most_writes)
    : most_writes_(std::max<size_t>(most_writes, 1)),
      chunk_writes_(std::bit_ceil(most_writes / kChunks)),
      chunk_bits_(std::countr_zero(chunk_writes_)),
      slots_(std::bit_ceil(most_writes / kWritesPerSlot + 1)),
      last_((kRangeTable + 1) * slots_) {}

void WriteWindow::add(InputNumber input, Writer writer, const Span& span, const WriteSet::Mark& mark,
                      Effect effect) {
  if (!span.is_sound()) return;  // Its request is invalid.
  LARCH_CHECK(input >= last_input_ && effect != Effect::none);
  last_input_ = input;
  if (chunks_.empty() || chunks_.back().writes.size() == chunk_writes_) begin_chunk();
  prefetch(chunks_.back().writes.data() + std::min(chunks_.back().writes.size() + 4, chunk_writes_ - 1),
           sizeof(Write));
  Chunk& chunk = chunks_.back();
  chunk.writes.push_back({.input = input,
                          .writer = writer,
                          .offset = static_cast<uint32_t>(chunk.bounds.size()),
                          .begin_size = static_cast<uint16_t>(span.begin.size()),
                          .end_size = static_cast<uint16_t>(span.end.size()),
                          .may_remove = mark.may_remove,
                          .effect = effect});
  chunk.bounds.append(span.begin).append(span.end);
  bytes_ += span.begin.size() + span.end.size();

  ++next_;
  const Lineage& lineage = mark.lineage;
  Slots& slots = unlinked_.emplace_back();
  for (size_t depth = 0; depth < kDepths; ++depth)
    slots.at(depth) = depth < lineage.depth ? slot(depth, lineage.subtrees.at(depth)) : kNoSlot;
  slots.back() = slot(lineage.is_one_node ? kNodeTable : kRangeTable, lineage.own);
  if (unlinked_.size() == kLinkedAtOnce) link();
}

// They stay in their chains.
void WriteWindow::take_back(InputNumber input) {
  for (auto chunk = chunks_.rbegin(); chunk != chunks_.rend() && chunk->writes.back().input >= input;
       ++chunk) {
    for (auto write = std::ranges::lower_bound(chunk->writes, input, {}, &Write::input);
         write != chunk->writes.end() && write->input == input; ++write)
      write->effect = Effect::none;
  }
}

// Most of a write's slots are not in the processor's cache, so many are fetched together.
void WriteWindow::link() {
  if (unlinked_.empty()) return;
  for (const Slots& slots : unlinked_) {
    for (const size_t to : slots) {
      if (to != kNoSlot) prefetch(&last_[to], sizeof(Head));
    }
  }
  Serial serial = next_ - unlinked_.size();
  for (const Slots& slots : unlinked_) {
    Write& write = chunks_.back().writes[(serial - first_) & (chunk_writes_ - 1)];
    for (size_t link = 0; link < kLinks; ++link) {
      if (slots.at(link) == kNoSlot) continue;
      const Serial before = std::exchange(last_[slots.at(link)], {serial, write.input}).serial;
      LARCH_CHECK(before < serial);
      if (before != 0)
        write.back.at(link) = static_cast<uint32_t>(std::min<Serial>(serial - before, UINT32_MAX));
    }
    ++serial;
  }
  unlinked_.clear();
}

void WriteWindow::begin_chunk() {
  link();
  LARCH_CHECK(next_ - first_ == chunks_.size() * chunk_writes_);
  Chunk next;  // It takes over the memory of one that is forgotten.
  while ((chunks_.size() * chunk_writes_ >= most_writes_ || bytes_ > kMostBytes) &&
         chunks_.front().writes.back().input <= settled_) {
    next = std::move(chunks_.front());
    chunks_.pop_front();
    forgotten_.push_back(next.writes.back().input);
    if (forgotten_.size() > kMostChunksDated) forgotten_.pop_front();
    bytes_ -= next.bounds.size();
    first_ += chunk_writes_;
  }
  next.writes.clear();
  next.writes.reserve(chunk_writes_);
  next.bounds.clear();
  if (next.bounds.capacity() > kMostBytes / kChunks) next.bounds.shrink_to_fit();
  chunks_.push_back(std::move(next));
}

// Whether that write, if there is one, may be of a later input.
bool WriteWindow::may_follow(Serial serial, InputNumber input) const {
  if (serial == 0) return false;
  if (serial >= first_) return at(serial).input > input;
  const size_t chunks_back = std::min((first_ - 1 - serial) / chunk_writes_, forgotten_.size() - 1);
  return forgotten_[forgotten_.size() - 1 - chunks_back] > input && !planted(Bug::forget_window);
}

// Goes back along a chain while `visit` says so. False if it comes to forgotten writes, or runs out of steps.
template <class Visit>
bool WriteWindow::follow(Serial last, size_t link, const InputNumber& since, size_t& steps_left,
                         const Visit& visit) const {
  for (Serial serial = last; may_follow(serial, since); --steps_left) {
    if (serial < first_ || steps_left == 0) return false;
    const Write& write = at(serial);
    const std::string_view bounds = std::string_view(chunk_of(serial).bounds).substr(write.offset);
    if (write.effect != Effect::none &&
        !visit(write, bounds.substr(0, write.begin_size), bounds.substr(write.begin_size, write.end_size)))
      return true;
    const uint32_t back = link == kEveryWrite ? 1 : write.back.at(link);
    LARCH_CHECK(back <= serial);
    serial = back == 0 ? 0 : serial - back;
  }
  return true;
}

bool WriteWindow::search(const Span& span, const InputNumber& needless, size_t& steps_left,
                         absl::FunctionRef<void(const Seen&)> visit) {
  if (last_input_ <= needless || span.empty()) return true;
  link();
  bool is_whole = true;
  const auto pass = [&](const Head& last, size_t link) {
    if (last.input <= needless) return;
    is_whole &= follow(last.serial, link, needless, steps_left,
                       [&](const Write& write, std::string_view begin, std::string_view end) {
                         if (begin < span.end && span.begin < end)
                           visit({write.input, write.writer, begin, end});
                         return true;
                       });
  };
  const Lineage lineage = Lineage::of(span);
  uint32_t above = Root().hash();
  Head within{next_ - 1, last_input_};
  for (size_t depth = 0; depth < lineage.depth && within.input > needless; ++depth) {
    pass(last_[slot(kRangeTable, above)], kDepths);
    within = last_[slot(depth, above = lineage.subtrees.at(depth))];
  }
  if (within.input <= needless) return is_whole;
  if (lineage.is_one_node) {
    pass(last_[slot(kRangeTable, above)], kDepths);
    pass(last_[slot(kNodeTable, lineage.own)], kDepths);
  } else {
    pass(within, lineage.depth == 0 ? kEveryWrite : lineage.depth - 1);
  }
  return is_whole;
}

void WriteWindow::add_chains(const FlatSpans& spans, InputNumber checked, std::vector<Chain>& chains) const {
  const auto add = [&](const Head& last, size_t link, InputNumber since) {
    if (last.input <= since) return;
    if (chains.empty() || chains.back().last != last.serial || chains.back().link != link ||
        chains.back().since > since)
      chains.push_back({last.serial, link, since});
  };
  const auto add_ranges = [&](Level& level, InputNumber since) {
    if (since < level.ranges_since)
      add(last_[slot(kRangeTable, level.root.hash())], kDepths, level.ranges_since = since);
  };
  std::array<Level, kDepths + 1> levels{{{.within = {next_ - 1, last_input_}}}};  // From the whole tree down.
  for (const FlatSpans::Group& group : spans.groups()) {
    // Most reads are of globals that nobody has written meanwhile, such as dictionaries.
    const InputNumber oldest = std::max(spans.date_of(group.as_of), checked);
    add_ranges(levels.front(), oldest);
    if (group.global && last_[slot(0, *group.global)].input <= oldest) continue;
    size_t known = 0;
    for (const FlatSpans::Read& read : spans.reads_in(group)) {
      while (levels.at(known).root.size > read.kept) --known;
      const InputNumber since = std::max(spans.date_of(read.as_of), checked);
      const SpanView view{spans.begin_of(read), spans.end_of(read), read.common};
      size_t depth = 0;
      for (; levels.at(depth).within.input > since; ++depth) {
        add_ranges(levels.at(depth), since);
        if (Root root = levels.at(depth).root; depth == known && depth < kDepths && root.descend(view.begin))
          levels.at(++known) = {root, last_[slot(depth, root.hash())]};
        if (depth == known || !view.lies_within(levels.at(depth + 1).root.size)) break;
      }
      const Level& deepest = levels.at(depth);
      if (deepest.within.input <= since) continue;
      if (depth > 0 && view.is_one_node()) {
        add(last_[slot(kNodeTable, deepest.root.whole(view.begin).hash())], kDepths, since);
      } else {
        add(deepest.within, depth == 0 ? kEveryWrite : depth - 1, since);
      }
    }
  }
}

WriteWindow::Findings WriteWindow::check(const FlatReads& reads, Writer reader, InputNumber checked) {
  if (last_input_ <= checked) return {};
  link();
  std::vector<Chain> chains;
  add_chains(reads.keys, checked, chains);
  add_chains(reads.occupied, checked, chains);
  const auto name = [](const Chain& chain) { return std::pair(chain.last, chain.link); };
  std::ranges::sort(chains, {}, [&](const Chain& chain) { return std::pair(name(chain), chain.since); });
  const auto are_one = [&](const Chain& one, const Chain& other) { return name(one) == name(other); };
  chains.erase(std::unique(chains.begin(), chains.end(), are_one), chains.end());

  Findings found;
  size_t steps_left = kMostSteps;
  const auto judge = [&](const Write& write, std::string_view begin, std::string_view end) {
    if (write.writer == reader) return true;
    const bool removes = write.may_remove && !planted(Bug::ignore_removals);
    const bool was_read = overlap_with(reads.keys, begin, end, write.input) != Overlap::none;
    const Overlap emptied = removes ? overlap_with(reads.occupied, begin, end, write.input) : Overlap::none;
    if (!was_read && emptied == Overlap::none) return true;
    const bool is_settled = write.input <= settled_;
    if (is_settled && write.effect == Effect::elsewhere) return found.is_told_elsewhere = true;
    // A subtree that has lost only a part may well be occupied still.
    const bool is_sure = write.effect != Effect::unsure && (was_read || emptied == Overlap::whole);
    std::optional<Finding>& best = is_settled ? found.settled : found.pending;
    if (!best || (is_sure && !best->is_sure))
      best = Finding{{Refusal::Cause::written, {std::string(begin)}}, is_sure, write.input};
    if (is_sure) steps_left = std::min(steps_left, kStepsPastPending);
    return !(is_sure && is_settled);
  };
  for (const Chain& chain : chains) {
    const bool is_whole = follow(chain.last, chain.link, chain.since, steps_left, judge);
    if (found.settled && found.settled->is_sure) break;
    if (steps_left == 0 && found.pending && found.pending->is_sure) break;
    if (!is_whole) found.settled = Finding{{Refusal::Cause::too_old}};
  }
  return found;
}

}  // namespace larch::server
