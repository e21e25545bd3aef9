#include "server/admin/promotion.h"

#include <fmt/core.h>

#include <nlohmann/json.hpp>
#include <set>

#include "base/planted.h"
#include "server/admin/member_orders.h"
#include "state/sessions/secret.h"
#include "wire/cluster_messages.h"

namespace larch::server {
namespace {

// Every log of a cluster has its first password. Zero before that.
uint64_t proof_of(Term promotion, const consensus::Raft& raft) {
  const std::vector<uint64_t>& passwords = raft.membership().passwords.all;
  if (passwords.empty()) return 0;
  return state::digest_of(passwords.front() ^ state::digest_of(passwords.front() ^ promotion.value)) | 1U;
}

void check_is_latest(const consensus::Raft& raft, Term promotion) {
  if (promotion < raft.promotion()) throw Error(Status::invalid, "a later promotion has begun");
  if (promotion < raft.called_off()) throw Error(Status::invalid, "`larch site resume` has called it off");
}

// It would have forgotten whom it has heard, and any withdrawal. An earlier release's orders may not say.
void check_has_run_on(const consensus::Raft& raft, const nlohmann::json& word) {
  if (word.value("start", raft.nonce().value) != raft.nonce().value)
    throw Error(Status::invalid, "it has restarted meanwhile");
}

// One that has started again may have been told that there is no promotion, here or by an operator.
void check_still_off(const consensus::Raft& raft, const nlohmann::json& word) {
  check_has_run_on(raft, word);
  const std::chrono::microseconds since(word.at("since_us").get<int64_t>());
  const auto is_since = [&](Instant time) {
    return std::chrono::ceil<std::chrono::microseconds>(time.time_since_epoch()) > since;
  };
  if (is_since(raft.last_withdrawal())) throw Error(Status::invalid, "`larch site resume` has run meanwhile");
  for (const uint64_t id : word.at("off")) {
    if (is_since(raft.last_heard({id}, forced_term_in(word))))
      throw Error(Status::invalid, fmt::format("it has just heard from server {}, which is not off", id));
  }
}

}  // namespace

void fence(consensus::Raft& raft, const nlohmann::json& arguments) {
  const Term promotion = forced_term_in(arguments);
  check_is_latest(raft, promotion);
  if (!planted(Bug::promote_past_a_return)) check_still_off(raft, arguments);
  if (!raft.heed_promotion(promotion, true)) throw Error(Status::retry, "the fence is not yet on its disk");
}

void promote(Instant now, consensus::Raft& raft, const nlohmann::json& arguments) {
  consensus::Forcing forcing = forcing_in(arguments);
  check_is_latest(raft, forcing.term);
  check_has_run_on(raft, arguments);
  if (forcing.term > raft.promotion()) throw Error(Status::invalid, "it is not fenced for this promotion");
  if (std::set(forcing.present.begin(), forcing.present.end()).size() < 2 || raft.is_arbiter() ||
      std::ranges::count(forcing.present, raft.self()) == 0)
    throw Error(Status::invalid, "a promotion needs this server's store, and another's");
  raft.promote(now, std::move(forcing.present));
}

void resume(Instant now, consensus::Raft& raft, const nlohmann::json& arguments) {
  check_has_run_on(raft, arguments);
  const bool withdraws = arguments.value("withdraw", false);
  const bool is_fenced = raft.promotion() > raft.membership().promotion;
  if (raft.promotion().value > arguments.value("promotion", raft.promotion().value) ||
      ((withdraws ? arguments.value("was_unfinished", true) : is_fenced) && !raft.has_unfinished_promotion()))
    throw Error(Status::invalid, "a promotion has gone further meanwhile; see `larch status`");
  if (withdraws) return raft.withdraw_from_promotion(now);
  raft.rule_out_promotion(arguments.contains("term") ? forced_term_in(arguments) : Term{});
}

wire::Promoted news_of_promotion(const consensus::Raft& raft) {
  return {raft.promotion(), raft.promotion() ? proof_of(raft.promotion(), raft) : 0,
          raft.has_unfinished_promotion(), raft.called_off()};
}

void heed(consensus::Raft& raft, const wire::Promoted& news) {
  if ((news.proof != 0 && news.proof == proof_of(news.term, raft)) || planted(Bug::fence_without_proof))
    raft.heed_promotion(news.term, news.is_unfinished);
}

}  // namespace larch::server
