#include "server/rights/bulk_reads.h"

#include <fmt/core.h>

#include <utility>

#include "tree/zwr.h"

namespace larch::server {
namespace {

constexpr size_t kMostReadings = 1 << 16;
constexpr size_t kOverAPage = kPageBytes + 1;
// Plain reads add up in any busy program, and a cache fetches what is never read.
constexpr size_t kPlainBytesForOne = 4;

std::string_view global_of(std::string_view key) { return Scanner(key).word().substr(0, kMaxNameLength); }

// No subscript, since one may name a patient.
std::string words_for(const Key& root) {
  const std::string_view name = global_of(root.bytes);
  return name.empty() ? "the whole tree" : fmt::format("{}^{}", root.depth() > 0 ? "part of " : "", name);
}

}  // namespace

void BulkReads::count(Reader reader, size_t bytes) {
  if (readings_.size() == kMostReadings) readings_.clear();
  auto& [key, reading] = *readings_.try_emplace(std::move(reader)).first;
  reading.is_recent = true;
  reading.bytes += bytes;
  if (reading.bytes < kOverAPage || std::exchange(reading.is_recorded, true)) return;
  const auto& [path, session, what] = key;
  lines_.emplace_back(path, session ? fmt::format("extract {}, in session {}", what, session.value)
                                    : "read the changes of " + what);
}

void BulkReads::on_read(const ReadJob& job) {
  const wire::Reads& reads = job.reads;
  const Path path{{reads.came_by.first}, {reads.came_by.second}};
  // Most of a job's reads are of one global, so they are added up first.
  std::string_view global;
  size_t plain_bytes = 0;
  const auto count_plain = [&](const Key& key, size_t bytes) {
    const std::string_view next = global_of(key.bytes);
    if (next != global && plain_bytes > 0)
      count({path, reads.session.id, "much of ^" + std::string(global)}, std::exchange(plain_bytes, 0));
    global = next;
    plain_bytes += bytes / kPlainBytesForOne;
  };
  // A page or a fill that holds all that it was asked for is a plain read, such as of a chart.
  const std::optional<wire::Fill>& fill = job.answers.fill;
  const bool fills_part = reads.fill && fill && !fill->span.empty() && fill->span != reads.fill->bounds;
  for (size_t i = 0; i < job.answers.results.size(); ++i) {
    const Result& result = job.answers.results[i];
    if (!result.ok()) continue;
    if (const auto* page = std::get_if<Page>(&reads.reads[i])) {
      // All of a global is an extract however small it is. SQL's lookups name a view too.
      const bool is_whole =
          page->view && page->after.empty() && (page->root.empty() || page->root.depth() == 0);
      if (page->view || result.flag || !page->after.empty())
        count({path, reads.session.id, words_for(page->root)},
              is_whole ? kOverAPage : result.nodes.packed.size());
    } else if (const auto* get = std::get_if<Get>(&reads.reads[i])) {
      if (result.value) count_plain(get->key, result.value->size());
    } else if (!result.key.empty()) {  // A step in order. The cache answers the next ones from its fill.
      count_plain(result.key, i == 0 && fills_part ? reads.fill->budget : result.key.bytes.size());
    }
  }
  count_plain({}, 0);
}

void BulkReads::on_feed(Path path, const std::vector<Key>& roots) {
  for (const Key& root : roots.empty() ? std::vector<Key>(1) : roots)
    count({path, {}, words_for(root)}, kOverAPage);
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
