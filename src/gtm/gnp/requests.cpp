#include <fmt/core.h>

#include <algorithm>

#include "gateway/common/bytes.h"
#include "gateway/common/names.h"
#include "gtm/gnp/protocol.h"

namespace larch::gnp {
namespace {

using gateway::ByteReader;

enum class Type : uint8_t {
  release_all = 0x02,
  cancel = 0x03,
  release = 0x04,
  lock_immediate = 0x05,
  lock_part = 0x06,
  lock = 0x07,
  resume = 0x08,
  await = 0x09,
  suspend = 0x0a,
  data = 0x10,
  get = 0x11,
  kill = 0x12,
  order = 0x13,
  previous = 0x14,
  put = 0x15,
  query = 0x16,
  zkill = 0x17,
  hello = 0x21,
  open_region = 0x22,
  goodbye = 0x23,
  increment = 0x35,
  reverse_query = 0x37,
};

Claim parse_claim(ByteReader& in) {
  const auto flag = in.number<uint8_t>();
  if ((flag & 0x80) != 0) return Claim::mark;
  return (flag & 0x40) != 0 ? Claim::add_count : Claim::replace_count;
}

LockName parse_lock_name(ByteReader entry) {
  entry.take(1);                               // The region. Every region is the same tree.
  const auto times = entry.number<uint8_t>();  // This wraps too.
  LockName name{.times = times == 0 ? 256U : times};
  const auto parts = entry.number<uint8_t>();
  if (parts == 0) throw codec::Malformed("a lock's name is empty");
  name.key = gateway::key_of_name(entry.counted<uint8_t>());
  for (unsigned part = 1; part < parts; ++part) name.key.append(entry.counted<uint8_t>());
  return name;
}

LockRequest parse_lock_list(LockRequest::Kind kind, ByteReader& in) {
  LockRequest request{.kind = kind, .claim = parse_claim(in), .serial = in.number<uint8_t>()};
  // A frame can hold more names than this byte can count, and GT.M lets it wrap.
  const auto count = in.number<uint8_t>();
  while (!in.done()) request.names.push_back(parse_lock_name(ByteReader(in.counted<uint16_t>())));
  // If it wraps to 0, GT.M sends a stale count and length, which can look like an empty list.
  if (request.names.empty() || static_cast<uint8_t>(request.names.size()) != count)
    throw codec::Malformed("a list of locks has the wrong count");
  return request;
}

// How many well-formed names of locks these bytes begin with.
size_t count_lock_names(std::string_view bytes) {
  constexpr size_t kFirstPart = 5;  // After the entry's length, region, times and number of parts.
  const auto byte = [&](size_t place) -> size_t { return static_cast<uint8_t>(bytes[place]); };
  size_t count = 0;
  for (; bytes.size() > kFirstPart; ++count) {
    const size_t size = sizeof(uint16_t) + byte(0) + 256 * byte(1);
    size_t parts = byte(kFirstPart - 1);
    size_t end = kFirstPart;
    for (; parts > 0 && end < bytes.size(); --parts) end += 1 + byte(end);
    if (end == kFirstPart || end != size || size > bytes.size()) break;
    bytes.remove_prefix(size);
  }
  return count;
}

Request parse_fields(ByteReader in) {
  const auto type = static_cast<Type>(in.number<uint8_t>());
  switch (type) {
    case Type::hello:
      return Hello{};
    case Type::open_region:
      return OpenRegion{std::string(in.counted<uint16_t>())};
    case Type::goodbye:
      return Goodbye{};
    case Type::get:
    case Type::data:
    case Type::order:
    case Type::previous:
    case Type::query:
    case Type::reverse_query:
    case Type::put:
    case Type::kill:
    case Type::zkill:
    case Type::increment:
      return Reference{};
    case Type::lock:
      return parse_lock_list(LockRequest::Kind::may_wait, in);
    case Type::lock_immediate:
      return parse_lock_list(LockRequest::Kind::immediate, in);
    case Type::lock_part:
      return parse_lock_list(LockRequest::Kind::more_follow, in);
    case Type::await:
      return AwaitLock{};
    case Type::suspend:
      return SuspendLock{};
    case Type::resume:
      return ResumeLock{};
    case Type::cancel:
      in.take(1);  // Its flags.
      return CancelLock{in.number<uint8_t>()};
    case Type::release: {
      LockRequest list = parse_lock_list({}, in);
      return Release{list.claim, std::move(list.names)};
    }
    case Type::release_all:
      return ReleaseAll{.claim = parse_claim(in), .answered = !in.done()};
  }
  throw Error(Status::invalid, fmt::format("GNP message {:#04x} is not served", static_cast<int>(type)));
}

}  // namespace

Request parse(std::string_view frame) {
  try {
    return parse_fields(ByteReader(frame));
  } catch (const codec::Malformed& malformed) {
    throw Error(Status::invalid, fmt::format("malformed GNP message: {}", malformed.what()));
  }
}

bool is_lock_list(std::string_view frame) {
  if (frame.empty()) return false;
  const auto type = static_cast<Type>(frame.front());
  return type == Type::lock || type == Type::lock_immediate || type == Type::lock_part ||
         type == Type::release;
}

std::string take_lock_list(std::span<char> buffer, size_t size) {
  constexpr size_t kHeader = 4;
  size = std::clamp(size, kHeader, buffer.size());
  const std::string_view names(&buffer[kHeader], buffer.size() - kHeader);
  const bool is_cut_short =
      count_lock_names(names) / 256 > count_lock_names(names.substr(0, size - kHeader)) / 256;
  std::string frame(buffer.data(), is_cut_short ? kHeader : size);
  std::ranges::fill(buffer.first(is_cut_short ? buffer.size() : size).subspan(kHeader), 0);
  return frame;
}

bool may_be_timed(std::string_view frame) {
  if (frame.empty()) return false;
  const auto type = static_cast<Type>(frame.front());
  return type == Type::lock || type == Type::await || type == Type::suspend || type == Type::resume;
}

}  // namespace larch::gnp
