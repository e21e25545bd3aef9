// Makes an archive longer by repeating its log and its changes, to time searches. It can't then be restored.
// Usage: lengthen_archive LOG_FOLDER TIMES

#include <iostream>

#include "recovery/log/change_archive.h"
#include "recovery/log/log_archive.h"

namespace larch::recovery {
namespace {

constexpr size_t kEntriesInFrame = 200;

void lengthen(const storage::Path& folder, uint64_t times) {
  LogWriter log(folder);
  const LogHead head = log.head();
  std::vector<DatedEntry> entries;
  for (LogReader reader(folder, head.began + 1); reader.peek() != nullptr;)
    entries.push_back(reader.next().value());
  feed::Files files(changes_in(folder));
  std::string pieces;
  search_changes(files, {head.began}, {head.last.index}, {Key()},
                 [&](const feed::Piece& piece) { codec::Encoder(pieces).put(piece); });
  codec::Encoder(pieces).put(feed::Piece{{.place = {head.last.index}}});

  files.begin_after({head.last.index});
  for (uint64_t round = 1; round < times; ++round) {
    feed::for_each<feed::Piece>(pieces, [&](feed::Piece piece) {
      piece.through.place.entry.value += round * entries.size();
      files.add(piece);
    });
    std::vector<DatedEntry> frame;
    for (DatedEntry& dated : entries) {
      dated.entry.index.value += entries.size();
      frame.push_back(dated);
      if (frame.size() == kEntriesInFrame || &dated == &entries.back()) log.append(std::exchange(frame, {}));
    }
  }
  files.write();
  files.sync();
}

}  // namespace
}  // namespace larch::recovery

int main(int count, char** arguments) try {
  if (count != 3) throw std::runtime_error("usage: lengthen_archive LOG_FOLDER TIMES");
  larch::recovery::lengthen(arguments[1], std::stoull(arguments[2]));
  return 0;
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
