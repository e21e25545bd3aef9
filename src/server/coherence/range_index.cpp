#include "server/coherence/range_index.h"

#include "base/check.h"
#include "tree/spans.h"
#include "tree/write_index.h"

namespace larch::server {
namespace {

// Of the buckets. Each growth holds up the leader, so there are few.
constexpr size_t kGrowthOfBuckets = 8;

// The child of the file whose subtree holds the whole span, or nothing.
std::string_view record_around(const Span& span, std::string_view file) {
  if (file.empty() || !span.begin.starts_with(file)) return {};
  const size_t last = span.begin.find('\0', file.size());
  if (last == std::string::npos || span.end.size() <= last) return {};
  const std::string_view record(span.begin.data(), last + 1);
  const bool ends_within = span.end[last] == '\0' || (span.end[last] == '\1' && span.end.size() == last + 1);
  return ends_within && span.end.starts_with(record.substr(0, last)) ? record : std::string_view();
}

// The key of the file, if the span is the subtree of one of its records.
std::optional<std::string_view> file_of_record(const Span& span) {
  const std::string_view begin = span.begin;
  const std::string_view parent =
      begin.substr(0, begin.size() < 2 ? 0 : begin.rfind('\0', begin.size() - 2) + 1);
  const bool is_record = span.end.ends_with('\1') && span.end.size() == begin.size() &&
                         record_around(span, parent) == begin && !begin.empty();
  return is_record ? std::optional(parent) : std::nullopt;
}

Span span_of_file(std::string_view key) {
  return key.empty() ? Span{"", "\xff"} : Span::subtree({std::string(key)});
}

}  // namespace

RangeIndex::File& RangeIndex::file_at(std::string_view key) {
  if (const auto found = files_.find(absl::string_view(key.data(), key.size())); found != files_.end())
    return found->second;
  auto& [kept, file] = *files_.try_emplace(std::string(key)).first;
  file.key = kept;
  by_span_.insert(span_of_file(key), &file);
  return file;
}

void RangeIndex::insert(Entry& entry) {
  const Span& span = entry.span;
  LARCH_CHECK(entry.file == nullptr && !span.empty());
  const std::optional<std::string_view> parent = file_of_record(span);
  File& file = *(entry.file = &file_at(parent ? *parent : span.enclosing(0)));
  ++file.entries;
  if (!parent) {
    file.parts.insert(span, &entry);
    return;
  }
  if (++records_ > buckets_.size()) grow();
  entry.hash = hash_of(span.begin);
  chain(entry);
  entry.older = std::exchange(file.newest, &entry);
  if (entry.older != nullptr) entry.older->newer = &entry;
}

RangeIndex::Entry* RangeIndex::find(const Span& span) const {
  if (file_of_record(span)) {
    const size_t hash = hash_of(span.begin);
    Entry* entry = buckets_[bucket_of(hash)];
    while (entry != nullptr && (entry->hash != hash || entry->span != span)) entry = entry->next;
    return entry;
  }
  const std::string_view global = span.enclosing(0);
  const auto file = files_.find(absl::string_view(global.data(), global.size()));
  Entry* const* part = file == files_.end() ? nullptr : file->second.parts.find(span);
  return part != nullptr ? *part : nullptr;
}

void RangeIndex::chain(Entry& entry) {
  entry.link = &buckets_[bucket_of(entry.hash)];
  entry.next = std::exchange(*entry.link, &entry);
  if (entry.next != nullptr) entry.next->link = &entry.next;
}

void RangeIndex::grow() {
  buckets_.assign(kGrowthOfBuckets * buckets_.size(), nullptr);
  by_span_.for_overlapping(span_of_file({}), [this](const Span& /*span*/, const File* file) {
    for (Entry* entry = file->newest; entry != nullptr; entry = entry->older) chain(*entry);
  });
}

void RangeIndex::erase(Entry& entry) {
  LARCH_CHECK(entry.file != nullptr && entry.file->entries > 0);
  File& file = *std::exchange(entry.file, nullptr);
  if (entry.link == nullptr) {
    file.parts.erase(entry.span, &entry);
  } else {
    LARCH_CHECK(*entry.link == &entry);
    --records_;
    *entry.link = entry.next;
    if (entry.next != nullptr) entry.next->link = entry.link;
    if (entry.older != nullptr) entry.older->newer = entry.newer;
    (entry.newer != nullptr ? entry.newer->older : file.newest) = entry.older;
  }
  if (--file.entries > 0) return;
  LARCH_CHECK(file.newest == nullptr && file.parts.empty());
  by_span_.erase(span_of_file(file.key), &file);
  files_.erase(std::string(file.key));
}

void RangeIndex::for_overlapping(const std::vector<Span>& spans, Visit visit) const {
  std::vector<Span> wide;
  std::vector<const File*> crossed;
  for_each_cluster(spans, [&](const Span& hull, std::span<const Span> cluster) {
    by_span_.for_overlapping(hull, [&](const Span& /*of_file*/, const File* file) {
      file->parts.for_overlapping(hull, [&](const Span& part, const Entry* entry) {
        if (std::ranges::any_of(cluster, [&](const Span& span) { return span.overlaps(part); }))
          visit(*entry);
      });
      if (file->newest == nullptr || search_record(*file, hull, visit)) return;
      for (const Span& span : cluster) {
        // A file's own node, often a counter, lies before its records.
        const bool is_own_node = span.end.size() == file->key.size() + 1 && span.end.ends_with('\0') &&
                                 span.end.starts_with(file->key);
        if (is_own_node || search_record(*file, span, visit) || !span.overlaps(span_of_file(file->key)))
          continue;
        if (wide.empty() || wide.back() != span) wide.push_back(span);
        if (!std::exchange(file->is_crossed, true)) crossed.push_back(file);
      }
    });
  });
  // A large transaction has many such spans, and one pass does for them all.
  if (!wide.empty()) wide = united(std::move(wide));
  for (const File* file : crossed) {
    file->is_crossed = false;
    for (const Entry* entry = file->newest; entry != nullptr; entry = entry->older) {
      const auto next = std::ranges::upper_bound(wide, entry->span.begin, {}, &Span::end);
      if (next != wide.end() && next->overlaps(entry->span) && !visit(*entry)) break;
    }
  }
}

// False unless the span lies within one record of the file.
bool RangeIndex::search_record(const File& file, const Span& span, Visit visit) const {
  const std::string_view record = record_around(span, file.key);
  if (record.empty()) return false;
  const size_t hash = hash_of(record);
  for (const Entry* entry = buckets_[bucket_of(hash)]; entry != nullptr; entry = entry->next) {
    if (entry->hash == hash && entry->span.begin == record && !visit(*entry)) break;
  }
  return true;
}

}  // namespace larch::server
