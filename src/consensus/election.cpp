#include <algorithm>

#include "base/check.h"
#include "consensus/raft_impl.h"

namespace larch::consensus {
namespace {

constexpr unsigned kMaxDoublings = 8;

}  // namespace

// A server without a sound store, or away from the preferred site, lets the others try first. But its log may
// be the only one that can win.
void RaftImpl::postpone_standing() {
  stand_at_ = now_ + options_.election_timeout + up_to(options_.election_jitter);
  const Member* own = log_.membership().find(self_);
  if (has_damaged_store() || is_arbiter_) {
    stand_at_ += options_.election_timeout;
  } else if (own != nullptr && own->site != log_.membership().preferred_site) {
    stand_at_ += options_.election_jitter;
  }
}

// The jitter is there for a leader that is only late. Of two that poll at once, one gives way.
void RaftImpl::on_hung_up(ServerId id) {
  const Member* own = log_.membership().find(self_);
  if (id == leader() && own != nullptr && own->site == log_.membership().preferred_site &&
      !has_damaged_store() && !is_arbiter_)
    stand_at_ = std::min(stand_at_, promised_until_ + options_.election_retry / 8);
}

// A learner, or a server whose removal may not be committed, can have the only log that all would vote for.
const Member* RaftImpl::own_seat() const {
  if (is_fenced()) return is_heir() ? log_.membership().find(self_) : nullptr;
  const auto seat_in = [this](const Membership& membership) {
    const Member* own = membership.find_any(self_);
    return own != nullptr && own->is_elector() ? own : nullptr;
  };
  const Member* own = seat_in(log_.membership());
  const Index changed = log_.membership_index();
  return own != nullptr || changed <= commit_ ? own : seat_in(log_.membership_at(changed - 1));
}

bool RaftImpl::may_stand() const {
  return own_seat() != nullptr && (fetch_ == Fetch::none || has_damaged_store()) && !disk_stalled() &&
         writes_.state_synced() && (verified() || now_ >= forgotten_votes_end_) &&
         (!is_fenced() || now_ >= promote_at_);
}

void RaftImpl::run_election_timer() {
  if (!due(std::max(stand_at_, promised_until_))) return;
  stand_at_ = now_ + options_.election_retry + up_to(options_.election_retry);
  due(stand_at_);
  if (auto* follower = std::get_if<Follower>(&role_)) follower->leader = {};
  if (may_stand() && now_ >= gave_way_at_ + options_.lease_patience) start_poll();
}

void RaftImpl::start_poll() {
  poll_.emplace().add(own_vote());
  polls_since_ = std::min(polls_since_, now_);
  request_votes(Ballot::poll, term() + 1);
}

// A member without a vote may know better than all who have one, and be further away.
bool RaftImpl::has_heard_everyone_out() const {
  return polls_since_ <= now_ - options_.vote_window ||
         std::ranges::all_of(log_.membership().members, [this](const Member& member) {
           return (member.is_elector() && !log_.membership().may_elect_without(member)) ||
                  others_hold_.contains(member.id);
         });
}

// The founders may have been formed again, beside a replica that has the data.
ServerId RaftImpl::silent_founder() const {
  if (log_.last().index > Index{1} || is_fenced()) return {};
  for (const Member& member : log_.membership().members) {
    if (!member.is_elector() && !others_hold_.contains(member.id)) return member.id;
  }
  return {};
}

// There is a leader.
void RaftImpl::end_polling() {
  poll_.reset();
  polls_since_ = kNever;
  others_hold_.clear();
  others_commit_ = {};
  failed_elections_ = 0;
  is_removed_ = false;
}

void RaftImpl::start_election(Ballot ballot, bool admits_anew) {
  LARCH_CHECK(leading() == nullptr && own_seat() != nullptr && writes_.state_synced());
  Tally polled = poll_.value_or(Tally{});
  is_as_formed_ = false;
  enter_term(std::max(term() + 1, admits_anew ? writes_.forcing().term : Term{}), self_);
  // The rolls may all be lost, and with them the word on some process that still runs.
  if (admits_anew) raise_roll({.everyone = {term()}});
  role_ = Candidate{.closes = now_ + options_.vote_window,
                    .polled = std::move(polled),
                    .admits_anew = admits_anew,
                    .leases_ended = std::min(leases_end_, now_),
                    .deposits = {{self_, deposits_for(ballot, log_.last())}}};
  request_votes(ballot, term());
}

void RaftImpl::request_votes(Ballot ballot, Term term) {
  own_address_ = own_seat()->address;
  for (const Member& member : log_.membership().everyone()) {
    const bool is_asked = is_fenced() ? std::ranges::count(writes_.forcing().present, member.id) > 0
                                      : member.is_elector() || ballot == Ballot::poll;
    if (is_asked && member.id != self_) send(member.id, VoteRequest{ballot, term, log_.last()});
  }
}

void RaftImpl::count_own_vote(Candidate& candidate) {
  if (candidate.own_vote_synced || !writes_.state_synced()) return;
  candidate.own_vote_synced = true;
  candidate.tally.add(own_vote());
  // Counted from here, because the voters' disks are probably as slow as ours.
  const Duration patience =
      std::min<Duration>(options_.election_retry * (1U << std::min(failed_elections_++, kMaxDoublings)),
                         options_.vote_window / 2);
  stand_at_ = now_ + patience + up_to(patience);
  conclude(candidate);
}

void RaftImpl::conclude(const Candidate& candidate) {
  if (!candidate.own_vote_synced) return;
  if (candidate.admits_anew ? may_admit_anew(candidate.tally) : has_trusted_quorum(candidate.tally))
    become_leader(candidate);
}

void RaftImpl::on(const Message& message, const VoteRequest& request) {
  const bool bound = request.ballot != Ballot::transfer && (leading() != nullptr || now_ < promised_until_);
  if (!bound && request.ballot != Ballot::poll && request.term > term()) enter_term(request.term);
  heed_roll_of(message);
  note_log_of(message.from, request.last);

  const bool behind = freshness(request.last) < freshness(log_.last());
  const bool willing = !bound && !behind && (verified() || now_ >= forgotten_votes_end_);
  VoteReply reply{request.ballot, request.term, message.nonce};
  reply.holds = own_seat() != nullptr ? log_.last() : log_.id_at(commit_);
  reply.committed = log_.id_at(known_commit());

  if (request.ballot == Ballot::poll) {
    reply.granted = willing && request.term > term() && writes_.state_synced();
    if (auto* follower = std::get_if<Follower>(&role_);
        follower != nullptr && message.trust == Trust::verified)
      follower->poller = message.from;
    // Of two that poll at once, one gives way, or they would split the vote.
    if (reply.granted && (request.last != log_.last() || message.from < self_)) poll_.reset();
    // The leader is gone and the first to notice can't win, so there is no point in waiting.
    if (!bound && behind && leader()) stand_at_ = now_;
  } else if (auto* follower = std::get_if<Follower>(&role_);
             follower != nullptr && willing && request.term == term() && !writes_.state().vote) {
    // Never granted twice, even to the same server: it may have forgotten that it led this term.
    reply.granted = true;
    is_as_formed_ = false;
    writes_.set_state({term(), message.from, trust_ == Trust::known_bad});
    note_heir(message.from, message.forced);
    reply.since_leases = shortened_for_drift(std::max(now_ - leases_end_, Duration{}));
    reply.deposits = deposits_for(request.ballot, request.last);
    follower->vote = envelope(message.from, std::move(reply));
    poll_.reset();
    postpone_standing();
    return;
  }
  send(message.from, reply);
}

void RaftImpl::on(const Message& message, const VoteReply& reply) {
  if (reply.candidate != nonce_ || log_.membership().find_any(message.from) == nullptr) return;
  note_log_of(message.from, reply.holds);
  if (log_.contains(reply.committed) && reply.committed.index > others_commit_.index)
    others_commit_ = reply.committed;
  if (!reply.granted) return;
  const Tally::Vote vote{message.from, message.nonce, message.trust, message.admission, message.forced};
  if (reply.ballot == Ballot::poll) {
    if (!poll_ || reply.term != term() + 1) return;
    poll_->add(vote);
    const bool trusted = has_trusted_quorum(*poll_);
    // A replica may know of a later commit, so a forced election that would cut the log hears it out too.
    const bool may_hurry = writes_.forcing().term && (is_fenced() || !must_begin_at_commit(*poll_));
    const bool anew = may_admit_anew(*poll_) && (may_hurry || has_heard_everyone_out());
    if ((trusted || anew) && may_stand() && !silent_founder()) start_election(Ballot::election, !trusted);
  } else if (auto* candidate = std::get_if<Candidate>(&role_); candidate != nullptr && reply.term == term()) {
    // A slow disk makes any vote late. Only a start that is younger than the election may have forgotten it.
    const bool was_polled =
        std::ranges::count(candidate->polled.votes(), vote.nonce, &Tally::Vote::nonce) > 0;
    if (now_ >= candidate->closes && vote.trust != Trust::verified && !was_polled) return;
    candidate->tally.add(vote);
    candidate->leases_ended = std::max(candidate->leases_ended, now_ - reply.since_leases);
    candidate->deposits[message.from] = reply.deposits;
    conclude(*candidate);
  }
}

void RaftImpl::on(const Message& message, const TakeOver& /*request*/) {
  if (message.term == term() && message.from == leader() && verified() && may_stand()) {
    start_election(Ballot::transfer);
  }
}

}  // namespace larch::consensus
