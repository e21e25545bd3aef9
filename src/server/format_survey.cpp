#include "server/format_survey.h"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "state/entry.h"

namespace larch::server {
namespace {

constexpr Duration kRound = 1s;

}  // namespace

bool FormatSurvey::poll(Instant now) {
  const std::vector<consensus::Member>& members = raft_.membership().members;
  if (now >= next_round_) {
    next_round_ = now + kRound;
    able_ = {raft_.self()};
    ++round_;
    for (const consensus::Member& member : members) {
      if (member.id != raft_.self()) peers_.send(member.id, wire::AdminCall{round_, "status", "{}"});
    }
  }
  const auto is_able = [&](const consensus::Member& member) { return able_.contains(member.id); };
  if (!std::all_of(members.begin(), members.end(), is_able)) return false;
  able_.clear();
  return true;
}

void FormatSurvey::on_reply(const wire::AdminReply& reply) {
  if (reply.tag != round_ || reply.status != Status::ok) return;
  try {
    const auto status = nlohmann::json::parse(reply.body);
    if (status.value<uint32_t>("newest_format", 1) >= state::kNewestFormat)
      able_.insert({status.at("id").get<uint64_t>()});
  } catch (const nlohmann::json::exception& error) {
    throw codec::Malformed(error.what());
  }
}

}  // namespace larch::server
