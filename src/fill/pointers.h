#pragma once

#include <absl/functional/function_ref.h>

#include <optional>
#include <string>
#include <vector>

#include "tree/sorted_nodes.h"

// How one node names a record elsewhere, as an index entry or a pointer field does. An agent learns such
// rules, and a server follows them. They only choose which records are fetched, so no rule is wrong.
namespace larch::fill {

// Where a record's subscript stands in a text.
struct Slot {
  uint8_t delimiter = 0;  // With none, the text is one piece.
  uint32_t piece = 0;     // From 0.
  bool is_word = false;   // It is only the piece's first word, as in "12;DRUG(".
  LARCH_FIELDS(delimiter, piece, is_word)

  static std::optional<Slot> of(std::string_view name, std::string_view text);
  std::string_view in(std::string_view text) const;
  bool operator==(const Slot&) const = default;
};

// What a program puts around a number to make a subscript, as in 12_";DPT(".
struct Affixes {
  std::string prefix;
  std::string suffix;
  LARCH_FIELDS(prefix, suffix)
  bool operator==(const Affixes&) const = default;
};

struct Rule {
  // `pointer` is as much of the node's key as the rule matches.
  using Visit = absl::FunctionRef<bool(std::string_view pointer, Key&& record)>;

  uint32_t id = 0;
  std::vector<std::string> parts;  // The name and subscripts, as in a key. An empty one stands for any.
  bool in_value = false;           // Or else in the last of those, whatever lies beneath it.
  Slot slot;
  Key file;              // Whose record it names.
  uint32_t most = 0;     // Pointers to follow out of one record,
  bool reverse = false;  // counted from its end.
  Affixes affixes;
  uint32_t head_bytes = 0;  // Unless zero, a record ends with the node that passes so many bytes.
  LARCH_OPEN_FIELDS(id, parts, in_value, slot, file, most, reverse, affixes, head_bytes)

  std::string_view match(std::string_view key) const;  // The pointer, or nothing.
  // Holds every pointer under `root`, and is empty if there can be none.
  Span span_under(const Key& root) const;
  // Visits the pointers in the span while `visit` accepts them, and says whether it accepted all.
  bool scan(const SortedNodes& nodes, const Span& span, bool backwards, Visit visit) const;
  // Visits the first `most` records that this one names. Its own number needs no node.
  void follow(const Key& record, const SortedNodes& nodes,
              absl::FunctionRef<void(Key&& named, uint32_t rank)> visit) const;
};

// Why a record is fetched.
struct Origin {
  static constexpr uint32_t kAgent = 0;  // The agent named it.
  static constexpr uint32_t kRoot = 1;
  static constexpr uint32_t kFirstFound = 2;

  uint32_t rule = 0;
  uint32_t rank = 0;         // Among the pointers of its source.
  uint32_t source = kAgent;  // Or kFirstFound and its position in Fill::records.
  uint64_t step = 0;         // Of a walk, if any. A record hands it down to those that it names.
  uint32_t head_bytes = 0;   // As in its rule.
  LARCH_FIELDS(rule, rank, source, step, head_bytes)
};
struct Lead {
  Key record;
  Origin origin;
  LARCH_FIELDS(record, origin)
};

inline constexpr size_t kMaxRules = 48;     // In a Pursuit.
inline constexpr size_t kMaxRecords = 256;  // In a Fill.
inline constexpr size_t kMaxStops = 96;

// A range that an action has needed.
struct Stop {
  Span span;
  uint32_t bytes = 0;  // Of its nodes, then.
  bool is_wide = false;
  uint32_t file_depth = 0;  // As in a FillRequest.
  LARCH_FIELDS(span, bytes, is_wide, file_depth)
};
// What one action was the first on its machine to read.
struct Itinerary {
  std::vector<Key> missed;  // The records that it waited for.
  std::vector<Stop> stops;  // In the order of their keys.
  LARCH_FIELDS(missed, stops)

  bool is_sound() const;  // And small enough to keep.
};

// FillRequest::pursuit. The server keeps only the itinerary.
struct Pursuit {
  Key root;  // The record that was missed, if any. One that the answer lands in takes its place.
  uint64_t step = 0;
  std::vector<Lead> leads;  // Records that the agent's own nodes name.
  std::vector<Rule> rules;
  uint32_t most_records = 0;
  uint32_t budget = 0;                 // Bytes of nodes.
  std::optional<Itinerary> itinerary;  // Of the session's last action.
  LARCH_OPEN_FIELDS(root, step, leads, rules, most_records, budget, itinerary)
};

// Fill::findings.
struct Findings {
  struct Record {
    Origin origin;
    std::string end;  // If only its head has come. The lease covers all of it.
    LARCH_FIELDS(origin, end)
  };

  std::vector<Record> records;  // As in the Fill.
  std::string packed;           // All their nodes, by pack().
  bool is_cut = false;          // By the budget.
  std::vector<Stop> stops;  // What other actions that missed the root have needed. The agent may fetch them.
  LARCH_OPEN_FIELDS(records, packed, is_cut, stops)
};

}  // namespace larch::fill
