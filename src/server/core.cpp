#include "server/core.h"

#include "base/codec.h"
#include "base/log.h"
#include "server/rights/peer_roles.h"
#include "wire/unpack_ahead.h"

namespace larch::server {
namespace {

// Entries. A store that is further behind could answer few reads.
constexpr uint64_t kMostLagToRead = 3000;
constexpr const char* kImpostor = "this certificate is another server's";
constexpr Duration kComplaintPeriod = 1s;  // Whoever is turned away tends to call again.

template <class... Types>
bool is_one_of(const wire::Message& message) {
  return (std::holds_alternative<Types>(message) || ...);
}

bool agents_may_send(const wire::Message& message) {
  return is_one_of<wire::Request, wire::Reads, wire::Ping, wire::Open, wire::Cancel, wire::Attach,
                   wire::Detached, wire::Heartbeat, wire::Recalled, wire::Release, wire::TurnReport,
                   wire::Watch, wire::KeepTurn, wire::Escrowed>(message);
}

}  // namespace

Core::Core(consensus::Raft& raft, wire::Transport& transport, Host& host, const Options& options,
           const Resumed& resumed)
    : raft_(raft),
      transport_(transport, options.packet_budget),
      host_(host),
      options_(options),
      peers_(transport_, raft, options_, [&host](std::string_view bytes) { return host.seal(bytes); }),
      gatekeeper_(raft, transport_, host, peers_, resumed.standing),
      writes_(options.write_window, resumed.place),
      relay_(transport_, options_),
      admin_(raft, transport_, host, sessions_, gatekeeper_, scribe_, site_watch_, upgrades_,
             [this](Instant now) { return health(now); }),
      publisher_({raft, peers_, meter_, transport_, host, sessions_, writes_, options_, counters_}, resumed),
      applied_(resumed.position.index) {
  raft.set_recovery(recovery_of_deposits(options_.cache_grace));
  sessions_.reset(resumed.sessions);
  format_ = resumed.format;
}

void Core::on_open(Instant now, wire::ConnectionId connection, wire::Role peer) {
  if (!gatekeeper_.on_open(connection)) return turn_away_revoked(now, connection);
  if (peer == wire::Role::server) {
    if (const auto mistake = peers_.on_open(connection)) return turn_away(now, connection, *mistake);
    relay_.on_open(connection);
    return;
  }
  guests_[connection] = peer;
  if (peer == wire::Role::agent) directory_.add(connection);
}

void Core::on_close(Instant now, wire::ConnectionId connection, const std::string& reason) {
  guests_.erase(connection);
  gatekeeper_.on_close(connection);
  scribe_.on_close(connection);
  upgrades_.on_close(connection);
  admin_.board().on_close(connection);
  directory_.remove(connection);
  peers_.on_close(now, connection, reason);
  relay_.on_close(connection);
  publisher_.on_close(connection);
  host_.abandon_admin(connection);
  if (leader_) leader_->on_connection_closed(now, connection);
}

void Core::turn_away(Instant now, wire::ConnectionId connection, const std::string& reason) {
  if (now >= next_complaint_) {
    log::warning("closing a connection: {}", reason);
    next_complaint_ = now + kComplaintPeriod;
  }
  transport_.send(connection, wire::Goodbye{reason});
  transport_.close(connection);
  on_close(now, connection, reason);
}

void Core::turn_away_revoked(Instant now, wire::ConnectionId connection) {
  const std::string name = gatekeeper_.certificate_of(connection);
  turn_away(now, connection,
            "the certificate " + name + (gatekeeper_.is_revoked(name) ? " is revoked" : " has new rights"));
}

void Core::expel(Instant now, const std::vector<Path>& revoked_paths) {
  for (const Path revoked : revoked_paths) {
    if (!revoked.channel) {
      turn_away_revoked(now, revoked.connection);
    } else if (leader_) {
      leader_->on_path_closed(now, revoked);
    }
  }
}

void Core::on_message(Instant now, wire::ConnectionId connection, wire::Message&& message) {
  if (std::holds_alternative<wire::Goodbye>(message)) return;
  try {
    const auto guest = guests_.find(connection);
    dispatch(now, connection, guest == guests_.end() ? wire::Role::server : guest->second,
             std::move(message));
  } catch (const codec::Malformed& error) {
    turn_away(now, connection, std::string("malformed message: ") + error.what());
  }
}

void Core::dispatch(Instant now, wire::ConnectionId connection, wire::Role peer, wire::Message&& message) {
  if (auto* introduction = std::get_if<wire::Introduction>(&message))
    return upgrades_.on_introduction(connection, peer, std::move(*introduction));
  if (auto* probe = std::get_if<wire::Probe>(&message))
    return answer_probe(now, connection, peer, std::move(*probe));
  if (auto* echo = std::get_if<wire::Echo>(&message); echo != nullptr && peer == wire::Role::server) {
    const ServerId from = gatekeeper_.server_of(connection);
    if (peers_.leads_to(connection, from)) meter_.on_echo(now, from, std::move(*echo));
    return;
  }
  if (auto* timings = std::get_if<wire::Timings>(&message); timings != nullptr && peer == wire::Role::agent)
    return leader_ ? lead_watch_.on_timings(now, std::move(*timings))
                   : relay_.from_agent(now, connection, std::move(message));
  if (peer == wire::Role::agent && Publisher::is_for(message)) {
    warden_.screen(now, {connection}, message, leader_.get());
    return publisher_.from_agent(now, connection, gatekeeper_.rights_of({connection}), std::move(message));
  }
  // Not in what is only relayed, since a follower may lag, and an arbiter applies no format at all.
  const bool may_be_logged = peer == wire::Role::agent && (leader_ || is_one_of<wire::Deposit>(message));
  if (may_be_logged && !upgrades_.fit(format_, message)) return;
  auto* call = std::get_if<wire::AdminCall>(&message);
  if (peer == wire::Role::agent && agents_may_send(message)) {
    warden_.screen(now, {connection}, message, leader_.get());
    if (leader_) {
      if (const auto* attach = std::get_if<wire::Attach>(&message)) on_attach(now, attach->epoch);
      leader_->on_message(now, {connection}, std::move(message));
    } else {
      relay_.from_agent(now, connection, std::move(message));
    }
  } else if (peer == wire::Role::agent && is_one_of<wire::Deposit>(message)) {
    if (!warden_.admits({connection}, std::get<wire::Deposit>(message))) return;
    keeper_.on_deposit(connection, std::get<wire::Deposit>(std::move(message)),
                       gatekeeper_.standing().rights_changes);
  } else if (peer == wire::Role::agent && is_one_of<wire::WantChanges>(message)) {
    const auto& wish = std::get<wire::WantChanges>(message);
    if (!gatekeeper_.knows_agents_rights(now))
      return transport_.send(connection,
                             refusal_of(wish, Status::retry, "it has no leader, or has not yet caught up"));
    if (const std::optional<Result> denied = warden_.denial_of(now, {connection}, wish.roots, leader_.get()))
      return transport_.send(connection, refusal_of(wish, Status::denied, denied->value.value_or("")));
    if (!wish.after.empty()) bulk_reads_.on_feed({connection}, wish.roots);
    serve_changes(connection, wish);
  } else if (peer == wire::Role::agent && is_one_of<wire::Usage>(message)) {
    admin_.board().post(now, connection, gatekeeper_.certificate_of(connection),
                        std::get<wire::Usage>(message));
  } else if (peer == wire::Role::agent && is_one_of<wire::Alive>(message)) {
    transport_.send(connection, message);
  } else if (const auto role = gatekeeper_.role_of(gatekeeper_.server_of(connection));
             peer == wire::Role::server && !may_send(role, message)) {
    const std::string why = gatekeeper_.certificate_of(connection) +
                            (role ? " has a role that does not permit that" : " is not a member");
    if (role && call != nullptr)
      transport_.send(connection, wire::AdminReply{call->tag, Status::denied, why});
    turn_away(now, connection, why);
  } else if (peer == wire::Role::server &&
             is_one_of<wire::RaftFrame, wire::Relayed, wire::Bulletin, wire::PeerHello, wire::Unreachable,
                       wire::WantHorizon, wire::Horizon, wire::LeaseHolders>(message)) {
    from_server(now, connection, std::move(message));
  } else if (call != nullptr &&
             (peer == wire::Role::server || (peer == wire::Role::admin && call->verb != "record"))) {
    admin_.on_call(now, connection, std::move(*call), leader_.get());
    follow_raft(now);
  } else {
    turn_away(now, connection, "the role in this certificate does not permit that");
  }
}

void Core::serve_changes(wire::ConnectionId connection, const wire::WantChanges& wish) {
  if (!is_fit_to_read())
    return transport_.send(connection, refusal_of(wish, Status::retry, "it has not yet caught up"));
  host_.read_changes(connection, wish);
}

void Core::from_server(Instant now, wire::ConnectionId connection, wire::Message&& message) {
  if (const auto* frame = std::get_if<wire::RaftFrame>(&message)) {
    on_raft_frame(now, connection, *frame);
  } else if (auto* relayed = std::get_if<wire::Relayed>(&message)) {
    on_relayed(now, connection, *relayed);
  } else if (const auto* bulletin = std::get_if<wire::Bulletin>(&message)) {
    if (relay_.is_upstream(connection)) relay_.on_bulletin(*bulletin);
  } else if (const auto* question = std::get_if<wire::WantHorizon>(&message)) {
    publisher_.horizons().on_question(now, connection, gatekeeper_.server_of(connection), *question);
  } else if (const auto* horizon = std::get_if<wire::Horizon>(&message)) {
    publisher_.horizons().on_answer(*horizon);
  } else if (auto* holders = std::get_if<wire::LeaseHolders>(&message)) {
    if (holders->term == raft_.term() && peers_.leads_to(connection, raft_.leader()))
      inherited_.on_list(std::move(*holders));
  } else if (const auto* complaint = std::get_if<wire::Unreachable>(&message)) {
    on_unreachable(now, connection, *complaint);
  } else if (const auto& hello = std::get<wire::PeerHello>(message);
             hello.from == gatekeeper_.server_of(connection)) {
    peers_.on_hello(now, connection, hello);
    gatekeeper_.on_hello(hello);
    expel(now, gatekeeper_.heed(hello.from));
    if (hello.dismissal.empty()) return;
    const auto parting = raft_.on_dismissal(hello.from, codec::decode<consensus::Dismissal>(hello.dismissal));
    if (parting) host_.give_up(*parting);
    follow_raft(now);
  } else {
    turn_away(now, connection, kImpostor);
  }
}

void Core::on_raft_frame(Instant now, wire::ConnectionId connection, const wire::RaftFrame& frame) {
  auto message = codec::decode<consensus::Message>(frame.message);
  const ServerId from = message.from;
  const ServerId sender = gatekeeper_.server_of(connection);
  if (frame.is_detour && raft_.membership().is_arbiter(raft_.self()) && message.to != raft_.self()) {
    if (from == sender && peers_.leads_to(connection, from) && gatekeeper_.is_member(message.to))
      peers_.send(message.to, frame);
    return;
  }
  if (message.to != raft_.self()) return turn_away(now, connection, "that server is not at this address");
  if (frame.is_detour && !(raft_.membership().is_arbiter(sender) && gatekeeper_.is_sealed_by(from, frame)))
    return;
  if (from != sender && !frame.is_detour) return turn_away(now, connection, kImpostor);
  if (!gatekeeper_.hears_raft_from(now, message) || !gatekeeper_.shares_origin(now, from, frame.origin))
    return;
  if (!peers_.leads_to(connection, sender)) return raft_.on_unproven(message);
  peers_.heard_from(now, from, frame);
  if (!upgrades_.admits(now, frame, message)) return;
  if (frame.clock) clocks_.on_reading(from, *frame.clock);
  // A voter can't hear the leader. Any other follower would find out why by relaying.
  if (raft_.is_arbiter() && raft_.leader() && !raft_.is_leader()) {
    const auto* request = std::get_if<consensus::VoteRequest>(&message.body);
    if (request != nullptr && request->ballot == consensus::Ballot::poll) peers_.doubt(now, raft_.leader());
  }
  if (const auto* append = std::get_if<consensus::Append>(&message.body))
    inherited_.on_append(message.term, frame.holders, append->previous.index + append->entries.size());
  const bool had_no_log = !raft_.last_index();
  raft_.on_message(now, std::move(message));
  if (had_no_log && raft_.last_index()) gatekeeper_.on_log_begun(frame.origin);
  expel(now, gatekeeper_.heed(from));
  follow_raft(now);
}

void Core::on_relayed(Instant now, wire::ConnectionId connection, wire::Relayed& relayed) {
  if (relay_.is_upstream(connection)) return relay_.from_leader(now, std::move(relayed));
  const Path path{connection, relayed.channel};
  if (!path.channel) throw codec::Malformed("a relayed message without a channel");
  if (relayed.message.empty()) {
    gatekeeper_.on_channel_closed(path);
    if (leader_) leader_->on_path_closed(now, path);
    return;
  }
  wire::Message message = wire::take_message(relayed);
  if (auto* timings = std::get_if<wire::Timings>(&message))
    return lead_watch_.on_timings(now, std::move(*timings));
  if (!upgrades_.fit(format_, message)) return;
  const auto* attach = std::get_if<wire::Attach>(&message);
  if (leader_ &&
      (attach == nullptr || gatekeeper_.on_channel_opened(path, relayed.certificate, relayed.rights))) {
    warden_.screen(now, path, message, leader_.get());
    if (attach != nullptr) on_attach(now, attach->epoch);
    leader_->on_message(now, path, std::move(message));
  } else if (attach != nullptr) {
    send(transport_, now, path, wire::Detached{attach->epoch});
  }
}

void Core::on_attach(Instant now, wire::Epoch epoch) {
  reach_watch_.on_reached(now, epoch);
  inherited_.on_attach(epoch);
}

void Core::on_unreachable(Instant now, wire::ConnectionId connection, const wire::Unreachable& complaint) {
  const ServerId from = gatekeeper_.server_of(connection);
  if (!leader_ || complaint.term != leader_->term() || !peers_.leads_to(connection, from)) return;
  // A replica's bad link must not cost the voters a handover.
  if (const consensus::Member* member = raft_.membership().find(from); member && !member->is_elector())
    return;
  const std::optional<ServerId> successor = reach_watch_.on_complaint(now, from, complaint.attachments);
  if (!successor) return;
  log::warning("server {} can't reach this process at {}: handing over. Check that address, and the firewall",
               from.value, raft_.address_of(raft_.self()));
  const bool can_lead = raft_.membership().is_voter(*successor) && !raft_.membership().is_arbiter(*successor);
  transfer_leadership(now, can_lead ? *successor : ServerId{});
}

void Core::on_written(Instant now, uint64_t sequence) {
  raft_.on_written(now, sequence);
  meter_.on_written(now, sequence);
  keeper_.on_written();
}

void Core::on_applied(Instant now, Applied&& applied) {
  applied_ = applied.index;
  raft_.set_applied(applied_);
  applying_bytes_ -= applied.bytes;
  if (leader_ && leader_->ready()) counters_.expiries += applied.outcome.counts.expiries - counts_.expiries;
  counts_ = applied.outcome.counts;
  format_ = applied.outcome.format;
  sessions_.update(applied.outcome);
  writes_.on_applied(applied.outcome.writes, applied.place);
  keeper_.on_applied(applied.outcome);
  expel(now, gatekeeper_.update(applied.outcome.standing));
  if (leader_) leader_->on_written(applied.outcome.writes);
  publisher_.on_applied(applied);
  raft_.on_store_durable(applied.durable, gatekeeper_.standing().laggard().through);
  follow_raft(now);
  if (leader_) leader_->on_applied(now, std::move(applied));
}

void Core::on_preview(Preview&& preview) {
  if (leader_ && leader_->term() == preview.term) leader_->on_preview(std::move(preview));
}

void Core::on_scouted(Instant now, Scouting&& scouting) {
  if (leader_ && leader_->term() == scouting.term) leader_->on_scouted(now, std::move(scouting));
}

void Core::on_read(ReadJobPtr job) {
  bulk_reads_.on_read(*job);
  if (job->of_publisher != 0) return publisher_.on_read(std::move(job));
  if (leader_) leader_->on_read(std::move(job));
}

void Core::on_snapshot_installed(Instant now, const Resumed& resumed) {
  ++counters_.snapshots;
  on_caught_up(now, resumed);
}

void Core::on_caught_up(Instant now, const Resumed& resumed) {
  LARCH_CHECK(applying_bytes_ == 0);
  applied_ = resumed.position.index;
  format_ = resumed.format;
  sessions_.reset(resumed.sessions);
  writes_ = {options_.write_window, resumed.place};
  publisher_.on_resumed(resumed);
  expel(now, gatekeeper_.update(resumed.standing));
  raft_.set_applied(applied_);
  raft_.on_snapshot_installed(resumed.position);
  follow_raft(now);
}

void Core::transfer_leadership(Instant now, ServerId target) {
  if (leader_) leader_->transfer_leadership(now, target);
}

// Called whenever Raft may have changed its role, so that a LeaderTerm never acts outside its term.
void Core::follow_raft(Instant now) {
  if (leader_ && (!raft_.is_leader() || raft_.term() != leader_->term())) {
    log::info("no longer the leader of term {}. {}", leader_->term().value, raft_.report(now).advice);
    publish_directory(now);
    leader_->detach_all();
    publisher_.set_lead(nullptr, nullptr);
    host_.discard(std::move(leader_));  // It may hold a million ranges.
  }
  if (!leader_ && raft_.is_leader() && !raft_.is_arbiter()) {
    log::info("leading term {}", raft_.term().value);
    ++counters_.terms_led;
    next_try_to_give_way_ = now;
    reach_watch_ = {};
    inherited_.on_elected(raft_.term(), raft_.term_start() - 1);
    leader_ = std::make_unique<LeaderTerm>(LeaderTerm::Parts{raft_, transport_, host_, sessions_, writes_,
                                                             options_, counters_, clocks_, publisher_},
                                           format_, now);
    publisher_.set_lead(&leader_->history(), &leader_->answer_window());
  }
  publish_directory(now);
}

void Core::publish_directory(Instant now) {
  if (!directory_.update(now)) return;
  const bool follows = raft_.serving_leader() && !raft_.is_leader();
  relay_.set_leader(raft_.term(), follows ? raft_.address_of(raft_.leader()) : "");
}

void Core::feed_applier(Instant now) {
  if (applying_bytes_ < options_.apply_batch_bytes) {
    std::vector<consensus::Entry> entries =
        raft_.take_committed(options_.apply_batch_bytes - applying_bytes_);
    for (const consensus::Entry& entry : entries) applying_bytes_ += weight_of(entry);
    if (!entries.empty()) {
      if (entries.back().index == raft_.commit_index() && entries.back().term == raft_.term())
        clocks_.on_committed(entries.back());
      host_.apply(std::move(entries));
    }
  }
  give_way_if_damaged(now);
}

// Nobody can copy this store, and this server copies only a leader's.
void Core::give_way_if_damaged(Instant now) {
  if (!leader_ || raft_.store_health() == consensus::StoreHealth::sound || now < next_try_to_give_way_)
    return;
  const auto ready = raft_.readiest_successor(consensus::StoreHealth::sound);
  if (!ready || ready->applied + kMostLagToRead < applied_) return;
  log::warning("this server's store is damaged: handing over to server {}", ready->id.value);
  next_try_to_give_way_ = now + options_.longest_transfer;
  transfer_leadership(now, ready->id);
}

// It may else have a history that the cluster has left, or keep a reader far behind.
bool Core::is_fit_to_read() const {
  return raft_.verified() && !raft_.is_arbiter() &&
         (leader_ || applied_ + kMostLagToRead >= raft_.commit_index());
}

void Core::answer_probe(Instant now, wire::ConnectionId connection, wire::Role peer, wire::Probe&& probe) {
  wire::Echo echo = peer == wire::Role::server ? meter_.own() : wire::Echo{};
  echo.sent = probe.sent;
  echo.agents = directory_.agents();
  if (peer == wire::Role::server) {
    echo.padding = std::move(probe.padding);
    if (is_fit_to_read()) echo.strain_percent = static_cast<uint32_t>(100 * transport_.strain());
    echo.as_leader = lead_watch_.as_leader(now);
  }
  transport_.send(connection, echo);
}

void Core::watch_lead(Instant now) {
  commit_times_.note(now, raft_.commit_index());
  if (now < meter_.next_round()) return;
  const Duration store_lag = std::max(commit_times_.lag_of(now, applied_), host_.wait_for_disk(now));
  meter_.measure(now, raft_.is_arbiter() ? Duration{} : store_lag, host_.time_computed());
  for (const consensus::Member& member : raft_.membership().members) {
    if (leader_) leader_->note_starvation(member.id, meter_.keeps_stalling(now, member.id));
  }
  const auto verdict = lead_watch_.judge(now, transport_.strain(), leader_ ? leader_->load().agents : 0);
  if (!verdict || !leader_) return;
  log::warning("{} Handing over", verdict->advice());
  ++counters_.leads_given_up;
  transfer_leadership(now, verdict->heir);
}

// Before the turn's entries leave.
void Core::tell_lease_holders(Instant now) {
  const std::optional<wire::LeaseHolders> list = leader_ ? leader_->holders_to_tell(now) : std::nullopt;
  peers_.set_holders_version(leader_ ? leader_->holders_version() : 0);
  if (!list) return;
  for (const consensus::Member& member : raft_.membership().members) {
    if (member.id != raft_.self() && member.voter && member.has_store()) peers_.send(member.id, *list);
  }
}

void Core::watch_sites(Instant now) {
  const std::optional<ServerId> heir = site_watch_.poll(now, raft_, applied_);
  if (!heir || lead_watch_.outdoes(now, *heir)) return;
  log::info("handing over to server {}, a voter at the preferred site", heir->value);
  transfer_leadership(now, *heir);
}

Instant Core::carry_out(Instant now, consensus::Effects effects) {
  if (effects.parting) {
    host_.give_up(*effects.parting);
    return kNever;
  }
  if (effects.contradicted && effects.by_twin) {
    host_.stop(fmt::format(
        "server {} leads with another entry {} than this server has, in the same term, so the "
        "cluster may have lost acknowledged writes, as when a server was put back to a snapshot. "
        "Keep a copy of this data folder, and see \"A server that contradicts the leader\" in the "
        "runbook",
        raft_.leader().value, effects.contradicted->value));
    return kNever;
  }
  if (effects.contradicted && effects.by_forcing) {
    host_.stop(fmt::format(
        "an election was forced after this server's last entry, {}, and server {} no longer has the log to "
        "compare with, so the cluster may have lost acknowledged writes that this server holds. Keep a copy "
        "of its data folder, and see \"A server that contradicts the leader\" in the runbook",
        effects.contradicted->value, raft_.leader().value));
    return kNever;
  }
  if (effects.contradicted) {
    host_.stop(
        fmt::format("server {} leads without entry {}, which was committed, so the cluster has lost "
                    "acknowledged writes that "
                    "this server holds. Keep a copy of its data folder, and see \"A server that contradicts "
                    "the leader\" in "
                    "the runbook",
                    raft_.leader().value, effects.contradicted->value));
    return kNever;
  }
  if (effects.write && effects.write->roster) effects.write->roster->origin = gatekeeper_.origin();
  if (effects.write) meter_.on_write(now, effects.write->sequence);
  if (effects.write) host_.write_log(std::move(*effects.write));
  peers_.set_folder_format(host_.folder_format());
  for (const consensus::Message& message : effects.messages)
    peers_.send(now, message, gatekeeper_.origin(), clocks_.reading_for(message.to));
  for (const consensus::Load& load : effects.loads) host_.load_entries(load);
  if (effects.fetch) host_.fetch_snapshot(*effects.fetch);
  return effects.wake;
}

Instant Core::poll(Instant now) {
  if (const uint64_t changes = gatekeeper_.standing().rights_changes;
      std::exchange(rights_changes_, changes) != changes)
    raft_.require_of_keepers(applied_);
  follow_raft(now);
  feed_applier(now);
  bulk_reads_.poll(now, leader_.get());
  Instant wake = scribe_.poll(now, leader_.get());
  if (leader_ && inherited_.take_all_gone()) {
    ++counters_.quick_starts;
    raft_.end_wait_for_leases(now);
    leader_->end_wait_for_leases(now);
  }
  wake = std::min(wake, publisher_.poll(now, is_fit_to_read()));
  if (leader_) wake = std::min(wake, leader_->poll(now));
  tell_lease_holders(now);
  if (raft_.wants_password()) raft_.add_password(host_.draw_secret());
  watch_lead(now);
  watch_sites(now);
  const Index committed = raft_.commit_index();
  const bool could_propose = raft_.can_propose();
  const LeaderTerm* const led_by = leader_.get();
  wake = std::min(wake, carry_out(now, raft_.poll(now)));
  follow_raft(now);
  if (std::vector<wire::Epoch> misses = relay_.take_misses(); !misses.empty())
    peers_.send(raft_.leader(), wire::Unreachable{raft_.term(), std::move(misses)});
  if (leader_ && leader_->ready()) {
    const std::vector<state::SetRights> lost = gatekeeper_.take_lost_limits();
    for (const state::SetRights& limit : lost) leader_->order(now, {{}, state::Note{limit}});
    if (!lost.empty()) wake = now;
    expel(now, gatekeeper_.proclaim_rights(lost));
  }
  gatekeeper_.poll(now);
  wake = std::min(wake, admin_.poll(now, leader_.get()));
  if (raft_.commit_index() != committed || leader_.get() != led_by || raft_.can_propose() != could_propose)
    wake = now;
  wake = std::min({wake, meter_.next_round(), peers_.poll(now), relay_.poll(now), directory_.poll(now),
                   transport_.poll(now)});
  meter_.on_polled(now, wake);
  return wake;
}

Health Core::health(Instant now) const {
  Health health{raft_.self(), raft_.report(now), applied_,
                counters_,    counts_,           leader_ ? leader_->load() : LeaderTerm::Load{},
                format_};
  if (const auto& outdone = lead_watch_.outdone(); outdone && leader_) {
    if (health.raft.advice.empty()) health.raft.advice = outdone->advice();
    for (consensus::Report::Peer& peer : health.raft.members) peer.sound &= peer.member.id != raft_.self();
  }
  if (const std::string foreign = gatekeeper_.advice(now); !foreign.empty()) health.raft.advice = foreign;
  if (const std::string too_old = upgrades_.advice(now); !too_old.empty()) health.raft.advice = too_old;
  const state::Standing& standing = gatekeeper_.standing();
  health.load.ranges += publisher_.ranges();
  health.load.subscribers = publisher_.subscribers();
  health.is_arbiter = raft_.is_arbiter();
  for (const consensus::Report::Peer& peer : health.raft.members) {
    if (raft_.is_leader() && peer.member.role == consensus::Role::replica && !peer.member.is_new)
      health.replica_lag = std::max(health.replica_lag, commit_times_.lag_of(now, peer.match));
  }
  health.reminder = host_.reminder();
  health.finished_promotion =
      host_.has_listed(raft_.promotion()) ? raft_.promotion() : raft_.membership().promotion;
  health.unreached = peers_.unreached();
  health.archives = standing.archives.size();
  health.backed_up = standing.backed_up;
  health.expiry = admin_.board().nearest_expiry(now);
  if (options_.certificate_ends) {
    const usage::Expiry own{options_.certificate_ends(), fmt::format("server-{}", raft_.self().value)};
    health.expiry = std::min(health.expiry, own);
  }
  health.certificates_with_rights = standing.rights->size();
  if (health.archives > 0 && options_.wall_clock != nullptr)
    health.archive_age = std::max<Duration>(options_.wall_clock() - standing.laggard().time, 0s);
  return health;
}

}  // namespace larch::server
