#include "bulk/merging.h"

#include <map>
#include <set>

#include "base/check.h"
#include "base/threads/in_order.h"
#include "state/store.h"

namespace larch::bulk {
namespace {

constexpr uint64_t kMemoryOfAReader = 512 << 10;
constexpr uint64_t kSmallTablesInFullOne = 64;
constexpr uint64_t kMostTablesInRange = 4;
constexpr size_t kRangesPerThread = 4;

std::span<const Table> overlapping(const Series& series, const Span& span) {
  const auto begin = std::ranges::lower_bound(series, span.begin, {}, &Table::last);
  return {begin, std::ranges::lower_bound(begin, series.end(), span.end, {}, &Table::first)};
}

Span span_of(const Table& table) { return {table.first, table.last + '\0'}; }

// The nodes of one series within a span.
class SeriesReader {
 public:
  SeriesReader(const Workshop& workshop, const Series& series, const Span& span)
      : workshop_(workshop), span_(span), unopened_(overlapping(series, span)) {}

  // The first call goes to the first node.
  bool next() {
    if (table_) table_->next();
    for (; !table_ || table_->has_ended(); unopened_ = unopened_.subspan(1)) {
      if (unopened_.empty()) return false;
      table_ = std::make_unique<storage::TableReader>(workshop_.path_of(unopened_.front()), span_.begin);
    }
    return key() < span_.end;
  }
  std::string_view key() const { return table_->key(); }
  std::string_view value() const { return table_->value(); }

 private:
  const Workshop& workshop_;
  const Span& span_;
  std::span<const Table> unopened_;
  std::unique_ptr<storage::TableReader> table_;
};

// Carries out what is left of one group's merge, by ranges of keys.
class GroupMerge {
 public:
  GroupMerge(const Options& options, Workshop& workshop, Merging& stock)
      : options_(options), workshop_(workshop), stock_(stock), mixed_(stock.group) {
    const bool is_last = stock.merged.empty() && stock.group == stock.waiting.size();
    const uint64_t least_bytes = is_last ? options.table_bytes / kSmallTablesInFullOne : 0;
    for (size_t series = 0; series < stock.group; ++series) {
      for (const Table& table : overlapping(stock.waiting[series], left_)) {
        if (table.first >= left_.begin && table.bytes >= least_bytes && stands_alone(table, series)) {
          kept_.emplace(table.first, table);
        } else {
          mixed_[series].push_back(table);
          by_last_key_.emplace(table.last, &table);
          mixed_bytes_ += table.bytes;
        }
      }
    }
  }

  void run(Progress& progress) {
    progress.bytes_done = 0;
    progress.bytes_in_all = mixed_bytes_;
    const std::vector<Span> ranges = state::ranges_of(left_, cuts());
    auto range = ranges.begin();
    const auto take = [&](Series made) {
      LARCH_CHECK(range != ranges.end());
      for (Table& table : made) {
        if (!kept_.contains(range->begin)) progress.bytes_done += table.bytes;
        stock_.output.push_back(std::move(table));
      }
      stock_.reached = (range++)->end;
      for (auto used = by_last_key_.begin(); used != by_last_key_.end() && used->first < stock_.reached;
           used = by_last_key_.erase(used))
        workshop_.retire(*used->second);
      workshop_.save_if_due();
    };
    in_order(
        ranges.size(), {.name = "merger", .threads = options_.threads}, kRangesPerThread * options_.threads,
        [&](size_t at, const std::stop_token& stop) { return merge(ranges[at], stop); }, take);
  }

 private:
  bool stands_alone(const Table& table, size_t own) const {
    const Span span = span_of(table);
    for (size_t series = 0; series < stock_.group; ++series) {
      if (series != own && SeriesReader(workshop_, stock_.waiting[series], span).next()) return false;
    }
    return true;
  }

  // A kept table has a range to itself, since no key of the others lies within it.
  std::vector<std::string> cuts() const {
    std::vector<std::string_view> samples;
    for (const auto& [last, table] : by_last_key_)
      samples.insert(samples.end(), table->samples.begin(), table->samples.end());
    std::ranges::sort(samples);
    const uint64_t range_bytes =
        std::clamp(mixed_bytes_ / (kRangesPerThread * options_.threads),
                   options_.table_bytes / kSmallTablesInFullOne, options_.table_bytes * kMostTablesInRange);
    const size_t step = range_bytes / workshop_.shape().bytes_per_sample + 1;
    std::set<std::string> cuts;
    for (size_t at = step; at < samples.size(); at += step) cuts.emplace(samples[at]);
    for (const auto& [first, table] : kept_) cuts.insert({first, span_of(table).end});
    return {cuts.begin(), cuts.end()};
  }

  Series merge(const Span& range, const std::stop_token& stop) const {
    if (const auto kept = kept_.find(range.begin); kept != kept_.end()) return {kept->second};
    std::vector<SeriesReader> readers;  // So a later one in memory is newer.
    readers.reserve(mixed_.size());
    std::vector<SeriesReader*> heap;
    for (const Series& series : mixed_) {
      if (readers.emplace_back(workshop_, series, range).next()) heap.push_back(&readers.back());
    }
    const auto comes_later = [](const SeriesReader* one, const SeriesReader* other) {
      const int order = one->key().compare(other->key());
      return order != 0 ? order > 0 : one < other;
    };
    std::ranges::make_heap(heap, comes_later);
    SeriesWriter writer(workshop_.shape());
    while (!heap.empty()) {
      if (stop.stop_requested()) throw Error(Status::cancelled, "an earlier range has failed");
      std::ranges::pop_heap(heap, comes_later);
      SeriesReader& first = *heap.back();
      if (writer.can_take(first.key())) writer.add(first.key(), first.value());
      if (first.next()) {
        std::ranges::push_heap(heap, comes_later);
      } else {
        heap.pop_back();
      }
    }
    return writer.finish();
  }

  const Options& options_;
  Workshop& workshop_;
  Merging& stock_;
  const Span left_{stock_.reached, Span::subtree({}).end};
  std::map<std::string, Table> kept_;  // By their first keys.
  // The others, twice.
  std::vector<Series> mixed_;
  std::multimap<std::string, const Table*> by_last_key_;
  uint64_t mixed_bytes_ = 0;
};

}  // namespace

const Series& merge_all(const Options& options, Workshop& workshop, Progress& progress) {
  Stock& all = workshop.stock();
  if (!all.merging) {
    std::vector<Series> read;
    for (Stock::File& file : all.files)
      std::ranges::move(std::exchange(file.series, {}), std::back_inserter(read));
    if (read.empty()) read.emplace_back();
    all.merging = {.waiting = std::move(read)};
  }
  progress.is_merging = true;
  Merging& stock = *all.merging;
  const size_t widest = std::max<size_t>(std::min(options.memory_of_a_thread() / kMemoryOfAReader,
                                                  net::descriptor_limit() / 2 / options.threads),
                                         2);
  while (!stock.waiting.empty() || stock.merged.size() > 1) {
    if (stock.waiting.empty()) std::swap(stock.waiting, stock.merged);
    if (stock.group == 0) stock.group = std::min(widest, stock.waiting.size());
    GroupMerge(options, workshop, stock).run(progress);
    stock.merged.push_back(std::exchange(stock.output, {}));
    stock.waiting.erase(stock.waiting.begin(),
                        stock.waiting.begin() + static_cast<ptrdiff_t>(std::exchange(stock.group, 0)));
    stock.reached.clear();
  }
  workshop.save();
  return stock.merged.front();
}

}  // namespace larch::bulk
