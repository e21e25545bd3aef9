#include "server/transactions/write_window.h"

#include <algorithm>
#include <bit>
#include <utility>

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

bool is_one_node(const Span& span) {
  return span.end.size() == span.begin.size() + 1 && span.end.back() == '\0' &&
         span.end.starts_with(span.begin);
}

enum class Overlap { none, part, whole };

// With the spans that were read before that input.
Overlap overlap_with(const DatedSpans& reads, std::string_view begin, std::string_view end,
                     InputNumber input) {
  const std::vector<Span>& spans = reads.spans;
  auto position = static_cast<size_t>(
      std::ranges::partition_point(spans, [&](const Span& span) { return span.end <= begin; }) -
      spans.begin());
  Overlap found = Overlap::none;
  for (; position < spans.size() && spans[position].begin < end; ++position) {
    if (reads.as_of[position] >= input) continue;
    if (begin <= spans[position].begin && spans[position].end <= end) return Overlap::whole;
    found = Overlap::part;
  }
  return found;
}

}  // namespace

// The roots of the subtrees that hold all of a span, from its global down.
struct WriteWindow::Place {
  std::array<std::string_view, kDepths> roots;
  size_t depths = 0;

  std::string_view deepest() const { return depths == 0 ? "" : roots.at(depths - 1); }
};

WriteWindow::Place WriteWindow::place_of(const Span& span) {
  Place place;
  for (; place.depths < kDepths; ++place.depths) {
    const std::string_view root = span.enclosing(place.depths);
    if (root.empty()) break;
    place.roots.at(place.depths) = root;
  }
  return place;
}

WriteWindow::WriteWindow(size_t most_writes)
    : most_writes_(std::max<size_t>(most_writes, 1)),
      chunk_writes_(std::max<size_t>(most_writes / kChunks, 1)),
      slots_(std::bit_ceil(most_writes / kWritesPerSlot + 1)),
      last_((kRangeTable + 1) * slots_) {}

size_t WriteWindow::slot(size_t table, std::string_view key) const {
  return table * slots_ + (std::hash<std::string_view>()(key) & (slots_ - 1));
}

void WriteWindow::add(InputNumber input, Writer writer, const Span& span, bool may_remove, bool is_sure) {
  if (!span.is_sound()) return;  // Its request is invalid.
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
  const Place place = place_of(span);
  for (size_t depth = 0; depth < place.depths; ++depth) slots.at(depth) = slot(depth, place.roots.at(depth));
  const bool is_node = place.depths > 0 && is_one_node(span);
  slots.back() = is_node ? slot(kNodeTable, span.begin) : slot(kRangeTable, place.deepest());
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
      if (to != kNoSlot) prefetch(&last_[to], sizeof(Serial));
    }
  }
  Serial serial = next_ - unlinked_.size();
  for (const Slots& slots : unlinked_) {
    Write& write = chunks_.back().writes[(serial - first_) % chunk_writes_];
    for (size_t link = 0; link < kLinks; ++link) {
      const Serial before = slots.at(link) == kNoSlot ? 0 : std::exchange(last_[slots.at(link)], serial);
      if (before != 0)
        write.back.at(link) = static_cast<uint32_t>(std::min<Serial>(serial - before, UINT32_MAX));
    }
    ++serial;
  }
  unlinked_.clear();
}

void WriteWindow::begin_chunk() {
  link();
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

void WriteWindow::add_chains(const Span& span, InputNumber since, std::vector<Chain>& chains) const {
  const auto add = [&](Serial last, size_t link) {
    if (!may_follow(last, since)) return;
    if (chains.empty() || chains.back().last != last || chains.back().link != link ||
        chains.back().since > since)
      chains.push_back({last, link, since});
  };
  const Place place = place_of(span);
  if (place.depths == 0) return add(next_ - 1, kEveryWrite);
  add(last_[slot(kRangeTable, "")], kDepths);
  const bool is_node = is_one_node(span);
  for (size_t depth = 0; depth < place.depths; ++depth) {
    const std::string_view root = place.roots.at(depth);
    const Serial within = last_[slot(depth, root)];
    if (!may_follow(within, since)) return;
    if (!is_node && depth + 1 == place.depths) return add(within, depth);
    add(last_[slot(kRangeTable, root)], kDepths);
  }
  add(last_[slot(kNodeTable, span.begin)], kDepths);
}

std::optional<WriteWindow::Finding> WriteWindow::check(const ReadSpans::Unpacked& reads, Writer reader,
                                                       InputNumber checked,
                                                       std::span<const InputNumber> excused) {
  link();
  std::vector<Chain> chains;
  for (const DatedSpans* dated : {&reads.keys, &reads.occupied}) {
    for (size_t position = 0; position < dated->spans.size(); ++position) {
      const InputNumber since = std::max(dated->as_of[position], checked);
      if (may_follow(next_ - 1, since)) add_chains(dated->spans[position], since, chains);
    }
  }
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
      if (write.writer != reader && (was_read || emptied != Overlap::none) && (is_sure || !found) &&
          !std::ranges::binary_search(excused, write.input)) {
        found = Finding{{Refusal::Cause::written, {std::string(begin)}}, is_sure, write.input};
        if (is_sure) return found;
      }
      const uint32_t back = chain.link == kEveryWrite ? 1 : write.back.at(chain.link);
      serial = back == 0 ? 0 : serial - back;
    }
  }
  return found;
}

}  // namespace larch::server
