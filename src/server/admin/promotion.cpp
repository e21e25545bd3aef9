#include "server/admin/promotion.h"

#include <fmt/core.h>

#include <nlohmann/json.hpp>
#include <set>

#include "server/admin/member_orders.h"
#include "wire/cluster_messages.h"

namespace larch::server {
namespace {

void check_is_latest(const consensus::Raft& raft, Term promotion) {
  if (promotion < raft.promotion()) throw Error(Status::invalid, "a later promotion has begun");
}

// It may have another disk than the one that the operator was shown.
void check_has_run_on(const consensus::Raft& raft, const nlohmann::json& word) {
  if (word.at("start") != raft.nonce().value) throw Error(Status::invalid, "it has restarted meanwhile");
}

}  // namespace

void fence(consensus::Raft& raft, const nlohmann::json& arguments) {
  const Term promotion = forced_term_in(arguments);
  check_is_latest(raft, promotion);
  check_has_run_on(raft, arguments);
  if (arguments.value("is_heir", false) && raft.leader() && promotion > raft.promotion())
    throw Error(Status::invalid, fmt::format("it follows server {}, which leads", raft.leader().value));
  if (!raft.heed_promotion(promotion)) throw Error(Status::retry, "the fence is not yet on its disk");
}

void promote(Instant now, consensus::Raft& raft, const nlohmann::json& arguments) {
  consensus::Forcing forcing = forcing_in(arguments);
  check_is_latest(raft, forcing.term);
  check_has_run_on(raft, arguments);
  if (forcing.term > raft.promotion()) throw Error(Status::invalid, "it is not fenced for this promotion");
  if (std::set(forcing.present.begin(), forcing.present.end()).size() < 2 || raft.is_arbiter() ||
      std::ranges::count(forcing.present, raft.self()) == 0)
    throw Error(Status::invalid, "a promotion needs this server's store, and another's");
  consensus::Testimony testimony{arguments.value("knows_no_change", false)};
  for (const uint64_t id : arguments.value("not_ahead", std::vector<uint64_t>()))
    testimony.not_ahead.push_back({id});
  raft.promote(now, std::move(forcing.present), std::move(testimony));
}

void withdraw(consensus::Raft& raft) {
  if (!raft.is_arbiter() || raft.is_leader()) throw Error(Status::invalid, "it leads, or is no third place");
  if (!raft.withdraw()) throw Error(Status::retry, "that is not yet on its disk");
}

void go_on_alone(Instant now, consensus::Raft& raft, const nlohmann::json& arguments) {
  if (arguments.at("term") != raft.promotion().value) throw Error(Status::invalid, "a promotion has begun");
  if (raft.go_on_alone(now) != consensus::Change::ok) throw Error(Status::retry, "the change is in progress");
}

}  // namespace larch::server
