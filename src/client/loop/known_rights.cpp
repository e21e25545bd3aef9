#include "client/loop/known_rights.h"

#include <algorithm>

namespace larch::client {

void KnownRights::set_present(const RightsPtr& rights) {
  const RightsMark mark = mark_of(rights);
  std::erase_if(known_, [mark](const auto& each) { return each.first == mark; });
  known_.emplace_back(mark, rights);
  if (known_.size() > kMost) known_.pop_front();
}

// The leader checks only what the present rights let it read, so that must include all that was read.
bool KnownRights::is_still_readable(const ReadSpans::Unpacked& reads, RightsMark earlier) const {
  const auto found = std::ranges::find(known_, earlier, [](const auto& each) { return each.first; });
  if (found == known_.end()) return false;
  const RightsPtr& then = found->second;
  const RightsPtr& now = known_.back().second;
  if (!now) return true;
  for (const DatedSpans* dated : {&reads.keys, &reads.occupied}) {
    for (const Span& span : dated->spans) {
      for (const Span& part : then ? then->readable_parts(span) : std::vector{span}) {
        if (now->readable_parts(part) != std::vector{part}) return false;
      }
    }
  }
  return true;
}

void KnownRights::renew(Commit& commit) const try {
  const RightsMark present = known_.back().first;
  if (commit.rights.value == 0 || commit.rights.value == present) return;
  if (commit.read_under.empty()) commit.read_under = {commit.rights.value};
  const ReadSpans::Unpacked reads = commit.reads.unpack();
  if (std::ranges::all_of(commit.read_under, [&](RightsMark mark) { return is_still_readable(reads, mark); }))
    commit.rights = {present};
} catch (const Error&) {
  return;  // What is malformed fails by itself.
}

}  // namespace larch::client
