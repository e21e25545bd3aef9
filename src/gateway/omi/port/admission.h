#pragma once

#include <sys/types.h>

#include <asio/ip/tcp.hpp>
#include <filesystem>
#include <optional>
#include <string>

// A loopback port has no permissions of its own, so it borrows those of the agent's socket.
namespace larch::omi {

// Who made the socket at the other end. None if it is closed, or isn't in this network namespace.
std::optional<uid_t> user_at_far_end(asio::ip::tcp::socket& socket);
// It is closed from the instant of its close or shutdown, though its last bytes have yet to arrive. It is
// sending while it has any that this end has not acknowledged.
enum class Outflow : uint8_t { closed, sending, empty };
Outflow outflow_of_far_end(const asio::ip::tcp::socket& socket);

// Whether the user could connect to that Unix socket, going by its mode and access list, those of its
// folders, and the user's groups in the user database. That database may be slow to answer.
bool may_connect(uid_t user, const std::filesystem::path& socket);

// Its number, if the user database has no name for it.
std::string name_of_user(uid_t user);

}  // namespace larch::omi
