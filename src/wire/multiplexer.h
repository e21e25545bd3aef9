#pragma once

#include <list>
#include <map>
#include <optional>
#include <string>
#include <string_view>

#include "wire/lanes.h"
#include "wire/piece_window.h"

namespace larch::wire {

// One end of a connection between machines. It sends large messages in pieces, only as fast as the link takes
// them, so that the messages of other lanes pass between. `out` is always the bytes that are about to leave.
class Multiplexer {
 public:
  static constexpr size_t kPieceBytes = 4 << 10;  // 7 ms at 5 Mbit/s.

  explicit Multiplexer(size_t piece_bytes = kPieceBytes)
      : piece_bytes_(piece_bytes), window_(2 * piece_bytes) {}

  void send(const Message& message, std::string& out);
  // Adds the pieces that may leave now. Call it after a turn's sends and takes.
  void pump(Instant now, std::string& out);
  // Adds all that waits.
  void drain(std::string& out);
  // Removes frames from `in` until one completes a message. Throws codec::Malformed.
  std::optional<Message> take(Instant now, std::string_view& in, std::string& out);

  size_t waiting_bytes() const { return waiting_bytes_; }
  // When a piece, or the acknowledgement of one, last arrived.
  Instant last_progress() const { return last_progress_; }

 private:
  // A large message, and all that has followed it in its lane.
  struct Queue {
    std::list<std::string> frames;
    size_t sent = 0;      // Of the first.
    uint32_t number = 0;  // Its pieces carry this.
  };

  bool is_large(std::string_view frame) const { return frame.size() > 2 * piece_bytes_; }
  size_t bytes_in_turn() const;
  // Sends the next piece, or a whole range. Without a time, that is outside the window.
  void take_turn(std::optional<Instant> now, std::string& out);
  std::optional<Message> take_piece(Instant now, std::string_view& in, std::string& out);
  std::optional<Message> add_piece(uint32_t number, std::string_view bytes, bool is_last);

  const size_t piece_bytes_;
  PieceWindow window_;
  std::map<Lane, Queue> queues_;
  std::list<Lane> turns_;  // Each of those once.
  size_t waiting_bytes_ = 0;
  uint32_t last_number_ = 0;

  std::map<uint32_t, std::string> unfinished_;  // Frames that are arriving, by number.
  size_t unfinished_bytes_ = 0;
  Instant last_progress_;
};

}  // namespace larch::wire
