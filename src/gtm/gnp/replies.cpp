#include <fmt/core.h>

#include <algorithm>
#include <cctype>

#include "gateway/common/bytes.h"
#include "gtm/gnp/protocol.h"

namespace larch::gnp {
namespace {

using gateway::ByteWriter;

enum class ReplyType : uint8_t {
  error = 0x01,
  killed = 0x1a,
  hello = 0x25,
  region = 0x26,
};

constexpr size_t kMaxErrorText = 480;
// The low three bits of a GT.M error code are its severity, and 2 is an error that a program can trap.
constexpr uint32_t kSeverity = 2;
constexpr uint32_t kFirstErrorCode = 200'000'000 + kSeverity;

class Frame : public ByteWriter {
 public:
  template <class Enum>
  explicit Frame(Enum type) {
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

}  // namespace

std::string hello_reply() {
  return sealed(Frame(ReplyType::hello).raw(fmt::format("{:33}", "X86LNXGTM070GCM220")).number<uint16_t>(1));
}

std::string region_reply(uint8_t region) {
  constexpr uint8_t kNoEmptySubscripts = 0;
  constexpr uint8_t kStandardCollation = 1;
  return sealed(Frame(ReplyType::region)
                    .number<uint8_t>(region)
                    .number<uint8_t>(kNoEmptySubscripts)
                    .number<uint16_t>(kLargestRecord)
                    .number<uint16_t>(kMaxKeyBytes)
                    .number<uint8_t>(kStandardCollation));
}

std::string kill_reply() { return sealed(Frame(ReplyType::killed)); }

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
  return reply.size() > kLengthBytes && static_cast<ReplyType>(reply[kLengthBytes]) == ReplyType::error;
}

std::string error_reply(const Result& failure) {
  return error_reply(kFirstErrorCode + 8 * static_cast<uint32_t>(failure.status), error_text(failure));
}

std::string error_reply(uint32_t code, std::string_view text) {
  text = text.substr(0, kMaxErrorText);
  constexpr uint8_t kNoMoreParts = 0;
  constexpr uint8_t kFirstPart = 1;
  return sealed(Frame(ReplyType::error)
                    .number<uint8_t>(kNoMoreParts)
                    .number<uint8_t>(kFirstPart)
                    .number<uint16_t>(text.size())
                    .number<uint32_t>(code)
                    .number<uint32_t>(kSeverity)
                    .raw(text));
}

}  // namespace larch::gnp
