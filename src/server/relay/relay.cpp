#include "server/relay/relay.h"

#include "base/codec.h"
#include "fill/pieces.h"
#include "wire/unpack_ahead.h"

namespace larch::server {
namespace {

constexpr Duration kReassurancePeriod = 200ms;  // A quarter of the silence that an agent bears.
constexpr Duration kUpstreamSilence = 3s;       // Beyond what any agent bears.

}  // namespace

void Relay::set_leader(Term term, const std::string& address) {
  if (term == term_ && address == address_) return;
  term_ = term;
  address_ = address;
  misses_.clear();
  if (upstream_) outbox_.close(upstream_);
  end_all();
}

void Relay::end_all() {
  for (const auto& [id, channel] : channels_)
    outbox_.send(channel.agent, wire::Detached{channel.attach.epoch});
  if (steward_) parts_.host.discard(std::move(steward_));  // It may hold a million ranges.
  channels_.clear();
  channel_of_.clear();
  upstream_ = {};
  upstream_open_ = false;
  upstream_leads_ = false;
  tries_.clear();
  silent_since_ = kNever;
}

void Relay::miss_all_tries() { misses_.insert(misses_.end(), tries_.begin(), tries_.end()); }

void Relay::attach(Instant now, wire::ConnectionId agent, const wire::Attach& request) {
  end_channel_of(now, agent);
  if (address_.empty()) return outbox_.send(agent, wire::Detached{request.epoch});
  channels_[++last_channel_] = {agent, request, now};
  channel_of_[agent] = last_channel_;
  if (!upstream_) {
    upstream_ = outbox_.dial(address_);
    dialled_at_ = now;
  }
  if (!upstream_leads_) tries_.push_back(request.epoch);
  if (!upstream_open_ && now >= dialled_at_ + kUpstreamSilence) misses_.push_back(request.epoch);
  if (upstream_open_) silent_since_ = std::min(silent_since_, now);
  pass_on_attach(last_channel_, request);
}

void Relay::end_channel_of(Instant now, wire::ConnectionId agent, bool gave_up) {
  const auto found = channel_of_.find(agent);
  if (found == channel_of_.end()) return;
  pass_on(found->second, {});
  if (const AttachmentId ward = channels_.at(found->second).ward) steward_->on_detached(now, ward, gave_up);
  channels_.erase(found->second);
  channel_of_.erase(found);
}

void Relay::from_agent(Instant now, wire::ConnectionId agent, wire::Message&& message) {
  if (const auto* request = std::get_if<wire::Attach>(&message)) return attach(now, agent, *request);
  const auto found = channel_of_.find(agent);
  if (found == channel_of_.end()) return;
  Channel& channel = channels_.at(found->second);
  if (std::holds_alternative<wire::Heartbeat>(message)) {
    channel.waits_since = std::min(channel.waits_since, now);
    silent_since_ = std::min(silent_since_, now);
  }
  if (channel.ward && steward_->from_ward(now, channel.ward, message)) return;
  pass_on(found->second, wire::encode(message));
  const auto* detached = std::get_if<wire::Detached>(&message);
  if (detached != nullptr && detached->epoch == channel.attach.epoch)
    end_channel_of(now, agent, /*gave_up=*/true);
}

Steward& Relay::steward() {
  if (!steward_) steward_ = std::make_unique<Steward>(parts_, upstream_, term_);
  return *steward_;
}

void Relay::on_bulletin(Instant now, const wire::Bulletin& bulletin) {
  if (!bulletin.is_last) return steward().on_bulletin(now, bulletin);
  for (const auto& [id, channel] : channels_) {
    if (channel.ward) throw codec::Malformed("a steward's office ended before its wards were detached");
  }
  if (steward_) parts_.host.discard(std::move(steward_));
}

void Relay::from_leader(Instant now, wire::Relayed relayed) {
  silent_since_ = kNever;
  const auto found = channels_.find(relayed.channel);
  if (found == channels_.end()) return;
  Channel& channel = found->second;
  const wire::ConnectionId agent = channel.agent;
  wire::Message message = wire::take_message(relayed);
  if (channel.ward) steward_->to_ward(now, channel.ward, message);
  if (auto* answers = std::get_if<wire::Answers>(&message))
    return hand_down(relayed.channel, std::move(*answers));
  const auto* attached = std::get_if<wire::Attached>(&message);
  if (attached != nullptr || std::holds_alternative<wire::HeartbeatReply>(message))
    channel.waits_since = kNever;
  if (attached != nullptr) upstream_leads_ = true;
  if (attached != nullptr && attached->ward != 0) {
    steward().on_attached(agent, relayed.channel, *attached);
    channel.ward = {attached->ward};
  }
  const bool is_detached = std::holds_alternative<wire::Detached>(message);
  outbox_.send(now, agent, std::move(message), wire::Patience::none);
  if (!is_detached) return;
  end_channel_of(now, agent);
  if (upstream_leads_) return;
  // The leader's name may have led elsewhere when we dialled.
  miss_all_tries();
  outbox_.close(upstream_);
  end_all();
}

// The leader can't see this backlog. A fill has been leased by now, so it must be delivered or released.
void Relay::hand_down(wire::ChannelId channel, wire::Answers&& answers) {
  const wire::ConnectionId agent = channels_.at(channel).agent;
  if (answers.fill && outbox_.is_congested(agent)) {
    pass_on(channel, wire::encode(wire::Release{fill::ranges_of(*answers.fill)}));
    answers.fill.reset();
  }
  if (answers.status == Status::ok && outbox_.backlog(agent) > parts_.options.max_answer_backlog) {
    answers.status = Status::retry;
    answers.results.clear();
  }
  outbox_.send(agent, std::move(answers));
}

void Relay::on_open(wire::ConnectionId connection) {
  if (!is_upstream(connection)) return;
  upstream_open_ = true;
  for (const auto& [id, channel] : channels_) pass_on_attach(id, channel.attach);
}

// The certificate goes with an Attach, since this server may not know yet that it is revoked.
void Relay::pass_on_attach(wire::ChannelId channel, const wire::Attach& request) {
  if (const wire::Peer* agent = outbox_.peer(channels_.at(channel).agent))
    pass_on(channel, wire::encode(request), *agent);
}

void Relay::pass_on(wire::ChannelId channel, std::string message, const wire::Peer& agent) {
  if (upstream_open_)
    outbox_.send_in_batch(upstream_, wire::Relayed{channel, std::move(message), agent.name, agent.rights});
}

// An agent sees only its own link, and would take a wait on this one for the leader's silence.
void Relay::reassure_agents() {
  if (!upstream_open_) return;
  const Instant progress = outbox_.last_progress(upstream_);
  if (progress < next_reassurance_) return;
  next_reassurance_ = progress + kReassurancePeriod;
  for (const auto& [id, channel] : channels_) {
    if (channel.waits_since <= progress - kReassurancePeriod) outbox_.send(channel.agent, wire::Alive{});
  }
}

// This connection can die alone, while Raft's goes on. TCP would take a whole lease to notice.
Instant Relay::close_if_silent(Instant now) {
  if (silent_since_ == kNever) return kNever;
  const Instant deadline = std::max(silent_since_, outbox_.last_progress(upstream_)) + kUpstreamSilence;
  if (now < deadline) return deadline;
  outbox_.close(upstream_);
  end_all();
  return kNever;
}

Instant Relay::poll(Instant now) {
  reassure_agents();
  const Instant silence_deadline = close_if_silent(now);
  if (!steward_) return silence_deadline;
  const Instant wake = std::min(silence_deadline, steward_->poll(now));
  for (Steward::ForLeader& left : steward_->take_for_leader())
    pass_on(left.channel, wire::encode(std::move(left.reads)));
  return wake;
}

void Relay::on_close(Instant now, wire::ConnectionId connection) {
  if (is_upstream(connection)) {
    if (!upstream_leads_) miss_all_tries();
    end_all();
  } else {
    end_channel_of(now, connection);
  }
}

}  // namespace larch::server
