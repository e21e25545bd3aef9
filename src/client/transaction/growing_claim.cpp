#include "client/transaction/growing_claim.h"

#include <algorithm>
#include <iterator>

#include "client/reads/claims.h"
#include "tree/transaction/reach.h"

namespace larch::client {
namespace {

constexpr size_t kLostTriesBeforeGrowth = 2;
// Each takes a few trips, and a turn is short. After so many in one global, it claims the part they lie in.
constexpr size_t kMostExactAdditions = 16;

}  // namespace

void GrowingClaim::after_try(bool was_cut_short, Claim& next) {
  ++lost_tries_;
  end_ = {};
  (was_cut_short ? has_had_short_try_ : has_had_whole_try_) = true;
  if (!has_had_whole_try_) widen_after_short_tries(next, /*lost_tries=*/1);
}

void GrowingClaim::on_turn(const Claim& claim, Instant now) {
  if (!has_had_short_try_ || lost_tries_ < kLostTriesBeforeGrowth) return;
  end_ = now + claim.hold;
  spans_ = united(claim.reads);
  globals_.clear();
}

std::optional<Claim> GrowingClaim::lacking(const Read& read, const Result& answer, Instant now) const {
  if (now >= end_) return std::nullopt;
  const Seen seen = seen_by(read, answer);
  std::vector<Span> more{seen.keys, seen.occupied};
  std::erase_if(more, [this](const Span& span) { return !span.is_sound() || is_within_one(spans_, span); });
  if (more.empty()) return std::nullopt;
  const auto global = globals_.find(global_at(more.front()).begin);
  if (global != globals_.end() && global->second.additions >= kMostExactAdditions) {
    const std::string& earlier = global->second.prefix;
    const std::string prefix = earlier.substr(0, shared_bytes(earlier, more.front().begin));
    more.push_back({prefix, prefix + '\xff'});
  }
  more = united(std::move(more));
  return Claim{.reads = more, .writes = more};
}

void GrowingClaim::on_added(const Claim& more) {
  ++additions_;
  std::ranges::copy(more.reads, std::back_inserter(spans_));
  spans_ = united(std::move(spans_));
  const Span& first = more.reads.front();
  const Span whole = global_at(first);
  if (whole.empty()) return;
  Global& global = globals_.try_emplace(whole.begin, Global{.prefix = first.begin}).first->second;
  ++global.additions;
  global.prefix.resize(shared_bytes(global.prefix, first.begin));
}

}  // namespace larch::client
