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

enum class Overlap { none, part, whole };

// With the spans that were read before that input.
Overlap overlap_with(const FlatSpans& spans, std::string_view begin, std::string_view end,
                     InputNumber input) {
  Overlap found = Overlap::none;
  for (const FlatSpans::Read& read : spans.overlapping(begin, end)) {
    if (read.as_of >= input) continue;
    if (begin <= spans.begin_of(read) && spans.end_of(read) <= end) return Overlap::whole;
    found = Overlap::part;
  }
  return found;
}

// The bounds of a span that is not empty, which start with `common` bytes alike.
struct Bounds {
  std::string_view begin;
  std::string_view end;
  size_t common = 0;

  bool is_one_node() const {
    return common == begin.size() && end.size() == common + 1 && end.back() == '\0';
  }
  // In the subtree of the key that is so many bytes of `begin`.
  bool lies_within(size_t root) const {
    return root <= common || (root == common + 1 && end.size() == root && end.back() == '\1');
  }
};

}  // namespace

// The first bytes of a key, hashed as they are passed.
struct WriteWindow::Root {
  size_t size = 0;
  uint64_t hash = 0xcbf29ce484222325;

  // Goes on through the next name or subscript. False if the key ends first.
  bool descend(std::string_view key) {
    while (size < key.size()) {
      const auto byte = static_cast<uint8_t>(key[size++]);
      hash = (hash ^ byte) * 0x9e3779b97f4a7c15;
      if (byte == 0) return true;
    }
    return false;
  }
  Root whole(std::string_view key) const {
    Root root = *this;
    while (root.descend(key)) {
    }
    return root;
  }
};

// A subtree that holds the start of a read, and most likely that of the next too.
struct WriteWindow::Level {
  Root root;
  Head within;
  InputNumber ranges_since{UINT64_MAX};  // Its chain of wider writes has been added from there on.
};

WriteWindow::WriteWindow(size_t most_writes)
    : most_writes_(std::max<size_t>(most_writes, 1)),
      chunk_writes_(std::max<size_t>(most_writes / kChunks, 1)),
      slots_(std::bit_ceil(most_writes / kWritesPerSlot + 1)),
      last_((kRangeTable + 1) * slots_) {}

size_t WriteWindow::slot(size_t table, const Root& root) const {
  return table * slots_ + ((root.hash >> 32) & (slots_ - 1));
}

void WriteWindow::add(InputNumber input, Writer writer, const Span& span, bool may_remove, bool is_sure) {
  if (!span.is_sound()) return;  // Its request is invalid.
  LARCH_CHECK(input >= last_input_);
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
                          .may_remove = may_remove,
                          .is_sure = is_sure});
  chunk.bounds.append(span.begin).append(span.end);
  bytes_ += span.begin.size() + span.end.size();

  ++next_;
  Slots& slots = unlinked_.emplace_back();
  slots.fill(kNoSlot);
  const Bounds bounds{span.begin, span.end, shared_bytes(span.begin, span.end)};
  Root deepest;
  size_t depth = 0;
  for (Root root; depth < kDepths && root.descend(span.begin) && bounds.lies_within(root.size); ++depth)
    slots.at(depth) = slot(depth, deepest = root);
  slots.back() = depth > 0 && bounds.is_one_node() ? slot(kNodeTable, deepest.whole(span.begin))
                                                   : slot(kRangeTable, deepest);
  if (unlinked_.size() == kLinkedAtOnce) link();
}

// They stay in their chains, as empty spans.
void WriteWindow::take_back(InputNumber input) {
  for (auto chunk = chunks_.rbegin(); chunk != chunks_.rend() && chunk->writes.back().input >= input;
       ++chunk) {
    for (auto write = std::ranges::lower_bound(chunk->writes, input, {}, &Write::input);
         write != chunk->writes.end() && write->input == input; ++write)
      write->begin_size = write->end_size = 0;
  }
}

// Most of a write's slots are not in the processor's cache, so many are fetched together.
void WriteWindow::link() {
  for (const Slots& slots : unlinked_) {
    for (const size_t to : slots) {
      if (to != kNoSlot) prefetch(&last_[to], sizeof(Head));
    }
  }
  Serial serial = next_ - unlinked_.size();
  for (const Slots& slots : unlinked_) {
    Write& write = chunks_.back().writes[(serial - first_) % chunk_writes_];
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
  while (chunks_.size() * chunk_writes_ >= most_writes_ || bytes_ > kMostBytes) {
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

void WriteWindow::add_chains(const FlatSpans& spans, InputNumber checked, std::vector<Chain>& chains) const {
  const auto add = [&](const Head& last, size_t link, InputNumber since) {
    if (last.input <= since) return;
    if (chains.empty() || chains.back().last != last.serial || chains.back().link != link ||
        chains.back().since > since)
      chains.push_back({last.serial, link, since});
  };
  const auto add_ranges = [&](Level& level, InputNumber since) {
    if (since < level.ranges_since)
      add(last_[slot(kRangeTable, level.root)], kDepths, level.ranges_since = since);
  };
  std::array<Level, kDepths + 1> levels{{{.within = {next_ - 1, last_input_}}}};  // From the whole tree down.
  size_t known = 0;
  for (const FlatSpans::Read& read : spans.reads) {
    while (levels.at(known).root.size > read.kept) --known;
    const InputNumber since = std::max(read.as_of, checked);
    const Bounds bounds{spans.begin_of(read), spans.end_of(read), read.common};
    size_t depth = 0;
    for (; levels.at(depth).within.input > since; ++depth) {
      add_ranges(levels.at(depth), since);
      if (Root root = levels.at(depth).root; depth == known && depth < kDepths && root.descend(bounds.begin))
        levels.at(++known) = {root, last_[slot(depth, root)]};
      if (depth == known || !bounds.lies_within(levels.at(depth + 1).root.size)) break;
    }
    const Level& deepest = levels.at(depth);
    if (deepest.within.input <= since) continue;
    if (depth > 0 && bounds.is_one_node()) {
      add(last_[slot(kNodeTable, deepest.root.whole(bounds.begin))], kDepths, since);
    } else {
      add(deepest.within, depth == 0 ? kEveryWrite : depth - 1, since);
    }
  }
}

std::optional<WriteWindow::Finding> WriteWindow::check(const FlatReads& reads, Writer reader,
                                                       InputNumber checked) {
  link();
  std::vector<Chain> chains;
  add_chains(reads.keys, checked, chains);
  add_chains(reads.occupied, checked, chains);
  const auto name = [](const Chain& chain) { return std::pair(chain.last, chain.link); };
  std::ranges::sort(chains, {}, [&](const Chain& chain) { return std::pair(name(chain), chain.since); });
  const auto are_one = [&](const Chain& one, const Chain& other) { return name(one) == name(other); };
  chains.erase(std::unique(chains.begin(), chains.end(), are_one), chains.end());

  std::optional<Finding> found;
  size_t steps = 0;
  for (const Chain& chain : chains) {
    for (Serial serial = chain.last; may_follow(serial, chain.since);) {
      if (serial < first_ || ++steps > kMostSteps) {
        found = Finding{{Refusal::Cause::too_old}};
        break;
      }
      const Write& write = at(serial);
      const std::string_view bounds = std::string_view(chunk_of(serial).bounds).substr(write.offset);
      const std::string_view begin = bounds.substr(0, write.begin_size);
      const std::string_view end = bounds.substr(write.begin_size, write.end_size);
      const bool removes = write.may_remove && !planted(Bug::ignore_removals);
      const bool was_read = overlap_with(reads.keys, begin, end, write.input) != Overlap::none;
      const Overlap emptied = removes ? overlap_with(reads.occupied, begin, end, write.input) : Overlap::none;
      // A subtree that has lost only a part may well be occupied still.
      const bool is_sure = write.is_sure && (was_read || emptied == Overlap::whole);
      if (write.writer != reader && (was_read || emptied != Overlap::none) && (is_sure || !found)) {
        found = Finding{{Refusal::Cause::written, {std::string(begin)}}, is_sure, write.input};
        if (is_sure) return found;
      }
      const uint32_t back = chain.link == kEveryWrite ? 1 : write.back.at(chain.link);
      LARCH_CHECK(back <= serial);
      serial = back == 0 ? 0 : serial - back;
    }
  }
  return found;
}

}  // namespace larch::server
