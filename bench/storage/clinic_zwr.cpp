// clinic_zwr PATIENTS PART PARTS: writes one part of the clinic's data as ZWR, in the order of its loader,
// which is far from sorted.

#include <fmt/core.h>

#include <iostream>
#include <utility>

#include "bench/clinic/clinic_data.h"
#include "extract/parser.h"

int main(int count, char** words) try {
  using namespace larch;
  if (count != 4) throw std::runtime_error("usage: clinic_zwr PATIENTS PART PARTS");
  const bench::ClinicData data(1, std::stoll(words[1]), {});
  const int64_t part = std::stoll(words[2]);
  const int64_t parts = std::stoll(words[3]);
  std::vector<Update> updates;
  if (part == 0) {
    updates.emplace_back(Set{Key::of(bench::keys::kShape), fmt::format("1^{}", data.patients())});
    for (int64_t file = 1; file <= bench::kDictionaryFiles; ++file) data.add_dictionary_file(file, updates);
  }
  std::string text = "The clinic\nZWR\n";
  for (int64_t patient = data.patients() * part / parts; patient < data.patients() * (part + 1) / parts;) {
    data.add_patient(++patient, updates);
    for (const Update& update : std::exchange(updates, {}))
      extract::append_zwr_line({key_of(update).bytes, true, std::get<Set>(update).value}, text);
    extract::write(std::cout, std::exchange(text, {}));
  }
  extract::write(std::cout, text);
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
