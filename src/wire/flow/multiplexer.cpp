#include "wire/flow/multiplexer.h"

#include <cstring>

#include "base/check.h"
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
constexpr uint8_t kMark = 0x82;  // After so many bytes of small frames.
constexpr uint8_t kMarkSeen = 0x83;
constexpr uint8_t kIsLast = 1;
constexpr uint8_t kWantsAcknowledgement = 2;

constexpr size_t kPiecesInRange = 64;  // At most.

// A second's bytes on the thinnest links that docs/sizing.md allows.
constexpr size_t kSecondToAnAgent = Multiplexer::kLeastCongestion;
constexpr size_t kSecondBetweenServers = 10 * kSecondToAnAgent;
// Nothing can pass what is on its way, and a link may fall to its thinnest at any moment. So however fast it
// has been, a renewal must find no more ahead of it than half a lease would carry then.
constexpr size_t kSecondsOfSmallFrames = 2;
constexpr size_t kSecondsOfPieces = 3;

// No sender queues more.
constexpr size_t kMostUnfinishedBytes = 256 << 20;
constexpr size_t kMostUnfinishedFrames = 1 << 18;

void append(std::string& out, const PieceHeader& header) {
  out.append(reinterpret_cast<const char*>(&header), sizeof header);
}

bool starts_with_header(std::string_view in) {
  if (in.size() <= kKindAt) return false;
  const auto kind = static_cast<uint8_t>(in[kKindAt]);
  return kind >= kPiece && kind <= kMarkSeen;
}

// Raft bounds the entries that are on their way.
bool is_metered(Lane lane) { return lane.kind != Lane::Kind::renewals && lane.kind != Lane::Kind::log; }

}  // namespace

void Multiplexer::send(const Message& message, std::string& out) {
  const std::optional<Lane> lane = lane_of(message);
  note_kind_of_link(message);
  if (divides_attachments(message)) drop_attachments_messages();
  if (!lane) drain(out);
  const size_t start = out.size();
  append_frame(out, message);
  const std::string_view frame = std::string_view(out).substr(start);
  if (!lane) return;
  if (!is_large(frame) && !queues_.contains(*lane) &&
      (!is_metered(*lane) || (small_turns_.empty() && allowance_.is_open()))) {
    return count_small(*lane, frame.size(), out);
  }

  const auto [queue, is_new] = queues_.try_emplace(*lane);
  queue->second.frames.emplace_back(frame);
  waiting_bytes_ += frame.size();
  out.resize(start);
  if (is_new) line_up(*lane);
}

void Multiplexer::pump(Instant now, std::string& out) {
  for (;;) {
    if (!small_turns_.empty() && (allowance_.is_open() || !is_metered(small_turns_.front()))) {
      send_small(out);
    } else if (!turns_.empty() && window_.is_open()) {
      send_piece(now, out);
    } else {
      return;
    }
  }
}

void Multiplexer::drain(std::string& out) {
  while (!queues_.empty()) small_turns_.empty() ? send_piece(std::nullopt, out) : send_small(out);
  LARCH_CHECK(waiting_bytes_ == 0 && turns_.empty() && small_turns_.empty());
}

// An agent's connection begins with a Directory, and one that relays agents has nothing but Relayed. No other
// carries renewals.
void Multiplexer::note_kind_of_link(const Message& message) {
  const bool is_agents = std::holds_alternative<Directory>(message);
  if (!is_agents && !std::holds_alternative<Relayed>(message)) return;
  const size_t second = is_agents ? kSecondToAnAgent : kSecondBetweenServers;
  allowance_.limit_to(kSecondsOfSmallFrames * second);
  window_.limit_to(kSecondsOfPieces * second);
}

// As if the connection had broken: clients send their calls again, and ranges end with their attachment.
void Multiplexer::drop_attachments_messages() {
  const auto is_void = [](Lane lane) {
    return lane.kind != Lane::Kind::renewals && lane.kind != Lane::Kind::news;
  };
  turns_.remove_if(is_void);
  small_turns_.remove_if(is_void);
  std::erase_if(queues_, [&](const auto& entry) {
    const auto& [lane, queue] = entry;
    if (!is_void(lane)) return false;
    waiting_bytes_ += queue.sent;
    for (const std::string& frame : queue.frames) waiting_bytes_ -= frame.size();
    return true;
  });
}

void Multiplexer::count_small(Lane lane, size_t bytes, std::string& out) {
  if (is_metered(lane) && allowance_.on_sent(bytes)) append(out, {.kind = kMark});
}

void Multiplexer::line_up(Lane lane) {
  const auto queue = queues_.find(lane);
  if (queue->second.frames.empty()) {
    queues_.erase(queue);
    return;
  }
  LARCH_CHECK(turns_.size() + small_turns_.size() + 1 == queues_.size());  // Each other lane has one turn.
  const bool is_small = !is_large(queue->second.frames.front());
  std::list<Lane>& turns = is_small ? small_turns_ : turns_;
  if (lane.kind == Lane::Kind::renewals || (is_small && !is_metered(lane))) {
    turns.push_front(lane);
  } else if (is_small && (lane.kind == Lane::Kind::common || lane.kind == Lane::Kind::news) &&
             !turns.empty()) {
    // These serve all sessions, so they get every other turn.
    turns.insert(std::next(turns.begin()), lane);
  } else {
    turns.push_back(lane);
  }
}

void Multiplexer::send_small(std::string& out) {
  const Lane lane = small_turns_.front();
  small_turns_.pop_front();
  std::list<std::string>& frames = queues_.at(lane).frames;
  for (size_t sent = 0; sent < piece_bytes_ && !frames.empty() && !is_large(frames.front());
       frames.pop_front()) {
    const std::string& frame = frames.front();
    out += frame;
    sent += frame.size();
    waiting_bytes_ -= frame.size();
    count_small(lane, frame.size(), out);
  }
  line_up(lane);
}

// Nearly all that is for an agent waits for a range in any case, so the window would only add round trips.
size_t Multiplexer::bytes_in_turn() const {
  const size_t size = queues_.at(turns_.front()).frames.front().size();
  return turns_.front() == Lane{} && size <= kPiecesInRange * piece_bytes_ ? size : piece_bytes_;
}

void Multiplexer::send_piece(std::optional<Instant> now, std::string& out) {
  Queue& queue = queues_.at(turns_.front());
  if (queue.sent == 0) queue.number = ++last_number_;
  std::string_view bytes = std::string_view(queue.frames.front()).substr(queue.sent, bytes_in_turn());
  LARCH_CHECK(!bytes.empty() && waiting_bytes_ >= bytes.size());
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
    queue.frames.pop_front();
  }
  const Lane lane = turns_.front();
  turns_.pop_front();
  line_up(lane);
}

std::optional<Message> Multiplexer::take(Instant now, std::string_view& in, std::string& out) {
  allowance_.forget_old(now);
  pieces_delivered_.forget_old(now);
  for (size_t before = 0; before != in.size();) {
    before = in.size();
    std::optional<Message> message;
    if (starts_with_header(in)) {
      message = take_piece(now, in, out);
    } else if (const auto body = take_frame_body(in)) {
      message = decode(*body);
    }
    if (!message || std::holds_alternative<Unknown>(*message)) continue;
    note_kind_of_link(*message);
    if (divides_attachments(*message)) {
      unfinished_.clear();
      unfinished_bytes_ = 0;
    }
    return message;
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
  if (header.kind != kPiece) {
    on_signal(now, header.kind, out);
    return std::nullopt;
  }
  if ((header.flags & kWantsAcknowledgement) != 0) append(out, {.kind = kAcknowledgement});
  return add_piece(header.number, bytes, (header.flags & kIsLast) != 0);
}

void Multiplexer::on_signal(Instant now, uint8_t kind, std::string& out) {
  if (kind == kMark) return append(out, {.kind = kMarkSeen});
  if (kind == kMarkSeen && allowance_.on_acknowledged(now)) return;
  const size_t bytes = kind == kAcknowledgement ? window_.on_acknowledged(now) : 0;
  if (bytes == 0) throw codec::Malformed("an acknowledgement that nobody asked for");
  pieces_delivered_.add(now, bytes);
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
  LARCH_CHECK(unfinished_bytes_ >= so_far.size());
  unfinished_bytes_ -= so_far.size();
  unfinished_.erase(number);
  return message;
}

}  // namespace larch::wire
