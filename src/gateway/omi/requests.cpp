#include <algorithm>

#include "gateway/common/bytes.h"
#include "gateway/common/names.h"
#include "gateway/omi/protocol.h"

namespace larch::omi {
namespace {

using gateway::ByteReader;

enum class Type : uint8_t {
  connect = 1,
  status = 2,
  disconnect = 3,
  set = 10,
  set_piece = 11,
  set_extract = 12,
  kill = 13,
  increment = 14,
  get = 20,
  define = 21,
  order = 22,
  query = 24,
  reverse_order = 25,
  reverse_query = 26,
  lock = 30,
  unlock = 31,
  unlock_client = 32,
  unlock_all = 33,
};

constexpr size_t kTagOffset = 8;
constexpr uint16_t kStandardClass = 1;
// The fields of a Set can describe this much. Reading it all gives "too long" and keeps the session.
constexpr size_t kLongestMessageRead = 132 << 10;
constexpr size_t kShortestUsefulMessage = 64;

size_t agree(ByteReader& in, size_t our_minimum, size_t our_maximum) {
  const size_t minimum = in.number<uint16_t>();
  const size_t maximum = in.number<uint16_t>();
  if (minimum > our_maximum) throw Refusal(Failure::minimum_too_high);
  if (maximum < our_minimum) throw Refusal(Failure::maximum_too_low);
  return std::min(maximum, our_maximum);
}

Connect parse_connect(ByteReader& in) {
  if (in.number<uint8_t>() != 1) throw Refusal(Failure::version);
  Connect connect;
  connect.minor_version = std::min<uint8_t>(in.number<uint8_t>(), 1);
  Limits& limits = connect.agreed;
  limits.value = agree(in, 1, limits.value);
  limits.subscript = agree(in, 1, limits.subscript);
  limits.reference = agree(in, 1, limits.reference);
  limits.message = agree(in, kShortestUsefulMessage, limits.message);
  agree(in, 1, 1);  // Requests outstanding.
  connect.eight_bit = in.number<uint8_t>();
  connect.translation = in.number<uint8_t>();
  in.counted<uint8_t>();  // The implementation's name.
  connect.agent_name = in.counted<uint8_t>();
  return connect;  // No password is checked and no extension accepted.
}

// Runs a check of the tree's, and gives its verdict in OMI's terms.
template <class Check>
void vet(Check check) {
  try {
    check();
  } catch (const Error& error) {
    throw Refusal(error.status() == Status::limit ? Failure::reference_too_long : Failure::reference_content);
  }
}

// Splits the whole message into fields before it judges any, so that a malformed one is always called that.
class FieldParser {
 public:
  FieldParser(ByteReader in, const Limits& limits) : in_(in), limits_(limits) {}

  Request parse(Type type) && {
    switch (type) {
      case Type::status:
        return {StatusCheck{}};
      case Type::disconnect:
        return {Disconnect{}};
      case Type::set:
      case Type::set_piece:
      case Type::set_extract:
      case Type::kill:
      case Type::increment:
        return {update(type), std::move(environment_)};
      case Type::get:
      case Type::define:
      case Type::order:
      case Type::reverse_order:
      case Type::query:
      case Type::reverse_query:
        return {read(type), std::move(environment_)};
      case Type::lock:
        return {lock<LockName>(), std::move(environment_)};
      case Type::unlock:
        return {lock<UnlockName>(), std::move(environment_)};
      case Type::unlock_client:
        return {UnlockClient{std::string(in_.counted<uint8_t>())}};
      case Type::unlock_all:
        return {UnlockEveryClient{}};
      case Type::connect:
        throw Refusal(Failure::already_connected);
    }
    throw Refusal(Failure::unknown_operation);
  }

 private:
  enum class Use { node, order, lock };

  // Call it once every other field has been read.
  Key key_in(std::string_view reference, Use use) {
    if (!in_.done()) throw Refusal(Failure::message_format);
    if (reference.size() > limits_.reference) throw Refusal(Failure::reference_too_long);
    Key key;
    try {
      vet([&] { key = split(ByteReader(reference), use); });
    } catch (const codec::Malformed&) {
      throw Refusal(Failure::reference_format);
    }
    return key;
  }

  Key split(ByteReader reference, Use use) {
    if (use == Use::order && reference.done()) return {};
    environment_ = reference.counted<uint16_t>();
    const std::string_view name = reference.counted<uint8_t>();
    if (use == Use::order && reference.done() && (name.empty() || name == "^")) return {};
    if (use != Use::lock && !name.starts_with('^')) throw Refusal(Failure::reference_format);
    Key key = gateway::key_of_name(name);
    while (!reference.done()) {
      const std::string_view subscript = reference.counted<uint8_t>();
      if (subscript.size() > limits_.subscript) throw Refusal(Failure::reference_too_long);
      key.append(subscript);
    }
    return key;
  }

  Read read(Type type) {
    const bool is_order = type == Type::order || type == Type::reverse_order;
    Key key = key_in(in_.counted<uint16_t>(), is_order ? Use::order : Use::node);
    Read read;
    if (type == Type::get) {
      read = Get{std::move(key)};
    } else if (type == Type::define) {
      read = Data{std::move(key)};
    } else if (is_order) {
      read = Order{std::move(key), type == Type::reverse_order};
    } else {
      read = Query{std::move(key), type == Type::reverse_query};
    }
    vet([&] { check(read); });
    return read;
  }

  Update update(Type type) {
    in_.take(1);  // "Replicate". Every update is replicated.
    const std::string_view reference = in_.counted<uint16_t>();
    std::string value;
    if (type != Type::kill)
      value = type == Type::increment ? in_.counted<uint8_t>() : in_.counted<uint16_t>();
    const bool partial = type == Type::set_piece || type == Type::set_extract;
    const int64_t first = partial ? in_.number<uint16_t>() : 0;
    const int64_t last = partial ? in_.number<uint16_t>() : 0;
    std::string delimiter(type == Type::set_piece ? in_.counted<uint8_t>() : "");

    Key key = key_in(reference, Use::node);
    vet([&] { check(Read(Get{key})); });
    if (value.size() > limits_.value) throw Refusal(Failure::value_too_long);
    if (type == Type::set) return Set{std::move(key), std::move(value)};
    if (type == Type::increment) return Increment{std::move(key), std::move(value)};
    if (type == Type::set_extract) return SetExtract{std::move(key), std::move(value), first, last};
    if (type == Type::kill) return Kill{std::move(key)};
    return SetPiece{std::move(key), std::move(value), std::move(delimiter), first, last};
  }

  template <class Operation>
  Operation lock() {
    const std::string_view reference = in_.counted<uint16_t>();
    std::string client(in_.counted<uint8_t>());
    Key name = key_in(reference, Use::lock);
    vet([&] { check_lock_name(name); });
    return {std::move(name), std::move(client)};
  }

  ByteReader in_;
  const Limits& limits_;
  std::string environment_;
};

}  // namespace

bool Refusal::fatal() const {
  return failure == Failure::message_format || failure == Failure::minimum_too_high ||
         failure == Failure::maximum_too_low || failure == Failure::already_connected;
}

// YottaDB's client, which asks for version 1.0, sends longer references than it has agreed to.
Limits Connect::enforced() const { return minor_version == 0 ? Limits{.value = agreed.value} : agreed; }

std::optional<std::string_view> first_message(std::string_view input) {
  if (input.size() < kLengthBytes) return std::nullopt;
  const auto size = ByteReader(input).number<uint32_t>();
  if (size > kLongestMessageRead) throw Refusal(Failure::message_format);
  if (input.size() < kLengthBytes + size) return std::nullopt;
  return input.substr(kLengthBytes, size);
}

Tag tag_of(std::string_view message) {
  if (message.size() <= kHeaderBytes) return {};
  ByteReader in(message.substr(kTagOffset));
  return {.sequence = in.number<uint16_t>(), .request = in.number<uint16_t>()};
}

Request parse(std::string_view message, const std::optional<Limits>& limits) {
  try {
    ByteReader in(message);
    const std::string_view header_bytes = in.counted<uint8_t>();
    ByteReader header(header_bytes);
    if (header.number<uint16_t>() != kStandardClass) throw Refusal(Failure::message_format);
    const auto type = static_cast<Type>(header.number<uint8_t>());
    // Another version's Connect may have another header, and must still be told what is wrong.
    if (type == Type::connect && !limits) return {parse_connect(in)};
    if (header_bytes.size() != kHeaderBytes) throw Refusal(Failure::message_format);
    if (!limits) throw Refusal(Failure::not_connected);
    return FieldParser(in, *limits).parse(type);
  } catch (const codec::Malformed&) {
    throw Refusal(Failure::message_format);
  }
}

}  // namespace larch::omi
