#pragma once

#include <string>
#include <string_view>
#include <vector>

// Finds what in a site's M routines would act otherwise on Larch than on a local file.
namespace larch::migration {

enum class Concern : uint8_t {
  trigger,
  other_database,
  database_tool,
  process_id,
  empty_subscript,
  collation,
};

struct Advice {
  std::string_view name;
  std::string_view text;
};
const Advice& advice_on(Concern concern);

struct Finding {
  size_t line = 0;
  size_t column = 0;
  Concern concern = Concern::trigger;
  std::string what;  // Never more of the source than a keyword or a name.
};

// In the order of the source. Accepts any text.
std::vector<Finding> check_routine(std::string_view source);

}  // namespace larch::migration
