#include "replica/survivors.h"

#include <nlohmann/json.hpp>
#include <thread>

#include "admin/status.h"
#include "base/codec.h"
#include "base/log.h"
#include "replica/copy/sources.h"
#include "replica/log/log_piece.h"
#include "server/applier.h"

namespace larch::replica {
namespace {

constexpr uint64_t kFirstPieceBytes = 64 << 10;
constexpr uint64_t kMostPieceBytes = 1 << 20;
constexpr Duration kPatience = 30s;

class ClustersLog {
 public:
  ClustersLog(const consensus::Parting& parting, std::shared_ptr<net::Tls> tls, ServerId self)
      : client_({{parting.leader, parting.leaders_address}}, std::move(tls)), self_(self) {}

  // Empty if no server gives the first. None if no leader answers.
  std::optional<std::vector<consensus::Entry>> read_from(Index first) {
    const std::string wanted = nlohmann::json{{"first", first.value}, {"bytes", bytes_}}.dump();
    bytes_ = std::min(2 * bytes_, kMostPieceBytes);
    // A survey waits for every silent member.
    if (source_) {
      const admin::Answer answer = client_.ask(source_, "log_read", wanted, kPatience);
      if (answer.status == Status::ok) return codec::decode<LogPiece>(answer.body).entries;
    }
    for (const Instant deadline = BootClock::now() + kPatience;;
         std::this_thread::sleep_for(admin::kRetryPause)) {
      const admin::ClusterStatus cluster = admin::summarize(client_.survey());
      if (!cluster.leader) return std::nullopt;
      bool may_come = false;
      for (const ServerId source : sources_of_log(cluster, self_)) {
        if (source != cluster.leader && !cluster.find(source)->sound) continue;
        source_ = source;
        const admin::Answer answer = client_.ask(source, "log_read", wanted, kPatience);
        if (answer.status == Status::ok) return codec::decode<LogPiece>(answer.body).entries;
        may_come = may_come || answer.status != Status::view_lost;
      }
      if (!may_come || BootClock::now() >= deadline) return std::vector<consensus::Entry>();
    }
  }

 private:
  admin::Client client_;
  const ServerId self_;
  ServerId source_;
  uint64_t bytes_ = kFirstPieceBytes;
};

void for_each_call(const consensus::Entry& entry, const auto& visit) {
  for (const state::Input& input : server::contents_of(entry).inputs) {
    if (const wire::Request* request = request_in(input)) visit(Call{request->session.id, request->number});
  }
}

std::set<Call> calls_to_give_up(storage::DataFolder& folder, Index kept) {
  std::set<Call> calls;
  for (const consensus::Deposit& deposit : folder.recovered().deposits.kept)
    calls.emplace(deposit.session, deposit.number);
  for_each_entry(folder, kept, folder.recovered().last(), [&](const consensus::Entry& entry) {
    for_each_call(entry, [&](const Call& call) { calls.insert(call); });
  });
  return calls;
}

}  // namespace

void for_each_entry(storage::DataFolder& folder, Index after, Index through,
                    const std::function<void(const consensus::Entry&)>& visit) {
  while (after < through) {
    const std::vector<consensus::Entry> entries =
        folder.log().read_with_kept(after + 1, through, kMostPieceBytes);
    std::ranges::for_each(entries, visit);
    if (entries.empty() && after >= folder.recovered().start.index) return;
    after = entries.empty() ? folder.recovered().start.index : entries.back().index;
  }
}

std::optional<Survivors> find_survivors(storage::DataFolder& folder, const consensus::Parting& parting,
                                        std::shared_ptr<net::Tls> tls) {
  Survivors found{.kept = parting.kept, .are_all = parting.is_exact};
  if (parting.is_exact || !parting.follows) return found;
  log::info("reading the cluster's log after entry {}, to see which writes have survived",
            parting.kept.value);
  ClustersLog theirs(parting, std::move(tls), folder.server());
  std::set<Call> sought = calls_to_give_up(folder, parting.kept);
  const Index last = parting.follows + 1;
  for (Index next = parting.kept + 1; next <= last && (!sought.empty() || next == found.kept + 1);) {
    const auto entries = theirs.read_from(next);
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
      for_each_call(entry, [&](const Call& call) {
        if (sought.erase(call) > 0) found.calls.insert(call);
      });
    }
  }
  found.are_all = true;
  return found;
}

}  // namespace larch::replica
