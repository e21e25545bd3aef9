#include "replica/log_source.h"

#include <algorithm>
#include <nlohmann/json.hpp>
#include <set>
#include <thread>

#include "base/codec.h"
#include "base/log.h"

namespace larch::replica {
namespace {

constexpr Duration kLeastTimeout = 1s;
constexpr Duration kMostTimeout = 60s;
// Even an idle log grows ten times a second, so a server with nothing new for this long is cut off.
constexpr Duration kStale = 600ms;
constexpr Duration kShunned = 5s;
constexpr Duration kLookPeriod = 5s;

}  // namespace

std::vector<consensus::Entry> LogSource::read(Index first, Duration patience) {
  std::set<ServerId> lacking;
  const Instant began = BootClock::now();
  for (size_t tries = 1;; ++tries) {
    look_around();
    const wire::ServerAddress server = choose();
    const admin::Answer answer = ask(server, first);
    const Instant now = BootClock::now();
    if (std::exchange(current_, server.id) != server.id) progress_ = now;
    if (answer.status == Status::ok) {
      auto entries = codec::decode<std::vector<consensus::Entry>>(answer.body);
      if (std::exchange(newest_, entries.at(0).index + entries.size()) != newest_) progress_ = now;
      if (now - progress_ > kStale) shunned_until_[server.id] = now + kShunned;
      return entries;
    }
    shunned_until_[server.id] = now + kShunned;
    if (answer.status == Status::view_lost) lacking.insert(server.id);
    const size_t servers = client_.servers().size();
    if (lacking.size() >= servers || (!lacking.empty() && tries >= servers && now - began >= patience))
      return {};
    std::this_thread::sleep_for(admin::kRetryPause);
  }
}

wire::ServerAddress LogSource::choose() const {
  const Instant now = BootClock::now();
  return std::ranges::min(client_.servers(), {}, [&](const wire::ServerAddress& server) {
    const auto shunned = shunned_until_.find(server.id);
    return std::tuple(shunned == shunned_until_.end() ? now : std::max(now, shunned->second),
                      server.id == leader_, server.id != current_);
  });
}

// The timeout is short, so that a frozen server costs little, and grows to suit a thin link.
admin::Answer LogSource::ask(const wire::ServerAddress& server, Index first) {
  const Instant start = BootClock::now();
  admin::Answer answer =
      client_.ask(server, "log_read", nlohmann::json{{"first", first.value}}.dump(), timeout_);
  timeout_ = std::clamp(2 * (BootClock::now() - start), kLeastTimeout, kMostTimeout);
  return answer;
}

void LogSource::look_around() {
  if (BootClock::now() < next_look_) return;
  try {
    leader_ = client_.find_leader(/*patience=*/0s);
  } catch (const admin::Unreachable& error) {
    log::warning("{}", error.what());
  }
  next_look_ = BootClock::now() + kLookPeriod;
}

}  // namespace larch::replica
