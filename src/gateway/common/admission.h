#pragma once

#include <sys/types.h>

#include <asio/ip/tcp.hpp>
#include <filesystem>
#include <optional>

// A loopback port has no permissions of its own, so it borrows those of the agent's socket.
namespace larch::gateway {

// Who made the socket at the other end. None if it is closed, or isn't in this network namespace.
std::optional<uid_t> user_at_far_end(asio::ip::tcp::socket& socket);
// False from the instant that it is closed or shut down, though its last bytes have yet to arrive.
bool may_far_end_send(const asio::ip::tcp::socket& socket);

// Whether the user could connect to that Unix socket, going by its mode and access list, those of its
// folders, and the user's groups in the user database. That database may be slow to answer.
bool may_connect(uid_t user, const std::filesystem::path& socket);

}  // namespace larch::gateway
