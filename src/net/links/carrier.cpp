#include "net/links/carrier.h"

#include <poll.h>
#include <sys/eventfd.h>

#include "base/check.h"
#include "base/threads/workers.h"
#include "wire/unpack_ahead.h"

namespace larch::net {
namespace {

// From one socket in a round, so that none crowds out the others.
constexpr size_t kMostReadBytes = 128 << 10;
// With this much not yet taken by the loop, the rest waits in the sockets, and TCP slows the senders.
constexpr size_t kMostUntakenWeight = 512 << 10;
constexpr size_t kWeightOfEvent = 512;  // Beside its bytes.
// Reading acknowledges pieces, which a peer takes for a sign of life. So it must stop if the loop hangs.
constexpr Duration kLongestUntaken = 100ms;
// A thread says that this much has left, rather than wake the loop after every write.
constexpr size_t kLeastBytesToTell = 16 << 10;

Descriptor checked(int descriptor, const char* call) {
  if (descriptor < 0) throw std::system_error(errno, std::generic_category(), call);
  return Descriptor(descriptor);
}

}  // namespace

Carrier::Carrier(Loop& loop, const std::string& thread_name, Duration spin)
    : loop_(loop),
      sockets_(checked(epoll_create1(EPOLL_CLOEXEC), "epoll_create1")),
      read_space_(std::make_unique_for_overwrite<char[]>(kMostReadBytes)) {  // NOLINT(*-avoid-c-arrays)
  if (thread_name.empty()) return;
  bell_ = checked(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK), "eventfd");
  thread_ = std::thread([this, thread_name, spin] {
    adopt_thread({.name = thread_name});
    run(spin);
  });
}

Carrier::~Carrier() {
  is_stopping_ = true;
  ring();
  if (thread_.joinable()) thread_.join();
  orders_.publish();
  work(/*reads=*/false, /*on_own_thread=*/false);
  for (auto& [id, carried] : links_) carried.link->close();
}

void Carrier::flush(bool wants_help) {
  if (!orders_.publish()) return;
  if (is_away_ || (wants_help && bell_)) return ring();
  work(/*reads=*/false, /*on_own_thread=*/false);
}

void Carrier::visit_sockets() { work(/*reads=*/true, /*on_own_thread=*/false); }

void Carrier::set_away(bool is_away) {
  is_away_ = is_away;
  ring();
}

// Here and in sleep(), each side writes its word before it reads the other's, so no wake-up is lost.
void Carrier::on_events_taken(uint64_t weight_so_far) {
  weight_taken_ = weight_so_far;
  if (awaits_loop_) ring();
}

void Carrier::ring() {
  if (is_asleep_ && is_asleep_.exchange(false)) eventfd_write(bell_.get(), 1);
}

void Carrier::run(Duration spin) {
  Spinner spinner(spin);
  const auto found_work = [this] { return work(/*reads=*/is_away_, /*on_own_thread=*/true); };
  while (!is_stopping_) {
    if (found_work()) continue;
    if (!is_away_) {
      sleep();
    } else if (!spinner.spin(kNever, [&] { return !is_away_ || found_work(); })) {
      sleep();
      spinner.woke();
    }
  }
}

void Carrier::sleep() {
  is_asleep_ = true;
  MutexLock lock(working_);
  awaits_loop_ = is_away_.load();
  const bool reads = awaits_loop_ && may_read(BootClock::now());
  if (reads) awaits_loop_ = false;
  const bool has_work = is_stopping_ || orders_.has_any() || (reads && !unvisited_.empty());
  lock.unlock();
  std::array<pollfd, 2> awaited{{{bell_.get(), POLLIN, 0}, {sockets_.get(), POLLIN, 0}}};
  if (!has_work) ::poll(awaited.data(), reads ? 2 : 1, -1);
  is_asleep_ = false;
  awaits_loop_ = false;
  eventfd_t rings = 0;
  if (awaited[0].revents != 0) eventfd_read(bell_.get(), &rings);
}

bool Carrier::work(bool reads, bool on_own_thread) {
  const MutexLock lock(working_);
  const Instant began = BootClock::now();
  bool found = orders_.take(SIZE_MAX, [this](Order& order) {
    working_.assume_held();
    carry_out(order);
  }) > 0;
  const bool tells_all = !is_away_;
  write_touched(tells_all);
  if (reads && read_sockets(began)) found = true;
  if (!found) return false;
  if (events_.publish() && on_own_thread) loop_.wake();
  write_touched(tells_all);
  const bool has_failures = events_.publish();
  if ((readings_.publish() || has_failures) && on_own_thread) loop_.wake();
  if (on_own_thread)
    time_worked_.store(time_worked() + (BootClock::now() - began), std::memory_order_relaxed);
  return true;
}

template <class Step>
void Carrier::with_link(wire::ConnectionId id, const Step& step) {
  const auto found = links_.find(id);
  if (found == links_.end()) return;
  try {
    step(found->second);
  } catch (const std::exception& error) {
    weight_given_ += kWeightOfEvent;
    events_.add(id, weight_given_, Failure{error.what(), dynamic_cast<const TlsError*>(&error) != nullptr});
    drop(id);
  }
}

template <class Step>
void Carrier::touch(wire::ConnectionId id, const Step& step) {
  with_link(id, [&](Carried& carried) {
    working_.assume_held();
    if (!std::exchange(carried.is_touched, true)) touched_.push_back(id);
    step(carried);
  });
}

void Carrier::carry_out(Order& order) {
  const wire::ConnectionId id = order.link;
  if (const auto* message = std::get_if<wire::Message>(&order.what)) {
    touch(id, [&](Carried& carried) {
      carried.accepted += order.bytes;
      carried.link->add(*message);
    });
  } else if (auto* link = std::get_if<std::unique_ptr<Link>>(&order.what)) {
    LARCH_CHECK(!links_.contains(id));
    links_.emplace(id, Carried{std::move(*link)});
    touch(id, [&](Carried& carried) {
      watch(EPOLL_CTL_ADD, id, carried);
      carried.link->read_leftovers(delivery_from(id));
    });
  } else {
    drop(id);
  }
}

Link::Deliver Carrier::delivery_from(wire::ConnectionId id) {
  return [this, id](wire::Message&& message, size_t bytes) {
    working_.assume_held();
    wire::unpack_ahead(message);
    weight_given_ += kWeightOfEvent + bytes;
    events_.add(id, weight_given_, std::move(message));
  };
}

bool Carrier::may_read(Instant now) {
  const uint64_t taken = weight_taken_;
  LARCH_CHECK(taken <= weight_given_);  // Or it would never read again.
  if (std::exchange(weight_seen_taken_, taken) != taken || taken == weight_given_) taken_at_ = now;
  return weight_given_ - taken < kMostUntakenWeight && now - taken_at_ < kLongestUntaken;
}

bool Carrier::read_sockets(Instant now) {
  if (!may_read(now)) return false;
  if (unvisited_.empty()) {
    const int count = epoll_wait(sockets_.get(), round_.data(), kSocketsInRound, 0);
    if (count <= 0) return false;
    unvisited_ = std::span(round_).first(count);
  }
  do {
    const epoll_event event = unvisited_.front();
    unvisited_ = unvisited_.subspan(1);
    const wire::ConnectionId id{event.data.u64};
    const std::span space(read_space_.get(), kMostReadBytes);
    touch(id, [&](Carried& carried) {
      if (event.events != EPOLLOUT) carried.link->read(space, delivery_from(id));
    });
  } while (!unvisited_.empty() && may_read(now));
  return true;
}

void Carrier::write_touched(bool tells_all) {
  for (const wire::ConnectionId id : touched_) {
    with_link(id, [&](Carried& carried) {
      working_.assume_held();
      carried.is_touched = false;
      carried.link->write(BootClock::now());
      const bool awaits_room = carried.link->awaits_room();
      if (std::exchange(carried.watches_room, awaits_room) != awaits_room) watch(EPOLL_CTL_MOD, id, carried);
      tell_gauges(id, carried, tells_all);
    });
  }
  touched_.clear();
}

void Carrier::tell_gauges(wire::ConnectionId id, Carried& carried, bool tells_all) {
  const wire::Multiplexer& multiplexer = carried.link->multiplexer();
  const Gauges gauges{carried.accepted, carried.link->ready_bytes(), multiplexer.waiting_bytes(),
                      multiplexer.congested_above(), multiplexer.last_progress()};
  Gauges& told = carried.told;
  if (gauges.accepted - told.accepted < (tells_all ? 1 : kLeastBytesToTell) && gauges.ready == told.ready &&
      gauges.waiting == told.waiting && gauges.congested_above == told.congested_above &&
      gauges.last_progress == told.last_progress)
    return;
  told = gauges;
  readings_.add(id, gauges);
}

void Carrier::watch(int operation, wire::ConnectionId id, const Carried& carried) const {
  epoll_event event{.events = carried.watches_room ? EPOLLIN | EPOLLOUT : EPOLLIN, .data = {.u64 = id.value}};
  if (epoll_ctl(sockets_.get(), operation, carried.link->descriptor(), &event) != 0)
    throw std::system_error(errno, std::generic_category(), "epoll_ctl");
}

void Carrier::drop(wire::ConnectionId id) {
  const auto entry = links_.extract(id);
  if (!entry) return;
  Link& link = *entry.mapped().link;
  // Closing would not do this while a forked child has the socket too.
  epoll_ctl(sockets_.get(), EPOLL_CTL_DEL, link.descriptor(), nullptr);
  link.close();
}

}  // namespace larch::net
