#include "gateway/omi/port/connection.h"

#include <netinet/tcp.h>
#include <poll.h>
#include <sys/socket.h>

#include <algorithm>

#include "base/log.h"
#include "gateway/omi/port/admission.h"
#include "gateway/omi/translator.h"

namespace larch::omi {
namespace {

using asio::ip::tcp;

void switch_on(tcp::socket& socket, int level, int option) {
  const int on = 1;
  ::setsockopt(socket.native_handle(), level, option, &on, sizeof on);
}

bool would_block(ssize_t outcome) { return outcome < 0 && (errno == EAGAIN || errno == EINTR); }

// Input to a closed socket makes the kernel reset the connection, and drop the replies that it still has.
void await_far_close(Host& host, const std::shared_ptr<tcp::socket>& socket) {
  socket->async_read_some(asio::buffer(host.discarded),
                          [&host, socket](std::error_code end, size_t /*size*/) {
                            if (!end) return await_far_close(host, socket);
                            --host.parting;
                          });
}

}  // namespace

void Connection::start(Host& host, tcp::socket socket, std::string user) {
  const auto connection = std::make_shared<Connection>(host, std::move(socket), std::move(user));
  connection->translator_ = make_translator(*connection);
  host.connections.insert(connection);
  connection->await_input();
}

Connection::Connection(Host& host, tcp::socket socket, std::string user)
    : host_(host), socket_(std::move(socket)), user_(std::move(user)), timer_(host.loop.context()) {
  switch_on(socket_, IPPROTO_TCP, TCP_NODELAY);
  switch_on(socket_, SOL_SOCKET, SO_OOBINLINE);  // Or a read that passed an urgent byte would drop it.
  std::error_code already_gone;                  // The first read finds that out too.
  far_port_ = socket_.remote_endpoint(already_gone).port();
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
    log::warning("closing the connection from port {}: the program reads no replies", far_port_);
    return cut();
  }
  backlog_.append(bytes);
  if (idle) write_backlog();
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
  log::warning("refused the database {:?} from port {}: it is not among the agent's `databases`", name,
               far_port_);
  return false;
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
  log::warning("taking the connection from port {} for closed: {}", far_port_, error.what());
  return true;
}

void Connection::erase_needless_note() {
  if (!is_updating() && std::exchange(has_note_, false))
    host_.earlier_writers.erase_note(session_->credentials());
}

std::unique_ptr<AsyncSession> Connection::open_session(std::string program) {
  // By the port, an operator can find the processes that have the connection.
  SessionOptions options{
      .owner = wire::Owner{.machine = host_.machine,
                           .user = user_.substr(0, wire::kMaxOwnerText),
                           .program = fmt::format("{} (OMI from port {})", program, far_port_)}};
  options.shows_warnings = false;
  options.is_alive = [weak = weak_from_this()] {
    const auto self = weak.lock();
    return !self || !self->draining_;
  };
  options.on_state = [weak = weak_from_this()](SessionState state) {
    const auto self = weak.lock();
    if (!self || self->closing_ || state != SessionState::expired) return;
    log::warning("the lease of the program at port {} has expired, and all its requests will fail",
                 self->far_port_);
  };
  std::unique_ptr<AsyncSession> session = host_.client.open(std::move(options));
  session_ = session.get();
  return session;
}

}  // namespace larch::omi
