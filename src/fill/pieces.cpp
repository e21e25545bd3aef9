#include "fill/pieces.h"

#include <algorithm>
#include <utility>

namespace larch::fill {

std::vector<std::string> cuts_in(const Nodes& nodes, size_t piece_bytes, size_t file_depth) {
  constexpr size_t kMostPieces = 256;
  piece_bytes = std::max(piece_bytes, nodes.packed.size() / kMostPieces + 1);
  std::vector<std::string> cuts;
  std::string_view last_record;
  size_t bytes = 0;
  for (const NodeView& node : nodes) {
    const std::string_view record = ancestor_or_self(node.key, file_depth + 1);
    const bool starts_record = std::exchange(last_record, record) != record;
    if (bytes >= (starts_record ? piece_bytes : 3 * piece_bytes)) {
      cuts.emplace_back(starts_record ? record : node.key);
      bytes = 0;
    }
    bytes += node.key.size() + node.value.size();
  }
  return cuts;
}

void leave_out(wire::Fill& fill, std::vector<Span> spans) {
  std::ranges::sort(spans, {}, &Span::begin);
  fill.left_out.clear();
  for (Span& span : spans) {
    span = {std::max(span.begin, fill.span.begin), std::min(span.end, fill.span.end)};
    if (span.empty()) continue;
    if (fill.left_out.empty() || fill.left_out.back().end < span.begin) {
      fill.left_out.push_back(std::move(span));
    } else {
      fill.left_out.back().end = std::max(fill.left_out.back().end, span.end);
    }
  }
}

std::vector<Span> pieces_of(const wire::Fill& fill) {
  std::vector<Span> pieces;
  std::string begin = fill.span.begin;
  auto cut = fill.cuts.begin();
  const auto add = [&](const std::string& end) {
    if (begin < end) pieces.push_back({std::exchange(begin, end), end});
  };
  const auto add_up_to = [&](const std::string& end) {
    for (; cut != fill.cuts.end() && *cut < end; ++cut) add(*cut);
    add(end);
  };
  for (const Span& hole : fill.left_out) {
    add_up_to(hole.begin);
    begin = hole.end;
  }
  add_up_to(fill.span.end);
  return pieces;
}

std::vector<wire::RangeId> ranges_of(const wire::Fill& fill) {
  std::vector<wire::RangeId> ids(pieces_of(fill).size() + fill.records.size() -
                                 std::ranges::count(fill.records, Key{}));
  for (size_t piece = 0; piece < ids.size(); ++piece) ids[piece] = fill.id + piece;
  return ids;
}

}  // namespace larch::fill
