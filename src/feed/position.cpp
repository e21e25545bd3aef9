#include "feed/position.h"

#include <fmt/compile.h>
#include <xxhash.h>

#include <array>
#include <charconv>

#include "tree/status.h"

namespace larch::feed {
namespace {

// Callers print the result again, and so find whatever this has passed over.
uint64_t take_number(std::string_view& text, int base = 10) {
  uint64_t number = 0;
  const auto used = std::from_chars(text.begin(), text.end(), number, base).ptr - text.begin();
  text.remove_prefix(std::min(text.size(), static_cast<size_t>(used) + 1));
  return number;
}

Place take_place(std::string_view& text) {
  return {{take_number(text)}, take_number(text), take_number(text)};
}

}  // namespace

uint32_t mark_of_entry(std::chrono::microseconds stamp, std::chrono::microseconds elapsed) {
  const std::array readings{stamp.count(), elapsed.count()};
  return std::max(static_cast<uint32_t>(XXH3_64bits(readings.data(), sizeof readings)), 1U);
}

std::string text_of(const Place& place) {
  return fmt::format(FMT_COMPILE("{:013}-{:06}-{:012}"), place.entry.value, place.input, place.change);
}

std::string text_of(const Position& position) {
  return fmt::format(FMT_COMPILE("{:04}-{}-{:08x}"), position.epoch, text_of(position.place), position.mark);
}

std::string name_of_transaction(const Position& position) {
  return fmt::format(FMT_COMPILE("{:04}-{:013}-{:06}"), position.epoch, position.place.entry.value,
                     position.place.input);
}

Place parse_place(std::string_view text) {
  std::string_view rest = text;
  const Place place = take_place(rest);
  if (text_of(place) != text) throw Error(Status::invalid, "that is not a place in the log");
  return place;
}

Position parse_position(std::string_view text) {
  std::string_view rest = text;
  const Position position{take_number(rest), take_place(rest), static_cast<uint32_t>(take_number(rest, 16))};
  if (text_of(position) != text || position.place.input > Place::kAllInputs ||
      position.place.change > Place::kAllChanges)
    throw Error(Status::invalid, "that is not a position; give it whole, as a change or an extract has it");
  return position;
}

}  // namespace larch::feed
