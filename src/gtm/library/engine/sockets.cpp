#include "gtm/library/engine/sockets.h"

#include <netinet/in.h>
#include <sys/select.h>
#include <sys/socket.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <utility>

#include "gtm/gnp/protocol.h"
#include "gtm/library/engine/resolver.h"
#include "gtm/library/engine/signals.h"

namespace larch::gtm {
namespace {

struct Link {
  Peer peer;
  std::string reply;
  size_t taken = 0;  // Of the reply.
};

std::function<Peer()>* accept_link = nullptr;
bool has_real_link = false;             // To some other server.
bool postpones_until_unmasked = false;  // See change_mask.
std::array<Link*, FD_SETSIZE> links;    // By descriptor. GT.M can use no higher one.

// While the engine is only being asked where its names lead.
struct Rehearsal {
  Link link;  // It stands for every connection.
  bool reached_library = false;
  bool reached_server = false;
};
Rehearsal* rehearsal = nullptr;

// The engine's earlier functions, which may be barriers.
decltype(&::connect) next_connect = nullptr;
decltype(&::sendmsg) next_sendmsg = nullptr;
decltype(&::recv) next_recv = nullptr;
decltype(&::close) next_close = nullptr;

Link* link_of(int socket) { return socket >= 0 && socket < FD_SETSIZE ? links[socket] : nullptr; }

bool is_stand_in(const sockaddr* address) {
  const auto* internet = reinterpret_cast<const sockaddr_in*>(address);
  return address->sa_family == AF_INET && ntohs(internet->sin_port) == kStandInPort &&
         ntohl(internet->sin_addr.s_addr) == INADDR_LOOPBACK;
}

// GT.M crashes if the call itself fails. Nobody can listen on port 0.
int connect_in_vain(int socket) {
  const sockaddr_in nowhere{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
  return next_connect(socket, reinterpret_cast<const sockaddr*>(&nowhere), sizeof nowhere);
}

int connect_socket(int socket, const sockaddr* address, socklen_t size) {
  if (!is_stand_in(address)) return next_connect(socket, address, size);
  if (socket >= FD_SETSIZE) return connect_in_vain(socket);
  const SignalsPostponed postponed;
  links[socket] = new Link{(*accept_link)()};
  return 0;
}

// WRITE /PASS sends on such a socket, and GT.CM never does.
bool is_local(int socket) {
  int domain = AF_UNSPEC;
  socklen_t size = sizeof domain;
  return ::getsockopt(socket, SOL_SOCKET, SO_DOMAIN, &domain, &size) == 0 && domain == AF_UNIX;
}

// The engine sends a frame's length and its body as two parts.
ssize_t send_request(int socket, const msghdr* message, int flags) {
  Link* link = link_of(socket);
  if (rehearsal != nullptr) {
    (link != nullptr ? rehearsal->reached_library : rehearsal->reached_server) = true;
    link = &rehearsal->link;
  }
  if (link == nullptr) {
    has_real_link |= !is_local(socket);
    return next_sendmsg(socket, message, flags);
  }
  const iovec& body = message->msg_iov[1];
  const bool was_postponing = postpone_signals(true);
  auto* const buffer = static_cast<char*>(body.iov_base);
  const std::string_view frame(buffer, body.iov_len);
  link->reply = gnp::is_lock_list(frame)
                    ? link->peer(gnp::take_lock_list({buffer, gnp::kMaxFrame}, frame.size()))
                    : link->peer(frame);
  link->taken = 0;
  postpones_until_unmasked = !was_postponing;
  return static_cast<ssize_t>(gnp::kLengthBytes + body.iov_len);
}

ssize_t receive_reply(int socket, void* buffer, size_t size, int flags) {
  Link* link = rehearsal != nullptr ? &rehearsal->link : link_of(socket);
  if (link == nullptr) return next_recv(socket, buffer, size, flags);
  size = link->reply.copy(static_cast<char*>(buffer), size, link->taken);
  link->taken += size;
  return static_cast<ssize_t>(size);
}

int close_descriptor(int descriptor) {
  if (link_of(descriptor) != nullptr) {
    const SignalsPostponed postponed;
    delete std::exchange(links[descriptor], nullptr);
  }
  return next_close(descriptor);
}

// The engine blocks SIGIO and SIGURG around each send and receive, which would be four system calls for each
// request. Only a real connection raises them. So that call is skipped, and the mask that it returns is a
// mark, so as to skip the call that restores it.
// Handlers are postponed in between, since one that exits can't use a connection that is in the middle of a
// call. If there is a real connection, that begins only once a request proves to be for the library.
int change_mask(int how, const sigset_t* set, sigset_t* old) noexcept {
  constexpr unsigned long kNetworkSignals = (1UL << (SIGIO - 1)) | (1UL << (SIGURG - 1));
  constexpr unsigned long kMark = 0x4c41'5243'4d41'534b;
  if (set != nullptr && how == SIG_SETMASK && set->__val[0] == kMark) {
    postpone_signals(set->__val[1] != 0);
    return 0;
  }
  if (set != nullptr && how == SIG_SETMASK && std::exchange(postpones_until_unmasked, false)) {
    const int outcome = ::sigprocmask(how, set, old);
    postpone_signals(false);
    return outcome;
  }
  if (set == nullptr || how != SIG_BLOCK || set->__val[0] != kNetworkSignals || old == nullptr ||
      has_real_link)
    return ::sigprocmask(how, set, old);
  old->__val[0] = kMark;
  old->__val[1] = postpone_signals(true) ? 1 : 0;
  return 0;
}

}  // namespace

bool has_other_server() { return has_real_link; }

bool would_reach_both(void (*unlock)()) {
  const SignalsPostponed postponed;
  Rehearsal trial{{[](std::string_view /*frame*/) { return gnp::lock_reply(gnp::LockReply::released); }}};
  rehearsal = &trial;
  unlock();
  rehearsal = nullptr;
  return trial.reached_library && trial.reached_server;
}

void intercept_sockets(const Engine& engine, std::function<Peer()> accept) {
  accept_link = new std::function<Peer()>(std::move(accept));
  intercept_resolver(engine);
  next_connect = engine.redirect("connect", connect_socket);
  next_sendmsg = engine.redirect("sendmsg", send_request);
  next_recv = engine.redirect("recv", receive_reply);
  next_close = engine.redirect("close", close_descriptor);
  engine.redirect("sigprocmask", change_mask);
}

}  // namespace larch::gtm
