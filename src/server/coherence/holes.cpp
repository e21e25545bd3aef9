#include "server/coherence/holes.h"

#include "base/check.h"
#include "base/planted.h"
#include "server/news/subscribers.h"

namespace larch::server {
namespace {

// An agent asks for any others itself.
constexpr size_t kMostHolesOfAgent = 64;
constexpr size_t kMostBytesInHole = 4 << 10;

}  // namespace

void Holes::add(AttachmentId attachment, wire::RangeId range, const Span& span) {
  OfAgent& holes = holes_[attachment];
  if (holes.size() == kMostHolesOfAgent) return;
  const auto [hole, is_new] = holes.emplace(range, Hole{{span, {attachment, range}}});
  LARCH_CHECK(is_new && !span.empty());
  index_.insert(hole->second.entry);
}

void Holes::on_applied(const state::Writes& writes) {
  if (holes_.empty()) return;
  std::vector<Span> sought(1);
  std::vector<RangeIndex::Holding> met;
  writes.for_each([&](const state::Writes::Write& write) {
    sought.front() = write.span;
    index_.for_overlapping(sought, [&](const RangeIndex::Entry& entry) {
      met.push_back(entry.holding);
      return true;
    });
    if (met.empty()) return;
    ++writes_;
    const std::optional<Update> update = update_for(write);
    for (const auto& [attachment, range] : met) {
      const auto holes = holes_.find(attachment);
      if (holes == holes_.end() || !holes->second.contains(range)) continue;
      Hole& hole = holes->second.at(range);
      if (std::exchange(hole.last_write, writes_) == writes_) continue;
      if (update && (hole.bytes += sizeof(Update) + bytes_of(*update)) <= kMostBytesInHole) {
        hole.updates.push_back(*update);
      } else if (!planted(Bug::mend_with_some_writes)) {
        erase_if(attachment, [&](const Hole& each) { return &each == &hole; });
      }
    }
    met.clear();
  });
}

void Holes::offer(AttachmentId attachment, Offer take) {
  erase_if(attachment, [&](const Hole& hole) {
    wire::Fill fill{.span = hole.entry.span,
                    .unchanged = true,
                    .mends = hole.entry.holding.second,
                    .updates = hole.updates};
    return take(fill);
  });
}

void Holes::forget(AttachmentId attachment, const Span& span) {
  erase_if(attachment, [&](const Hole& hole) { return hole.entry.span.overlaps(span); });
}

void Holes::forget(AttachmentId attachment) {
  erase_if(attachment, [](const Hole& /*any*/) { return true; });
}

void Holes::erase_if(AttachmentId attachment, absl::FunctionRef<bool(Hole&)> goes) {
  const auto found = holes_.find(attachment);
  if (found == holes_.end()) return;
  OfAgent& holes = found->second;
  LARCH_CHECK(!holes.empty() && holes.size() <= kMostHolesOfAgent);
  for (auto at = holes.begin(); at != holes.end();) {
    const bool is_gone = goes(at->second);
    if (is_gone) index_.erase(at->second.entry);
    at = is_gone ? holes.erase(at) : std::next(at);
  }
  if (holes.empty()) holes_.erase(found);
}

}  // namespace larch::server
