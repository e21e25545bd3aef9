#include "client/loop/known_rights.h"

#include <algorithm>

namespace larch::client {

void KnownRights::set_present(const RightsPtr& rights) {
  const RightsMark mark = mark_of(rights);
  std::erase_if(known_, [mark](const auto& each) { return each.first == mark; });
  known_.emplace_back(mark, rights);
  if (known_.size() > kMost) known_.pop_front();
  is_present_sure_ = true;
}

// With less, the leader would not check all that was read. With more, a $QUERY that ended at the edge of the
// earlier rights might now go on.
bool KnownRights::shows_the_same(const ReadSpans::Unpacked& reads, RightsMark earlier) const {
  const auto found = std::ranges::find(known_, earlier, [](const auto& each) { return each.first; });
  if (found == known_.end()) return false;
  const auto parts_of = [](const RightsPtr& rights, const Span& span) {
    return rights ? rights->readable_parts(span) : std::vector{span};
  };
  for (const DatedSpans* dated : {&reads.keys, &reads.occupied}) {
    for (const Span& span : dated->spans) {
      // Then it was read under others. That of a reverse $QUERY may end where the rights begin.
      if (parts_of(found->second, {span.begin, span.end + '\0'}).empty()) continue;
      if (parts_of(found->second, span) != parts_of(known_.back().second, span)) return false;
    }
  }
  return true;
}

void KnownRights::renew(Commit& commit) const try {
  const RightsMark present = known_.back().first;
  if (!is_present_sure_ || commit.rights.value == 0 || commit.rights.value == present) return;
  if (commit.read_under.empty()) commit.read_under = {commit.rights.value};
  const ReadSpans::Unpacked reads = commit.reads.unpack();
  if (std::ranges::all_of(commit.read_under, [&](RightsMark mark) { return shows_the_same(reads, mark); }))
    commit.rights = {present};
} catch (const Error&) {
  return;  // What is malformed fails by itself.
}

}  // namespace larch::client
