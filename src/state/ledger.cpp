#include "state/ledger.h"

#include <fmt/core.h>

#include <charconv>
#include <stdexcept>
#include <utility>

#include "base/check.h"
#include "base/prefetch.h"
#include "state/entry.h"

namespace larch::state {
namespace {

using namespace std::string_view_literals;

constexpr std::string_view kVersionKey = "\0v"sv;
constexpr std::string_view kRowPrefix = "\0r"sv;
constexpr std::string_view kRecordPrefix = "\0j"sv;
constexpr int kRecordNumberBase = 16;

// A commit folds one more row for this many that it changes, so that a fold ends however busy the table is.
constexpr size_t kChangesPerFoldedRow = 4;
// It also folds this many for each row that it adds to the next fold, which then can't outgrow this one.
constexpr size_t kFoldedRowsPerNewRow = 2;
// The table of changed rows doubles in one step, and a restart sorts it.
constexpr size_t kFoldAfterRows = 100'000;

std::string record_key(uint64_t number) { return fmt::format("{}{:016x}", kRecordPrefix, number); }

template <class Visit>
void scan_prefix(Reader& store, std::string_view prefix, Visit visit) {
  Span span{std::string(prefix), std::string(prefix)};
  ++span.end.back();
  const auto cursor = store.cursor(span);
  for (bool found = cursor->seek(prefix); found; found = cursor->next()) {
    visit(std::string(cursor->key().substr(prefix.size())), cursor->value());
  }
}

}  // namespace

Rows::Rows(Reader& store, uint32_t newest_format) {
  const auto version = store.get(kVersionKey);
  if (version) std::from_chars(version->data(), version->data() + version->size(), format_);
  if (version && (format_ == 0 || format_ > newest_format || *version != std::to_string(format_))) {
    throw std::runtime_error(fmt::format(
        "the store's state has format {}, and this program reads up to format {}", *version, newest_format));
  }
  read_journal(store);
  auto change = journaled_.begin();
  const auto take_change = [&] {
    if (change->second) rows_.emplace_back(change->first, *change->second);
    ++change;
  };
  scan_prefix(store, kRowPrefix, [&](std::string key, std::string_view value) {
    while (change != journaled_.end() && change->first < key) take_change();
    if (change == journaled_.end() || change->first != key) rows_.emplace_back(std::move(key), value);
  });
  while (change != journaled_.end()) take_change();
}

void Rows::read_journal(Reader& store) {
  // Most changes are overwritten by later ones, and a hash table forgets those fastest.
  absl::flat_hash_map<std::string, std::optional<std::string>> latest;
  scan_prefix(store, kRecordPrefix, [&](const std::string& digits, std::string_view record) {
    const uint64_t number = std::stoull(digits, nullptr, kRecordNumberBase);
    if (next_record_ == 0) first_record_ = next_record_ = number;
    if (number != next_record_++) throw std::runtime_error("the store's state journal lacks a record");
    journal_bytes_ += record.size();
    for (codec::Decoder decoder(record); !decoder.done();) {
      auto key = decoder.next<std::string>();
      decoder.get(latest[std::move(key)]);
    }
  });
  journaled_.assign(latest.begin(), latest.end());
  std::ranges::sort(journaled_, {}, &Change::first);
}

Ledger::Ledger(const Options& options, const Rows& rows)
    : options_(options),
      format_(std::max(rows.format_, 1U)),
      stored_format_(rows.format_),
      journal_bytes_(rows.journal_bytes_),
      first_record_(rows.first_record_),
      fold_boundary_(rows.first_record_),
      next_record_(rows.next_record_) {
  for (const auto& [key, value] : rows.journaled_) remember({key, value, true});
  changed_before_record_ = changed_.size();
}

void Ledger::record(const std::string& key, const std::optional<std::string>& value) {
  codec::Encoder encoder(record_);
  encoder.put(key);
  encoder.put(value);
  ++changes_in_record_;
}

void Ledger::change(std::string key, std::optional<std::string> value, bool may_exist) {
  record(key, value);
  remember({std::move(key), std::move(value), may_exist});
}

void Ledger::change_at(std::string key, std::optional<std::string> value, size_t& place) {
  record(key, value);
  if (place < changed_.size() && changed_[place].key == key) {
    changed_[place].value = std::move(value);
  } else {
    place = remember({std::move(key), std::move(value), true});
  }
}

void Ledger::expect_put(size_t place) const {
  if (place < changed_.size()) larch::prefetch(&changed_[place], sizeof(ChangedRow));
}

size_t Ledger::remember(ChangedRow row) {
  LARCH_CHECK(positions_.size() == changed_.size());
  const auto [position, added] = positions_.try_emplace(row.key, changed_.size());
  if (added) {
    changed_.push_back(std::move(row));
    return position->second;
  }
  ChangedRow& known = changed_[position->second];
  known.value = std::move(row.value);
  if (known.value || known.may_be_folded) return position->second;
  positions_[changed_.back().key] = position->second;
  std::swap(known, changed_.back());
  changed_.pop_back();
  positions_.erase(row.key);
  return changed_.size();
}

void Ledger::write_into(Changes& changes) {
  LARCH_CHECK(format_ >= stored_format_ && first_record_ <= fold_boundary_ && fold_boundary_ <= next_record_);
  if (std::exchange(stored_format_, format_) != format_)
    changes.nodes.emplace(kVersionKey, std::to_string(format_));
  if (!record_.empty()) {
    journal_bytes_ += record_.size();
    changes.nodes.emplace(record_key(next_record_++), std::exchange(record_, {}));
  }
  const size_t new_rows = changed_.size() - std::min(changed_.size(), changed_before_record_);
  fold_step(options_.fold_step_rows + std::exchange(changes_in_record_, 0) / kChangesPerFoldedRow +
                new_rows * kFoldedRowsPerNewRow,
            changes);
  start_fold_if_due();
  changed_before_record_ = changed_.size();
}

void Ledger::start_fold_if_due() {
  if (first_record_ < fold_boundary_) return;
  if (journal_bytes_ < options_.fold_after_bytes && changed_.size() < kFoldAfterRows &&
      next_record_ - first_record_ < options_.fold_after_records) {
    return;
  }
  LARCH_CHECK(folding_.empty());  // Their records are gone.
  folding_ = std::exchange(changed_, {});
  positions_.clear();
  journal_bytes_ = 0;
  fold_boundary_ = next_record_;
}

void Ledger::fold_step(size_t budget, Changes& changes) {
  for (; budget > 0 && !folding_.empty(); --budget) {
    changes.nodes[std::string(kRowPrefix) + folding_.back().key] = std::move(folding_.back().value);
    folding_.pop_back();
  }
  // Oldest first, so that whichever records a crash leaves still replay to the latest values.
  for (; budget > 0 && first_record_ < fold_boundary_; --budget) {
    changes.nodes[record_key(first_record_++)] = std::nullopt;
  }
}

}  // namespace larch::state
