#include "agent/omi/owners.h"

#include <algorithm>
#include <charconv>

namespace larch::omi {
namespace {

// Opening a session costs a log entry, so this many are kept for clients that may lock again.
constexpr ptrdiff_t kMaxIdleSessions = 64;

}  // namespace

Owners::Owners(gateway::Peer& peer, std::string_view agent_name)
    : peer_(peer), program_(std::string(agent_name.substr(0, wire::kMaxOwnerText / 2)) + " (OMI)") {
  open("");
}

Owners::~Owners() {
  for (Owner& owner : owners_) {
    if (!owner.idle()) owner.session->abandon();
  }
}

AsyncSession& Owners::writing_session() {
  const auto doubtful = std::find_if(std::next(owners_.begin()), owners_.end(), [](const Owner& owner) {
    return !owner.idle() && owner.session->state() != SessionState::live;
  });
  return doubtful == owners_.end() ? data_session() : *doubtful->session;
}

Owners::Owner* Owners::holder(std::optional<std::string_view> client) {
  const auto found = std::find_if(owners_.begin(), owners_.end(), [&](const Owner& owner) {
    return !owner.idle() && (!client || owner.client == *client);
  });
  return found == owners_.end() ? nullptr : &*found;
}

Owners::Owner* Owners::assign(const std::string& client) {
  if (Owner* const owner = holder(client)) return owner;
  if (owners_.front().idle()) {
    owners_.front().client = client;
    return &owners_.front();
  }
  const auto others = std::next(owners_.begin());
  const auto kept = std::find_if(others, owners_.end(), [&](const Owner& o) { return o.client == client; });
  if (kept != owners_.end()) return &*kept;

  const auto idle = std::count_if(others, owners_.end(), std::mem_fn(&Owner::idle));
  if (owners_.size() - static_cast<size_t>(idle) >= kMaxClientsWithLocks) return nullptr;
  if (idle >= kMaxIdleSessions) owners_.erase(std::find_if(others, owners_.end(), std::mem_fn(&Owner::idle)));
  return &open(client);
}

Owners::Owner& Owners::open(const std::string& client) {
  wire::Owner described{.program = program_};
  std::from_chars(client.data(), client.data() + client.size(), described.process);  // It is usually $JOB.
  return owners_.emplace_back(Owner{.session = peer_.open_session(std::move(described)), .client = client});
}

}  // namespace larch::omi
