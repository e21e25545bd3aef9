#include "bench/clinic/clinic_mix.h"

#include <fmt/core.h>

#include <cmath>

#include "bench/random.h"

namespace larch::bench {
namespace {

// A burst has four times the mean rate, so it holds half of its period's arrivals.
constexpr Duration kBurstPeriod = 2s;
constexpr Duration kBurst = 250ms;
constexpr int kBurstFactor = 4;
constexpr double kMostDictionaryEdits = 50;

}  // namespace

ClinicMix ClinicMix::drawn_from(uint64_t seed) {
  Random random(hash_of('m', seed));
  return {.layout = {static_cast<int>(random.between(1, 3)), random.chance(0.5)},
          .dictionary_edits = std::round(1 + (kMostDictionaryEdits - 1) * std::pow(random.fraction(), 2)),
          .hot_edits = true,
          .tangled_saves = random.chance(0.5),
          .header_saves = random.chance(0.5),
          .audited_views = random.chance(0.5),
          .bursts = random.chance(0.5)};
}

std::map<std::string, std::string> ClinicMix::settings() const {
  std::map<std::string, std::string> settings;
  if (layout.depth != 1) settings["record-depth"] = std::to_string(layout.depth);
  if (dictionary_edits != 1) settings["dictionary-edits"] = fmt::format("{:g}", dictionary_edits);
  for (const auto& [name, on] : {std::pair("indexed", layout.indexed),
                                 {"hot-edits", hot_edits},
                                 {"tangled-saves", tangled_saves},
                                 {"header-saves", header_saves},
                                 {"audited-views", audited_views},
                                 {"bursts", bursts}}) {
    if (on) settings[name] = "yes";
  }
  return settings;
}

Duration ClinicMix::arrival(Duration even) const {
  if (!bursts) return even;
  constexpr Duration kInBurst = kBurstFactor * kBurst;
  const Duration into = even % kBurstPeriod;
  if (into < kInBurst) return even - into + into / kBurstFactor;
  const double stretch = seconds_in(kBurstPeriod - kBurst) / seconds_in(kBurstPeriod - kInBurst);
  return even - into + kBurst + duration_of(seconds_in(into - kInBurst) * stretch);
}

}  // namespace larch::bench
