#pragma once

#include <asio/basic_socket_acceptor.hpp>
#include <asio/generic/stream_protocol.hpp>
#include <asio/io_context.hpp>
#include <asio/ip/tcp.hpp>
#include <span>
#include <string>

#include "net/network.h"

// The parts of sockets that are particular to TCP or to Unix. Failures are std::runtime_error.
namespace larch::net {

using Socket = asio::generic::stream_protocol::socket;
using SocketAddress = asio::generic::stream_protocol::endpoint;
using Acceptor = asio::basic_socket_acceptor<asio::generic::stream_protocol>;

Acceptor bind_tcp(asio::io_context& context, const std::string& address);
Acceptor bind_unix(asio::io_context& context, const UnixListener& listener);
bool is_served(const std::string& path);
asio::ip::tcp::endpoint as_tcp(const SocketAddress& address);

// Hands over each new socket until the acceptor is destroyed. Waits out a lack of descriptors.
void keep_accepting(const std::shared_ptr<Acceptor>& acceptor, std::function<void(Socket)> on_socket);

void tune_tcp(Socket& socket, Duration dead_peer_timeout);
// Until it next has to send one alone, the kernel lets acknowledgements wait for data.
void delay_acknowledgements(int descriptor);
Peer describe_peer(Socket& socket);

void send_with_descriptor(Socket& socket, std::string_view bytes, int descriptor);
// Like read_some on a non-blocking socket.
size_t receive_with_descriptor(Socket& socket, std::span<char> space, Descriptor& descriptor,
                               asio::error_code& error);

// Why connections end.
inline constexpr const char* kClosedByPeer = "the peer closed the connection";
inline constexpr const char* kNotReading = "the peer is not reading what it is sent";
inline wire::Goodbye goodbye_for(const std::exception& malformed) {
  return {std::string("malformed frame: ") + malformed.what()};
}
inline void note_parting_words(const wire::Message& message, std::string& reason) {
  if (const auto* goodbye = std::get_if<wire::Goodbye>(&message))
    reason = "the peer said: " + goodbye->reason;
}

}  // namespace larch::net
