#include "sim/resumer.h"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "admin/last_resort.h"
#include "admin/promotion.h"
#include "server/admin/promotion.h"

namespace larch::sim {
namespace {

// For the voters to recover alone, if they can.
constexpr Duration kPatience = 5s;

}  // namespace

void resume_site(World& world, const std::string& reached) {
  std::vector<admin::Answer> survey;
  for (ServerProcess& each : world.servers()) {
    if (each.running() && (reached.empty() || world.setup().place_of(each.id()).site == reached))
      survey.push_back(
          {{each.id(), each.name()}, true, Status::ok, each.core().health(each.now()).to_json()});
  }
  const admin::ClusterStatus cluster = admin::summarize(survey);
  const Term term =
      admin::term_beyond_reach(cluster, consensus::kForcedTermsBegin + 24h + world.timeline().now());
  for (const admin::Promotion::Order& order : admin::plan_resuming(cluster).orders(cluster, term)) {
    ServerProcess& to = world.server(order.server);
    world.timeline().trace("the operator orders {} to {} {}", to.name(), order.verb, order.arguments);
    server::resume(to.now(), to.raft(), nlohmann::json::parse(order.arguments));
    to.request_poll();
  }
}

void Resumer::look() {
  const Time now = world_.timeline().now();
  if (world_.leader() != nullptr ||
      std::ranges::none_of(world_.servers(), [this](ServerProcess& each) { return is_needed_by(each); }))
    stuck_since_ = now;
  if (now < stuck_since_ + kPatience) return;
  stuck_since_ = now;
  try {
    resume_site(world_);
    world_.timeline().tally("sites resumed by an operator");
  } catch (const std::exception& refusal) {
    world_.timeline().fail("no progress: `larch site resume` said: {}{}", refusal.what(), world_.survey());
  }
}

bool Resumer::is_needed_by(ServerProcess& server) {
  if (!server.running()) return false;
  const consensus::Report report = server.raft().report(server.now());
  if (!report.awaits_standby) return false;
  int lost = 0;
  int kept = 0;
  for (const consensus::Member& member : server.raft().membership().members) {
    if (!member.has_store() || report.advice.find("ask site " + member.site) == std::string::npos) continue;
    ServerProcess& asked = world_.server(member.id);
    ++(asked.running() && asked.raft().report(asked.now()).known_bad ? lost : kept);
  }
  return lost >= 2 && lost > kept;
}

}  // namespace larch::sim
