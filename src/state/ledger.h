#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <optional>
#include <string>
#include <vector>

#include "base/codec.h"
#include "state/options.h"
#include "state/store.h"

// How everything but the tree is stored. These letters and the rows' structs are the stored format.
namespace larch::state {

enum class Table : char {
  clock = 'c',
  key_extents = 'e',
  plain_identities = 'i',  // Of sessions opened before format 5, with the secret itself.
  identities = 'I',
  running_kills = 'k',
  merges = 'm',
  merge_detours = 'M',
  merge_queue = 'Q',
  copy_ration = 'N',
  progress = 'p',
  staged_parts = 'P',
  staged_updates = 'U',
  outdated_spans = 'o',
  blind_output = 'y',
  commit_turns = 't',
  purges = 'z',
  replies = 'r',
  last_calls = 'C',
  session_counters = 'S',
  views = 'v',
  view_counter = 'V',
  acts = 'T',
  archives = 'A',
  origin = 'O',
  removed_servers = 'K',
  revoked = 'R',
  rights = 'G',
  rights_changes = 'g',
  last_backup = 'B',

  lock_counters = 'L',
  holds = 'H',
  ended_holders = 'E',
  waits = 'W',
  berths = 'n',
  marks = 'a',
  mark_counter = 'b',
  // Of state/frozen/locks.
  old_holds = 'h',
  old_waits = 'w',
  doubted_waits = 'd',
  expired_holders = 'x',
  expiry_counter = 'X',
  freed_holders = 'f',
  freeing_cursor = 'F',
  search_ration = 'D',
  spoken_for = 's',
  warned_grants = 'u',
};

// The key in a table of one row.
struct OnlyRow {
  LARCH_FIELDS()
};

// Every row of a store: the folded ones, with the journal laid over them.
class Rows {
 public:
  // Throws std::runtime_error if the store has a format that this program doesn't know.
  explicit Rows(Reader& store, uint32_t newest_format = kNewestFormat);

  // Sorted by key, which is the table's letter and the encoded key.
  using Row = std::pair<std::string, std::string>;
  const std::vector<Row>& all() const { return rows_; }

  template <class RowKey, class Value, class Visit>
  void for_each(Table table, Visit visit) const {
    const std::string letter(1, static_cast<char>(table));
    for (auto row = std::ranges::lower_bound(rows_, letter, {}, &Row::first);
         row != rows_.end() && row->first.starts_with(letter); ++row) {
      visit(codec::decode<RowKey>(std::string_view(row->first).substr(1)), codec::decode<Value>(row->second));
    }
  }
  template <class Value, class RowKey>
  std::optional<Value> find(Table table, const RowKey& key) const {
    const std::string bytes = static_cast<char>(table) + codec::encode(key);
    const auto row = std::ranges::lower_bound(rows_, bytes, {}, &Row::first);
    if (row == rows_.end() || row->first != bytes) return std::nullopt;
    return codec::decode<Value>(row->second);
  }
  template <class Value>
  Value only(Table table) const {
    Value found{};
    for_each<OnlyRow, Value>(table, [&](OnlyRow /*key*/, Value value) { found = std::move(value); });
    return found;
  }

 private:
  friend class Ledger;
  using Change = std::pair<std::string, std::optional<std::string>>;
  void read_journal(Reader& store);

  std::vector<Row> rows_;
  std::vector<Change> journaled_;  // The last change of each row, by key.
  uint32_t format_ = 0;            // Zero in an empty store.
  uint64_t first_record_ = 0;
  uint64_t next_record_ = 0;
  size_t journal_bytes_ = 0;
};

// Stores rows that change far more often than the store could take a put for each. A commit writes all its
// changes as one journal record. Now and then the changed rows are folded into keys of their own, a few with
// each commit, and the records before that are deleted.
class Ledger {
 public:
  Ledger(const Options& options, const Rows& rows);

  template <class RowKey, class Value>
  void put(Table table, const RowKey& key, const Value& value) {
    change(row_key(table, key), codec::encode(value), true);
  }
  // The same, for a row that changes again and again. `place` remembers where it was, and may hold anything.
  template <class RowKey, class Value>
  void put(Table table, const RowKey& key, const Value& value, size_t& place) {
    change_at(row_key(table, key), codec::encode(value), place);
  }
  void expect_put(size_t place) const;
  // For a row that does not exist. If it is erased before the next fold, it never gets a key of its own.
  template <class RowKey, class Value>
  void insert(Table table, const RowKey& key, const Value& value) {
    change(row_key(table, key), codec::encode(value), false);
  }
  template <class RowKey>
  void erase(Table table, const RowKey& key) {
    change(row_key(table, key), std::nullopt, true);
  }

  uint32_t format() const { return format_; }
  void raise_format(uint32_t to) { format_ = std::max(format_, to); }

  // By its key in Rows::all().
  void erase_row(std::string key) { change(std::move(key), std::nullopt, true); }

  // Adds the record of what changed since the last call, and a bounded step of the fold.
  void write_into(Changes& changes);

 private:
  struct ChangedRow {
    std::string key;
    std::optional<std::string> value;
    bool may_be_folded = true;
  };

  template <class RowKey>
  static std::string row_key(Table table, const RowKey& key) {
    std::string bytes(1, static_cast<char>(table));
    codec::Encoder(bytes).put(key);
    return bytes;
  }
  void change(std::string key, std::optional<std::string> value, bool may_exist);
  void change_at(std::string key, std::optional<std::string> value, size_t& place);
  void record(const std::string& key, const std::optional<std::string>& value);
  size_t remember(ChangedRow row);  // Returns its place, if it is kept.
  void start_fold_if_due();
  void fold_step(size_t budget, Changes& changes);

  const Options& options_;
  uint32_t format_;
  uint32_t stored_format_;
  std::string record_;
  size_t changes_in_record_ = 0;
  size_t changed_before_record_ = 0;

  std::vector<ChangedRow> changed_;  // Since the last fold began.
  absl::flat_hash_map<std::string, size_t> positions_;
  size_t journal_bytes_;  // Likewise.

  std::vector<ChangedRow> folding_;
  uint64_t first_record_;
  uint64_t fold_boundary_;  // The records before this one are needless once `folding_` is empty.
  uint64_t next_record_;
};

}  // namespace larch::state
