#pragma once

#include <string>
#include <string_view>
#include <vector>

// Finds what in a site's M routines would act otherwise on Larch than on a local file.
namespace larch::migration {

enum class Concern : uint8_t {
  transaction,
  trigger,
  other_database,
  database_tool,
  process_id,
  empty_subscript,
  lock_across_regions,
};

struct Advice {
  std::string_view name;
  std::string_view text;
};
const Advice& advice_on(Concern concern);

struct Finding {
  size_t line = 0;
  size_t column = 0;
  Concern concern = Concern::transaction;
  std::string what;  // Never more of the source than a keyword or a name.
};

struct CheckOptions {
  std::vector<std::string> local_globals;  // As `larch gtm-env` takes them.
};

// In the order of the source. Accepts any text.
std::vector<Finding> check_routine(std::string_view source, const CheckOptions& options);

}  // namespace larch::migration
