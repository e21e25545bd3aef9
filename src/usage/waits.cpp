#include "usage/waits.h"

#include <stdexcept>

namespace larch::usage {

void Waits::add(const Waits& more) {
  for (size_t kind = 0; kind < histograms_.size(); ++kind)
    histograms_.at(kind).merge(more.histograms_.at(kind));
}

void Waits::add(const Packed& more) {
  for (size_t kind = 0; kind < std::min(more.size(), histograms_.size()); ++kind) {
    try {
      histograms_.at(kind).merge(Histogram::unpack(more[kind]));
    } catch (const std::runtime_error&) {
      continue;
    }
  }
}

Waits::Packed Waits::packed(unsigned dropped_bits) const {
  Packed all;
  if (std::ranges::all_of(histograms_, &Histogram::empty)) return all;
  for (const Histogram& histogram : histograms_) all.push_back(histogram.packed(dropped_bits));
  return all;
}

}  // namespace larch::usage
