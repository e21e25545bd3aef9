#pragma once

#include <array>
#include <string>
#include <vector>

#include "bench/clinic/clinic_mix.h"
#include "bench/random.h"
#include "tree/operations.h"

// The clinic's globals. All text is derived from the seed and the key, so that any machine can check any
// answer.
namespace larch::bench {

inline constexpr int64_t kEntryFields = 8;  // Of one entry in a chart, numbered from 0.
inline constexpr int64_t kOrderFields = 7;
inline constexpr int64_t kDictionaryFiles =
    200;  // Numbered from 1. Each defines the fields of one kind of entry.
inline constexpr int64_t kDefinitions = kDictionaryFiles * kEntryFields;
inline constexpr int64_t kChartsOnShelf = 15000;  // They fill one table.

namespace keys {

inline constexpr std::string_view kCharts = "ZBPAT";
inline constexpr std::string_view kDictionary = "ZBDD";
inline constexpr std::string_view kOrders = "ZBOR";
inline constexpr std::string_view kQueue = "ZBQ";
inline constexpr std::string_view kFiles = "ZBFILE";
inline constexpr std::string_view kAudit = "ZBAUDIT";
inline constexpr std::string_view kShape = "ZBCLINIC";  // "seed^patients^depth^indexed^shelved"

inline Key shelf(const std::string& nine_digits) { return Key::of(kCharts, "S" + nine_digits); }
inline Key definition(int64_t file, int64_t field) { return Key::of(kDictionary, file, field, 0); }
inline Key screen(int64_t file, int64_t field) { return Key::of(kDictionary, file, field, "V"); }
inline Key order_header() { return Key::of(kOrders, 0); }
inline Key order_counter() { return Key::of(kOrders, "NEXT"); }
inline Key order_field(int64_t order, int64_t field) { return Key::of(kOrders, order, field); }
inline Key deliveries(int64_t order) { return Key::of(kOrders, order, "SENT"); }
inline Key lane(int64_t lane) { return Key::of(kQueue, lane); }

}  // namespace keys

// What an order's first node says. A loaded order is of run 0.
struct OrderRecord {
  int64_t number = 0;
  int64_t patient = 0;
  int64_t entry = 0;
  int64_t run = 0;
  int64_t part = 0;

  std::string text() const;
  static OrderRecord parse(int64_t number, std::string_view text);
};

// What follows the first caret.
std::string_view after_first_piece(std::string_view text);

class ClinicData {
 public:
  ClinicData(uint64_t seed, int64_t patients, ChartLayout layout);

  uint64_t seed() const { return seed_; }
  int64_t patients() const { return patients_; }
  ChartLayout layout() const { return layout_; }

  Key chart(int64_t patient) const;
  Key identity_key(int64_t patient) const { return chart(patient).append(0); }
  Key doses(int64_t patient) const { return chart(patient).append("DOSE"); }
  Key draft(int64_t patient) const { return chart(patient).append("DRAFT"); }
  Key entries(int64_t patient) const { return chart(patient).append("ORD"); }
  Key entry_count(int64_t patient) const { return chart(patient).append("ORD").append(0); }
  // In the index of an indexed layout. Its one child is the patient's number.
  Key name(int64_t patient) const;

  // Two sources of order numbers that never meet: loaded orders have their patients' numbers.
  int64_t order_by_increment(int64_t count) const { return patients_ + 2 * count; }
  int64_t order_by_header(int64_t count) const { return patients_ + 2 * count - 1; }

  int64_t loaded_entries(int64_t patient) const;
  // The dose counter of a chart with that many entries: one for the loaded order, and one for each save.
  int64_t doses_due(int64_t patient, int64_t entries) const { return 1 + entries - loaded_entries(patient); }
  int64_t file_of(int64_t patient, int64_t entry) const;
  bool has_screen(int64_t file, int64_t field) const { return hash_of(seed_, 's', file, field) % 3 == 0; }

  std::string_view identity(int64_t patient) const { return text('i', twin_of(patient)); }
  // Field 0 has an order number and a caret before this, and a definition has its version.
  std::string_view entry_field(int64_t patient, int64_t entry, int64_t field) const {
    return text('e', twin_of(patient), entry, field);
  }
  std::string_view definition(int64_t file, int64_t field, int64_t version) const {
    return text('d', file, field, version);
  }
  std::string versioned_definition(int64_t file, int64_t field, int64_t version) const;
  std::string_view order_field(int64_t order, int64_t field) const { return text('o', order, field); }
  std::array<Key, 3> index_entries(const OrderRecord& order) const;

  // Each appends the updates that make its part of the database.
  void add_entry(const OrderRecord& order, std::vector<Update>& updates) const;
  void add_order(const OrderRecord& order, std::vector<Update>& updates) const;
  void add_patient(int64_t patient, std::vector<Update>& updates) const;
  void add_dictionary_file(int64_t file, std::vector<Update>& updates) const;

 private:
  // The one on the first shelf whose chart was loaded alike.
  int64_t twin_of(int64_t patient) const {
    return layout_.shelved ? (patient - 1) % kChartsOnShelf + 1 : patient;
  }
  // Nineteen values in twenty have 4 to 44 bytes, and none has over 240.
  template <class... Parts>
  std::string_view text(Parts... parts) const {
    const uint64_t hash = hash_of(seed_, parts...);
    const uint64_t spread = (hash >> 24U) % 20 == 0 ? 220 : 41;
    return text_.text(hash, 4 + (hash >> 40U) % spread);
  }

  uint64_t seed_;
  int64_t patients_;
  ChartLayout layout_;
  Key charts_;
  TextSource text_;
};

}  // namespace larch::bench
