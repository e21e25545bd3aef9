#include "wire/multiplexer.h"

#include <cstring>

#include "base/codec.h"

namespace larch::wire {
namespace {

// Stands where a frame's length would. No length reaches `kind`'s high bit.
struct PieceHeader {
  uint16_t size = 0;
  uint8_t flags = 0;
  uint8_t kind = 0;
  uint32_t number = 0;
};
constexpr size_t kKindAt = offsetof(PieceHeader, kind);
constexpr uint8_t kPiece = 0x80;
constexpr uint8_t kAcknowledgement = 0x81;
constexpr uint8_t kIsLast = 1;
constexpr uint8_t kWantsAcknowledgement = 2;

constexpr size_t kPiecesInRange = 64;  // At most.

// No sender queues more.
constexpr size_t kMostUnfinishedBytes = 256 << 20;
constexpr size_t kMostUnfinishedFrames = 1 << 18;

void append(std::string& out, const PieceHeader& header) {
  out.append(reinterpret_cast<const char*>(&header), sizeof header);
}

bool starts_with_header(std::string_view in) {
  if (in.size() <= kKindAt) return false;
  const auto kind = static_cast<uint8_t>(in[kKindAt]);
  return kind == kPiece || kind == kAcknowledgement;
}

}  // namespace

void Multiplexer::send(const Message& message, std::string& out) {
  const std::optional<Lane> lane = lane_of(message);
  if (!lane) drain(out);
  const size_t start = out.size();
  append_frame(out, message);
  const std::string_view frame = std::string_view(out).substr(start);
  if (!lane || (!is_large(frame) && !queues_.contains(*lane))) return;

  const auto [queue, is_new] = queues_.try_emplace(*lane);
  if (is_new) turns_.push_back(*lane);
  queue->second.frames.emplace_back(frame);
  waiting_bytes_ += frame.size();
  out.resize(start);
}

void Multiplexer::pump(Instant now, std::string& out) {
  while (!turns_.empty() && window_.is_open()) take_turn(now, out);
}

void Multiplexer::drain(std::string& out) {
  while (!turns_.empty()) take_turn(std::nullopt, out);
}

// Nearly all that is for an agent waits for a range in any case, so the window would only add round trips.
size_t Multiplexer::bytes_in_turn() const {
  const size_t size = queues_.at(turns_.front()).frames.front().size();
  return turns_.front() == Lane{} && size <= kPiecesInRange * piece_bytes_ ? size : piece_bytes_;
}

void Multiplexer::take_turn(std::optional<Instant> now, std::string& out) {
  Queue& queue = queues_.at(turns_.front());
  if (queue.sent == 0) queue.number = ++last_number_;
  std::string_view bytes = std::string_view(queue.frames.front()).substr(queue.sent, bytes_in_turn());
  queue.sent += bytes.size();
  waiting_bytes_ -= bytes.size();
  const bool is_last = queue.sent == queue.frames.front().size();
  const bool is_marked = now && window_.on_sent(*now, bytes.size(), waiting_bytes_);
  const int flags = (is_last ? kIsLast : 0) | (is_marked ? kWantsAcknowledgement : 0);
  while (!bytes.empty()) {
    const std::string_view piece = bytes.substr(0, piece_bytes_);
    bytes.remove_prefix(piece.size());
    append(out, {static_cast<uint16_t>(piece.size()), static_cast<uint8_t>(bytes.empty() ? flags : 0), kPiece,
                 queue.number});
    out += piece;
  }

  if (is_last) {
    queue.sent = 0;
    for (queue.frames.pop_front(); !queue.frames.empty() && !is_large(queue.frames.front());
         queue.frames.pop_front()) {
      out += queue.frames.front();
      waiting_bytes_ -= queue.frames.front().size();
    }
  }
  if (queue.frames.empty()) {
    queues_.erase(turns_.front());
    turns_.pop_front();
  } else {
    turns_.splice(turns_.end(), turns_, turns_.begin());
  }
}

std::optional<Message> Multiplexer::take(Instant now, std::string_view& in, std::string& out) {
  for (size_t before = 0; before != in.size();) {
    before = in.size();
    std::optional<Message> message;
    if (starts_with_header(in)) {
      message = take_piece(now, in, out);
    } else if (const auto body = take_frame_body(in)) {
      message = decode(*body);
    }
    if (message && !std::holds_alternative<Unknown>(*message)) return message;
  }
  return std::nullopt;
}

std::optional<Message> Multiplexer::take_piece(Instant now, std::string_view& in, std::string& out) {
  PieceHeader header;
  if (in.size() < sizeof header) return std::nullopt;
  std::memcpy(&header, in.data(), sizeof header);
  if (in.size() < sizeof header + header.size) return std::nullopt;
  const std::string_view bytes = in.substr(sizeof header, header.size);
  in.remove_prefix(sizeof header + header.size);
  last_progress_ = now;
  if (header.kind == kAcknowledgement) {
    if (!window_.on_acknowledged(now)) throw codec::Malformed("an acknowledgement that nobody asked for");
    return std::nullopt;
  }
  if ((header.flags & kWantsAcknowledgement) != 0) append(out, {.kind = kAcknowledgement});
  return add_piece(header.number, bytes, (header.flags & kIsLast) != 0);
}

std::optional<Message> Multiplexer::add_piece(uint32_t number, std::string_view bytes, bool is_last) {
  std::string& so_far = unfinished_[number];
  so_far += bytes;
  unfinished_bytes_ += bytes.size();
  if (unfinished_bytes_ > kMostUnfinishedBytes || unfinished_.size() > kMostUnfinishedFrames) {
    throw codec::Malformed("too many pieces of unfinished messages");
  }
  std::string_view rest = so_far;
  const std::optional<std::string_view> body = take_frame_body(rest);
  if (body.has_value() != is_last || (body && !rest.empty())) {
    throw codec::Malformed("pieces that don't add up to their frame");
  }
  if (!body) return std::nullopt;
  Message message = decode(*body);
  unfinished_bytes_ -= so_far.size();
  unfinished_.erase(number);
  return message;
}

}  // namespace larch::wire
