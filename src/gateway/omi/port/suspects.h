#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "base/time.h"

// Linux doesn't say which process has written to a socket, nor even which of another user's processes have it
// open. So the program at a connection's far end is told from others by what each of them could have done.
namespace larch::omi {

struct LastRequest {
  Instant came;
  uint32_t newest_process = 0;  // The last id that the kernel had given out by then, or zero.
  // When its connection was made, if that must have added to some process's open files.
  std::optional<Instant> connected;
};

// The processes that ran while each of the watched replies was being read. One of them read it.
struct Readers {
  std::vector<uint32_t> ids;  // None if nothing is known.
  Instant as_of;
  uint32_t newest_process = 0;
  bool is_hearsay = false;  // Only the program's word, until a reply has been watched.
};

inline constexpr uint32_t kFirstCommonId = 300;  // Linux gives out lower ones only as it starts.

// What one look at /proc shows of a process.
struct Glance {
  Instant began;
  Instant ended;
  bool is_stopped = false;  // By a signal, a debugger or a freezer.
  Duration work{};          // The processor time of all its threads. These two are zero if Linux won't say.
  size_t open_files = 0;
};

class Suspect {
 public:
  // It started between those times. `inner_id` is what it takes for its id, in its own namespace.
  Suspect(uint32_t id, uint32_t inner_id, Instant earliest_start, Instant latest_start)
      : id_(id), inner_id_(inner_id), earliest_start_(earliest_start), latest_start_(latest_start) {}
  // Before the first glance. It has inherited no socket but those that this one had.
  void descend_from(const Suspect& parent);

  void on_glance(const Glance& glance);
  bool is_stopped() const { return last_.is_stopped; }
  bool goes_by(uint32_t id) const { return id == id_ || id == inner_id_; }
  bool may_have_sent(const LastRequest& request) const;
  bool may_be_among(const Readers& readers) const;  // Or be a later child of theirs.
  bool may_have_connected(Instant when) const;      // Or an ancestor.

 private:
  struct Time {
    Instant from;
    Instant to;
  };

  bool started_after(Instant when, uint32_t newest_process) const;

  uint32_t id_;
  uint32_t inner_id_;
  Instant earliest_start_;
  Instant latest_start_;
  std::shared_ptr<const Suspect> parent_;  // Only its ids and start.
  Glance last_;
  Time rest_;  // The latest in which it certainly didn't run.
  std::vector<Time> earlier_rests_;
  std::vector<Time> openings_;  // In which it may have come to have more open files.
};

enum class Liveness : uint8_t { runs, unknown, stopped };

// `holders` are seen to have the socket, and `hidden` may have it. `named` is the program's own word on its
// process id, or zero.
Liveness judge(std::span<const Suspect* const> holders, std::span<const Suspect* const> hidden,
               uint32_t named, const LastRequest& request, const Readers& readers = {});

}  // namespace larch::omi
