#include "storage/log/log_format.h"

#include <fmt/core.h>
#include <xxhash.h>

#include <algorithm>
#include <bit>
#include <cstring>

#include "base/codec.h"
#include "storage/files/file.h"

namespace larch::storage {
namespace {

static_assert(std::endian::native == std::endian::little);

constexpr uint64_t kHeaderSalt = 0x31474f4c'4843524c;  // "LRCHLOG1"

struct Prefix {
  uint64_t salt;
  uint64_t body_size;
  uint64_t checksum;
};

uint64_t checksum_of(std::string_view body, uint64_t salt, uint64_t offset) {
  return XXH3_64bits_withSeed(body.data(), body.size(), salt ^ offset);
}

template <class... Records>
std::string seal(uint64_t salt, uint64_t offset, const Records&... records) {
  std::string bytes(sizeof(Prefix), '\0');
  (codec::Encoder(bytes).put(records), ...);
  const std::string_view body = std::string_view(bytes).substr(sizeof(Prefix));
  const Prefix prefix{salt, body.size(), checksum_of(body, salt, offset)};
  std::memcpy(bytes.data(), &prefix, sizeof(prefix));
  return bytes;
}

std::optional<std::string_view> intact_body(std::string_view bytes, uint64_t salt, uint64_t offset) {
  Prefix prefix{};
  if (bytes.size() < sizeof(prefix)) return std::nullopt;
  std::memcpy(&prefix, bytes.data(), sizeof(prefix));
  bytes.remove_prefix(sizeof(prefix));
  if (prefix.salt != salt || prefix.body_size > bytes.size()) return std::nullopt;
  bytes = bytes.substr(0, prefix.body_size);
  return prefix.checksum == checksum_of(bytes, salt, offset) ? std::optional(bytes) : std::nullopt;
}

template <class Record>
Record decode(std::optional<std::string_view> body, uint64_t offset) {
  if (!body) throw Damaged(fmt::format("the log record at byte {} fails its checksum", offset));
  try {
    codec::Decoder decoder(*body);
    auto record = decoder.next<Record>();
    if constexpr (std::is_same_v<Record, Frame>) {
      if (!decoder.done()) decoder.get(record.deposits.emplace());
    }
    if (!decoder.done()) throw codec::Malformed("bytes follow the last field");
    return record;
  } catch (const codec::Malformed& error) {
    throw Damaged(fmt::format("the log record at byte {} is malformed: {}", offset, error.what()));
  }
}

Frame decode_frame(std::optional<std::string_view> body, uint64_t offset) {
  auto frame = decode<Frame>(body, offset);
  for (size_t i = 0; i < frame.entries.size(); ++i) {
    const Index index = frame.entries[i].index;
    if (index <= frame.start.index || index != frame.entries[0].index + i) {
      throw Damaged(fmt::format("the log record at byte {} has its entries out of order", offset));
    }
  }
  return frame;
}

}  // namespace

DepositChange DepositChange::between(const consensus::DepositMark& written, const consensus::Deposits& now) {
  DepositChange change{.added = {now.last}};
  for (const consensus::Deposit& deposit : now.kept) {
    if (now.last.escrow == written.escrow && deposit.serial <= written.serial) {
      change.carried.push_back(deposit.serial);
    } else {
      change.added.kept.push_back(deposit);
    }
  }
  return change;
}

void DepositChange::apply_to(consensus::Deposits& deposits) const {
  std::erase_if(deposits.kept, [this](const consensus::Deposit& deposit) {
    return !std::ranges::binary_search(carried, deposit.serial);
  });
  deposits.kept.insert(deposits.kept.end(), added.kept.begin(), added.kept.end());
  deposits.last = added.last;
}

std::string encode_header(const SegmentHeader& header) {
  std::string block = seal(kHeaderSalt, 0, header);
  block.resize(kBlockBytes);
  return block;
}

SegmentHeader parse_header(std::string_view segment) {
  if (segment.size() < kBlockBytes) throw Damaged("a log segment is shorter than its header");
  return decode<SegmentHeader>(intact_body(segment, kHeaderSalt, 0), 0);
}

std::string encode_frame(const Frame& frame, uint64_t salt, uint64_t offset) {
  return frame.deposits ? seal(salt, offset, frame, *frame.deposits) : seal(salt, offset, frame);
}

Frame parse_frame(std::string_view bytes, uint64_t salt, uint64_t offset) {
  return decode_frame(intact_body(bytes, salt, offset), offset);
}

uint64_t parse_frames(std::string_view segment, uint64_t salt,
                      const std::function<void(Frame, Extent)>& visit) {
  uint64_t end = kBlockBytes;
  while (const auto body = intact_body(segment.substr(end), salt, end)) {
    const Extent extent{end, sizeof(Prefix) + body->size()};
    visit(decode_frame(body, end), extent);
    end = extent.end();
  }
  const auto salt_bytes = std::bit_cast<std::array<char, sizeof(salt)>>(salt);
  const std::string_view mark(salt_bytes.data(), salt_bytes.size());
  for (size_t at = segment.find(mark, end + 1); at != std::string_view::npos;
       at = segment.find(mark, at + 1)) {
    if (intact_body(segment.substr(at), salt, at)) {
      throw Damaged(fmt::format("the log record at byte {} fails its checksum, and is not the last", end));
    }
  }
  return end;
}

}  // namespace larch::storage
