#include <fmt/core.h>

#include <algorithm>
#include <cctype>

#include "gateway/common/bytes.h"
#include "gateway/gnp/protocol.h"

namespace larch::gnp {
namespace {

using gateway::ByteWriter;

enum class Type : uint8_t {
  error = 0x01,
  data = 0x18,
  value = 0x19,
  killed = 0x1a,
  order = 0x1b,
  previous = 0x1c,
  stored = 0x1d,
  query = 0x1e,
  zkilled = 0x1f,
  undefined = 0x20,
  hello = 0x25,
  region = 0x26,
  sum = 0x36,
  reverse_query = 0x38,
};

constexpr size_t kMaxErrorText = 480;
// The low three bits of a GT.M error code are its severity, and 2 is an error that a program can trap.
constexpr uint32_t kSeverity = 2;
constexpr uint32_t kFirstErrorCode = 200'000'000 + kSeverity;

class Frame : public ByteWriter {
 public:
  template <class Enum>
  explicit Frame(Enum type, size_t expected_bytes = 0) : ByteWriter(expected_bytes) {
    number<uint16_t>(0).number<uint8_t>(static_cast<uint8_t>(type));
  }
};

std::string sealed(ByteWriter& frame) {
  std::string bytes = frame.finish();
  const size_t size = bytes.size() - kLengthBytes;
  bytes[0] = static_cast<char>(size >> 8);
  bytes[1] = static_cast<char>(size);
  return bytes;
}

std::string sealed(Frame&& frame) { return sealed(frame); }

// Enough for any reply to a read, so that its buffer grows only once.
size_t room_for(const Result& result) {
  constexpr size_t kFields = 15;
  return kFields + result.key.bytes.size() + (result.value ? result.value->size() : 0);
}

Frame key_frame(Type type, const KeyEcho& echo, const Result& result) {
  constexpr size_t kFieldsAndLastZero = 8;
  const Key& key = result.key;
  Frame frame(type, room_for(result));
  frame.number<uint16_t>(key.empty() ? 1 : key.bytes.size() + kFieldsAndLastZero)
      .number<uint8_t>(echo.region);
  if (key.empty()) return frame;
  frame.number<uint16_t>(echo.top).number<uint16_t>(key.bytes.size()).number<uint16_t>(echo.prev);
  frame.raw(key.bytes).number<uint8_t>(0);
  return frame;
}

}  // namespace

std::string hello_reply() {
  return sealed(Frame(Type::hello).raw(fmt::format("{:33}", "X86LNXGTM070GCM220")).number<uint16_t>(1));
}

std::string region_reply(uint8_t region) {
  constexpr uint8_t kNoEmptySubscripts = 0;
  constexpr uint8_t kStandardCollation = 1;
  return sealed(Frame(Type::region)
                    .number<uint8_t>(region)
                    .number<uint8_t>(kNoEmptySubscripts)
                    .number<uint16_t>(kMaxValue)
                    .number<uint16_t>(kMaxKeyBytes)
                    .number<uint8_t>(kStandardCollation));
}

std::string read_reply(const ReadRequest& request, const Result& result) {
  if (!result.ok()) return error_reply(result);
  const auto* query = std::get_if<Query>(&request.read);
  if (query != nullptr && query->reverse) return sealed(key_frame(Type::reverse_query, request.echo, result));
  if (result.value && result.value->size() > kMaxValue) {
    return error_reply(Result::failure(
        Status::limit,
        fmt::format("the node holds {} bytes, and GNP carries at most {}", result.value->size(), kMaxValue)));
  }
  if (std::holds_alternative<Get>(request.read)) {
    if (!result.value) return sealed(Frame(Type::undefined));
    return sealed(Frame(Type::value, room_for(result)).counted<uint16_t>(*result.value));
  }
  if (std::holds_alternative<Data>(request.read)) {
    return sealed(Frame(Type::data).number<uint16_t>(1).number<uint8_t>(result.number));
  }
  if (const auto* order = std::get_if<Order>(&request.read)) {
    return sealed(key_frame(order->reverse ? Type::previous : Type::order, request.echo, result));
  }
  Frame frame = key_frame(Type::query, request.echo, result);
  if (!result.key.empty()) frame.counted<uint16_t>(result.value.value_or(""));
  return sealed(frame);
}

std::string update_reply(UpdateKind kind, const Result& result) {
  if (!result.ok()) return error_reply(result);
  if (kind == UpdateKind::increment)
    return sealed(Frame(Type::sum).counted<uint16_t>(result.value.value_or("")));
  if (kind == UpdateKind::set) return sealed(Frame(Type::stored));
  return sealed(Frame(kind == UpdateKind::kill ? Type::killed : Type::zkilled));
}

std::string lock_reply(LockReply reply) { return sealed(Frame(reply)); }

Result expiry() {
  return Result::failure(Status::expired, "this process's session has ended, and its locks are gone");
}

std::string error_text(const Result& failure) {
  std::string name(name_of(failure.status));
  std::transform(name.begin(), name.end(), name.begin(), [](unsigned char c) { return std::toupper(c); });
  return fmt::format("%LARCH-E-{}, {}", name, failure.value.value_or("no detail")).substr(0, kMaxErrorText);
}

bool is_error(std::string_view reply) {
  return reply.size() > kLengthBytes && static_cast<Type>(reply[kLengthBytes]) == Type::error;
}

std::string error_reply(const Result& failure) {
  const std::string text = error_text(failure);
  constexpr uint8_t kNoMoreParts = 0;
  constexpr uint8_t kFirstPart = 1;
  return sealed(Frame(Type::error)
                    .number<uint8_t>(kNoMoreParts)
                    .number<uint8_t>(kFirstPart)
                    .number<uint16_t>(text.size())
                    .number<uint32_t>(kFirstErrorCode + 8 * static_cast<uint32_t>(failure.status))
                    .number<uint32_t>(kSeverity)
                    .raw(text));
}

}  // namespace larch::gnp
