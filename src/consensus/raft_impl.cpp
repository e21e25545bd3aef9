#include "consensus/raft_impl.h"

#include <algorithm>

#include "base/check.h"
#include "base/planted.h"

namespace larch::consensus {
namespace {

constexpr size_t kMaxContacts = 4 * kMaxMembers;

}  // namespace

RaftImpl::RaftImpl(ServerId self, const Options& options, const Recovered& disk, uint64_t seed, Instant now)
    : self_(self),
      options_(options),
      random_(seed),
      nonce_{random_() | 1},
      now_(now),
      log_(disk),
      writes_(disk.hard_state, disk.deposits),
      forgotten_votes_end_(now + lengthened_for_drift(options.vote_window)),
      is_removed_(disk.hard_state.is_removed),
      promised_until_(now + options.election_timeout),
      leases_end_(now + lengthened_for_drift(options.lease)),
      is_arbiter_(log_.membership().is_arbiter(self)),
      store_lost_(disk.store_is_lost) {
  LARCH_CHECK(options.lease <= shortened_for_drift(options.election_timeout));
  postpone_standing();
  if (planted(Bug::forget_fence)) writes_.set_promotion({});

  SnapshotPosition store = disk.store;
  if (store_lost_ && store.index < log_.start().index)
    store = {log_.start().index, log_.start().term, log_.membership_at(log_.start().index)};
  const bool store_behind_log = store.index < log_.start().index;
  const bool bad = disk.known_bad || disk.hard_state.known_bad || !disk.hard_state.term || store_behind_log ||
                   (disk.witness && !keeps_promises(disk.witness->promises(), store.index));
  if (bad) trust_ = Trust::known_bad;
  // Always a write, so that the recovered log counts as synced only once the witness covers it.
  writes_.set_state({term(), disk.hard_state.vote, bad});
  if (!disk.known_bad && !store_behind_log && keeps_promises(disk.forcing.disk, store.index))
    writes_.set_forcing(disk.forcing.forcing);
  if (is_heir()) writes_.set_forcing({});  // Another site may have been promoted while this one was off.
  if (disk.witness && !bad) {
    writes_.set_roll(disk.witness->roll);
    writes_.start_witnessing(disk.witness->admission);  // Even if that no longer counts.
    writes_.note_committed(disk.witness->committed);
    become_verified(disk.witness->admission);
    missed_no_promotion_ = true;
  }
  if (planted(Bug::vote_from_old_disk)) become_verified({Term{UINT64_MAX}});
  adopt_store(store);
  // A voter learns it from the next leader, which may have been forced with less. See known_commit.
  // A newcomer whose log has yet to name it may be an arbiter.
  const bool has_seat = own_seat() != nullptr || is_arbiter_ ||
                        (disk.hard_state.known_bad && log_.membership().find_any(self) == nullptr);
  if (const EntryId noted = disk.hard_state.committed;
      noted.index > commit_ && log_.contains(noted) && !has_seat)
    commit_ = noted.index;
  const bool has_requests_beyond = log_.bytes_between(known_commit(), log_.last().index) >
                                   kEntryOverhead * (log_.last().index - known_commit());
  knows_commit_ = !has_seat || !has_requests_beyond || log_.membership().format >= kFormatOfCommittedEpochs ||
                  std::max(disk.hard_state.committed.index, writes_.committed()) >= log_.membership_index();
  is_as_formed_ = is_newborn() && term() == log_.last().term && !disk.hard_state.vote;
}

bool RaftImpl::keeps_promises(const Promises& made, Index store) const {
  const HardState& state = writes_.state();
  const bool has_vote =
      state.term > made.term || (state.term == made.term && (!made.vote || made.vote == state.vote));
  return has_vote && made.deposited <= writes_.deposits().last &&
         (made.last.index <= store || log_.contains(made.last));
}

void RaftImpl::adopt_store(const SnapshotPosition& position) {
  const EntryId id{position.index, position.term};
  if (position.term > term()) enter_term(position.term);
  if (!log_.contains(id)) {
    log_.restart_after(position);
    writes_.restart_after(id);
    if (auto* follower = std::get_if<Follower>(&role_)) follower->accepted = {};
  }
  commit_ = std::max(commit_, position.index);
  delivered_ = position.index;
  replay_ = {};
  heed_promotion(log_.membership().promotion);
  parted_in_ = {};  // The copy may be of the old site.
}

void RaftImpl::on_message(Instant now, Message&& message) {
  now_ = now;
  if (message.to != self_ || message.from == self_ || !message.from) return;
  learn_address(message);
  if (!shares_promotion(message)) return;
  // A request for a vote may have to be ignored, term and all.
  // An empty server's term would hide from our next start that this folder has never voted.
  if (message.term > term() && !std::holds_alternative<VoteRequest>(message.body) &&
      !(is_as_formed_ && message.trust == Trust::known_bad &&
        std::holds_alternative<VoteReply>(message.body)))
    enter_term(message.term);
  heed_roll_of(message);
  if (message.trust == Trust::verified && !admits(message.from, message.admission))
    message.trust = Trust::unverified;
  Contact& contact = contact_of(message.from);
  contact.trust = message.trust;
  contact.heard = now_;
  std::visit([&](const auto& body) { on(message, body); }, message.body);
}

RaftImpl::Contact& RaftImpl::contact_of(ServerId id) {
  if (contacts_.size() >= kMaxContacts && !contacts_.contains(id)) {
    const auto oldest =
        std::ranges::min_element(contacts_, {}, [](const auto& pair) { return pair.second.heard; });
    others_hold_.erase(oldest->first);
    contacts_.erase(oldest);
  }
  return contacts_[id];
}

void RaftImpl::learn_address(const Message& message) {
  if (message.address.empty()) return;
  const auto* request = std::get_if<VoteRequest>(&message.body);
  Contact told{message.address, request != nullptr ? Term{} : message.term,
               request != nullptr ? request->last : EntryId{}};
  Contact& contact = contact_of(message.from);
  // A process that was left behind at an old address must not undo the word of its successor.
  if (told.address != contact.address && knows_better(contact) && !knows_better(told)) return;
  contact.address = std::move(told.address);
  contact.led = told.led;
  contact.last = told.last;
}

bool RaftImpl::knows_better(const Contact& contact) const {
  return (contact.led && contact.led >= term()) || freshness(contact.last) > freshness(log_.last());
}

void RaftImpl::on_written(Instant now, uint64_t sequence) {
  now_ = now;
  writes_.on_written(now, sequence);
  if (auto* leader = std::get_if<Leader>(&role_)) advance_commit(*leader);
  if (auto* candidate = std::get_if<Candidate>(&role_)) count_own_vote(*candidate);
}

Effects RaftImpl::poll(Instant now) {
  now_ = now;
  if (auto* leader = std::get_if<Leader>(&role_)) lead(*leader);
  if (auto* follower = std::get_if<Follower>(&role_)) answer_leader(*follower);
  if (leading() == nullptr) run_election_timer();
  if (own_seat() == nullptr && !is_arbiter_ && knows_commit_) keep_commit();
  writes_.keep_removal(is_removed_);
  if (writes_.has_new_entries()) {
    writes_.keep_commit(log_.id_at(known_commit()));  // It shares their sync.
    knows_commit_ = true;
  }
  LARCH_CHECK(log_.start().index <= delivered_ && delivered_ <= commit_ && commit_ <= log_.last().index);
  if (delivers()) load(replay_, delivered_ + 1, commit_);
  log_.evict(options_.memory_bytes, writes_.synced());
  LARCH_CHECK(writes_.synced() <= log_.last().index && log_.last().term <= term());
  effects_.write = writes_.take(now, log_.last());
  return std::exchange(effects_, {});
}

void RaftImpl::enter_term(Term term, ServerId vote) {
  LARCH_CHECK(term > this->term());  // Or a vote could be forgotten.
  step_down();
  writes_.set_state({term, vote, trust_ == Trust::known_bad});
}

void RaftImpl::step_down() {
  if (leading() != nullptr) postpone_standing();
  role_ = Follower{};
  poll_.reset();
}

Index RaftImpl::synced() const {
  return planted(Bug::ack_before_sync) ? log_.last().index : writes_.synced();
}

bool RaftImpl::disk_stalled() const { return writes_.busy_since() <= now_ - options_.disk_stall; }

ServerId RaftImpl::leader() const {
  if (const auto* follower = std::get_if<Follower>(&role_)) return follower->leader;
  return leading() != nullptr ? self_ : ServerId{};
}

const std::string& RaftImpl::address_of(ServerId id) const {
  static const std::string kUnknown;
  const Member* member = log_.membership().find_any(id);
  const auto contact = contacts_.find(id);
  if (contact != contacts_.end() && (member == nullptr || knows_better(contact->second)))
    return contact->second.address;
  return member != nullptr ? member->address : kUnknown;
}

Message RaftImpl::envelope(ServerId to, decltype(Message::body) body) const {
  const bool request = std::holds_alternative<Append>(body) || std::holds_alternative<VoteRequest>(body);
  return {self_,           to,
          term(),          nonce_,
          trust_,          request ? own_address_ : std::string(),
          std::move(body), writes_.admission(),
          writes_.roll(),  writes_.forcing().term,
          promotion()};
}

void RaftImpl::send(ServerId to, decltype(Message::body) body) {
  effects_.messages.push_back(envelope(to, std::move(body)));
}

// Only during a poll. If the time has not come, asks to be polled then.
bool RaftImpl::due(Instant when) {
  if (when <= now_) return true;
  effects_.wake = std::min(effects_.wake, when);
  return false;
}

Duration RaftImpl::up_to(Duration most) { return Duration(random_() % (most.count() + 1)); }

}  // namespace larch::consensus
