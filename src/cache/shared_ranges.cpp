#include "cache/shared_ranges.h"

namespace larch::cache {

std::shared_ptr<const Range> SharedRanges::share(std::shared_ptr<const Range> range) {
  const size_t bytes = range->content_bytes();
  const std::optional<size_t> offset = range->extent() || bytes == 0 ? std::nullopt : arena_->take(bytes);
  if (!offset) return range;
  // A client that sees any of the new bytes must then see that its copy of the old ones is revoked.
  std::atomic_thread_fence(std::memory_order_release);
  const auto give_back = [table = table_, arena = arena_, at = *offset, bytes](const void* /*place*/) {
    arena->give_back(at, bytes);
  };
  return Range::view(range->span(), table_.room(), range->copy_to(table_.room(), *offset),
                     std::shared_ptr<const void>(&table_.room()[*offset], give_back));
}

void bring_nodes(wire::Copy& copy, const LeaseTable& table) {
  if (const std::optional<wire::Extent> extent = std::exchange(copy.shared, {}))
    copy.nodes.packed = Range::view(copy.span, table.room(), *extent)->packed();
}

}  // namespace larch::cache
