#include "agent/watches.h"

#include <algorithm>

namespace larch::agent {
namespace {

constexpr size_t kMostWatches = 4096;
constexpr int kGuessesWorthALease = 32;

}  // namespace

Watches::Map::iterator Watches::first_ending_after(const std::string& key) {
  const auto after = watches_.upper_bound(key);
  return after != watches_.begin() && std::prev(after)->second.end > key ? std::prev(after) : after;
}

Watches::Map::iterator Watches::around(const std::string& key) {
  const auto at = first_ending_after(key);
  return at != watches_.end() && at->first <= key ? at : watches_.end();
}

void Watches::add(const Span& span) {
  if (span.empty() || unsent_.spans.size() == wire::Watch::kMostSpans) return;
  if (watches_.size() == kMostWatches) watches_.clear();
  Span whole = span;
  for (auto at = first_ending_after(span.begin); at != watches_.end() && at->first < span.end;
       at = watches_.erase(at)) {
    whole = {std::min(whole.begin, at->first), std::max(whole.end, at->second.end)};
  }
  watches_.emplace(whole.begin, Watch{whole.end});
  if (std::ranges::count(unsent_.spans, whole) == 0) unsent_.spans.push_back(std::move(whole));
}

void Watches::on_written(std::span<const Update> updates) {
  if (watches_.empty()) return;
  ++requests_;
  for (const Update& update : updates) {
    const Span span = span_of(update);
    for (auto at = first_ending_after(span.begin); at != watches_.end() && at->first < span.end; ++at) {
      Watch& watch = at->second;
      if (std::exchange(watch.last_request, requests_) != requests_ && watch.requests_left > 0)
        --watch.requests_left;
      watch.guesses = 0;
    }
  }
}

bool Watches::on_guess(const Key& key) {
  const auto at = around(key.bytes);
  if (at == watches_.end()) return false;
  Watch& watch = at->second;
  if (watch.guesses == kGuessesWorthALease) return false;
  ++watch.guesses;
  if (watch.requests_left <= wire::Watch::kRequests * 3 / 4) add({at->first, watch.end});
  return true;
}

}  // namespace larch::agent
