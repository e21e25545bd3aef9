#include <fmt/core.h>

#include "bench/clinic/clinic.h"
#include "bench/loader.h"

namespace larch::bench {

void clear_clinic(Target& target) {
  kill_globals(target,
               {Key::of(keys::kShape), Key::of(keys::kCharts), Key::of(keys::kDictionary),
                Key::of(keys::kOrders), Key::of(keys::kQueue), Key::of(keys::kFiles), Key::of(keys::kAudit)});
}

uint64_t load_clinic(Target& target, const ClinicOptions& options) {
  if (options.run.part.count == 1) clear_clinic(target);
  const ClinicData data(options.run.seed, patients_for(options), options.mix.layout);
  const uint64_t nodes =
      load_items(target, options.run, kDictionaryFiles + data.patients(), [&](int64_t item, auto& updates) {
        if (item <= kDictionaryFiles) {
          data.add_dictionary_file(item, updates);
        } else {
          data.add_patient(item - kDictionaryFiles, updates);
        }
      });
  if (options.run.part.number == 0) {
    with_session(target, [&](Terminal& terminal) -> Task<> {
      co_await terminal.set(Key::of(keys::kShape), fmt::format("{}^{}^{}^{:d}", data.seed(), data.patients(),
                                                               data.layout().depth, data.layout().indexed));
    });
  }
  return nodes;
}

ClinicData loaded_clinic(Target& target) {
  Result shape;
  with_session(target,
               [&](Terminal& terminal) -> Task<> { shape = co_await terminal.get(Key::of(keys::kShape)); });
  const std::string text = shape.value.value_or("");
  std::string_view rest = text;
  const auto next = [&] { return leading_number(rest = after_first_piece(rest)); };
  const int64_t patients = next();
  if (patients < 1) throw std::runtime_error("the clinic's data isn't loaded: run with --phase load first");
  return {static_cast<uint64_t>(number_in(shape)),
          patients,
          {static_cast<int>(std::max<int64_t>(next(), 1)), next() != 0, next() != 0}};
}

}  // namespace larch::bench
