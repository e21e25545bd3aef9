#include "gateway/omi/port/connection.h"

#include <netinet/tcp.h>
#include <poll.h>
#include <sys/socket.h>

#include <algorithm>
#include <charconv>

#include "base/log.h"
#include "gateway/omi/port/admission.h"
#include "gateway/omi/translator.h"

namespace larch::omi {
namespace {

using asio::ip::tcp;

// Until its next request is due, so that it has a whole lease whenever a fault comes.
constexpr Duration kRenewUnseenFor = 8s;
constexpr Duration kLongestSilenceUnseen = 10s;
constexpr Duration kLongestBetweenRenewals = 1500ms;
constexpr size_t kMostFirstWatches = 5;  // A busy machine may leave a reply unread for long.
constexpr Duration kBetweenWatches = 250ms;
// Until a scan has seen whether that request settles the doubt.
constexpr Duration kRenewInDoubtFor = 2s;
constexpr Duration kLongestReconnection = 3s;  // That no scan would see.

void switch_on(tcp::socket& socket, int level, int option) {
  const int on = 1;
  ::setsockopt(socket.native_handle(), level, option, &on, sizeof on);
}

bool would_block(ssize_t outcome) { return outcome < 0 && (errno == EAGAIN || errno == EINTR); }

// At the latest.
Instant last_arrival(tcp::socket& socket) {
  constexpr Duration kRounding = 20ms;  // The kernel counts in ticks.
  tcp_info state{};
  socklen_t size = sizeof state;
  if (::getsockopt(socket.native_handle(), IPPROTO_TCP, TCP_INFO, &state, &size) != 0) return kNever;
  return BootClock::now() - state.tcpi_last_data_recv * 1ms + kRounding;
}

// Input to a closed socket makes the kernel reset the connection, and drop the replies that it still has.
void await_far_close(Host& host, const std::shared_ptr<tcp::socket>& socket) {
  socket->async_read_some(asio::buffer(host.discarded),
                          [&host, socket](std::error_code end, size_t /*size*/) {
                            if (!end) return await_far_close(host, socket);
                            --host.parting;
                          });
}

}  // namespace

void Connection::start(Host& host, tcp::socket socket, uid_t user) {
  const auto connection = std::make_shared<Connection>(host, std::move(socket), user);
  connection->translator_ = make_translator(*connection);
  host.connections.insert(connection);
  connection->await_input();
}

Connection::Connection(Host& host, tcp::socket socket, uid_t user)
    : host_(host), socket_(std::move(socket)), timer_(host.loop.context()) {
  switch_on(socket_, IPPROTO_TCP, TCP_NODELAY);
  switch_on(socket_, SOL_SOCKET, SO_OOBINLINE);  // Or a read that passed an urgent byte would drop it.
  std::error_code already_gone;                  // The first read finds that out too.
  far_end_.user = user;
  far_end_.last_request.connected = BootClock::now();
  far_end_.port = socket_.remote_endpoint(already_gone).port();
  far_end_.listener_port = socket_.local_endpoint(already_gone).port();
}

void Connection::finish() {
  if (!translator_) return;
  closing_ = true;
  draining_ = false;
  erase_needless_note();  // If the agent is stopping in an update, the note stays.
  host_.lingering.erase(this);
  host_.writers.remove(descriptor_);
  host_.unsure_writers.erase(this);
  translator_.reset();
  timer_.cancel();
  std::error_code ignored;
  if (parting_) {
    socket_.shutdown(tcp::socket::shutdown_send, ignored);
    ++host_.parting;
    socket_.cancel(ignored);
    await_far_close(host_, std::make_shared<tcp::socket>(std::move(socket_)));
  } else {
    socket_.close(ignored);
  }
  host_.connections.erase(shared_from_this());
}

void Connection::close() {
  if (closing_) return;
  parting_ = true;
  if (backlog_.empty()) return cut();
  closing_ = draining_ = true;
}

void Connection::cut() {
  if (std::exchange(closing_, true) && !std::exchange(draining_, false)) return;
  host_.last_closes[far_end_.user] = BootClock::now();
  lingering_ = is_updating();
  if (lingering_) {
    host_.lingering.insert(this);
    std::error_code already_gone;
    socket_.shutdown(parting_ ? tcp::socket::shutdown_send : tcp::socket::shutdown_both, already_gone);
    return;
  }
  finish_soon();
}

void Connection::finish_soon() {
  host_.loop.post([self = shared_from_this()] { self->finish(); });
}

void Connection::await_input() {
  socket_.async_wait(tcp::socket::wait_read, [self = shared_from_this()](std::error_code error) {
    if (self->draining_) return self->discard_input();
    if (self->closing_) return;
    if (error) return self->cut();
    self->read_input();
    if (!self->closing_ || self->draining_) self->await_input();
  });
}

// Or a program that is still sending would never come to read.
void Connection::discard_input() {
  const ssize_t size = ::recv(descriptor_, host_.read_buffer.data(), host_.read_buffer.size(), MSG_DONTWAIT);
  if (size > 0 || would_block(size)) await_input();
}

void Connection::read_input() {
  const ssize_t size = ::recv(descriptor_, host_.read_buffer.data(), host_.read_buffer.size(), MSG_DONTWAIT);
  if (would_block(size)) return;
  if (size <= 0) return cut();
  last_active_ = BootClock::now();
  far_end_.last_request.came = last_active_;
  far_end_.last_request.newest_process = translator_->holds_locks() ? proc::newest_process() : 0;
  has_new_input_ = true;
  if (is_updating()) host_.unsure_writers.insert(this);
  translator_->on_bytes({host_.read_buffer.data(), static_cast<size_t>(size)});
  // A sender that left Nagle's algorithm on holds the rest back until this much is acknowledged.
  if (translator_->mid_request()) switch_on(socket_, IPPROTO_TCP, TCP_QUICKACK);
}

void Connection::send(std::string_view bytes) {
  if (lingering_) finish_soon();
  if (closing_) return;
  const bool idle = backlog_.empty();
  if (backlog_.size() + bytes.size() > kMaxBufferedBytes) {
    log::warning("closing a connection to port {}: the program reads no replies", far_end_.listener_port);
    return cut();
  }
  backlog_.append(bytes);
  bytes_sent_ += bytes.size();
  if (translator_->holds_locks()) last_active_ = BootClock::now();
  if (!idle) return;
  const std::optional<ReplyWatch::Need> need = need_to_watch();
  if (!need) return write_backlog();
  host_.replies.send(
      *need, far_end_.user, far_end_.readers, [this] { write_backlog(); },
      [this] { return far_end_has_read(socket_, bytes_sent_); });
}

// A program may make no request after its first lock. If its files are hidden, Connect gives a second look.
std::optional<ReplyWatch::Need> Connection::need_to_watch() {
  using enum ReplyWatch::Need;
  if (!translator_->holds_locks()) {
    const bool is_first_reply = bytes_sent_ == backlog_.size();
    if (is_first_reply && ::geteuid() != 0 && ::geteuid() != far_end_.user) return first;
    return std::nullopt;
  }
  const Instant now = BootClock::now();
  if (next_watch_ && now < *next_watch_) return std::nullopt;
  const bool has_held_locks = std::exchange(next_watch_, now + kBetweenWatches).has_value();
  const bool is_known = far_end_.readers.ids.size() == 1 && !far_end_.readers.is_hearsay;
  const auto need = ++watches_ <= kMostFirstWatches && !(has_held_locks && is_known) ? first : again;
  const uint32_t named = far_end_.claimed_process;
  if (named < kFirstCommonId || !proc::is_of_user(named, far_end_.user) || !proc::is_process(named))
    return need;
  if (has_held_locks) return far_end_.readers.is_hearsay ? std::optional(need) : std::nullopt;
  far_end_.readers = {{named}, now, proc::newest_process(), true};  // Only that one need be looked at.
  return first;
}

void Connection::write_backlog() {
  const ssize_t sent =
      ::send(socket_.native_handle(), backlog_.data(), backlog_.size(), MSG_DONTWAIT | MSG_NOSIGNAL);
  if (sent < 0 && !would_block(sent)) return cut();
  backlog_.erase(0, static_cast<size_t>(std::max<ssize_t>(sent, 0)));
  if (backlog_.empty()) return draining_ ? cut() : void();
  socket_.async_wait(tcp::socket::wait_write, [self = shared_from_this()](std::error_code /*seen by send*/) {
    if (!self->closing_ || self->draining_) self->write_backlog();
  });
}

void Connection::after(Duration delay, std::function<void()> task) {
  timer_.expires_after(delay);
  // A wait that has already ended can't be cancelled, so a count tells whether it is still the latest.
  timer_.async_wait([self = shared_from_this(), task = std::move(task), mine = ++timers_set_](auto /*why*/) {
    if (!self->closing_ && mine == self->timers_set_) task();
  });
}

bool Connection::serves_database(std::string_view name) const {
  if (std::ranges::count(host_.databases, name) > 0) return true;
  log::warning("refused the database {:?} on port {}: it is not among the agent's `databases`", name,
               far_end_.listener_port);
  return false;
}

// A program with one client is taken to be that client, if a process that may be it has the id.
void Connection::note_client(std::string_view id) {
  if (far_end_.last_request.newest_process == 0)
    far_end_.last_request.newest_process = proc::newest_process();
  if (first_client_) {
    if (*first_client_ != id) far_end_.claimed_process = 0;
    return;
  }
  first_client_ = id;
  std::from_chars(id.data(), id.data() + id.size(), far_end_.claimed_process);
}

bool Connection::note_writer() {
  if (!has_note_) has_note_ = host_.earlier_writers.note(session_->credentials());
  if (may_hide_close()) host_.unsure_writers.insert(this);
  return has_note_ && host_.writers.add(descriptor_, this);
}

bool Connection::is_updating(const Span& span) const {
  const std::optional<Span>& own = translator_->updating();
  return own && own->overlaps(span);
}

// The kernel is asked, since the loop may come to a close only after a request that was sent later. A writer
// that is looked at stays out of both lists until it sends more, so the work follows the input.
bool Connection::has_stray_updates(const Span& span) {
  const auto is_in_way = [&](const Connection* writer) { return writer->is_updating(span); };
  if (std::ranges::any_of(host_.lingering, is_in_way) || host_.earlier_writers.any()) return true;
  const auto ready = host_.writers.ready();
  if (!ready) return true;
  for (const epoll_event& event : *ready) {
    Connection& writer = *static_cast<Connection*>(event.data.ptr);
    if (!writer.is_updating()) {
      host_.writers.remove(writer.descriptor_);
      continue;
    }
    // It awaits a reply, so this starts no request.
    if (!writer.closing_ && event.events == EPOLLIN) writer.read_input();
    if ((writer.closing_ || event.events != EPOLLIN) && is_in_way(&writer)) return true;
    if (writer.lingering_) host_.writers.remove(writer.descriptor_);
  }
  std::erase_if(host_.unsure_writers,
                [](const Connection* writer) { return !writer->may_hide_close() || !writer->is_updating(); });
  return std::ranges::any_of(
      host_.unsure_writers, [&](Connection* writer) { return is_in_way(writer) && writer->reveals_close(); });
}

bool Connection::has_hung_up() {
  pollfd socket{descriptor_, POLLRDHUP | POLLIN, 0};
  ::poll(&socket, 1, 0);
  if ((socket.revents & ~POLLIN) != 0) return true;
  return (socket.revents != 0 || may_hide_close()) && reveals_close();
}

// A close waits in the program's own socket behind any bytes that are unsent. Once that socket has been seen
// empty, none can wait there without input showing here.
bool Connection::may_hide_close() const { return has_new_input_ && translator_->pipelines(); }

bool Connection::reveals_close() try {
  switch_on(socket_, IPPROTO_TCP, TCP_QUICKACK);  // Or it would keep bytes that have arrived.
  const Outflow outflow = outflow_of_far_end(socket_);
  has_new_input_ = outflow != Outflow::empty;
  return outflow == Outflow::closed;
} catch (const std::system_error& error) {
  log::warning("taking a connection to port {} for closed: {}", far_end_.listener_port, error.what());
  return true;
}

void Connection::erase_needless_note() {
  if (!is_updating() && std::exchange(has_note_, false))
    host_.earlier_writers.erase_note(session_->credentials());
}

// Nobody would notice the stop of a program that is out of sight, or can't be told from another. So its locks
// last only while it shows that it runs.
bool Connection::may_renew() {
  // The agent may have been paused itself, and have read the request long after it came.
  Instant& came = far_end_.last_request.came;
  came = std::min(came, last_arrival(socket_));
  // A program that replaces its connection has no more open files than before.
  std::optional<Instant>& connected = far_end_.last_request.connected;
  if (connected && std::chrono::abs(*connected - host_.last_closes[far_end_.user]) < kLongestReconnection)
    connected.reset();
  const Liveness liveness = host_.stopped.liveness_of(far_end_);
  if (draining_ || liveness == Liveness::stopped) return false;
  if (!translator_) return true;
  const Instant now = BootClock::now();
  if (translator_->answering()) last_active_ = now;
  const Duration silence = now - last_active_;
  const Duration left = silence_left();
  if (!translator_->holds_locks() || silence < kRenewInDoubtFor) return true;
  if (!is_out_of_sight()) return liveness == Liveness::runs;
  if (silence < kRenewUnseenFor) return true;
  // Its lease would outlast the silence that is allowed.
  after(left, [this] { expire_if_silent(); });
  return false;
}

// Whatever paused the agent may have paused the program too, so that time doesn't count.
Duration Connection::silence_left() {
  const Instant now = BootClock::now();
  if (last_look_ <= last_active_) paused_ = {};
  const Duration unwatched = now - std::max(std::exchange(last_look_, now), last_active_);
  if (unwatched > kLongestBetweenRenewals) paused_ += unwatched;
  return last_active_ + kLongestSilenceUnseen + paused_ - now;
}

void Connection::expire_if_silent() {
  read_input();
  if (!closing_ && !translator_->answering() && silence_left() <= 0s) translator_->expire();
}

bool Connection::is_out_of_sight() {
  if (!search_) search_ = host_.stopped.search_for(far_end_);
  if (!search_->failed) return false;
  if (!std::exchange(has_warned_of_sight_, true)) {
    log::warning(
        "a program on port {} is not in this agent's /proc, so it loses its locks if it is silent for long",
        far_end_.listener_port);
  }
  return true;
}

std::unique_ptr<AsyncSession> Connection::open_session(std::string program) {
  SessionOptions options{.owner = wire::Owner{.machine = host_.machine, .program = std::move(program)}};
  options.shows_warnings = false;
  options.is_alive = [weak = weak_from_this()] {
    const auto self = weak.lock();
    return !self || self->may_renew();
  };
  options.on_state = [weak = weak_from_this()](SessionState state) {
    const auto self = weak.lock();
    if (!self || self->closing_ || state != SessionState::expired) return;
    log::warning("the lease of a program on port {} has expired, and all its requests will fail",
                 self->far_end_.listener_port);
  };
  std::unique_ptr<AsyncSession> session = host_.client.open(std::move(options));
  session_ = session.get();
  return session;
}

}  // namespace larch::omi
