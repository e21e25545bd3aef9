#include "recovery/log/log_source.h"

#include <fmt/core.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <set>
#include <thread>

#include "admin/status.h"
#include "base/codec.h"
#include "base/log.h"

namespace larch::recovery {
namespace {

constexpr Duration kLeastTimeout = 1s;
constexpr Duration kMostTimeout = 60s;
// Even an idle log grows ten times a second, so a server with nothing new for this long is cut off.
constexpr Duration kStale = 600ms;
constexpr Duration kShunned = 5s;
constexpr Duration kLookPeriod = 5s;

// A reader asks again from the last entry that has a payload, so it would get this piece for ever.
bool ends_at_hole(const LogPiece& piece) {
  return piece.has_more && std::all_of(piece.entries.begin() + 1, piece.entries.end(),
                                       [](const consensus::Entry& entry) { return entry.payload.empty(); });
}

}  // namespace

// The newest leader's log has every acknowledged write, even one that is still in escrow. Its word alone
// would not do, since it may have been deposed, and then some server of any majority has a later term.
std::optional<Index> end_of_acknowledged_writes(const std::vector<admin::Answer>& answers) {
  const admin::ClusterStatus cluster = admin::summarize(answers);
  const Term newest = std::ranges::max(cluster.servers, {}, &admin::ServerStatus::term).term;
  if (!cluster.leader || cluster.find(cluster.leader)->term < newest ||
      cluster.verified_voters() <= cluster.voters() / 2) {
    return std::nullopt;
  }
  Index last;
  for (const admin::ServerStatus& server : cluster.servers) {
    if (server.verified) last = std::max(last, server.last_index);
  }
  return last;
}

LogPiece LogSource::read(Index first, Duration patience) {
  std::set<ServerId> lacking;
  // Since a server first said so. Until then, it may have been this machine that was cut off.
  Instant lacked_at;
  size_t tries_since = 0;
  for (size_t tries = 1;; ++tries) {
    look_around();
    const wire::ServerAddress server = choose();
    admin::Answer answer = ask(server, first);
    check_cluster();
    const Instant now = BootClock::now();
    if (std::exchange(current_, server.id) != server.id) progress_ = now;
    LogPiece piece = answer.status == Status::ok ? codec::decode<LogPiece>(answer.body) : LogPiece{};
    if (ends_at_hole(piece)) answer.status = Status::view_lost;
    if (answer.status == Status::ok) {
      if (std::exchange(newest_, piece.entries.at(0).index + piece.entries.size()) != newest_)
        progress_ = now;
      if (now - progress_ > kStale) shunned_until_[server.id] = now + kShunned;
      return piece;
    }
    if (answer.status == Status::invalid) throw Error(answer.status, answer.body);  // This tool is too old.
    // Any other server may go by old rights.
    if (answer.status == Status::denied && server.id == leader_) throw Error(answer.status, answer.body);
    shunned_until_[server.id] = now + kShunned;
    if (lacking.empty()) {
      lacked_at = now;
      tries_since = 0;
    }
    ++tries_since;
    if (answer.status == Status::view_lost) lacking.insert(server.id);
    if (!answer.reached) lacking.erase(server.id);
    const size_t servers = client_.servers().size();
    const bool has_waited =
        answer.status == Status::view_lost && tries_since >= servers && now - lacked_at >= patience;
    if (lacking.size() >= servers || (has_waited && 2 * lacking.size() >= servers)) return {};
    if (answer.reached && tries >= servers) check_log_reaches(first);
    std::this_thread::sleep_for(admin::kRetryPause);
  }
}

std::optional<std::string> LogSource::read_changes(const std::string& after) {
  std::vector<wire::ServerAddress> servers = client_.servers();
  std::ranges::sort(servers, {}, [this](const wire::ServerAddress& server) {
    const auto shunned = shunned_until_.find(server.id);
    return std::pair(server.id != current_, shunned == shunned_until_.end() ? Instant() : shunned->second);
  });
  for (const wire::ServerAddress& server : servers) {
    admin::Answer answer = client_.ask(server, "log_changes", after, timeout_);
    if (answer.status == Status::ok) return std::move(answer.body);
    if (answer.status == Status::unavailable || (answer.status == Status::retry && server.id == current_))
      return "";
    if (!answer.reached) shunned_until_[server.id] = BootClock::now() + kShunned;
  }
  return std::nullopt;
}

// A restore makes a new cluster, which takes the old one's addresses and the places of its certificates.
void LogSource::check_cluster() const {
  std::string now;
  try {
    now = config_.cluster_id();
  } catch (const std::runtime_error&) {
    return;  // They are being replaced.
  }
  if (now == cluster_) return;
  throw std::runtime_error(fmt::format(
      "the certificates are now those of cluster {}, and this archive follows cluster {}. Start it again to "
      "follow the new one",
      now, cluster_));
}

void LogSource::check_log_reaches(Index index) {
  const std::optional<Index> end = end_of_acknowledged_writes(client_.survey());
  check_cluster();
  if (end && *end < index)
    throw LogEndsEarlier(fmt::format("the cluster's log ends at entry {}", end->value));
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
  // A quick refusal, as of a server that is down, says nothing of the link.
  timeout_ = std::clamp(2 * (BootClock::now() - start),
                        answer.status == Status::ok ? kLeastTimeout : timeout_, kMostTimeout);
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

}  // namespace larch::recovery
