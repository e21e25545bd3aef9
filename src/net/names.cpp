#include "net/names.h"

#include <algorithm>
#include <asio/local/stream_protocol.hpp>
#include <asio/post.hpp>
#include <asio/steady_timer.hpp>
#include <thread>

namespace larch::net {
namespace {

constexpr Duration kPatience = 200ms;  // For a name that has been found before.

}  // namespace

Names::Names(asio::io_context& context, LookUp look_up) : context_(context), look_up_(std::move(look_up)) {
  home_->names = this;
}

Names::~Names() {
  const MutexLock lock(home_->mutex);
  home_->names = nullptr;
}

void Names::find(const std::string& address, Found found) {
  if (is_socket_path(address)) return found({asio::local::stream_protocol::endpoint(address)}, {});
  const HostPort where = parse_address(address);
  asio::error_code not_numeric;
  const auto number = asio::ip::make_address(where.host, not_numeric);
  if (!not_numeric) return found({asio::ip::tcp::endpoint(number, where.port)}, {});

  Name& name = names_[address];
  if (!name.looking) look_up(address, where);
  name.looking = true;
  name.waiting.push_back(std::move(found));
  if (name.known.empty()) return;
  auto timer = std::make_shared<asio::steady_timer>(context_, kPatience);
  timer->async_wait([timer, home = home_, &name](asio::error_code) {
    home->mutex.assume_held();  // Only the loop's thread changes it.
    if (home->names != nullptr) answer(name, {});
  });
}

void Names::look_up(const std::string& address, const HostPort& where) {
  std::thread([home = home_, look_up = look_up_, address, where] {
    std::vector<SocketAddress> found;
    std::string trouble = "it has no address";
    try {
      for (const HostPort& each : look_up(where)) {
        found.emplace_back(asio::ip::tcp::endpoint(asio::ip::make_address(each.host), each.port));
      }
    } catch (const std::exception& error) {
      trouble = error.what();
    }
    const MutexLock lock(home->mutex);
    if (home->names == nullptr) return;
    asio::post(home->names->context_, [home, address, found, trouble] {
      home->mutex.assume_held();  // As above.
      if (home->names == nullptr) return;
      Name& name = home->names->names_.at(address);
      name.looking = false;
      if (!found.empty()) name.known = found;
      answer(name, trouble);
    });
  }).detach();
}

void Names::answer(Name& name, const std::string& trouble) {
  std::stable_partition(name.known.begin(), name.known.end(),
                        [&](const SocketAddress& each) { return each != name.shunned; });
  for (const Found& found : std::exchange(name.waiting, {})) found(name.known, trouble);
}

void Names::shun(const std::string& address, const SocketAddress& which) {
  if (const auto name = names_.find(address); name != names_.end()) name->second.shunned = which;
}

std::vector<HostPort> ask_the_system(const HostPort& name) {
  asio::io_context context;
  std::vector<HostPort> found;
  for (const auto& entry : asio::ip::tcp::resolver(context).resolve(
           name.host, std::to_string(name.port), asio::ip::tcp::resolver::numeric_service)) {
    found.push_back({entry.endpoint().address().to_string(), name.port});
  }
  return found;
}

}  // namespace larch::net
