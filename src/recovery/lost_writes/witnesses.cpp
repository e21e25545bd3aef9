#include "recovery/lost_writes/witnesses.h"

#include <nlohmann/json.hpp>

#include "base/codec.h"
#include "base/log.h"
#include "storage/files/sealed.h"

namespace larch::recovery {
namespace {

constexpr const char* kAcknowledged = "reported";
constexpr Duration kPatienceWithWitness = 30s;

}  // namespace

Fate fate_by_changes(admin::Client& client, const admin::ClusterStatus& cluster, const Fingerprint& entry) {
  uint64_t epoch = 0;
  for (const consensus::Epoch& each : cluster.epochs.all) {
    if (each.term <= entry.term) epoch = each.number;
  }
  Fate fate = Fate::unknown;
  for (const admin::ServerStatus& server : cluster.servers) {
    if (!server.reachable) continue;
    const Status answer =
        client.ask(server.id, "log_changes", text_of(entry.position(epoch)), kPatienceWithWitness).status;
    if (answer == Status::conflict) return Fate::lost;
    if (answer == Status::ok) fate = Fate::kept;
  }
  return fate;
}

void note_acknowledged(const storage::Path& log, const state::Archived& report) {
  storage::write_sealed(log / kAcknowledged, codec::encode(report));
}

std::optional<state::Archived> read_acknowledged(const storage::Path& log) {
  if (!exists(log / kAcknowledged)) return std::nullopt;
  return codec::decode<state::Archived>(storage::read_sealed(log / kAcknowledged));
}

Report last_report(admin::Client& client, const storage::Path& log) try {
  const std::optional<state::Archived> ours = read_acknowledged(log);
  if (!ours) return Report::unknown;
  const std::string answer = client.call_leader(
      "log_reported", nlohmann::json{{"archive", ours->archive}}.dump(), kPatienceWithWitness);
  const Index theirs{nlohmann::json::parse(answer).at("through")};
  if (!theirs) return Report::missing;
  return theirs < ours->through ? Report::older : Report::kept;
} catch (const storage::Damaged& damage) {
  log::warning("{}", damage.what());
  return Report::unknown;
} catch (const Error& refusal) {
  if (refusal.status() != Status::invalid && refusal.status() != Status::denied) throw;
  return Report::unknown;
}

}  // namespace larch::recovery
