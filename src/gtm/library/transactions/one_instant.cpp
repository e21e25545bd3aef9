#include "gtm/library/transactions/one_instant.h"

#include <algorithm>

#include "client/reads/read_set.h"

namespace larch::gtm {
namespace {

constexpr size_t kMostCopies = 8192;
// A check of all makes the new copies known, but costs about a quick check for each 16 reads.
constexpr size_t kFewReads = 256;
constexpr size_t kReadsPerTrip = 16;

}  // namespace

void OneInstant::note(const CopyId& copy) {
  if (copies_.size() == kMostCopies) copies_.clear();
  if (copy) copies_.insert(copy);
}

void OneInstant::on_answer(const Read& read, const Result& answer) {
  const Provenance& from = answer.provenance;
  ++try_.asked;
  try_.newest = from.as_of;
  if (!try_.point) {
    try_.point = from.as_of;
    note(from.copy);
  } else if (!copies_.contains(from.copy)) {
    const Seen seen = seen_by(read, answer);
    for (const Span& span : {seen.keys, seen.occupied}) {
      if (!span.empty()) try_.news.push_back(span);
    }
    const bool is_unseen =
        from.copy && try_.new_copies.size() < kMostCopies && try_.new_copies.insert(from.copy).second;
    try_.unseen_copy = is_unseen ? from.copy : CopyId{};
  }
}

bool OneInstant::doubts_only_news(size_t reads) const {
  return !try_.is_unchecked && (!try_.brought || *try_.brought == reads - try_.asked);
}

bool OneInstant::prefers_check_of_news(size_t reads) const {
  return doubts_only_news(reads) &&
         (try_.is_stale || reads > kFewReads + kReadsPerTrip * try_.checks_of_news);
}

// It has no proof, since values can't show when they were written. And a node that it found may be new.
std::vector<Command> OneInstant::check_of_news(Span more) const {
  const LogPoint point = try_.point.value_or(LogPoint{});
  client::DatedReads spans;
  for (Span span : try_.news) spans.add(std::move(span), point.input, 0);
  spans.add(std::move(more), point.input, 0);
  Commit check{.keeps_turn = {true}};
  check.reads = ReadSpans::pack(point.term, {spans.within(kMostReadSpans), {}});
  return in_parts(std::move(check));
}

std::optional<Claim> OneInstant::quick_check_of_news() const {
  const LogPoint point = try_.point.value_or(LogPoint{});
  if (!point || point.term != try_.newest.term || try_.news.empty() || try_.news.size() > kMaxClaimedSpans)
    return std::nullopt;
  return Claim{.since = point, .unwritten = try_.news};
}

void OneInstant::on_news_passed(bool are_others_stale) {
  try_.news.clear();
  ++try_.checks_of_news;
  try_.is_stale |= are_others_stale;
}

void OneInstant::on_all_held(size_t reads) {
  Try next{.point = try_.newest, .newest = try_.newest, .asked = try_.asked, .brought = reads - try_.asked};
  end_try();
  try_ = std::move(next);
}

void OneInstant::on_read_again(size_t reads) {
  try_.asked = reads;
  try_.is_unchecked = true;
}

void OneInstant::end_try() {
  for (const CopyId& copy : try_.new_copies) note(copy);
  try_ = {};
}

}  // namespace larch::gtm
