#include "server/admin/survey.h"

#include <nlohmann/json.hpp>

namespace larch::server {
namespace {

constexpr Duration kRound = 1s;

}  // namespace

const std::map<ServerId, Survey::Answer>& Survey::ask(Instant now) {
  if (now < next_round_) return answers_;
  next_round_ = now + kRound;
  answers_.clear();
  ++round_;
  for (const consensus::Member& member : raft_.membership().members) {
    if (member.id != raft_.self()) peers_.send(member.id, wire::AdminCall{round_, "status", "{}"});
  }
  return answers_;
}

void Survey::on_reply(const wire::AdminReply& reply) {
  if (reply.tag != round_ || reply.status != Status::ok) return;
  try {
    const auto status = nlohmann::json::parse(reply.body);
    Answer answer{{status.value<uint64_t>("applied_index", 0)}};
    const nlohmann::json::json_pointer stolen("/counters/stolen_percent");
    if (status.contains(stolen)) answer.stolen_percent = status.at(stolen).get<uint64_t>();
    answers_[{status.at("id").get<uint64_t>()}] = answer;
  } catch (const nlohmann::json::exception& error) {
    throw codec::Malformed(error.what());
  }
}

}  // namespace larch::server
