#include "client/reads/one_instant.h"

#include <algorithm>

#include "client/reads/claims.h"
#include "tree/transaction/reach.h"

namespace larch::client {
namespace {

constexpr size_t kMostUnwritten = 64;
constexpr size_t kMostWritten = 4096;
// A check of all makes the new copies known, but costs about a quick check for each 16 reads.
constexpr size_t kFewReads = 256;
constexpr size_t kReadsPerTrip = 16;

}  // namespace

void OneInstant::on_answer(const Read& read, const Result& answer) {
  const Provenance& from = answer.provenance;
  ++try_.asked;
  try_.newest = from.as_of;
  try_.newest_vintage = std::max(try_.newest_vintage, from.vintage);
  if (!try_.point) {
    try_.point = from.as_of;
    note(from.vintage);
  } else if (from.vintage == 0 || from.vintage > old_) {
    try_.date_of_news = std::min(try_.news.empty() ? *try_.point : try_.date_of_news, from.as_of);
    const Seen seen = seen_by(read, answer);
    for (const Span* span : {&seen.keys, &seen.occupied}) {
      if (!span->empty() && !is_known_unwritten(*span, from.vintage)) try_.news.push_back(*span);
    }
    try_.is_news_copied = from.vintage != 0;
  }
}

void OneInstant::doubt(const Span& span) {
  if (!try_.point) return;
  if (try_.news.empty()) try_.date_of_news = *try_.point;
  try_.news.push_back(span);
  try_.is_news_copied = false;
}

bool OneInstant::is_known_unwritten(const Span& span, Vintage vintage) const {
  return vintage != 0 && std::ranges::any_of(try_.unwritten, [&](const Unwritten& each) {
           return vintage <= each.until && each.span.begin <= span.begin && span.end <= each.span.end;
         });
}

std::optional<Span> OneInstant::surroundings() const {
  if (try_.news.empty() || !try_.is_news_copied) return std::nullopt;
  const std::string& news = try_.news.front().begin;
  Span wide = global_at(try_.news.front());
  if (wide.empty()) return std::nullopt;
  // Writes lie together, so this keeps clear of all keys that part from the news where a written one does.
  const auto parting = [&](const std::string& key) { return key.substr(0, shared_bytes(key, news) + 1); };
  const auto above = try_.written.upper_bound(news);
  if (above != try_.written.end()) wide.end = std::min(wide.end, parting(*above));
  if (above != try_.written.begin()) wide.begin = std::max(wide.begin, parting(*std::prev(above)) + '\xff');
  for (const Span& span : try_.news) wide = {std::min(wide.begin, span.begin), std::max(wide.end, span.end)};
  return wide;
}

void OneInstant::on_written(const Key& key) {
  if (try_.written.size() == kMostWritten) try_.written.clear();
  // Without a culprit, only what is near is worth asking about.
  const std::string& news = try_.news.front().begin;
  try_.written.insert(key.empty() ? news : key.bytes);
  if (key.empty()) try_.written.insert(news.substr(0, ancestor_or_self(news, 1).size() - 1) + '\1');
}

void OneInstant::on_unwritten(Span span) {
  if (try_.unwritten.size() == kMostUnwritten) try_.unwritten.pop_back();
  try_.unwritten.insert(try_.unwritten.begin(), {std::move(span), try_.newest_vintage});
}

bool OneInstant::doubts_only_news(size_t reads) const {
  return !try_.is_unchecked && (!try_.brought || *try_.brought == reads - try_.asked);
}

bool OneInstant::prefers_check_of_news(size_t reads) const {
  return doubts_only_news(reads) &&
         (try_.is_stale || reads > kFewReads + kReadsPerTrip * try_.checks_of_news);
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
  note(try_.newest_vintage);
  try_ = {};
}

}  // namespace larch::client
