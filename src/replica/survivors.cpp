#include "replica/survivors.h"

#include <nlohmann/json.hpp>
#include <thread>

#include "admin/status.h"
#include "base/codec.h"
#include "replica/copy/sources.h"
#include "replica/log/log_piece.h"
#include "server/applier.h"

namespace larch::replica {
namespace {

constexpr uint64_t kPieceBytes = 64 << 10;
constexpr Duration kPatience = 30s;

// Empty if no server gives the first. None if no leader answers.
std::optional<std::vector<consensus::Entry>> read_from(Index first, admin::Client& client, ServerId self) {
  const std::string wanted = nlohmann::json{{"first", first.value}, {"bytes", kPieceBytes}}.dump();
  for (const Instant deadline = BootClock::now() + kPatience;;
       std::this_thread::sleep_for(admin::kRetryPause)) {
    const admin::ClusterStatus cluster = admin::summarize(client.survey());
    if (!cluster.leader) return std::nullopt;
    bool may_come = false;
    for (const ServerId source : sources_of_log(cluster, self)) {
      if (source != cluster.leader && !cluster.find(source)->sound) continue;
      const admin::Answer answer = client.ask(source, "log_read", wanted, kPatience);
      if (answer.status == Status::ok) return codec::decode<LogPiece>(answer.body).entries;
      may_come = may_come || answer.status != Status::view_lost;
    }
    if (!may_come || BootClock::now() >= deadline) return std::vector<consensus::Entry>();
  }
}

}  // namespace

std::optional<Survivors> find_survivors(storage::DataFolder& folder, const consensus::Parting& parting,
                                        std::shared_ptr<net::Tls> tls) {
  Survivors found{.kept = parting.kept, .are_all = parting.is_exact};
  if (parting.is_exact || !parting.follows) return found;
  admin::Client client({{parting.leader, parting.leaders_address}}, std::move(tls));
  const Index last = parting.follows + 1;
  for (Index next = parting.kept + 1; next <= last;) {
    const auto entries = read_from(next, client, folder.server());
    if (!entries) return std::nullopt;
    if (entries->empty()) return found;
    for (const consensus::Entry& entry : *entries) {
      if (entry.index > last) break;
      next = entry.index + 1;
      if (entry.index == found.kept + 1) {
        const std::vector<consensus::Entry> own = folder.log().read_with_kept(entry.index, entry.index, 1);
        if (!own.empty() && own.front().id() == entry.id()) found.kept = entry.index;
      }
      if (entry.index <= found.kept) continue;
      for (const state::Input& input : server::contents_of(entry).inputs) {
        if (const wire::Request* request = request_in(input))
          found.calls.emplace(request->session.id, request->number);
      }
    }
  }
  found.are_all = true;
  return found;
}

}  // namespace larch::replica
