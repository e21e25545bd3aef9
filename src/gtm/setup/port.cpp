#include "gtm/setup/port.h"

#include <fmt/core.h>
#include <pwd.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <asio/read.hpp>
#include <asio/write.hpp>

#include "gateway/common/admission.h"
#include "gateway/gnp/directions.h"
#include "gateway/gnp/protocol.h"

namespace larch::gtm {
namespace {

namespace fs = std::filesystem;
using asio::ip::tcp;

constexpr auto kPatience = 10s;
constexpr const char* kServiceUser = "larch";  // As the package runs the agent.

std::string ask(asio::io_context& context, tcp::socket& socket, uint16_t port) {
  std::string input;
  std::error_code outcome = asio::error::timed_out;
  const auto missing = [&](std::error_code error, size_t size) {
    return error || gnp::first_frame(std::string_view(input).substr(0, size)) ? 0 : gnp::kMaxFrame;
  };
  socket.async_connect({asio::ip::address_v4::loopback(), port}, [&](std::error_code error) {
    if (!error) asio::write(socket, asio::buffer(gnp::directions_question()), error);
    if (error) {
      outcome = error;
      return;
    }
    asio::async_read(socket, asio::dynamic_buffer(input), missing,
                     [&](std::error_code read, size_t /*size*/) { outcome = read; });
  });
  context.run_for(kPatience);
  if (outcome == asio::error::eof || outcome == asio::error::connection_reset)
    throw std::runtime_error("it hung up, as it does on a user who may not use its socket");
  if (outcome) throw std::runtime_error(outcome.message());
  return std::string(gnp::first_frame(input).value());
}

// While the agent is down, anybody may listen in its place. These users could mislead the program anyway.
bool is_trusted(uid_t user, const fs::path& folder) {
  constexpr uid_t kNobody = 65534;  // And whoever has no id in this container.
  if (user == 0 || user == ::geteuid()) return true;
  if (struct stat status{}; user != kNobody && ::stat(folder.c_str(), &status) == 0 && user == status.st_uid)
    return true;
  passwd entry{};
  passwd* found = nullptr;
  std::array<char, 4096> text{};
  ::getpwnam_r(kServiceUser, &entry, text.data(), text.size(), &found);
  return found != nullptr && user == entry.pw_uid;
}

gnp::Directions directions_from(uint16_t port, const fs::path& folder) {
  asio::io_context context;
  tcp::socket socket(context);
  const std::string reply = ask(context, socket, port);
  const std::optional<uid_t> user = gateway::user_at_far_end(socket);
  if (!user) throw std::runtime_error("it hung up");
  if (!is_trusted(*user, folder))
    throw UntrustedListener(fmt::format("user {} listens there; if that is the agent's, use --agent", *user));
  gnp::Directions directions = gnp::parse_directions(reply);
  std::error_code unseen;
  if (!fs::is_socket(directions.socket, unseen)) {
    throw std::runtime_error(fmt::format("its socket {:?} can't be seen from here; mount that folder",
                                         directions.socket.string()));
  }
  return directions;
}

std::string about(uint16_t port, const std::exception& error) {
  return fmt::format("can't use the agent on port {}: {}", port, error.what());
}

}  // namespace

void find_agent_by_port(Settings& settings) try {
  const gnp::Directions directions = directions_from(settings.port, settings.folder);
  settings.agent = directions.socket;
  settings.databases.insert(settings.databases.end(), directions.databases.begin(),
                            directions.databases.end());
} catch (const UntrustedListener& error) {
  throw UntrustedListener(about(settings.port, error));
} catch (const std::runtime_error& error) {
  throw std::runtime_error(about(settings.port, error));
}

}  // namespace larch::gtm
