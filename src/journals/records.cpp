#include "journals/records.h"

#include <algorithm>
#include <array>
#include <bit>

#include "storage/files/crc32c.h"

namespace larch::journals {
namespace {

constexpr size_t kLeastBytes = 16;
constexpr size_t kKeyOffset = 48;
constexpr uint32_t kEndMark = 0xebU << 24;

// The types of records. An update's has five forms, of which the last two are within TSTART.
using Forms = std::array<uint8_t, 5>;
constexpr Forms kKills{4, 5, 6, 13, 14};
constexpr Forms kSets{7, 8, 9, 15, 16};
constexpr Forms kZkills{20, 21, 22, 23, 24};
constexpr std::array<uint8_t, 6> kAboutTriggers{28, 29, 30, 31, 34, 35};
constexpr std::array<uint8_t, 2> kZtriggers{30, 31};
constexpr std::array<uint8_t, 3> kFillers{10, 18, 26};
constexpr uint8_t kEndOfFile = 12;
constexpr uint8_t kCommit = 17;

uint8_t type_of(std::string_view record) { return number_at<uint8_t>(record, 0); }
bool is_one_of(const auto& types, std::string_view record) {
  return std::ranges::count(types, type_of(record)) > 0;
}

std::optional<Record::Kind> kind_of_update(std::string_view record) {
  for (const Forms& forms : {kSets, kKills, kZkills}) {
    if (is_one_of(forms, record))
      return type_of(record) < forms[3] ? Record::Kind::alone : Record::Kind::part;
  }
  return std::nullopt;
}

// CRC-32C without its last inversion, which starts again whenever a step leaves zero.
struct Checksum {
  uint32_t value = ~0U;

  void add(std::string_view bytes) {
    const uint32_t sum = ~storage::crc32c(bytes, ~value);
    value = sum != 0 ? sum : ~0U;
  }
  void add(uint32_t word) { add({std::bit_cast<std::array<char, 4>>(word).data(), 4}); }
  void add_words(std::string_view record, std::initializer_list<size_t> offsets) {
    for (const size_t offset : offsets) add(number_at<uint32_t>(record, offset));
  }
};

Checksum checksum_of_update(std::string_view record) {
  Checksum of_transaction;
  of_transaction.add_words(record, {16, 20, 4, 8});
  Checksum sum;
  if (record.size() > kKeyOffset) sum.add(record.substr(kKeyOffset, record.size() - kKeyOffset - 4));
  sum.add(type_of(record));
  sum.add_words(record, {40, 24, 32});
  sum.add(number_at<uint16_t>(record, 46));
  sum.add(of_transaction.value);
  return sum;
}

Checksum checksum_of_other(std::string_view record) {
  Checksum sum;
  sum.add(std::string(record).replace(12, 4, 4, '\xff'));
  return sum;
}

// The site encodes keys just as we do.
Update update_in(std::string_view record) {
  const auto text_at = [&](size_t offset) {
    return std::string(record.substr(offset + 4, number_at<uint32_t>(record, offset) & 0xff'ffff));
  };
  Key key{text_at(kKeyOffset)};
  if (is_one_of(kKills, record)) return Kill{std::move(key)};
  if (is_one_of(kZkills, record)) return Zkill{std::move(key)};
  std::string value = text_at(kKeyOffset + 4 + key.bytes.size());
  return Set{std::move(key), std::move(value)};
}

}  // namespace

uint32_t claimed_size(std::string_view bytes) { return number_at<uint32_t>(bytes, 0) >> 8; }

std::string_view first_record(std::string_view bytes) {
  const uint32_t size = claimed_size(bytes);
  const bool is_whole = size >= kLeastBytes && number_at<uint32_t>(bytes, size - 4) == (kEndMark | size);
  return bytes.substr(0, is_whole ? size : 0);
}

bool ends_file(std::string_view record) { return type_of(record) == kEndOfFile; }

bool is_filler(std::string_view record) { return is_one_of(kFillers, record); }

bool has_right_checksum(std::string_view record, uint32_t offset, uint32_t salt) {
  const bool has_key = kind_of_update(record) || is_one_of(kAboutTriggers, record);
  Checksum sum = has_key ? checksum_of_update(record) : checksum_of_other(record);
  sum.add(offset);
  sum.add(salt);
  return sum.value == number_at<uint32_t>(record, 12);
}

bool is_mistyped_update(std::string_view record, uint32_t offset, uint32_t salt) {
  const size_t key_end = kKeyOffset + 4 + (number_at<uint32_t>(record, kKeyOffset) & 0xff'ffff);
  const auto ends_at = [&](size_t end) { return (end + sizeof kEndMark + 7) / 8 * 8 == record.size(); };
  if (!ends_at(key_end) && !ends_at(key_end + 4 + number_at<uint32_t>(record, key_end))) return false;
  std::string retyped(record);
  for (const Forms& forms : {kSets, kKills, kZkills}) {
    for (const uint8_t type : forms) {
      retyped[0] = static_cast<char>(type);
      if (has_right_checksum(retyped, offset, salt)) return true;
    }
  }
  return false;
}

std::optional<Record> decode(std::string_view record) {
  const std::optional<Record::Kind> kind = kind_of_update(record);
  const bool only_fires = is_one_of(kZtriggers, record);
  if (!kind && !only_fires && type_of(record) != kCommit) return std::nullopt;
  Record decoded{kind.value_or(only_fires ? Record::Kind::part : Record::Kind::commit),
                 Time(number_at<uint32_t>(record, 8)), number_at<uint64_t>(record, 16),
                 number_at<uint64_t>(record, 24)};
  if (kind || only_fires) {
    const auto flags = number_at<uint8_t>(record, kKeyOffset + 3);
    decoded.part = {only_fires ? Set{} : update_in(record), number_at<uint32_t>(record, 40), (flags & 1) != 0,
                    (flags & 2) != 0, only_fires};
  } else {
    decoded.regions = number_at<uint16_t>(record, 42);
  }
  return decoded;
}

}  // namespace larch::journals
