#include "server/admin/admin_service.h"

#include <nlohmann/json.hpp>

#include "base/log.h"

namespace larch::server {
namespace {

constexpr size_t kMaxAwaited = 1024;
constexpr uint64_t kMaxTransferLag = 10'000;  // Entries.
const char* const kDone = "{}";

std::string outcome_of(consensus::Change change) {
  switch (change) {
    case consensus::Change::ok:
      return kDone;
    case consensus::Change::refused:
      throw Error(Status::invalid, fmt::format("a cluster needs two voters, and has at most {} members",
                                               consensus::kMaxMembers));
    default:
      throw Error(Status::retry, "the change is in progress");
  }
}

bool needs_leader(const std::string& verb) {
  return verb == "member_add" || verb == "member_remove" || verb == "transfer" || verb == "session_end" ||
         verb == "verify_mark";
}

}  // namespace

bool AdminService::permits(wire::Role role, const std::string& verb) {
  return role == wire::Role::admin ||
         (role == wire::Role::server && (verb == "status" || verb.starts_with("files_")));
}

void AdminService::on_call(Instant now, wire::ConnectionId connection, wire::AdminCall&& call,
                           LeaderTerm* leader) {
  wire::AdminReply reply{call.tag};
  try {
    std::optional<std::string> body = serve(now, connection, call, leader);
    if (!body) return;
    reply.body = std::move(*body);
  } catch (const Error& error) {
    reply = {reply.tag, error.status(), error.what()};
  } catch (const nlohmann::json::exception& error) {
    reply = {reply.tag, Status::invalid, error.what()};
  }
  transport_.send(connection, std::move(reply));
}

std::optional<std::string> AdminService::serve(Instant now, wire::ConnectionId connection,
                                               wire::AdminCall& call, LeaderTerm* leader) {
  const std::string& verb = call.verb;
  if (verb == "status") return health_(now).to_json();
  if (verb == "force_verified") {
    log::warning("an operator has declared this server's disk trustworthy");
    raft_.force_verified();
    return kDone;
  }
  if (!raft_.verified()) throw Error(Status::retry, "this server has not yet caught up");
  if (!needs_leader(verb)) {
    host_.run_admin(connection, std::move(call));
    return std::nullopt;
  }
  if (leader == nullptr) throw Error(Status::retry, "this server is not the leader");

  const auto arguments = nlohmann::json::parse(call.arguments);
  const auto id = arguments.value<uint64_t>("id", 0);
  if (verb == "transfer") {
    transfer(now, {id}, *leader);
    return kDone;
  }
  if (id == 0 && verb != "verify_mark") throw Error(Status::invalid, "an id is needed");
  if (verb == "member_add")
    return outcome_of(raft_.add_member({id}, arguments.at("address").get<std::string>()));
  if (verb == "member_remove") {
    if (ServerId{id} != raft_.self() || raft_.membership().voters() <= 2)
      return outcome_of(raft_.remove_member({id}));
    leader->transfer_leadership(now, {});
    throw Error(Status::retry, "the leader is handing over first");
  }

  if (awaited_.size() >= kMaxAwaited || !leader->ready()) throw Error(Status::retry, "the leader is busy");
  state::Input input{{}, state::EndSession{{id}}};
  if (verb == "verify_mark") {
    input.what = state::MarkForVerify{arguments.at("token").get<uint64_t>()};
  } else if (sessions_.contains({id})) {
    log::warning("an operator is ending session {}", id);
  } else {
    throw Error(Status::unknown_session, fmt::format("session {} is not open", id));
  }
  awaited_.push_back({connection, call.tag, leader->term(), leader->order(now, input)});
  return std::nullopt;
}

// The caller asks again until the target itself answers. Without a target, it is told that the transfer
// began.
void AdminService::transfer(Instant now, ServerId target, LeaderTerm& leader) {
  if (target == raft_.self()) return;
  if (!target) return leader.transfer_leadership(now, {});
  if (!raft_.membership().is_voter(target)) {
    throw Error(Status::invalid, fmt::format("server {} is not a voter", target.value));
  }
  for (const consensus::Report::Peer& peer : raft_.report(now).members) {
    if (peer.member.id == target && (!peer.match || peer.match + kMaxTransferLag < raft_.commit_index())) {
      throw Error(Status::retry, fmt::format("server {} is too far behind", target.value));
    }
  }
  leader.transfer_leadership(now, target);
  throw Error(Status::retry, "the transfer is in progress");
}

void AdminService::poll(const LeaderTerm* leader) {
  std::erase_if(awaited_, [&](const Awaited& awaited) {
    if (leader == nullptr || leader->term() != awaited.term) {
      transport_.send(awaited.connection,
                      wire::AdminReply{awaited.tag, Status::retry, "the leader has changed"});
      return true;
    }
    if (!leader->has_applied(awaited.input)) return false;
    transport_.send(awaited.connection, wire::AdminReply{awaited.tag, Status::ok, kDone});
    return true;
  });
}

}  // namespace larch::server
