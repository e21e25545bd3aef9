#pragma once

#include <absl/container/node_hash_map.h>
#include <absl/functional/function_ref.h>

#include <utility>
#include <vector>

#include "server/leader/attachments.h"
#include "tree/span_index.h"

namespace larch::server {

// Finds the leased ranges that a write overlaps, among millions.
//
// Nearly every range is one record's subtree, and nearly every write lies within one. So those are found by a
// hash of the record's key, at whatever depth its file is. That misses the processor's cache once, where a
// tree would at each step. Only a write across several records goes through all that their file has leased.
class RangeIndex {
  struct File;

 public:
  using Holding = std::pair<AttachmentId, wire::RangeId>;
  struct Entry {
    Span span;
    Holding holding;
    File* file = nullptr;
    // Of a record: the others with its bucket, and with its file.
    size_t hash = 0;
    Entry* next = nullptr;
    Entry** link = nullptr;
    Entry* older = nullptr;
    Entry* newer = nullptr;
  };
  using Visit = absl::FunctionRef<bool(const Entry&)>;

  // The entry has its span and holding, and stays in place until it is erased.
  void insert(Entry& entry);
  void erase(Entry& entry);
  // One with that very span, or null.
  Entry* find(const Span& span) const;
  // Before several records are inserted, so that their cache misses overlap.
  void expect(const Key& record) const { __builtin_prefetch(&buckets_[bucket_of(hash_of(record.bytes))]); }

  // Visits those that overlap any of the spans, some more than once. It passes over the rest of a file's
  // records once `visit` returns false.
  void for_overlapping(const std::vector<Span>& spans, Visit visit) const;

 private:
  struct File {
    std::string_view key;  // Empty for the whole tree.
    size_t entries = 0;
    Entry* newest = nullptr;
    mutable bool is_crossed = false;  // By a span of the search in hand.
    SpanIndex<Entry*> parts;          // Of a global: its ranges that are no record.
  };

  static size_t hash_of(std::string_view record) { return std::hash<std::string_view>()(record); }
  size_t bucket_of(size_t hash) const { return hash & (buckets_.size() - 1); }
  File& file_at(std::string_view key);
  bool search_record(const File& file, const Span& span, Visit visit) const;
  void chain(Entry& entry);
  void grow();

  absl::node_hash_map<std::string, File> files_;
  SpanIndex<const File*> by_span_;
  std::vector<Entry*> buckets_ = std::vector<Entry*>(64);
  size_t records_ = 0;
};

}  // namespace larch::server
