#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <variant>

#include "tree/operations.h"

// The messages of Open MUMPS Interconnect, version 1 (ANSI/MDC X11.2-1995).
namespace larch::omi {

enum class Failure : uint8_t {
  not_authorized = 1,
  unknown_environment = 2,
  reference_content = 3,
  reference_too_long = 4,
  value_too_long = 5,
  unrecoverable = 6,
  reference_format = 10,
  message_format = 11,
  unknown_operation = 12,
  version = 20,
  minimum_too_high = 21,
  maximum_too_low = 22,
  already_connected = 23,
  not_connected = 24,
};

// Thrown for a request that is answered with a failure.
struct Refusal : std::exception {
  explicit Refusal(Failure why) : failure(why) {}
  // True if the connection is closed after the reply.
  bool fatal() const;

  Failure failure;
};

// In bytes. These defaults are the most that Larch agrees to. The longest value and reference fit one
// message.
struct Limits {
  size_t value = 64000;
  size_t subscript = 255;
  size_t reference = 1500;
  size_t message = 65535;
};

// The numbers that a reply repeats.
struct Tag {
  uint16_t sequence = 0;
  uint16_t request = 0;
};

struct Connect {
  uint8_t minor_version = 0;
  Limits agreed;
  uint8_t eight_bit = 0;
  uint8_t translation = 0;
  std::string agent_name;

  // The limits that requests and replies are held to.
  Limits enforced() const;
};
struct StatusCheck {};
struct Disconnect {};
struct LockName {
  Key name;
  std::string client;
};
struct UnlockName {
  Key name;
  std::string client;
};
struct UnlockClient {
  std::string client;
};
struct UnlockEveryClient {};

struct Request {
  std::variant<Connect, StatusCheck, Disconnect, Read, Update, LockName, UnlockName, UnlockClient,
               UnlockEveryClient>
      operation;
  std::string environment;
};

inline constexpr size_t kLengthBytes = 4;
inline constexpr size_t kHeaderBytes = 11;
// The first message without its length, once all of it has arrived. Throws Refusal for an impossible length.
std::optional<std::string_view> first_message(std::string_view input);
// Zeros, if the message is too short to hold one.
Tag tag_of(std::string_view message);
// Accepts any bytes. `limits` is empty before Connect. Throws Refusal unless Larch can carry the request out.
Request parse(std::string_view message, const std::optional<Limits>& limits);

// The fields of successful replies. They throw Refusal if the answer is over a limit.
std::string connect_fields(const Connect& connect);
std::string read_fields(const Read& read, std::string_view environment, const Result& result,
                        const Limits& limits);
std::string sum_fields(std::string_view sum);
std::string lock_fields(bool granted);

// Whole messages.
std::string success(Tag tag, std::string_view fields);
std::string failure(Tag tag, Failure failure, uint16_t modifier = 0);

}  // namespace larch::omi
