#include "server/admin/member_orders.h"

#include <nlohmann/json.hpp>

#include "consensus/members/layout.h"
#include "wire/cluster_messages.h"

namespace larch::server {
namespace {

constexpr Term kHighestForcedTerm{uint64_t{1} << 53};  // Readers of JSON may take it as a double.

void check(const consensus::Membership& current, const consensus::Membership& wanted) {
  if (const std::string flaw = flaw_in_change(current, wanted); !flaw.empty())
    throw Error(Status::invalid, flaw);
}

void await(consensus::Change change, const char* if_unsafe = "") {
  if (change == consensus::Change::refused) throw Error(Status::invalid, "a cluster needs two voters");
  if (change == consensus::Change::unsafe) throw Error(Status::invalid, if_unsafe);
  if (change == consensus::Change::ungranted) {
    throw Error(Status::invalid,
                "no second place would be left to agree that this site serves; first bring back the "
                "tiebreaker, or remove the servers that are lost");
  }
  if (change == consensus::Change::cramped)
    throw Error(Status::invalid, "writes would then need a disk that is nearly full, so enlarge that first");
  if (change != consensus::Change::ok) throw Error(Status::retry, "the change is in progress");
}

void rearrange(consensus::Raft& raft, const consensus::Membership& wanted) {
  check(raft.membership(), wanted);
  await(raft.rearrange(wanted), "the servers that would vote are not all sound; see `larch status`");
}

consensus::Place place_in(const nlohmann::json& arguments, consensus::Place place = {}) {
  if (arguments.contains("role")) place.role = consensus::role_named(arguments.at("role").get<std::string>());
  if (arguments.contains("site"))
    place.site = consensus::checked_site(arguments.at("site").get<std::string>());
  return place;
}

}  // namespace

uint64_t id_in(const nlohmann::json& arguments) {
  const auto id = arguments.value<uint64_t>("id", 0);
  if (id == 0) throw Error(Status::invalid, "an id is needed");
  return id;
}

Term forced_term_in(const nlohmann::json& arguments) {
  const Term term{arguments.at("term").get<uint64_t>()};
  if (term > kHighestForcedTerm) throw Error(Status::invalid, "that term is too high");
  return term;
}

consensus::Forcing forcing_in(const nlohmann::json& arguments) {
  consensus::Forcing forcing{.term = forced_term_in(arguments)};
  for (const uint64_t id : arguments.at("present")) forcing.present.push_back({id});
  if (forcing.present.size() > consensus::kMaxMembers)
    throw Error(Status::invalid, "no cluster has so many members");
  return forcing;
}

void add_member(consensus::Raft& raft, const nlohmann::json& arguments) {
  const ServerId id{id_in(arguments)};
  const std::string address = arguments.at("address");
  if (address.empty()) throw Error(Status::invalid, "an address is needed");
  const consensus::Place place = place_in(arguments);
  if (raft.membership().find(id) == nullptr) {
    // A replacement is judged by the layout that it ends with.
    consensus::Membership wanted = raft.membership().with({.id = id, .role = place.role, .site = place.site});
    const ServerId replaced{arguments.value<uint64_t>("replaces", 0)};
    if (const std::string flaw = flaw_in(wanted); !flaw.empty()) throw Error(Status::invalid, flaw);
    std::erase_if(wanted.members, [&](const consensus::Member& member) { return member.id == replaced; });
    check(raft.membership(), wanted);
  }
  await(raft.add_member(id, address, place),
        "that voter has another address now, and too few of the others are sound to go on without it; give "
        "the new machine a new id, and use `larch member replace`");
}

void check_removable(const consensus::Membership& membership, ServerId id) {
  consensus::Membership rest = membership;
  std::erase_if(rest.members, [&](const consensus::Member& member) { return member.id == id; });
  check(membership, rest);
  const auto counts = [](const consensus::Member& member) {
    return member.is_seated() && member.has_store();
  };
  if (rest.voters() < 2 || std::ranges::count_if(rest.members, counts) < 2) await(consensus::Change::refused);
  if (rest.quorum() < membership.quorum() && rest.has_suspended_voter())
    throw Error(Status::invalid,
                "first remove or bring back the server that has lost its vote; see `larch status`");
}

void remove_member(consensus::Raft& raft, ServerId id) {
  await(raft.remove_member(id),
        "that arbiter has the second copy of writes that a voter lacks; first bring that back or replace it");
}

void set_members(consensus::Raft& raft, const nlohmann::json& arguments) {
  consensus::Membership wanted = raft.membership();
  for (const uint64_t id : arguments.at("ids")) {
    const consensus::Member* member = wanted.find({id});
    const auto present =
        member != nullptr ? consensus::Place{member->role, member->site} : consensus::Place{};
    wanted = with_place(wanted, {id}, place_in(arguments, present));
  }
  prefer_a_site_with_a_voter(wanted);
  rearrange(raft, wanted);
}

void prefer_site(Instant now, consensus::Raft& raft, const nlohmann::json& arguments) {
  const std::string site = consensus::checked_site(arguments.at("site").get<std::string>());
  std::vector<ServerId> unsound;
  for (const consensus::Report::Peer& peer : raft.report(now).members) {
    if (!peer.sound) unsound.push_back(peer.member.id);
  }
  rearrange(raft, with_preferred_site(raft.membership(), site, unsound));
  if (!raft.membership().is_preferred(raft.self()))
    throw Error(Status::retry, "the site is preferred, but none of its voters is ready to lead yet");
}

}  // namespace larch::server
