#include "extract/pieces.h"

#include <unistd.h>

#include <system_error>

namespace larch::extract {
namespace {

// A parser that starts at a wrong line nearly always fails within this much.
constexpr uint64_t kRunUpBytes = 4 << 10;
constexpr int kMostLinesTried = 4;

}  // namespace

Source source_at(int descriptor, uint64_t offset) {
  return [descriptor, offset](std::span<char> buffer) mutable {
    const ssize_t size = pread(descriptor, buffer.data(), buffer.size(), static_cast<off_t>(offset));
    if (size < 0) throw std::system_error(errno, std::generic_category(), "can't read");
    offset += size;
    return static_cast<size_t>(size);
  };
}

std::optional<Parser::Place> guess_place(int descriptor, const Hints& hints, uint64_t offset) try {
  Parser opening(source_at(descriptor, 0), hints);
  if (!opening.next()) return std::nullopt;
  Parser::Place start = opening.place();
  start.globals_begun = {};
  start.last_node = {};
  start.offset = std::max(start.offset - 1, offset - std::min(offset, kRunUpBytes));
  LineReader lines(source_at(descriptor, start.offset));
  for (int tries = 0; tries < kMostLinesTried; ++tries) {
    start.offset += lines.next().value_or("").size() + 1;
    Parser parser(source_at(descriptor, start.offset), start);
    try {
      while (parser.offset() < offset && parser.next()) continue;
    } catch (const Error&) {
      continue;
    }
    Parser::Place guess = parser.place();
    guess.nodes = 0;
    guess.globals_begun = {};
    return guess;
  }
  return std::nullopt;
} catch (const Error&) {
  return std::nullopt;
}

}  // namespace larch::extract
