#include "agent/silences.h"

#include <algorithm>

namespace larch::agent {
namespace {

constexpr Duration kBetweenReports = 250ms;
constexpr size_t kMostSessions = 1 << 18;
// The cluster says when one has ended, unless its format is old or the session lives on reprieves.
constexpr Duration kLongestReporting = 6 * kSessionLease;

}  // namespace

void Silences::on_message(Instant now, const wire::Message& message) {
  const auto note = [&](const wire::Credentials& session) {
    if (sessions_.size() < kMostSessions || sessions_.contains(session.id))
      sessions_[session.id] = {session, now};
  };
  if (const auto* ping = std::get_if<wire::Ping>(&message)) std::ranges::for_each(ping->sessions, note);
  // It may take a lock, and die, before its first ping.
  const auto* request = std::get_if<wire::Request>(&message);
  if (request != nullptr && !sessions_.contains(request->session.id)) note(request->session);
}

std::vector<wire::Credentials> Silences::take_due(Instant now) {
  std::vector<wire::Credentials> silent;
  if (now < next_report_) return silent;
  // An attachment may be too short for the log's clock to move.
  const Duration passed = next_report_ == Instant{} ? Duration() : kBetweenReports;
  next_report_ = now + kBetweenReports;
  for (auto& [id, heard] : sessions_) {
    if (now < heard.at + kSessionLease || silent.size() == wire::kMaxSessionsInPing) continue;
    silent.push_back(heard.credentials);
    heard.reported_for += passed;
  }
  std::ranges::sort(silent, {},
                    &wire::Credentials::id);  // A hash table's order would differ between runs of one seed.
  absl::erase_if(sessions_, [](const auto& each) { return each.second.reported_for > kLongestReporting; });
  return silent;
}

}  // namespace larch::agent
