#include "base/planted.h"

#ifdef LARCH_PLANTED_BUGS

#include <algorithm>
#include <array>
#include <cstdlib>
#include <string>
#include <string_view>
#include <utility>

namespace larch {
namespace {

constexpr size_t kMostBugs = 512;

// The compiler ends this with the bug's name, so the enum is the only list.
template <Bug kBug>
constexpr const char* signature() {
  return __PRETTY_FUNCTION__;
}
static_assert(std::string_view(signature<Bug::none>()).ends_with("Bug::none]"));
static_assert(std::string_view(signature<Bug{kMostBugs}>()).find("Bug::") == std::string_view::npos,
              "there are too many bugs");

template <size_t... kNumbers>
size_t number_of(const std::string& name, std::index_sequence<kNumbers...> /*all*/) {
  const std::array<const char*, kMostBugs> signatures{signature<Bug{kNumbers}>()...};
  const auto is_named = [&](std::string_view text) { return text.ends_with("Bug::" + name + "]"); };
  return std::ranges::find_if(signatures, is_named) - signatures.begin();
}

}  // namespace

bool planted(Bug bug) {
  static const char* const kName = std::getenv("LARCH_PLANT");
  static const size_t kChosen =
      number_of(kName != nullptr ? kName : "", std::make_index_sequence<kMostBugs>());
  return static_cast<size_t>(bug) == kChosen;
}

}  // namespace larch

#endif
