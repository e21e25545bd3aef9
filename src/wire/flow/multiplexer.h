#pragma once

#include <list>
#include <map>
#include <optional>
#include <string>
#include <string_view>

#include "wire/flow/allowance.h"
#include "wire/flow/lanes.h"
#include "wire/flow/piece_window.h"

namespace larch::wire {

// One end of a connection between machines. It sends large messages in pieces, only as fast as the link takes
// them, so that the messages of other lanes pass between. A crowd of small ones waits here too, so that
// renewals pass it. `out` is always the bytes that are about to leave.
class Multiplexer {
 public:
  static constexpr size_t kPieceBytes = 4 << 10;  // 7 ms at 5 Mbit/s.
  static constexpr size_t kLeastCongestion = 128 << 10;

  explicit Multiplexer(size_t piece_bytes = kPieceBytes)
      : piece_bytes_(piece_bytes), window_(2 * piece_bytes), allowance_(16 * piece_bytes) {}

  // The start or the end of an attachment drops what still waits of the one before.
  void send(const Message& message, std::string& out);
  // Adds what may leave now. Call it after a turn's sends and takes.
  void pump(Instant now, std::string& out);
  // Adds all that waits.
  void drain(std::string& out);
  // Removes frames from `in` until one completes a message. Throws codec::Malformed.
  std::optional<Message> take(Instant now, std::string_view& in, std::string& out);

  size_t waiting_bytes() const { return waiting_bytes_; }
  // Whether more waits than the link is likely to take within a second.
  bool is_congested() const { return waiting_bytes_ > congested_above(); }
  size_t congested_above() const {
    return kLeastCongestion + pieces_delivered_.total() + allowance_.delivered();
  }
  // When a piece or an acknowledgement last arrived.
  Instant last_progress() const { return last_progress_; }

 private:
  // A message that must wait, and all that has followed it in its lane.
  struct Queue {
    std::list<std::string> frames;
    size_t sent = 0;      // Of the first.
    uint32_t number = 0;  // Its pieces carry this.
  };

  bool is_large(std::string_view frame) const { return frame.size() > 2 * piece_bytes_; }
  void note_kind_of_link(const Message& message);
  void drop_attachments_messages();
  void count_small(Lane lane, size_t bytes, std::string& out);
  // Gives the lane its next turn, if it has anything left.
  void line_up(Lane lane);
  void send_small(std::string& out);
  size_t bytes_in_turn() const;
  // Sends the next piece, or a whole range. Without a time, that is outside the window.
  void send_piece(std::optional<Instant> now, std::string& out);
  std::optional<Message> take_piece(Instant now, std::string_view& in, std::string& out);
  void on_signal(Instant now, uint8_t kind, std::string& out);
  std::optional<Message> add_piece(uint32_t number, std::string_view bytes, bool is_last);

  const size_t piece_bytes_;
  PieceWindow window_;
  RecentBytes pieces_delivered_;
  Allowance allowance_;
  std::map<Lane, Queue> queues_;
  // Each of those is in one of these, by the size of its first message.
  std::list<Lane> turns_;
  std::list<Lane> small_turns_;
  size_t waiting_bytes_ = 0;
  uint32_t last_number_ = 0;

  std::map<uint32_t, std::string> unfinished_;  // Frames that are arriving, by number.
  size_t unfinished_bytes_ = 0;
  Instant last_progress_;
};

}  // namespace larch::wire
