#include "server/rights/bulk_reads.h"

#include <fmt/core.h>

#include <utility>

#include "tree/zwr.h"

namespace larch::server {
namespace {

constexpr size_t kMostReadings = 1 << 16;
// A cache also fetches what its program never reads.
constexpr size_t kFilledForEachByteRead = 4;

std::string_view global_of(std::string_view key) { return Scanner(key).word().substr(0, kMaxNameLength); }

// No subscript, since one may name a patient.
std::string words_for(const Key& root) {
  const std::string_view name = global_of(root.bytes);
  return name.empty() ? "the whole tree" : fmt::format("{}^{}", root.depth() > 0 ? "part of " : "", name);
}

}  // namespace

BulkReads::Reading& BulkReads::reading_of(Path path, SessionId session, std::string_view key) {
  if (readings_.size() == kMostReadings) readings_.clear();
  Reading& reading = readings_[{path, session, std::string(global_of(key))}];
  reading.is_recent = true;
  return reading;
}

void BulkReads::note(Reading& reading, Path path, SessionId session, const Key& root) {
  if (std::exchange(reading.is_recorded, true)) return;
  lines_.emplace_back(path, session ? fmt::format("extract {}, in session {}", words_for(root), session.value)
                                    : "read the changes of " + words_for(root));
}

void BulkReads::on_read(const ReadJob& job) {
  const wire::Reads& reads = job.reads;
  const Path path{{reads.came_by.first}, {reads.came_by.second}};
  const auto count = [&](const Key& root, size_t bytes, bool has_view) {
    Reading& reading = reading_of(path, reads.session.id, root.bytes);
    reading.bytes += bytes;
    if (has_view || reading.bytes > kPageBytes) note(reading, path, reads.session.id, root);
  };
  for (size_t i = 0; i < job.answers.results.size(); ++i) {
    const Result& result = job.answers.results[i];
    const auto* page = std::get_if<Page>(&reads.reads[i]);
    // One page that holds all of its subtree is a plain read, such as of a chart.
    if (page != nullptr && result.ok() && (page->view || result.flag || !page->after.empty()))
      count(page->root, result.nodes.packed.size(), page->view != ViewId{});
  }
  // Likewise a fill that holds all of its bounds.
  const std::optional<wire::Fill>& fill = job.answers.fill;
  if (reads.fill && fill && !fill->span.empty() && fill->span != reads.fill->bounds)
    count({std::string(global_of(fill->span.begin)) + '\0'}, reads.fill->budget / kFilledForEachByteRead,
          false);
}

void BulkReads::on_feed(Path path, const std::vector<Key>& roots) {
  for (const Key& root : roots.empty() ? std::vector<Key>(1) : roots)
    note(reading_of(path, {}, root.bytes), path, {}, root);
}

void BulkReads::poll(Instant now, LeaderTerm* leader) {
  for (const auto& [path, line] : std::exchange(lines_, {}))
    scribe_.record(now, path, state::Act::Kind::extract, line, leader);
  if (now < minute_ends_) return;
  minute_ends_ = now + 1min;
  std::erase_if(readings_, [](const auto& each) { return !each.second.is_recent; });
  for (auto& [reader, reading] : readings_)
    reading = {.is_recent = false, .is_recorded = reading.is_recorded};
}

}  // namespace larch::server
