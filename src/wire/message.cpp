#include "wire/message.h"

#include <fmt/core.h>
#include <xxhash.h>

#include <bit>
#include <cstring>

#include "base/codec.h"

template struct larch::OutOfLine<larch::wire::Message::Variant>;

namespace larch::wire {

static_assert(std::endian::native == std::endian::little);

uint64_t checksum_of(const Nodes& nodes) { return XXH3_64bits(nodes.packed.data(), nodes.packed.size()); }

size_t weight_of(const Reads& reads) { return codec::size_of(reads) + reads.reads.size() * sizeof(Read); }

ClockStamp* stamp_in(Message& message) {
  if (auto* reply = std::get_if<Reply>(&message)) return &reply->stamp.value;
  if (auto* answers = std::get_if<Answers>(&message)) return &answers->stamp.value;
  if (auto* pong = std::get_if<Pong>(&message)) return &pong->stamp.value;
  auto* opened = std::get_if<Opened>(&message);
  return opened != nullptr ? &opened->stamp.value : nullptr;
}

std::string encode(const Message& message) { return codec::encode(message); }

Message decode(std::string_view bytes) { return codec::decode<Message>(bytes); }

void append_frame(std::string& out, const Message& message) {
  const size_t start = out.size();
  out.append(sizeof(uint32_t), '\0');
  codec::Encoder(out).put(message);
  const auto length = static_cast<uint32_t>(out.size() - start - sizeof(uint32_t));
  std::memcpy(&out[start], &length, sizeof length);
}

std::optional<std::string_view> take_frame_body(std::string_view& in, size_t max_bytes) {
  uint32_t length = 0;
  if (in.size() < sizeof length) return std::nullopt;
  std::memcpy(&length, in.data(), sizeof length);
  if (length > max_bytes) {
    throw codec::Malformed(fmt::format("a frame of {} bytes is over the limit of {}", length, max_bytes));
  }
  if (in.size() - sizeof length < length) return std::nullopt;
  const std::string_view body = in.substr(sizeof length, length);
  in.remove_prefix(sizeof length + length);
  return body;
}

std::optional<Message> take_frame(std::string_view& in, size_t max_bytes) {
  while (const auto body = take_frame_body(in, max_bytes)) {
    Message message = decode(*body);
    if (!std::holds_alternative<Unknown>(message)) return message;
  }
  return std::nullopt;
}

}  // namespace larch::wire
