#include "recovery/copy/download.h"

#include <fcntl.h>
#include <fmt/core.h>

#include <nlohmann/json.hpp>
#include <set>

#include "base/check.h"
#include "base/log.h"
#include "base/random.h"
#include "recovery/copy/file_service.h"
#include "storage/scrub/parity.h"

namespace larch::recovery {
namespace fs = std::filesystem;
namespace {

using storage::CheckpointFile;
using storage::Path;

constexpr Duration kTimeoutOfOneTry = 5s;
constexpr Duration kKeepOpenInterval = 5s;
constexpr Duration kWaitForCheckpoint = 500ms;
// Enough for 400 MiB/s over a round trip of 20 ms.
constexpr size_t kChunksOnTheWay = 16;
// A thin link may never bring a full chunk in time. So after a loss they are small, and grow while they are
// quick.
constexpr uint64_t kChunkBytesAfterLoss = 16 << 10;
constexpr Duration kQuickChunk = 500ms;

}  // namespace

Ask ask_of(admin::Client& client, ServerId server) {
  return [&client, server](const std::string& verb, const std::string& arguments) {
    return client.start(server, verb, arguments, kTimeoutOfOneTry);
  };
}

Download::Download(Ask ask, Index at_least, FetchOptions options)
    : ask_(std::move(ask)),
      options_(std::move(options)),
      number_(random_number()),
      largest_chunk_(kMaxChunkBytes) {
  const nlohmann::json wanted{
      {"checkpoint", number_}, {"at_least", at_least.value}, {"stale", options_.allow_stale}};
  nlohmann::json opened;
  while ((opened = nlohmann::json::parse(call("files_open", wanted))).empty())
    pause_until(BootClock::now() + kWaitForCheckpoint, options_.stop);
  while (listing_.files.size() < opened.at("count")) {
    Listing page =
        nlohmann::json::parse(call("files_list", {{"checkpoint", number_}, {"from", listing_.files.size()}}));
    if (page.files.empty()) throw std::runtime_error("the server's list of files ends too soon");
    listing_.index = page.index;
    std::ranges::move(page.files, std::back_inserter(listing_.files));
  }
  if (listing_.index < at_least) {
    throw std::runtime_error(fmt::format("the server offered a copy as of entry {}, and entry {} is needed",
                                         listing_.index.value, at_least.value));
  }
}

Download::~Download() {
  try {
    // A server that has gone quiet is not waited for again: it drops the checkpoint by itself.
    if (BootClock::now() - last_answer_ < kTimeoutOfOneTry) {
      ask_("files_close", nlohmann::json{{"checkpoint", number_}}.dump())();
    }
  } catch (const std::exception&) {  // NOLINT(bugprone-empty-catch)
  }
}

void Download::copy(const CheckpointFile& file, const Path& path) {
  keep_open();
  if (options_.with_parity) {
    if (storage::checksum_in_parity(path) == file.checksum) return;
    if (fs::remove(storage::parity_path(path))) storage::sync_folder(path.parent_path());
  }
  if (storage::size_of_file(path).value_or(0) <= file.size && complete(file, path, path)) return;
  // Either end may have the bad block, and the server can mend its own.
  const admin::Answer doubted =
      ask_("files_doubt", nlohmann::json{{"checkpoint", number_}, {"name", file.name}}.dump())();
  // Earlier backups may need that file, and a read that has failed may yet succeed.
  const Path draft = path.parent_path() / "draft";
  fs::remove(draft);
  if (doubted.status != Status::unavailable && complete(file, draft, path)) return;
  throw storage::Damaged(fmt::format("the server's file {} arrived with the wrong checksum", file.name));
}

void Download::copy_all(const Path& folder) {
  storage::make_folder(folder);
  std::set<Path> strays(fs::directory_iterator(folder), fs::directory_iterator{});
  for (const CheckpointFile& file : listing_.files) {
    strays.erase(folder / file.name);
    strays.erase(storage::parity_path(folder / file.name));
  }
  for (const Path& stray : strays) fs::remove_all(stray);
  if (options_.keep_free)
    check_room(
        listing_.files, [&](const CheckpointFile& file) { return folder / file.name; }, *options_.keep_free);
  for (const CheckpointFile& file : listing_.files) copy(file, folder / file.name);
  storage::sync_folder(folder);
}

void Download::check_room(std::span<const CheckpointFile> files,
                          const std::function<Path(const CheckpointFile&)>& place_of, uint64_t keep_free) {
  uint64_t needed = keep_free;
  for (const CheckpointFile& file : files) {
    needed += file.size - std::min(storage::size_of_file(place_of(file)).value_or(0), file.size);
  }
  const uint64_t free = fs::space(place_of(files.front()).parent_path()).available;
  if (free >= needed) return;
  throw NoRoomForCopy(
      fmt::format("the copy needs {} MiB, and the disk has {} MiB free", needed >> 20, free >> 20));
}

// Appends what the file at `path` lacks. If the whole is then right, moves it to `place` and says so.
bool Download::complete(const CheckpointFile& file, const Path& path, const Path& place) {
  const storage::File local(path, O_RDWR | O_CREAT, /*label=*/file.checksum);
  local.forget_cached();
  storage::Checksum checksum;
  std::optional<storage::Parity> parity;
  if (options_.with_parity && place.extension() == ".sst") parity.emplace();
  const auto add = [&](std::string_view bytes) { parity ? parity->add(bytes) : checksum.add(bytes); };
  try {
    for (uint64_t offset = 0; offset < local.size(); offset += kMaxChunkBytes)
      add(local.read(offset, kMaxChunkBytes));
  } catch (const std::runtime_error& error) {
    log::warning("{}, so it is copied again", error.what());  // Blocks whose write failed may do this.
    return false;
  }
  const uint64_t found = local.size();
  try {
    if (!append_rest(file, local, add)) return false;
  } catch (const std::system_error&) {
    // The cache may now hold bytes that the disk never will, and not every file system lets them be dropped.
    std::error_code ignored;
    if (found < file.size) fs::remove(path, ignored);
    throw;
  }
  if ((parity ? parity->checksum() : checksum.text()) != file.checksum) return false;
  if (path != place) fs::rename(path, place);
  if (parity) parity->write_beside(place);
  return true;
}

bool Download::append_rest(const CheckpointFile& file, const storage::File& local,
                           const std::function<void(std::string_view)>& on_chunk) {
  ReadAhead ahead;
  for (uint64_t offset = local.size(); offset < file.size;) {
    const std::string chunk = next_chunk(file, offset, ahead);
    const uint64_t size = chunk.size();
    if (size == 0) return false;
    options_.on_progress();
    on_chunk(chunk);
    local.write(offset, chunk);
    local.start_writeback(offset, size);
    offset += size;
    bytes_received_ += size;
    pace_.on_received(BootClock::now(), size);
  }
  local.sync();
  return true;
}

// At a low rate, smaller chunks keep the checkpoint from going idle.
uint64_t Download::chunk_bytes() const {
  return std::clamp<uint64_t>(options_.bytes_per_second.value_or(kMaxChunkBytes), 1, largest_chunk_);
}

nlohmann::json Download::chunk_at(const CheckpointFile& file, uint64_t offset) const {
  return {{"checkpoint", number_},
          {"name", file.name},
          {"offset", offset},
          {"size", std::min(chunk_bytes(), file.size - offset)}};
}

// Also asks for those after it that the rate allows, so that the server, the link and this disk all work at
// once.
std::string Download::next_chunk(const CheckpointFile& file, uint64_t offset, ReadAhead& ahead) {
  pause_until(ahead.empty() ? pace_.next() : Instant{}, options_.stop);
  const Instant now = BootClock::now();
  uint64_t at = offset;
  for (const Asked& asked : ahead) at += asked.size;
  for (; at < file.size && ahead.size() < kChunksOnTheWay && pace_.next() <= now; at += chunk_bytes()) {
    const nlohmann::json chunk = chunk_at(file, at);
    ahead.push_back({chunk.at("size"), ask_("files_read", chunk.dump())});
    pace_.on_asked(now, chunk.at("size"));
  }
  LARCH_CHECK(!ahead.empty() && offset < file.size);
  std::optional<std::string> bytes = body_of(ahead.front().answer(), kNever);
  ahead.pop_front();
  if (bytes) {
    if (BootClock::now() - now < kQuickChunk)
      largest_chunk_ = std::clamp(2 * bytes->size(), largest_chunk_, kMaxChunkBytes);
    return std::move(*bytes);
  }
  largest_chunk_ = kChunkBytesAfterLoss;
  ahead.clear();  // They have most likely failed too, and new ones would hold up the next try.
  return call("files_read", chunk_at(file, offset));
}

std::string Download::call(const std::string& verb, const nlohmann::json& arguments) {
  for (const Instant deadline = BootClock::now() + options_.patience;;) {
    if (auto body = body_of(ask_(verb, arguments.dump())(), deadline)) return std::move(*body);
    pause_until(BootClock::now() + admin::kRetryPause, options_.stop);
  }
}

// None if the call is worth another try.
std::optional<std::string> Download::body_of(admin::Answer answer, Instant deadline) {
  if (answer.reached) last_answer_ = BootClock::now();
  const Status status = answer.reached ? answer.status : Status::retry;
  if (status == Status::ok) return std::move(answer.body);
  if (status == Status::retry && BootClock::now() < deadline) return std::nullopt;
  throw SourceFailed(status,
                     fmt::format("cannot copy from server {}: {}", answer.server.id.value, answer.body));
}

// Checking the files that are here already can take longer than the server waits.
void Download::keep_open() {
  pause_until({}, options_.stop);
  if (BootClock::now() - last_answer_ < kKeepOpenInterval) return;
  call("files_read", chunk_at(listing_.files.at(0), listing_.files.at(0).size));
}

void pause_until(Instant until, const std::stop_token& stop) {
  while (!stop.stop_requested()) {
    const Duration left = until - BootClock::now();
    if (left <= 0s) return;
    std::this_thread::sleep_for(std::min(left, admin::kRetryPause));
  }
  throw std::runtime_error("the copy was stopped");
}

void copy_recent_checkpoint(const Ask& ask, Index at_least, const FetchOptions& options, const Path& folder) {
  Index reached;
  const auto pass = [&](Index least) {
    const Instant start = BootClock::now();
    Download download(ask, least, options);
    log::info("copying a checkpoint of {} bytes, as of entry {}", download.listing().bytes(),
              download.listing().index.value);
    download.copy_all(folder);
    reached = download.listing().index;
    const Duration took = BootClock::now() - start;
    log::info("copied {} bytes in {:.1f} s", download.bytes_received(), seconds_in(took));
    return took;
  };
  for (Duration previous = Duration::max();;) {
    const Duration took = pass(at_least);
    if (took < options.long_pass || took > previous / 4 * 3) break;
    previous = took;
  }
  if (const Index needed = options.last_needed(); needed > reached) pass(needed);
}

}  // namespace larch::recovery
