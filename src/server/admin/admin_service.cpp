#include "server/admin/admin_service.h"

#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "server/admin/member_orders.h"
#include "server/admin/promotion.h"
#include "server/catch_up.h"
#include "server/rights/duties.h"
#include "server/rights/peer_roles.h"

namespace larch::server {
namespace {

constexpr size_t kMaxAwaited = 1024;
constexpr uint64_t kMaxTransferLag = 10'000;  // Entries.
constexpr size_t kMaxCertificateName = 64;
constexpr size_t kRightsInPage = 128;
const char* const kDone = "{}";

bool is_verb(const std::string& text) {
  return text.size() <= kMaxCertificateName &&
         text.find_first_not_of("abcdefghijklmnopqrstuvwxyz_") == std::string::npos;
}

state::SetRights checked_change(state::SetRights change, const std::string& caller,
                                const state::RightsByName& given) {
  const std::string& name = change.certificate;
  const bool is_operator = name.starts_with("admin");
  if (name.size() > kMaxCertificateName || (!is_operator && !name.starts_with("agent")))
    throw Error(Status::invalid, "only an agent's or an operator's certificate has rights");
  if (name == caller)
    throw Error(Status::invalid, "that is your own certificate; use another to change its rights");
  if (const RightsPtr rights = Rights::parse(change.rights);
      rights && (rights->duty() != Duty::none) != is_operator)
    throw Error(Status::invalid,
                "reading and writing are for agents, and watching and backups for operators");
  if (given.size() >= state::SetRights::kMostCertificates && !given.contains(name))
    throw Error(Status::limit, fmt::format("at most {} certificates can be given new rights", given.size()));
  return change;
}

bool needs_leader(const std::string& verb) {
  return verb == "member_add" || verb == "member_remove" || verb == "transfer" || verb == "session_end" ||
         verb == "verify_mark" || verb == "revoke" || verb == "record" || verb == "log_archived" ||
         verb == "rights_set" || verb == "backed_up" || verb == "log_forget" || verb == "member_set" ||
         verb == "site_prefer" || verb == "format_raise" || verb == "log_reported";
}

bool goes_on_copying(const wire::AdminCall& call) {
  return call.verb.starts_with("files_") && call.verb != "files_open";
}

// `--allow-stale` takes what a server has, though that may be old, or of a history that the cluster has left.
bool takes_what_there_is(const wire::AdminCall& call) {
  if (call.verb != "files_open" && call.verb != "log_read") return goes_on_copying(call);
  return nlohmann::json::parse(call.arguments).value("stale", false);
}

// For the operators' record. Empty if the call is not worth a line there.
std::string words_for(const std::string& verb, const nlohmann::json& arguments) {
  if (verb == "member_add")
    return fmt::format("add server {} at {}", id_in(arguments), arguments.at("address").get<std::string>());
  if (verb == "member_remove") return fmt::format("remove server {}", id_in(arguments));
  if (verb == "member_set") {
    return fmt::format("give servers {} the role {} and the site {}", arguments.at("ids").dump(),
                       arguments.value("role", "that they have"), arguments.value("site", "that they have"));
  }
  if (verb == "site_prefer") return "prefer the site " + arguments.at("site").get<std::string>();
  if (verb == "session_end") return fmt::format("end session {}", id_in(arguments));
  if (verb == "revoke") return "revoke " + arguments.at("name").get<std::string>();
  if (verb == "transfer")
    return fmt::format("pass the lead to server {}", arguments.value<uint64_t>("id", 0));
  if (verb == "format_raise") return "raise the format to " + arguments.at("to").dump();
  if (verb == "rights_set") {
    const std::string rights = arguments.at("rights");
    return fmt::format("give {} the rights: {}", arguments.at("name").get<std::string>(),
                       rights.empty() ? "everything" : rights);
  }
  if (verb == "backed_up") return "count a backup as finished";
  if (verb == "verify_mark") return "verify the replicas";
  if (verb == "log_forget") return "forget the log's archives";
  return "";
}

}  // namespace

void AdminService::on_call(Instant now, wire::ConnectionId connection, wire::AdminCall&& call,
                           LeaderTerm* leader) {
  if (leader != nullptr) archives_.on_leading(now, leader->term());
  // A follower sends that again until it sees it in the log, and takes no reply on its link to the leader.
  const bool wants_reply = call.verb != "record";
  wire::AdminReply reply{call.tag};
  try {
    std::optional<std::string> body = serve(now, connection, call, leader);
    if (!body) return;
    reply.body = std::move(*body);
  } catch (const Error& error) {
    reply = {reply.tag, error.status(), error.what()};
  } catch (const std::invalid_argument& error) {
    reply = {reply.tag, Status::invalid, error.what()};
  } catch (const nlohmann::json::exception& error) {
    reply = {reply.tag, Status::invalid, error.what()};
  }
  if (wants_reply) transport_.send(connection, std::move(reply));
}

std::optional<std::string> AdminService::serve(Instant now, wire::ConnectionId connection,
                                               wire::AdminCall& call, LeaderTerm* leader) {
  const std::string& verb = call.verb;
  if (const RightsPtr& rights = gatekeeper_.rights_of({connection}); !fit_to_duty(rights, call)) {
    const std::string word = is_verb(verb) ? verb : "that";
    scribe_.record(now, {connection}, state::Act::Kind::refusal, "refused: " + word, leader);
    throw Error(Status::denied,
                fmt::format("the certificate {} is only for {}, and has no right to ask for {}",
                            gatekeeper_.certificate_of(connection),
                            rights->duty() == Duty::watch ? "watching" : "backups", word));
  }
  if (verb == "usage") return board_.recent(now);
  if (verb == "rights") {
    const auto asked = nlohmann::json::parse(call.arguments);
    const size_t most = asked.contains("after") ? kRightsInPage : SIZE_MAX;
    state::RightsByName page = gatekeeper_.list_rights(asked.value("after", ""), most);
    if (asked.value("bare", false)) {
      for (auto& [name, text] : page) text = without_subscripts(text);
    }
    return nlohmann::json(page).dump();
  }
  if (verb == "status") return health_(now).to_json();
  if (verb == "release") return upgrades_.describe(now);
  upgrades_.check_call(connection, verb);
  if (verb == "force_verified" || verb == "fence" || verb == "promote" || verb == "withdraw" ||
      verb == "go_on_alone") {
    serve_without_leader(now, connection, call, leader);
    return kDone;
  }
  if (verb == "log_date") {  // It gives away no data, and a promotion has no leader to ask about rights.
    host_.run_admin(connection, std::move(call));
    return std::nullopt;
  }
  // A leader's history is the cluster's, and those who must vouch for it may first need its data.
  const bool is_needed = raft_.is_leader() && gatekeeper_.server_of(connection);
  const bool is_peer = gatekeeper_.server_of(connection) && gatekeeper_.server_of(connection) != raft_.self();
  if (!raft_.verified() && !is_needed && (is_peer || !takes_what_there_is(call)))
    throw Error(Status::retry, "this server has not yet caught up");
  if (!needs_leader(verb)) {
    pass_to_host(now, connection, call, leader);
    return std::nullopt;
  }
  if (leader == nullptr) throw Error(Status::retry, "this server is not the leader");
  return serve_as_leader(now, connection, call, *leader);
}

void AdminService::serve_without_leader(Instant now, wire::ConnectionId connection,
                                        const wire::AdminCall& call, LeaderTerm* leader) {
  const auto arguments = nlohmann::json::parse(call.arguments);
  // An arbiter would never see its line in the record, and so send it for ever.
  const auto record = [&](const std::string& words) {
    if (!raft_.is_arbiter()) scribe_.record(now, connection, words, leader);
  };
  if (call.verb == "fence") {
    fence(raft_, arguments);
  } else if (call.verb == "promote") {
    promote(now, raft_, arguments);
    record(fmt::format("promote server {}", raft_.self().value));
  } else if (call.verb == "withdraw") {
    withdraw(raft_);
  } else if (call.verb == "go_on_alone") {
    record("let this site serve alone, as the last resort");
    go_on_alone(now, raft_, arguments);
  } else {
    consensus::Forcing forcing = forcing_in(arguments);
    if (raft_.leader()) throw Error(Status::retry, "this server still follows a leader");
    record(fmt::format("trust the disk of server {} as it is", raft_.self().value));
    raft_.force(std::move(forcing));
  }
}

std::optional<std::string> AdminService::serve_as_leader(Instant now, wire::ConnectionId connection,
                                                         const wire::AdminCall& call, LeaderTerm& leader) {
  if (call.verb == "record") {
    const auto act = codec::decode<state::Act>(call.arguments);
    if (has_a_say(gatekeeper_.role_of(gatekeeper_.server_of(connection)))) {
      leader.order(now, {{}, state::Note{act}});
    } else {
      scribe_.record(now, {connection}, state::Act::Kind::refusal, act.what + ", to " + act.certificate,
                     &leader);
    }
    return kDone;
  }
  const auto arguments = nlohmann::json::parse(call.arguments);
  const auto record = [&] {
    if (const std::string words = words_for(call.verb, arguments); !words.empty())
      scribe_.record(now, connection, words, &leader);
  };
  if (call.verb == "log_reported") {
    if (!leader.ready()) throw Error(Status::retry, "the leader is busy");
    const auto& archives = gatekeeper_.standing().archives;
    const auto found = archives.find(arguments.at("archive"));
    return nlohmann::json{{"through", found == archives.end() ? 0 : found->second.through.value}}.dump();
  }
  if (call.verb == "transfer") {
    const ServerId target{arguments.value<uint64_t>("id", 0)};
    if (target != raft_.self()) record();
    transfer(now, target, leader);
    return kDone;
  }
  if (call.verb == "member_add") {
    const ServerId id{id_in(arguments)};
    record();
    if (gatekeeper_.is_revoked(fmt::format("server-{}", id.value)))
      throw Error(Status::invalid, "that server's certificate is revoked, so it needs another id");
    add_member(raft_, arguments);
    return kDone;
  }
  if (call.verb == "member_set" || call.verb == "site_prefer") {
    record();
    sites_.hurry();
    call.verb == "member_set" ? set_members(raft_, arguments) : prefer_site(now, raft_, arguments);
    return kDone;
  }
  if (call.verb == "format_raise") {
    const uint32_t to = arguments.at("to");
    if (health_(now).format >= to) return kDone;
    upgrades_.raise(now, to);
    record();
    throw Error(Status::retry, "the change is in progress");
  }
  if (call.verb == "member_remove") {
    const ServerId id{id_in(arguments)};
    record();
    check_removable(raft_.membership(), id);
    if (id != raft_.self()) {
      remove_member(raft_, id);
      return kDone;
    }
    leader.transfer_leadership(now, {});
    throw Error(Status::retry, "the leader is handing over first");
  }

  record();
  if (awaited_.size() >= kMaxAwaited || !leader.ready()) throw Error(Status::retry, "the leader is busy");
  const state::Input input = input_for(now, connection, call);
  awaited_.push_back({connection, call.tag, leader.term(), leader.order(now, input),
                      call.verb == "rights_set" || call.verb == "revoke"});
  return std::nullopt;
}

state::Input AdminService::input_for(Instant now, wire::ConnectionId connection,
                                     const wire::AdminCall& call) {
  const auto arguments = nlohmann::json::parse(call.arguments);
  if (call.verb == "verify_mark") return {{}, state::MarkForVerify{{arguments.at("token").get<uint64_t>()}}};
  if (call.verb == "log_forget") {
    if (auto silent = archives_.silent(now, gatekeeper_.standing()))
      return {{}, state::Note{std::move(*silent)}};
    throw Error(Status::retry, "this leader has yet to hear which archives still follow");
  }
  if (call.verb == "log_archived") {
    if (!gatekeeper_.standing().has_room_for(arguments.at("archive"))) {
      throw Error(Status::limit,
                  "too many archives follow, so no log is kept for this one; `larch backup --unfollow` "
                  "forgets those that have stopped");
    }
    archives_.on_report(now, arguments.at("archive"));
    const state::WallTime time(arguments.at("time").get<int64_t>());
    return {{}, state::Note{state::Archived{arguments.at("archive"), {arguments.at("through")}, time}}};
  }
  if (call.verb == "rights_set") {
    return {
        {},
        state::Note{checked_change({arguments.at("name"), arguments.at("rights")},
                                   gatekeeper_.certificate_of(connection), *gatekeeper_.standing().rights)}};
  }
  if (call.verb == "backed_up")
    return {{}, state::Note{state::BackedUp{state::WallTime(arguments.at("time").get<int64_t>())}}};
  if (call.verb == "revoke") {
    const std::string name = arguments.at("name");
    if (name.empty() || name.size() > kMaxCertificateName)
      throw Error(Status::invalid, "no certificate has such a name");
    if (name == gatekeeper_.certificate_of(connection))
      throw Error(Status::invalid,
                  "that is your own certificate; make another with `larch init --operator`, and use it");
    if (gatekeeper_.is_member(server_named(name)))
      throw Error(Status::invalid,
                  "that server is a member; `larch member remove` ends its certificate's use");
    return {{}, state::Note{state::Revoke{name}}};
  }
  const SessionId session{id_in(arguments)};
  if (!sessions_.contains(session))
    throw Error(Status::unknown_session, fmt::format("session {} is not open", session.value));
  return {{}, state::EndSession{session}};
}

void AdminService::pass_to_host(Instant now, wire::ConnectionId connection, wire::AdminCall& call,
                                LeaderTerm* leader) {
  if (raft_.is_arbiter()) {
    throw Error(call.verb == "log_read" ? Status::view_lost : Status::invalid,
                fmt::format("server {} is an arbiter, and has no data", raft_.self().value));
  }
  const ServerId server = gatekeeper_.server_of(connection);
  if (server && server != raft_.self() && !raft_.leader())
    throw Error(Status::retry, "without a leader, this server can't tell who is a member");
  if (!server && !gatekeeper_.knows_operators_rights(now) && !goes_on_copying(call)) {
    const bool is_lost = raft_.store_health() == consensus::StoreHealth::absent;
    const std::string doubt = fmt::format("this server can't tell what rights you have, since {}",
                                          is_lost ? "its store is lost" : "it hears no leader that is ready");
    if (!takes_what_there_is(call)) throw Error(Status::retry, doubt);
    // Whoever has this server's key can read its disk anyway.
    scribe_.record(now, {connection}, state::Act::Kind::refusal, "refused: a copy without the server's key",
                   leader);
    throw Error(Status::denied,
                fmt::format("{}. To copy it all the same, put its server-{}.pem beside your certificate",
                            doubt, raft_.self().value));
  }
  if (call.verb == "files_open") {
    scribe_.record(now, connection, fmt::format("copy the store of server {}", raft_.self().value), leader);
  } else if (call.verb == "log_changes" || call.verb == "log_read") {
    // An archive that fails is started again each second, which must not crowd out the orders.
    const std::string what = fmt::format("copy the log of server {}", raft_.self().value);
    if (scribe_.is_news(connection, what))
      scribe_.record(now, {connection}, state::Act::Kind::extract, what, leader);
  }
  if (call.verb == "log_read") {
    const Index last = last_entry_to_give(raft_);
    nlohmann::json arguments = nlohmann::json::parse(call.arguments);
    const Index first{arguments.at("first")};
    if (!last || first > last) throw Error(Status::retry, "this server has not got that far");
    arguments.update({{"first", (first ? first : last).value}, {"last", last.value}});
    call.arguments = arguments.dump();
  }
  host_.run_admin(connection, std::move(call));
}

// The caller asks again until the target itself answers. Without a target, it is told that the transfer
// began.
void AdminService::transfer(Instant now, ServerId target, LeaderTerm& leader) {
  if (target == raft_.self()) return;
  if (!target) return leader.promise_to_leave(now);
  if (!raft_.membership().is_voter(target) || raft_.membership().is_arbiter(target)) {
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

// Its agents were detached as it applied. What they were given or had asked for before must end too.
Instant AdminService::await_expelled(Instant now, Awaited& awaited, LeaderTerm& leader) {
  if (!awaited.expels || leader.term() != awaited.term || !leader.has_applied(awaited.input)) return kNever;
  if (awaited.leases_end == kNever) awaited.leases_end = leader.end_of_detached_leases();
  if (now < awaited.leases_end) return awaited.leases_end;
  if (leader.has_doubted_waits()) return kNever;
  // Only now, so that an agent that comes straight back keeps its places in the queues.
  awaited.input = leader.return_detached_waits(now);
  awaited.expels = false;
  return now;
}

Instant AdminService::poll(Instant now, LeaderTerm* leader) {
  Instant wake = kNever;
  for (Awaited& awaited : awaited_) {
    if (leader != nullptr) wake = std::min(wake, await_expelled(now, awaited, *leader));
  }
  std::erase_if(awaited_, [&](const Awaited& awaited) {
    if (leader == nullptr || leader->term() != awaited.term) {
      transport_.send(awaited.connection,
                      wire::AdminReply{awaited.tag, Status::retry, "the leader has changed"});
      return true;
    }
    if (awaited.expels || !leader->has_applied(awaited.input)) return false;
    transport_.send(awaited.connection, wire::AdminReply{awaited.tag, Status::ok, kDone});
    return true;
  });
  return wake;
}

}  // namespace larch::server
