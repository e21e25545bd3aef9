#include "server/relay/relay.h"

#include "base/check.h"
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
  end_channel_of(agent);
  if (address_.empty()) return outbox_.send(agent, wire::Detached{request.epoch});
  channels_[++last_channel_] = {agent, request, now};
  channel_of_[agent] = last_channel_;
  LARCH_CHECK(channels_.size() == channel_of_.size());
  if (!upstream_) {
    upstream_ = outbox_.dial(address_);
    dialled_at_ = now;
  }
  if (!upstream_leads_) tries_.push_back(request.epoch);
  if (!upstream_open_ && now >= dialled_at_ + kUpstreamSilence) misses_.push_back(request.epoch);
  if (upstream_open_) silent_since_ = std::min(silent_since_, now);
  pass_on_attach(last_channel_, request);
}

void Relay::end_channel_of(wire::ConnectionId agent) {
  const auto found = channel_of_.find(agent);
  if (found == channel_of_.end()) return;
  pass_on(found->second, {});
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
  pass_on(found->second, wire::encode(message));
  const auto* detached = std::get_if<wire::Detached>(&message);
  if (detached != nullptr && detached->epoch == channel.attach.epoch) end_channel_of(agent);
}

// No ward of this server has ranges.
void Relay::on_bulletin(const wire::Bulletin& bulletin) {
  wire::Clearance clearance{bulletin.logged.term};
  for (codec::Decoder decoder(bulletin.notices); !decoder.done();) {
    clearance.seen = decoder.next<wire::NoticeId>();
    decoder.next<uint64_t>();
    for (auto left = decoder.next<uint64_t>(); left > 0; --left) decoder.next<Span>();
  }
  if (clearance.seen) outbox_.send(upstream_, clearance);
}

// A strained leader of release 0.9.0 sends agents here, to be answered. They do better where they were,
// unless they come again since they have no other way.
bool Relay::turns_back_ward(wire::ChannelId id) {
  const auto [agent, attach, waits_since, is_ward] = channels_.at(id);
  if (!attach.gives_up || std::exchange(turned_back_[agent], attach.gives_up) == attach.gives_up)
    return false;
  pass_on(id, wire::encode(wire::Detached{attach.epoch}));
  outbox_.send(agent, wire::Detached{attach.epoch});
  end_channel_of(agent);
  return true;
}

void Relay::from_leader(Instant now, wire::Relayed relayed) {
  silent_since_ = kNever;
  const auto found = channels_.find(relayed.channel);
  if (found == channels_.end()) return;
  Channel& channel = found->second;
  const wire::ConnectionId agent = channel.agent;
  wire::Message message = wire::take_message(relayed);
  if (auto* brought = std::get_if<wire::Brought>(&message); brought != nullptr && channel.is_ward)
    brought->fills.clear();
  if (auto* answers = std::get_if<wire::Answers>(&message)) {
    if (channel.is_ward) answers->fill.reset();
    return hand_down(relayed.channel, std::move(*answers));
  }
  const auto* attached = std::get_if<wire::Attached>(&message);
  if (attached != nullptr || std::holds_alternative<wire::HeartbeatReply>(message))
    channel.waits_since = kNever;
  if (attached != nullptr) upstream_leads_ = true;
  if (attached != nullptr && attached->ward != 0) {
    channel.is_ward = true;
    if (turns_back_ward(relayed.channel)) return;
  }
  const bool is_detached = std::holds_alternative<wire::Detached>(message);
  outbox_.send(now, agent, std::move(message), wire::Patience::none);
  if (!is_detached) return;
  end_channel_of(agent);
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
  if (answers.status == Status::ok && outbox_.backlog(agent) > options_.max_answer_backlog) {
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
  return close_if_silent(now);
}

void Relay::on_close(wire::ConnectionId connection) {
  if (is_upstream(connection)) {
    if (!upstream_leads_) miss_all_tries();
    end_all();
  } else {
    end_channel_of(connection);
    turned_back_.erase(connection);
  }
}

}  // namespace larch::server
