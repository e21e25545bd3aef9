#include "bench/clinic/clinic_data.h"

#include <fmt/core.h>

#include "bench/terminal.h"

namespace larch::bench {
namespace {

constexpr int64_t kWards = 40;
constexpr int64_t kDrugs = 2000;

}  // namespace

std::string_view after_first_piece(std::string_view text) {
  const size_t caret = text.find('^');
  return caret == std::string_view::npos ? "" : text.substr(caret + 1);
}

std::string OrderRecord::text() const { return fmt::format("{}^{}^{}^{}", patient, entry, run, part); }

OrderRecord OrderRecord::parse(int64_t number, std::string_view text) {
  OrderRecord order{number};
  for (int64_t* piece : {&order.patient, &order.entry, &order.run, &order.part}) {
    *piece = leading_number(text);
    text = after_first_piece(text);
  }
  return order;
}

ClinicData::ClinicData(uint64_t seed, int64_t patients, ChartLayout layout)
    : seed_(seed), patients_(patients), layout_(layout), charts_(Key::of(keys::kCharts)), text_(seed) {
  if (layout.depth > 1) charts_.append(55);
  if (layout.depth > 2) charts_.append("PT");
}

Key ClinicData::chart(int64_t patient) const {
  if (!layout_.shelved) return charts_.child(patient);
  return keys::shelf(fmt::format("{:09}", (patient - 1) / kChartsOnShelf)).append(twin_of(patient));
}

Key ClinicData::name(int64_t patient) const {
  return charts_.child("B", fmt::format("N{:016X}", hash_of(seed_, 'n', patient)));
}

// From 2 to 249 entries, which with the header is about 20 to 2,000 nodes. Most charts are short.
int64_t ClinicData::loaded_entries(int64_t patient) const {
  return static_cast<int64_t>(Random(hash_of(seed_, 'c', twin_of(patient))).power_law(2, 250, 1.7));
}

int64_t ClinicData::file_of(int64_t patient, int64_t entry) const {
  return static_cast<int64_t>(
      Random(hash_of(seed_, 'f', patient, entry)).power_law(1, kDictionaryFiles + 1, 1));
}

std::string ClinicData::versioned_definition(int64_t file, int64_t field, int64_t version) const {
  return fmt::format("{}^{}", version, definition(file, field, version));
}

std::array<Key, 3> ClinicData::index_entries(const OrderRecord& order) const {
  Random random(hash_of(seed_, 'x', order.number));
  const auto drug = static_cast<int64_t>(random.power_law(1, kDrugs + 1, 1));
  return {Key::of(keys::kOrders, "AD", drug, order.number),
          Key::of(keys::kOrders, "AP", order.patient, order.number),
          Key::of(keys::kOrders, "AW", random.between(1, kWards), order.number)};
}

void ClinicData::add_entry(const OrderRecord& order, std::vector<Update>& updates) const {
  const Key entry = entries(order.patient).append(order.entry);
  updates.emplace_back(
      Set{entry.child(0), fmt::format("{}^{}", order.number, entry_field(order.patient, order.entry, 0))});
  for (int64_t field = 1; field < kEntryFields; ++field) {
    updates.emplace_back(
        Set{entry.child(field), std::string(entry_field(order.patient, order.entry, field))});
  }
}

void ClinicData::add_order(const OrderRecord& order, std::vector<Update>& updates) const {
  updates.emplace_back(Set{keys::order_field(order.number, 0), order.text()});
  for (int64_t field = 1; field < kOrderFields; ++field) {
    updates.emplace_back(
        Set{keys::order_field(order.number, field), std::string(order_field(order.number, field))});
  }
  for (Key& entry : index_entries(order)) updates.emplace_back(Set{std::move(entry), ""});
}

// Only the newest entry still has its order on file. The others' are archived, and numbered 0.
void ClinicData::add_patient(int64_t patient, std::vector<Update>& updates) const {
  const OrderRecord newest{patient, patient, loaded_entries(patient)};
  updates.emplace_back(Set{identity_key(patient), std::string(identity(patient))});
  if (layout_.indexed) updates.emplace_back(Set{name(patient).append(patient), ""});
  updates.emplace_back(Set{doses(patient), "1"});
  updates.emplace_back(Set{entry_count(patient), std::to_string(newest.entry)});
  for (int64_t entry = 1; entry < newest.entry; ++entry) add_entry({0, patient, entry}, updates);
  add_entry(newest, updates);
  add_order(newest, updates);
}

void ClinicData::add_dictionary_file(int64_t file, std::vector<Update>& updates) const {
  for (int64_t field = 0; field < kEntryFields; ++field) {
    updates.emplace_back(Set{keys::definition(file, field), versioned_definition(file, field, 0)});
    // Help text, which real dictionaries are full of and which no action reads.
    for (int64_t line = 1; line <= 3; ++line) {
      updates.emplace_back(
          Set{Key::of(keys::kDictionary, file, field, 21, line), std::string(text('h', file, field, line))});
    }
    if (has_screen(file, field)) {
      updates.emplace_back(Set{keys::screen(file, field), std::string(text('v', file, field))});
    }
  }
}

}  // namespace larch::bench
