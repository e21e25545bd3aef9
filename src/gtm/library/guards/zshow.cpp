#include "gtm/library/guards/zshow.h"

#include <fmt/core.h>

#include <array>

#include "gtm/library/globals/regions.h"
#include "gtm/library/rewind/rewind.h"
#include "tree/zwr.h"

namespace larch::gtm {
namespace zshow {
namespace {

// The engine writes each line in pieces, to a device, a variable or a global.
struct Output {
  char kind;
  char code;  // Such as 'L'.
};
struct Piece {
  uint32_t characters;
  uint32_t size;
  const char* text;
};
using Write = void(Output*, const Piece*);

const Interpreter* shown = nullptr;
const gnp::Holds* locks = nullptr;
Write* next_writer = nullptr;

// Sections G and L each begin with a line of totals, which T asks for alone. Larch's lines follow that.
bool only_totals = false;
char code_of_totals = 0;  // While that line is being written.

using Lines = std::vector<std::string>;

Lines lines_of_locks() {
  Lines lines;
  for (const auto& [key, hold] : locks->all()) {
    std::string name;
    append_reference(key.bytes, name, is_utf8_mode() ? Dialect::utf8_listing : Dialect::extract);
    if (hold.marked) lines.push_back("ZAL " + name);
    if (hold.count > 0) lines.push_back(fmt::format("LOCK {} LEVEL={}", name, hold.count));
  }
  return lines;
}

Lines lines_of_regions() {
  Value directory{};
  shown->original<void(int, Value*)>(Operation::get_special)(shown->layout().directory_special, &directory);
  Lines lines;
  for (const std::string_view region : names_of_open_regions())
    lines.push_back(
        fmt::format("GLD:{},REG:{},{}", directory.string(), region, shown->layout().zero_counters));
  return lines;
}

Lines& listed = *new Lines;
uint64_t last_listing = 1;

// To write a line may raise an error, so this owns nothing. The process may also be rewound to here from a
// later listing, and then makes the lines again.
void write_lines(Output* output, Lines (*make)()) {
  std::array<char, 8192> text;
  for (uint64_t position = 0, listing = 0;; ++position) {
    Piece piece{.text = text.data()};
    {
      const SignalsPostponed postponed;
      if (listing != last_listing) listed = make();
      listing = ++last_listing;
      if (position >= listed.size()) return;
      piece.characters = piece.size = listed[position].copy(text.data(), text.size());
    }
    reinterpret_cast<int32_t*>(output)[shown->layout().zshow_line_end] = 1;
    next_writer(output, &piece);
  }
}

void write_piece(Output* output, const Piece* piece) {
  const std::string_view text = piece != nullptr ? std::string_view(piece->text, piece->size) : "";
  const char code = output->code;
  // Only the totals have a star for their directory.
  if ((code == 'L' && text == "MLG:") || (code == 'G' && text == "*")) code_of_totals = code;
  if (code != code_of_totals) code_of_totals = 0;
  const bool ends_totals = code_of_totals != 0 && (text.empty() || text == "?");
  if (ends_totals) code_of_totals = 0;
  next_writer(output, piece);
  if (ends_totals && !only_totals) write_lines(output, code == 'L' ? lines_of_locks : lines_of_regions);
}

// That takes milliseconds and a copy of much of the engine's code, and few processes ever need it.
void intercept_pieces() {
  const SignalsPostponed postponed;
  const Engine& engine = shown->engine();
  if (next_writer == nullptr)
    next_writer = engine.redirect_calls(engine.calls_of(shown->layout().zshow_writer), write_piece);
}

void before_listing(std::string_view codes) {
  only_totals = codes.find_first_of("*GLgl") == std::string_view::npos;
  code_of_totals = 0;
  if (!only_totals) intercept_pieces();
}

}  // namespace
}  // namespace zshow

void guard_zshow(const Interpreter& interpreter, const gnp::Holds& holds, bool has_threads) {
  zshow::shown = &interpreter;
  zshow::locks = &holds;
  rewind::keep_values(zshow::only_totals, zshow::code_of_totals);
  if (has_threads) zshow::intercept_pieces();
  interpreter.before(Operation::zshow,
                     [](Call& call) { zshow::before_listing(call.argument<Value*>(0)->string()); });
  interpreter.before(Operation::job_exam, [](Call&) { zshow::before_listing("*"); });
}

}  // namespace larch::gtm
