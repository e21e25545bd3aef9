#include "server/relay/relay.h"

namespace larch::server {

void Relay::set_leader(Term term, const std::string& address) {
  if (term == term_ && address == address_) return;
  term_ = term;
  address_ = address;
  if (upstream_) outbox_.close(upstream_);
  end_all();
}

void Relay::end_all() {
  for (const auto& [id, channel] : channels_) {
    outbox_.send(channel.agent, wire::Detached{channel.epoch});
    reader_.end_channel(id);
  }
  channels_.clear();
  channel_of_.clear();
  upstream_ = {};
  upstream_open_ = false;
  upstream_leads_ = false;
}

void Relay::attach(wire::ConnectionId agent, const wire::Attach& request) {
  end_channel_of(agent);
  if (address_.empty()) return outbox_.send(agent, wire::Detached{request.epoch});
  channels_[++last_channel_] = {agent, request.epoch};
  channel_of_[agent] = last_channel_;
  if (!upstream_) upstream_ = outbox_.dial(address_);
  pass_on_attach(last_channel_, request);
}

void Relay::end_channel_of(wire::ConnectionId agent) {
  const auto found = channel_of_.find(agent);
  if (found == channel_of_.end()) return;
  pass_on(found->second, {});
  reader_.end_channel(found->second);
  channels_.erase(found->second);
  channel_of_.erase(found);
}

void Relay::from_agent(Instant now, wire::ConnectionId agent, const wire::Message& message) {
  if (const auto* request = std::get_if<wire::Attach>(&message)) return attach(agent, *request);
  const auto found = channel_of_.find(agent);
  if (found == channel_of_.end()) return;
  const auto* reads = std::get_if<wire::Reads>(&message);
  if (reads != nullptr && reader_.submit(now, found->second, *reads)) return;
  pass_on(found->second, wire::encode(message));
  const auto* detached = std::get_if<wire::Detached>(&message);
  if (detached != nullptr && detached->epoch == channels_.at(found->second).epoch) end_channel_of(agent);
}

void Relay::from_leader(const wire::Relayed& relayed) {
  const auto found = channels_.find(relayed.channel);
  if (found == channels_.end()) return;
  const wire::ConnectionId agent = found->second.agent;
  wire::Message message = wire::decode(relayed.message);
  if (auto* answers = std::get_if<wire::Answers>(&message)) return hand_down(agent, std::move(*answers));
  if (const auto* verdict = std::get_if<wire::Verdict>(&message)) {
    if (auto answers = reader_.on_verdict(*verdict)) hand_down(agent, std::move(*answers));
    return;
  }
  outbox_.send(agent, message);
  if (std::holds_alternative<wire::Attached>(message)) upstream_leads_ = true;
  if (!std::holds_alternative<wire::Detached>(message)) return;
  end_channel_of(agent);
  if (upstream_leads_) return;
  // The leader's name may have led elsewhere when we dialled.
  outbox_.close(upstream_);
  end_all();
}

// The leader can't see this backlog. A fill has been leased by now, so it goes on in any case.
void Relay::hand_down(wire::ConnectionId agent, wire::Answers&& answers) {
  if (answers.status == Status::ok && outbox_.backlog(agent) > options_.max_answer_backlog) {
    answers.status = Status::retry;
    answers.results.clear();
  }
  outbox_.send(agent, std::move(answers));
}

void Relay::on_open(wire::ConnectionId connection) {
  if (!is_upstream(connection)) return;
  upstream_open_ = true;
  for (const auto& [id, channel] : channels_) pass_on_attach(id, wire::Attach{channel.epoch});
}

// The certificate goes with an Attach, since this server may not know yet that it is revoked.
void Relay::pass_on_attach(wire::ChannelId channel, const wire::Attach& request) {
  if (const wire::Peer* agent = outbox_.peer(channels_.at(channel).agent))
    pass_on(channel, wire::encode(request), agent->name);
}

void Relay::pass_on(wire::ChannelId channel, std::string message, std::string certificate) {
  if (upstream_open_)
    outbox_.send_in_batch(upstream_, wire::Relayed{channel, std::move(message), std::move(certificate)});
}

Instant Relay::poll(Instant now) {
  const Instant wake = reader_.poll(now);
  for (const FollowerReader::Outgoing& outgoing : reader_.take_for_leader()) {
    if (channels_.contains(outgoing.channel)) pass_on(outgoing.channel, wire::encode(outgoing.message));
  }
  return wake;
}

void Relay::on_close(wire::ConnectionId connection) {
  if (is_upstream(connection)) {
    end_all();
  } else {
    end_channel_of(connection);
  }
}

}  // namespace larch::server
