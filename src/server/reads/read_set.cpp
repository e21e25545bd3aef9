#include "server/reads/read_set.h"

#include <algorithm>

namespace larch::server {
namespace {

// Each costs the leader a pass over the recent writes. Beyond this, the last one widens.
constexpr size_t kMostSpans = 16;

bool goes_backwards(const Read& read) {
  return std::visit(
      [](const auto& held) {
        if constexpr (requires { held.reverse; }) return held.reverse;
        return false;
      },
      read);
}

Span span_seen(const Read& read, const Result& result) {
  if (!result.ok()) return {};  // It failed its check, on any database.
  Span span = span_within_reach(read);
  if (result.key.empty()) return span;
  // It stopped at that key.
  if (goes_backwards(read)) return {result.key.bytes, span.end};
  return {span.begin, std::min(span.end, Span::subtree(result.key).end)};
}

bool share_first_subscript(const Span& one, const Span& other) {
  const std::string_view root = ancestor_of(one.begin, 1);
  return !root.empty() && other.begin.starts_with(root);
}

}  // namespace

std::vector<Span> read_set(const wire::Reads& reads, const wire::Answers& answers) {
  std::vector<Span> spans;
  for (size_t i = 0; i < answers.results.size(); ++i) {
    Span span = span_seen(reads.reads[i], answers.results[i]);
    if (span.empty()) continue;
    if (spans.size() == kMostSpans || (!spans.empty() && share_first_subscript(spans.back(), span))) {
      spans.back() = {std::min(spans.back().begin, span.begin), std::max(spans.back().end, span.end)};
    } else {
      spans.push_back(std::move(span));
    }
  }
  return spans;
}

}  // namespace larch::server
