#include "storage/checkpoint/mending.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <rocksdb/env.h>
#include <rocksdb/file_checksum.h>

#include <bit>
#include <cstring>
#include <optional>
#include <set>

#include "base/file.h"
#include "base/log.h"
#include "storage/checkpoint/checkpoint.h"
#include "storage/files/bad_sectors.h"
#include "storage/files/crc32c.h"
#include "storage/files/stop.h"

// They are in the library that we link, but in none of its public headers.
// NOLINTBEGIN(readability-identifier-naming)
namespace rocksdb {
Status GetFileChecksumsFromManifest(Env* env, const std::string& path, uint64_t most_bytes,
                                    FileChecksumList* list);
}  // namespace rocksdb
// NOLINTEND(readability-identifier-naming)

namespace larch::storage {
namespace fs = std::filesystem;
namespace {

// RocksDB's log format. A record is one or more pieces, none of which crosses the end of a block.
constexpr size_t kManifestBlockBytes = 32 << 10;
constexpr uint32_t kChecksumMask = 0xa282ead8;
constexpr int kChecksumRotation = 15;
enum class Part : uint8_t { whole = 1, first, middle, last };
struct [[gnu::packed]] PieceHeader {
  uint32_t checksum;  // Of the part and the body.
  uint16_t body_bytes;
  Part part;
};

// Where the last whole record before the first bad piece ends.
size_t sound_bytes(std::string_view manifest) {
  size_t sound = 0;
  for (size_t at = 0;;) {
    const size_t left_in_block = kManifestBlockBytes - at % kManifestBlockBytes;
    if (left_in_block < sizeof(PieceHeader)) at += left_in_block;
    if (at + sizeof(PieceHeader) > manifest.size()) return sound;
    PieceHeader header{};
    std::memcpy(&header, manifest.data() + at, sizeof(header));
    const size_t checked_from = at + offsetof(PieceHeader, part);
    at += sizeof(header) + header.body_bytes;
    if (at > manifest.size()) return sound;
    const uint32_t checksum = crc32c({manifest.data() + checked_from, at - checked_from});
    if (std::rotr(checksum, kChecksumRotation) + kChecksumMask != header.checksum) return sound;
    if (header.part == Part::whole || header.part == Part::last) sound = at;
  }
}

std::string read_stored(const Path& path) {
  return minding_sectors(path, [&] {
    const File file(path, O_RDONLY);
    return file.read(0, file.size());
  });
}

// In a folder of links, since the store itself would delete the tables that the shorter MANIFEST doesn't
// name.
Index try_out(const Path& manifest, std::string_view records, const Path& scratch) {
  fs::remove_all(scratch);
  fs::create_directories(scratch);
  for (const Path& file : fs::directory_iterator(manifest.parent_path())) {
    if (file != manifest) fs::create_symlink(fs::absolute(file), scratch / file.filename());
  }
  File(scratch / manifest.filename(), O_WRONLY | O_CREAT).write(0, records);
  return describe_checkpoint(scratch).bookmark.index;
}

std::optional<Path> manifest_of(const Path& store) {
  if (!fs::exists(store / "CURRENT")) return std::nullopt;
  const std::string current = read_stored(store / "CURRENT");
  const std::string name = current.substr(0, current.find('\n'));
  const auto is_named = [&](const Path& file) { return file.filename() == name; };
  if (std::ranges::none_of(fs::directory_iterator(store), is_named)) return std::nullopt;
  return store / name;
}

// Makes the MANIFEST that is read now the one that a power cut would leave. Returns whether it is whole.
bool settle_manifest(const Path& store) {
  const std::optional<Path> manifest = manifest_of(store);
  if (!manifest) return false;
  const File file(*manifest, O_RDONLY);
  file.sync();
  file.forget_cached();
  sync_folder(store);  // For CURRENT.
  return sound_bytes(read_stored(*manifest)) == fs::file_size(*manifest);
}

}  // namespace

std::optional<std::string> checksum_in_manifest(const Path& table) {
  const std::optional<Path> manifest = manifest_of(table.parent_path());
  if (!manifest) return std::nullopt;
  const std::unique_ptr<rocksdb::FileChecksumList> list(rocksdb::NewFileChecksumList());
  // Its last record may be torn, or still being written.
  rocksdb::GetFileChecksumsFromManifest(rocksdb::Env::Default(), *manifest, UINT64_MAX, list.get())
      .PermitUncheckedError();
  std::string checksum;
  std::string method;
  if (!list->SearchOneFileChecksum(std::stoull(table.stem()), &checksum, &method).ok()) return std::nullopt;
  return checksum;
}

void check_manifest(const Path& manifest, uint64_t bytes) {
  try {
    const size_t sound = sound_bytes(File(manifest, O_RDONLY).read(0, bytes));
    if (sound < bytes) throw Damaged(fmt::format("{} has a bad record at byte {}", manifest.string(), sound));
  } catch (const std::system_error& error) {
    if (error.code() == std::errc::io_error) throw Damaged(error.what());
    if (error.code() != std::errc::no_such_file_or_directory) throw;  // A new one may have replaced it.
  }
}

void delete_unused_tables(const Path& store) {
  if (!settle_manifest(store)) return;
  std::set<Path> unused;
  for (const Path& file : fs::directory_iterator(store)) {
    if (file.extension() == ".sst") unused.insert(file);
  }
  for (const CheckpointFile& file : describe_checkpoint(store).files) unused.erase(store / file.name);
  for (const Path& table : unused) fs::remove(table);
}

void cut_torn_manifest(const Path& store, Index log_start, const Path& scratch) {
  check_not_marked_damaged(store);
  const std::optional<Path> found = manifest_of(store);
  if (!found) return;  // Opening the store reports a missing file.

  const Path& manifest = *found;
  const std::string bytes = read_stored(manifest);
  const size_t sound = sound_bytes(bytes);
  if (sound == bytes.size()) return;
  const std::string fault = fmt::format("{} has a bad record at byte {}", manifest.string(), sound);
  Index reached;
  try {
    reached = try_out(manifest, std::string_view(bytes).substr(0, sound), scratch);
  } catch (const Damaged& damage) {
    throw Damaged(fmt::format("{}, and what comes before is no whole store ({})", fault, damage.what()));
  }
  if (reached < log_start) {
    throw Damaged(fmt::format("{}, and the log no longer reaches back to entry {}", fault, reached.value));
  }
  log::warning("{}, as after a power cut. The log is replayed from entry {}", fault, reached.value);
  fs::resize_file(manifest, sound);
  File(manifest, O_WRONLY).sync();
}

}  // namespace larch::storage
