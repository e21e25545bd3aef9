#include "bulk/reading.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <unistd.h>

#include "base/threads/in_order.h"
#include "bulk/sorter.h"
#include "extract/pieces.h"

namespace larch::bulk {
namespace {

using extract::Parser;

constexpr uint64_t kMostPieceBytes = 1 << 30;
constexpr uint64_t kLastPieceBytes = 16 << 10;
constexpr size_t kPiecesPerThread = 4;
constexpr uint64_t kNodesPerReport = 1 << 14;
constexpr uint64_t kEndOfFile = UINT64_MAX;

// The nodes from the first that starts at or past `begin`, through the first that ends at or past `end`.
struct Piece {
  size_t input = 0;
  uint64_t begin = 0;
  uint64_t end = 0;
};

struct Reading {
  Piece piece;
  std::optional<Parser::Place> from;  // None at the start of the file.
  std::optional<Parser::Place> to;    // None after a failure.
  std::string failure;
  std::vector<Series> series;
  state::ExtremeKeys extremes;
  uint64_t nodes_shown = 0;
  uint64_t bytes_shown = 0;
};

// Whatever reads in either dialect reads alike in the true one. A guess knows nothing of earlier globals.
bool follows(const Reading& reading, const Parser::Place& truth) {
  const auto is_met_again = [&](const std::string& name) { return truth.globals_begun.contains(name); };
  return reading.from && reading.to && reading.from->offset == truth.offset &&
         std::ranges::none_of(reading.to->globals_begun.sorted, is_met_again) &&
         (reading.from->dialect == truth.dialect || reading.from->dialect == Dialect::either_extract);
}

Parser::Place place_after(const Parser::Place& from, Parser::Place to, const Parser::Place& truth) {
  to.line += truth.line - from.line;
  to.nodes += truth.nodes - from.nodes;
  if (truth.dialect != Dialect::either_extract) to.dialect = truth.dialect;
  for (const std::string& name : truth.globals_begun.sorted) to.globals_begun.add(name);
  for (const std::string& name : truth.disordered.sorted) to.disordered.add(name);
  return to;
}

class Readers {
 public:
  Readers(std::span<const Input> inputs, const Options& options, Workshop& workshop, Progress& progress)
      : inputs_(inputs), options_(options), workshop_(workshop), progress_(progress) {}

  void run() {
    const std::vector<Piece> pieces = plan();
    in_order(
        pieces.size(), {.name = "reader", .threads = options_.threads}, kPiecesPerThread * options_.threads,
        [&](size_t at, const std::stop_token& stop) { return read_by_guess(pieces[at], stop); },
        [&](Reading reading) { take(std::move(reading)); });
    for (size_t input = 0; input < inputs_.size(); ++input) {
      if (const auto& end = workshop_.stock().files[input].reached)
        extract::warn_of_disorder(inputs_[input].path, end->disordered);
    }
  }

 private:
  std::vector<Piece> plan() {
    uint64_t total = 0;
    for (const Input& input : inputs_) total += input.bytes.value_or(0);
    progress_.bytes_in_all = total;
    const uint64_t step = std::clamp(total / (kPiecesPerThread * options_.threads),
                                     options_.least_piece_bytes, kMostPieceBytes);
    std::vector<Piece> pieces;
    for (size_t input = 0; input < inputs_.size(); ++input) {
      const Stock::File& file = workshop_.stock().files[input];
      const Parser::Place reached = file.reached.value_or(Parser::Place{});
      progress_.nodes += reached.nodes;
      progress_.bytes_done += reached.offset;
      if (!inputs_[input].bytes) progress_.bytes_in_all = 0;
      if (file.is_read) continue;
      uint64_t begin = reached.offset;
      for (; begin + step < inputs_[input].bytes.value_or(0); begin += step)
        pieces.push_back({input, begin, begin + step});
      // Only the true count of nodes can pass the end of a file that promises some. So little is read again
      // there.
      if (const uint64_t size = inputs_[input].bytes.value_or(0);
          begin > 0 && size > begin + kLastPieceBytes) {
        pieces.push_back({input, begin, size - kLastPieceBytes});
        begin = pieces.back().end;
      }
      pieces.push_back({input, begin, kEndOfFile});
    }
    return pieces;
  }

  net::Descriptor open_input(const Piece& piece) const {
    const std::string& path = inputs_[piece.input].path;
    net::Descriptor file(path == "-" ? dup(STDIN_FILENO) : open(path.c_str(), O_RDONLY | O_CLOEXEC));
    if (!file) throw std::system_error(errno, std::generic_category(), path);
    return file;
  }

  Reading read_by_guess(const Piece& piece, const std::stop_token& stop) {
    if (piece.begin == 0) return read(piece, std::nullopt, stop);
    std::optional<Parser::Place> guess =
        extract::guess_place(open_input(piece).get(), options_.hints, piece.begin);
    if (!guess) return {piece};
    Reading reading = read(piece, guess, stop);
    if (reading.to || guess->dialect != Dialect::either_extract) return reading;
    discard(reading);
    guess->dialect = Dialect::extract;  // An earlier piece may have shown that.
    return read(piece, guess, stop);
  }

  Reading read(const Piece& piece, const std::optional<Parser::Place>& from, const std::stop_token& stop) {
    const net::Descriptor file = open_input(piece);
    Parser parser = from ? Parser(extract::source_at(file.get(), from->offset), *from)
                         : Parser(extract::source_of(file.get()), options_.hints);
    Reading reading{piece, from};
    Sorter sorter(workshop_.shape(), options_.memory_of_a_thread());
    uint64_t nodes = 0;
    const auto report = [&, start = parser.offset()] {
      if (stop.stop_requested()) throw Error(Status::cancelled, "an earlier piece has failed");
      progress_.nodes += nodes - std::exchange(reading.nodes_shown, nodes);
      const uint64_t bytes = parser.offset() - start;
      progress_.bytes_done += bytes - std::exchange(reading.bytes_shown, bytes);
    };
    const auto next = [&]() -> std::optional<Set> {
      try {
        return parser.offset() < piece.end ? parser.next() : std::nullopt;
      } catch (const std::runtime_error& error) {
        reading.failure =
            fmt::format("{}: line {}: {}", inputs_[piece.input].path, parser.line_number(), error.what());
        return std::nullopt;
      }
    };
    while (const std::optional<Set> node = next()) {
      reading.extremes.note(node->key.bytes);
      sorter.add(node->key.bytes, node->value);
      if (++nodes % kNodesPerReport == 0) report();
    }
    report();
    reading.series = sorter.finish();
    if (reading.failure.empty()) reading.to = parser.place();
    return reading;
  }

  void discard(const Reading& reading) {
    progress_.nodes -= reading.nodes_shown;
    progress_.bytes_done -= reading.bytes_shown;
    for (const Series& series : reading.series) {
      for (const Table& table : series) std::filesystem::remove(workshop_.path_of(table));
    }
  }

  void take(Reading reading) {
    const Piece piece = reading.piece;
    Stock::File& file = workshop_.stock().files[piece.input];
    if (file.reached && !follows(reading, *file.reached)) {
      discard(reading);
      reading = read(piece, file.reached, {});
    }
    if (!reading.to) throw Error(Status::invalid, reading.failure);
    file.reached =
        reading.from && file.reached ? place_after(*reading.from, *reading.to, *file.reached) : *reading.to;
    file.is_read = piece.end == kEndOfFile;
    for (Series& series : reading.series) {
      if (file.series.empty() || file.series.back().back().last >= series.front().first)
        file.series.emplace_back();
      std::ranges::move(series, std::back_inserter(file.series.back()));
    }
    for (const std::string& key : reading.extremes.keys) workshop_.stock().extremes.note(key);
    workshop_.save_if_due();
  }

  const std::span<const Input> inputs_;
  const Options& options_;
  Workshop& workshop_;
  Progress& progress_;
};

}  // namespace

void read_inputs(std::span<const Input> inputs, const Options& options, Workshop& workshop,
                 Progress& progress) {
  Readers(inputs, options, workshop, progress).run();
}

}  // namespace larch::bulk
