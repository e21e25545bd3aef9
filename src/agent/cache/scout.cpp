#include "agent/cache/scout.h"

#include <algorithm>
#include <array>

namespace larch::agent {
namespace {

constexpr size_t kExamples = 3;
constexpr size_t kPositionsKept = 48;
constexpr size_t kMaxFilesScouted = 24;
constexpr Duration kLongestPause = 2s;

// These bound a search, and what searches cost a session whose reads follow no trail.
constexpr size_t kMostBytesSearched = 512 << 10;  // Of each ring's ranges.
constexpr size_t kMostPointers = 32;
constexpr size_t kMostFailures = 7;  // Each doubles the misses before the next search.

size_t bytes_held_of(Holdings& holdings, const Key& record) {
  const Span span = Span::subtree(record);
  size_t bytes = 0;
  holdings.ranges().for_overlapping(
      span, [&](Holdings::Iterator at) { bytes += at->second.range->bytes_in(span); });
  return bytes;
}

// The one of its kind whose key is most like its own, at the beginning and then at the end.
const Pointer* nearest(const std::vector<Pointer>& pointers, const Pointer& to) {
  const auto likeness = [&](const std::string& key) {
    const auto differs = std::mismatch(key.rbegin(), key.rend(), to.key.rbegin(), to.key.rend()).first;
    return std::pair(shared_bytes(key, to.key), differs - key.rbegin());
  };
  const Pointer* best = nullptr;
  for (const Pointer& each : pointers) {
    if (each.is_like(to) && (best == nullptr || likeness(each.key) > likeness(best->key))) best = &each;
  }
  return best;
}

}  // namespace

void Scout::Positions::add(cache::Position position) {
  if (!ring.empty() && ring[newest].first == position.key) return;
  newest = ring.size() < kPositionsKept ? ring.size() : (newest + 1) % kPositionsKept;
  if (newest == ring.size()) ring.emplace_back();
  ring[newest].first = position.key;
  ring[newest].second = position.reverse;
}

bool Scout::is_idle(Instant now) const { return now - read_at_ > kLongestPause; }

void Scout::on_read(Instant now, Holdings& holdings, const Seen& read) {
  followed_ = nullptr;
  if (is_idle(now)) files_.clear();
  read_at_ = now;
  (read.walks ? walked_ : read_).add(read.reached);
  if (read.place.record == read.place.file) return;

  auto file = std::ranges::find(files_, read.place.file, &File::id);
  const bool expected = file != files_.end() && file->trail && file->trail->on_read(read.key, read.missed);
  if (!expected && !read.missed) return;
  Key record{std::string(ancestor_of(read.key.bytes, read.place.depth + 1))};
  if (expected) return on_expected(holdings, *file, std::move(record));
  if (!read.reached.within(Span::subtree(record))) return;
  if (file == files_.end()) {
    if (files_.size() == kMaxFilesScouted) files_.remove_if([](const File& each) { return !each.trail; });
    if (files_.size() == kMaxFilesScouted) files_.clear();
    file = files_.insert(files_.end(), {.id = read.place.file, .root = record.parent()});
  }
  on_miss(holdings, *file, std::move(record));
}

// By now the last record has come whole, if the reader needed more than was fetched ahead.
void Scout::on_expected(Holdings& holdings, File& file, Key record) {
  followed_ = &file.trail.value();
  if (record == file.last_expected) return;
  const Key last = std::exchange(file.last_expected, std::move(record));
  if (const size_t bytes = last.empty() ? 0 : bytes_held_of(holdings, last))
    file.record_bytes = (7 * file.record_bytes + bytes) / 8;
}

void Scout::hand_over(Trail::HandOver hand_over) {
  if (followed_ != nullptr) followed_->hand_over(hand_over);
}

void Scout::on_miss(Holdings& holdings, File& file, Key record) {
  if (std::ranges::find(file.missed, record) != file.missed.end()) return;
  if (file.missed.size() == kExamples) file.missed.erase(file.missed.begin());
  file.missed.push_back(std::move(record));
  if (file.missed.size() < kExamples) return;
  if (file.misses_to_ignore > 0) {
    --file.misses_to_ignore;
    return;
  }
  std::optional<Trail> trail = find_trail(holdings, file);
  if (!trail) {
    file.misses_to_ignore = (size_t{1} << std::min(file.failures++, kMostFailures)) - 1;
    return;
  }
  file.failures = 0;
  file.record_bytes = (bytes_held_of(holdings, file.missed[0]) + bytes_held_of(holdings, file.missed[1])) / 2;
  if (file.trail) {
    file.trail->resume_as(*std::move(trail));
  } else {
    file.trail = std::move(trail);
  }
  followed_ = &file.trail.value();
}

// The newest first.
std::vector<const cache::Range*> Scout::ranges_read(Holdings& holdings) const {
  std::vector<const cache::Range*> ranges;
  for (const Positions* positions : {&walked_, &read_}) {
    const size_t count = positions->ring.size();
    for (size_t age = 0, bytes = 0; age < count && bytes < kMostBytesSearched; ++age) {
      const auto& [key, reverse] = positions->ring[(positions->newest + count - age) % count];
      const auto held = holdings.ranges().find({key, reverse});
      if (held == holdings.ranges().end() || std::ranges::count(ranges, held->second.range.get()) > 0)
        continue;
      bytes += ranges.emplace_back(held->second.range.get())->packed().size();
    }
  }
  return ranges;
}

// Pointers in key order can be tested against the past, and need not wait for a parent, so they are
// preferred.
std::optional<Trail> Scout::find_trail(Holdings& holdings, const File& file) {
  const std::vector<const cache::Range*> ranges = ranges_read(holdings);
  std::array<std::vector<Pointer>, kExamples> pointers;
  for (size_t example = kExamples; example-- > 0;) {
    for (const cache::Range* range : ranges) {
      if (pointers[example].size() < kMostPointers)
        find_pointers(*range, file.missed[example], pointers[example]);
    }
    if (pointers[example].empty()) return std::nullopt;
  }

  std::optional<Trail> best;
  size_t least_waste = SIZE_MAX;
  for (const Pointer& last : pointers[2]) {
    const Pointer* first = nearest(pointers[0], last);
    const Pointer* second = nearest(pointers[1], last);
    if (first == nullptr || second == nullptr || least_waste == 0) continue;
    KeyPattern pattern(last.key);
    pattern.add(first->key);
    pattern.add(second->key);
    const bool reverse = last.key < second->key;
    if (File* parent = parent_for(file, last)) {
      const size_t depth = parent->root.depth() + 1;
      pattern.free(depth);
      // Only two pointers of one record show in which direction the program goes through it.
      const auto falls = [&](const Pointer& from, const Pointer& to) {
        return to.key < from.key && ancestor_of(from.key, depth) == ancestor_of(to.key, depth);
      };
      if (!best)
        best.emplace(file.root, pattern, last, falls(*first, *second) || falls(*second, last),
                     &*parent->trail);
      continue;
    }
    Trail in_order(file.root, pattern, last, reverse, nullptr);
    const auto waste =
        reverse == (second->key < first->key) ? in_order.waste_since(holdings, first->key) : std::nullopt;
    if (waste && *waste < least_waste) {
      least_waste = *waste;
      best = std::move(in_order);
    }
  }
  return best;
}

// The file whose trail has led the program to the record that holds the pointer.
Scout::File* Scout::parent_for(const File& file, const Pointer& pointer) {
  const auto found = std::ranges::find_if(files_, [&](const File& other) {
    return other.trail && other.trail->has_led_to(Key{pointer.key}) &&
           !(file.trail && other.trail->descends_from(*file.trail));
  });
  return found == files_.end() ? nullptr : &*found;
}

void Scout::fetch_ahead(Holdings& holdings, Fetch fetch) {
  for (File& file : files_) {
    if (file.trail)
      file.trail->extend(holdings, [&](const Key& record) { return fetch(record, file.record_bytes); });
  }
}

}  // namespace larch::agent
