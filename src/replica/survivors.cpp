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

class ClustersHistory : public NewHistory {
 public:
  ClustersHistory(const consensus::Parting& parting, std::shared_ptr<net::Tls> tls, ServerId self)
      : client_({{parting.leader, parting.leaders_address}}, std::move(tls)),
        self_(self),
        is_removed_(parting.is_removed),
        source_(parting.leader) {}

  std::vector<consensus::Entry> read_from(Index first) override {
    if (is_removed_) return {};  // The log is for members.
    const std::string wanted = nlohmann::json{{"first", first.value}, {"bytes", bytes_}}.dump();
    bytes_ = std::min(2 * bytes_, kMostPieceBytes);
    // A survey waits for every silent member.
    admin::Answer answer = client_.ask(source_, "log_read", wanted, kPatience);
    if (answer.status == Status::ok) return codec::decode<LogPiece>(answer.body).entries;
    for (const Instant deadline = BootClock::now() + kPatience; BootClock::now() < deadline;
         std::this_thread::sleep_for(admin::kRetryPause)) {
      const admin::ClusterStatus cluster = admin::summarize(client_.survey());
      if (!cluster.leader) break;
      bool may_come = false;
      for (const ServerId source : sources_of_log(cluster, self_)) {
        if (source != cluster.leader && !cluster.find(source)->sound) continue;
        source_ = source;
        answer = client_.ask(source, "log_read", wanted, kPatience);
        if (answer.status == Status::ok) return codec::decode<LogPiece>(answer.body).entries;
        may_come = may_come || answer.status != Status::view_lost;
      }
      if (!may_come) return {};
    }
    throw OutOfReach();
  }

  std::optional<state::LastCalls> last_calls(Index entry) override {
    if (!is_removed_ && runs_an_earlier_release()) return std::nullopt;
    const std::string wanted = nlohmann::json{{"entry", entry.value}}.dump();
    for (const Instant deadline = BootClock::now() + 1s; BootClock::now() < deadline;
         std::this_thread::sleep_for(admin::kRetryPause)) {
      const admin::Answer answer = client_.ask(source_, "last_calls", wanted, kPatience);
      if (answer.status == Status::ok) return codec::decode<state::LastCalls>(answer.body);
      if (answer.status == Status::view_lost) return std::nullopt;
    }
    throw OutOfReach();
  }

 private:
  // That would hang up on a verb that it doesn't know.
  bool runs_an_earlier_release() {
    const admin::Answer answer = client_.ask(source_, "status", "{}");
    if (answer.status != Status::ok) throw OutOfReach();
    return nlohmann::json::parse(answer.body).value("newest_format", 0U) < state::kFormat7;
  }

  admin::Client client_;
  const ServerId self_;
  const bool is_removed_;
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

std::unique_ptr<NewHistory> ask_the_cluster(const consensus::Parting& parting, std::shared_ptr<net::Tls> tls,
                                            ServerId self) {
  return std::make_unique<ClustersHistory>(parting, std::move(tls), self);
}

Survivors find_survivors(storage::DataFolder& folder, const consensus::Parting& parting, NewHistory& theirs) {
  Survivors found{.kept = parting.kept, .are_all = parting.is_exact};
  if (!parting.follows) return found;
  log::info("asking the cluster which writes after entry {} have survived", parting.kept.value);
  const Index last = parting.follows + 1;
  found.last_calls = theirs.last_calls(last);
  found.are_all = found.are_all || found.last_calls;
  std::set<Call> sought = found.last_calls ? std::set<Call>() : calls_to_give_up(folder, parting.kept);
  const auto find_in = [&](const consensus::Entry& entry) {
    for_each_call(entry, [&](const Call& call) {
      if (sought.erase(call) > 0) found.calls.insert(call);
    });
  };
  // Most deposits were logged long before the parting.
  if (!sought.empty()) for_each_entry(folder, folder.recovered().start.index, parting.kept, find_in);
  for (Index next = parting.kept + 1;
       next <= last && (!sought.empty() || (next == found.kept + 1 && next < last));) {
    const std::vector<consensus::Entry> entries = theirs.read_from(next);
    if (entries.empty()) return found;
    for (const consensus::Entry& entry : entries) {
      if (entry.index > last) break;
      next = entry.index + 1;
      if (entry.index == found.kept + 1) {
        const std::vector<consensus::Entry> own = folder.log().read_with_kept(entry.index, entry.index, 1);
        if (!own.empty() && own.front().id() == entry.id()) found.kept = entry.index;
      }
      find_in(entry);
    }
  }
  found.are_all = true;
  return found;
}

}  // namespace larch::replica
