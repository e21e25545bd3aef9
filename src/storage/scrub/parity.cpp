#include "storage/scrub/parity.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <xxhash.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <bit>
#include <cstring>
#include <map>

#include "base/check.h"
#include "base/log.h"
#include "base/threads/mutex.h"
#include "storage/checkpoint/mending.h"
#include "storage/files/direct.h"

// Each block of the table is XORed into three cells, one in each row. A cell with only one bad block gives
// that block, which may leave another cell with only one.
namespace larch::storage {
namespace fs = std::filesystem;
namespace {

static_assert(std::endian::native == std::endian::little);

constexpr uint64_t kRows = 3;
constexpr uint64_t kWidestRow = 64;
constexpr uint64_t kRowOfSmallTable = 32;
constexpr uint64_t kBlocksPerColumn = 256;
constexpr uint64_t kReadBytes = 1 << 20;
constexpr uint64_t kLabelSeed = 0x31524150'4843524c;  // "LRCHPAR1"

struct Label {
  uint64_t size = 0;   // Of the table.
  uint64_t width = 0;  // Cells in a row.
  std::array<char, Checksum::kDigits> checksum{};
  std::array<uint32_t, 2> last_sums{};  // The last first.
  uint64_t seal = 0;

  uint64_t due_seal() const { return XXH3_64bits_withSeed(this, offsetof(Label, seal), kLabelSeed); }
  uint64_t blocks() const { return round_up(size) / kBlockBytes; }
  uint64_t cells_at() const { return sizeof(Label) + blocks() * sizeof(uint32_t); }
  uint64_t file_size() const { return cells_at() + kRows * width * kBlockBytes; }
  uint64_t size_of(uint64_t block) const { return std::min(kBlockBytes, size - block * kBlockBytes); }
  std::string_view table_checksum() const { return {checksum.data(), checksum.size()}; }
};

std::atomic<uint64_t>& mended_count() {
  static std::atomic<uint64_t> count = 0;
  return count;
}

uint32_t sum_of(std::string_view block) { return XXH3_64bits(block.data(), block.size()); }

// The first row takes blocks in turn, so that a stretch as long as the row can always be mended.
uint64_t cell_of(uint64_t block, uint64_t row, uint64_t width) {
  return row * width + (row == 0 ? block : XXH3_64bits_withSeed(&block, sizeof(block), row)) % width;
}

void mix_into(char* cell, std::string_view block) {
  using Words [[gnu::vector_size(16), gnu::aligned(1), gnu::may_alias]] = uint64_t;
  size_t at = 0;
  for (; at + sizeof(Words) <= block.size(); at += sizeof(Words))
    *reinterpret_cast<Words*>(cell + at) ^= *reinterpret_cast<const Words*>(block.data() + at);
  for (; at < block.size(); ++at) cell[at] = static_cast<char>(cell[at] ^ block[at]);
}

void mix_into_rows(std::string& cells, uint64_t width, uint64_t number, std::string_view block) {
  for (uint64_t row = 0; row < kRows; ++row)
    mix_into(&cells[cell_of(number, row, width) * kBlockBytes], block);
}

std::optional<Label> read_label(const Path& table) {
  std::error_code missing;
  const uint64_t size = fs::file_size(parity_path(table), missing);
  if (missing) return std::nullopt;
  Label label;
  try {
    File(parity_path(table), O_RDONLY).read_into(0, {reinterpret_cast<char*>(&label), sizeof(label)});
  } catch (const std::system_error&) {
    return std::nullopt;
  }
  return label.seal == label.due_seal() && label.file_size() == size ? std::optional(label) : std::nullopt;
}

// A block that is missing or unreadable is visited as empty.
void for_each_block(const File& table, const Label& label,
                    const std::function<void(uint64_t, std::string_view)>& visit) {
  std::string buffer;
  for (uint64_t offset = 0; offset < label.size; offset += kReadBytes) {
    const uint64_t size = std::min(kReadBytes, label.size - offset);
    const std::optional<std::string_view> all = try_read(table, offset, size, buffer);
    for (uint64_t at = 0; at < size; at += kBlockBytes) {
      const uint64_t block = (offset + at) / kBlockBytes;
      visit(block, all ? all->substr(std::min(at, all->size()), kBlockBytes)
                       : try_read(table, offset + at, label.size_of(block), buffer).value_or(""));
    }
  }
}

using Patches = std::map<uint64_t, std::string>;  // By block.

Patches patches_for(const File& table, const Label& label) {
  const File parity(parity_path(table.path()), O_RDONLY);
  std::vector<uint32_t> sums(label.blocks());
  parity.read_into(sizeof(Label), {reinterpret_cast<char*>(sums.data()), sums.size() * sizeof(uint32_t)});
  std::string cells(kRows * label.width * kBlockBytes, '\0');
  parity.read_into(label.cells_at(), cells);

  const auto give_up = [&] {
    throw Damaged(table.path().string() + " fails its checksum, in more blocks than its parity can mend");
  };
  std::vector<uint64_t> bad;
  std::vector<uint64_t> bad_in_cell(kRows * label.width);
  for_each_block(table, label, [&](uint64_t block, std::string_view bytes) {
    if (sum_of(bytes) == sums[block]) return mix_into_rows(cells, label.width, block, bytes);
    if (bad.size() == bad_in_cell.size()) give_up();
    bad.push_back(block);
    for (uint64_t row = 0; row < kRows; ++row) ++bad_in_cell[cell_of(block, row, label.width)];
  });

  Patches patches;
  const auto recover = [&](uint64_t block) {
    for (uint64_t row = 0; row < kRows; ++row) {
      const uint64_t cell = cell_of(block, row, label.width);
      if (bad_in_cell[cell] != 1) continue;
      std::string bytes = cells.substr(cell * kBlockBytes, label.size_of(block));
      if (sum_of(bytes) != sums[block]) continue;  // That cell is bad too.
      mix_into_rows(cells, label.width, block, bytes);
      for (uint64_t each = 0; each < kRows; ++each) --bad_in_cell[cell_of(block, each, label.width)];
      patches[block] = std::move(bytes);
      return true;
    }
    return false;
  };
  while (!bad.empty()) {
    if (std::erase_if(bad, recover) == 0) give_up();
  }
  return patches;
}

}  // namespace

Path parity_path(const Path& table) { return Path(table).replace_extension(".parity"); }

Parity::Parity() : cells_(kRows * kWidestRow * kBlockBytes, '\0') {}

void Parity::add(std::string_view bytes) {
  checksum_.add(bytes);
  size_ += bytes.size();
  while (!bytes.empty()) {
    const std::string_view piece = bytes.substr(0, kBlockBytes - partial_.size());
    bytes.remove_prefix(piece.size());
    if (piece.size() == kBlockBytes) {
      add_block(piece);
    } else if (partial_.append(piece).size() == kBlockBytes) {
      add_block(partial_);
      partial_.clear();
    }
  }
}

void Parity::add_block(std::string_view block) {
  LARCH_CHECK(!block.empty() && block.size() <= kBlockBytes);
  mix_into_rows(cells_, kWidestRow, sums_.size(), block);
  sums_.push_back(sum_of(block));
}

// A table's size is known only now, so the rows are folded to suit it.
std::string Parity::finish() {
  if (!partial_.empty()) add_block(partial_);
  const uint64_t blocks = sums_.size();
  const uint64_t least = std::min(std::bit_ceil(blocks), kRowOfSmallTable);
  Label label{.size = size_,
              .width = std::clamp(std::bit_ceil(blocks / kBlocksPerColumn), least, kWidestRow)};
  LARCH_CHECK(blocks == label.blocks() &&
              kWidestRow % label.width == 0);  // Or the folded rows would mend nothing.
  checksum().copy(label.checksum.data(), label.checksum.size());
  std::copy_n(sums_.rbegin(), std::min(blocks, label.last_sums.size()), label.last_sums.begin());
  label.seal = label.due_seal();

  std::string bytes(reinterpret_cast<const char*>(&label), sizeof(label));
  for (const uint32_t& sum : sums_) bytes.append(reinterpret_cast<const char*>(&sum), sizeof(sum));
  bytes.resize(label.file_size());
  for (uint64_t cell = 0; cell < kRows * kWidestRow; ++cell) {
    const uint64_t folded = cell / kWidestRow * label.width + cell % label.width;
    mix_into(&bytes[label.cells_at() + folded * kBlockBytes],
             std::string_view(cells_).substr(cell * kBlockBytes, kBlockBytes));
  }
  return bytes;
}

void Parity::write_beside(const Path& table) {
  const std::string bytes = finish();
  const Path path = parity_path(table);
  try {
    std::string buffer;
    if (exists(path) && try_read(open_direct(path, O_RDONLY), 0, bytes.size() + 1, buffer) == bytes) return;
    File(path, O_WRONLY | O_CREAT | O_TRUNC).write(0, bytes);
  } catch (const std::system_error&) {  // NOLINT(bugprone-empty-catch): one that is too short counts as none.
  }
}

std::optional<std::string> checksum_in_parity(const Path& table) {
  const std::optional<Label> label = read_label(table);
  std::error_code missing;
  if (!label || label->size != fs::file_size(table, missing)) return std::nullopt;
  return std::string(label->table_checksum());
}

void mend_table(const Path& table, std::string_view checksum) {
  static Mutex one_at_a_time;
  static Path last_mended;
  const uint64_t mended_before = blocks_mended();
  const MutexLock lock(one_at_a_time);
  if (blocks_mended() != mended_before && last_mended == table) return;  // Many may meet the same block.

  const std::optional<Label> label = read_label(table);
  if (!label) throw Damaged(table.string() + " fails its checksum, and has no parity");
  // A small table's parity is a whole copy, which would take the place of a sound table.
  const auto due = checksum.empty() ? checksum_in_manifest(table) : std::string(checksum);
  if (due && due != label->table_checksum()) throw Damaged(table.string() + " has another table's parity");
  const File file = open_direct(table, O_RDONLY);
  file.forget_cached();  // The damage may be only there.
  const Patches patches = patches_for(file, *label);
  Checksum whole;
  for_each_block(file, *label, [&](uint64_t block, std::string_view bytes) {
    whole.add(patches.contains(block) ? patches.at(block) : bytes);
  });
  if (whole.text() != label->table_checksum())
    throw Damaged(table.string() + " fails its checksum, and its parity does not mend it");
  if (patches.empty() && file.size() == label->size) return;

  // Only bad blocks are written, so a crash leaves the table no worse.
  const File writable(table, O_WRONLY);
  for (auto [block, bytes] : patches) {
    bytes.resize(kBlockBytes);  // Else Linux would first read the last block, which may be unreadable.
    writable.write(block * kBlockBytes, bytes);
  }
  fs::resize_file(table, label->size);
  writable.sync();
  last_mended = table;
  mended_count() += std::max<uint64_t>(patches.size(), 1);
  log::warning("mended {} bad blocks of {}. If this happens again, replace the disk", patches.size(),
               table.string());
}

bool has_bad_end(const Path& table) {
  const std::optional<Label> label = read_label(table);
  if (!label) return false;
  const File file(table, O_RDONLY);
  std::string buffer;
  for (uint64_t back = 0; back < std::min(label->blocks(), label->last_sums.size()); ++back) {
    const uint64_t offset = (label->blocks() - 1 - back) * kBlockBytes;
    if (sum_of(try_read(file, offset, kBlockBytes, buffer).value_or("")) != label->last_sums.at(back))
      return true;
  }
  return file.size() != label->size;
}

void scrub_table(const Path& table, std::string_view checksum,
                 const std::function<void(uint64_t)>& after_read) {
  const File file = open_direct(table, O_RDONLY);
  Parity parity;
  std::string buffer;
  for (uint64_t offset = 0, size = file.size(); offset < size; offset += kReadBytes) {
    const uint64_t wanted = std::min(kReadBytes, size - offset);
    parity.add(try_read(file, offset, wanted, buffer).value_or(""));
    after_read(wanted);
  }
  parity.checksum() == checksum ? parity.write_beside(table) : mend_table(table, checksum);
}

std::optional<std::string> table_named_in(std::string_view error) {
  constexpr std::string_view kExtension = ".sst";
  const size_t dot = error.find(kExtension);
  if (dot == std::string_view::npos) return std::nullopt;
  const size_t begin = error.substr(0, dot).find_last_not_of("0123456789") + 1;
  return std::string(error.substr(begin, dot + kExtension.size() - begin));
}

uint64_t blocks_mended() { return mended_count(); }

}  // namespace larch::storage
