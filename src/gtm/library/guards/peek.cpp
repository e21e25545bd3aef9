#include "gtm/library/guards/peek.h"

#include <fmt/format.h>

#include <algorithm>

#include "gtm/library/globals/regions.h"
#include "gtm/library/guards/views.h"
#include "gtm/library/jobs/jobs.h"
#include "tree/zwr.h"

namespace larch::gtm {
namespace {

// Whether it is one of a region's blocks that only a file has. The engine takes the start of each name.
bool is_block_of_file(std::string_view name) {
  const SignalsPostponed postponed;
  return std::ranges::any_of(std::array{"CSA", "FH", "JBF", "JNL", "NL"},
                             [&](const char* start) { return upper_case(name).starts_with(start); });
}

int32_t field_at(const Layout& layout, std::string_view block, size_t offset, size_t size) {
  for (size_t index = 0; index < kPeekedFields.size(); ++index) {
    const PeekedField& field = kPeekedFields.at(index);
    const bool is_in_header = field.name.starts_with("sgmnt_data.");
    if (upper_case(block).starts_with(is_in_header ? "FH" : "NL") &&
        layout.peeked_ends.at(index) == offset + size && size > 0 && size <= sizeof(int32_t))
      return is_in_header ? field.value : count_jobs_here();
  }
  throw Error(Status::invalid, "this region has no file, and so no such field");
}

// The arguments are BLOCK:REGION, an offset and a size. The engine is sent to read the answer at its address.
void answer_peek(const Interpreter& interpreter, Call& call) {
  static int32_t answer = 0;
  static std::array<char, 32> address;
  static Value place;
  // The engine moves its strings about.
  std::array<char, 64> copy{};
  const std::string_view given(copy.data(),
                               call.argument<Value*>(0)->string().copy(copy.data(), copy.size()));
  const size_t colon = given.find(':');
  if (colon == std::string_view::npos || !is_block_of_file(given)) return;
  if (!is_remote(interpreter, given.substr(colon + 1))) return;
  or_raise([&] {
    if (std::ranges::count(names_of_open_regions(), upper_case(given.substr(colon + 1))) == 0) return;
    answer = field_at(interpreter.layout(), given, call.argument<unsigned>(1), call.argument<unsigned>(2));
    place = Value::of({address.data(),
                       fmt::format_to(address.data(), "PEEK:0x{:X}", reinterpret_cast<uintptr_t>(&answer))});
    call.argument<Value*>(0) = &place;
    call.argument<int>(1) = 0;
  });
}

}  // namespace

void guard_peek(const Interpreter& interpreter) {
  interpreter.before(Operation::peek, [&interpreter](Call& call) { answer_peek(interpreter, call); });
}

}  // namespace larch::gtm
