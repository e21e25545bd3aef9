#include "client/transaction/block_instant.h"

#include <utility>

#include "base/planted.h"
#include "tree/transaction/guesses.h"

namespace larch::client {

Result BlockInstant::torn() {
  return Result::failure(Status::conflict, "what the transaction read has changed");
}

void BlockInstant::begin_try() {
  instant_.end_try();
  instant_.note(session_.newest_vintage());
  before_lone_read_.reset();
  checked_ahead_.clear();
  is_torn_ = false;
}

void BlockInstant::on_answer(const Read& read, const Result& answer) {
  if (!checked_ahead_.empty()) {
    const auto checked = checked_ahead_.find(codec::encode(read));
    if (checked != checked_ahead_.end() && checked->second == codec::encode(answer))
      return instant_.on_answer_of_instant();
  }
  instant_.on_answer(read, answer);
}

void BlockInstant::before_lone_read() { before_lone_read_ = transaction_.reads().count(); }

// A copy that holds has been true since it was read. So all were true when a lone read that followed was.
bool BlockInstant::holds_now() {
  const ReadSet& reads = transaction_.reads();
  const auto restamp = [this](const Provenance& of) { return session_.restamp(of); };
  return before_lone_read_ == reads.count() - 1 ? reads.copies_hold_before_last(restamp)
                                                : reads.copies_hold(restamp);
}

std::optional<Result> BlockInstant::verdict() {
  if (is_torn_) return torn();
  if (!instant_.needs_check(transaction_.reads().count()) || planted(Bug::block_reads_across_instants))
    return Result();
  if (!holds_now()) return std::nullopt;
  on_all_held();
  return Result();
}

void BlockInstant::on_all_held() {
  instant_.on_all_held(transaction_.reads().count());
  checked_ahead_.clear();
}

void BlockInstant::check(Callback done) {
  const bool may_suffice = instant_.doubts_only_news(transaction_.reads().count()) &&
                           instant_.date_of_news().term == instant_.term() &&
                           instant_.news().size() <= kMaxClaimedSpans;
  may_suffice ? check_news(std::move(done)) : check_all(std::move(done));
}

// The leader says from memory whether anybody has written there since the instant. Answers that have come for
// later calls share the question, so a pipeline stays one.
void BlockInstant::check_news(Callback done) {
  Claim question{.since = instant_.date_of_news(), .unwritten = instant_.news()};
  std::map<std::string, std::string> ahead;
  session_.peek_at_answers([&](const Read& read, const Result& answer) {
    const LogPoint as_of = answer.provenance.as_of;
    const auto* page = std::get_if<Page>(&read);
    if (!is_plain(read) || (page != nullptr && page->view) || as_of.term != question.since.term) return true;
    const Seen seen = seen_by(read, answer);
    std::vector<Span> spans{seen.keys, seen.occupied};
    std::erase_if(spans, [](const Span& span) { return span.empty(); });
    if (question.unwritten.size() + spans.size() > kMaxClaimedSpans) return false;
    question.unwritten.insert(question.unwritten.end(), spans.begin(), spans.end());
    question.since = std::min(question.since, as_of);
    ahead.emplace(codec::encode(read), codec::encode(answer));
    return true;
  });
  session_.follow_up(Read(std::move(question)), Place::kept,
                     [this, ahead = std::move(ahead), done = std::move(done)](Result answer) mutable {
                       if (!answer.ok()) return done(std::move(answer));
                       if (!answer.flag) return check_all(std::move(done));
                       instant_.on_news_passed(false);
                       checked_ahead_.merge(ahead);
                       done({});
                     });
}

// A loop may yet see the rest of its page, so the check covers that. But if only the rest has changed, the
// try is lost only once the loop goes on. A check keeps no place for another, so both are sent at once.
void BlockInstant::check_all(Callback done) {
  ReadSet& reads = transaction_.reads();
  const auto restamp = [this](const Provenance& of) { return session_.restamp(of); };
  const auto whole_pages = std::make_shared<std::optional<Status>>();
  if (reads.has_unseen_rest()) {
    Commit check;
    reads.describe_whole_pages(check, restamp);
    send(std::move(check), [whole_pages](const Result& verdict) { *whole_pages = verdict.status; });
  }
  Commit check;
  reads.describe(check, restamp);
  send(std::move(check),
       [this, whole_pages, steps = steps_of_walks_, done = std::move(done)](Result verdict) {
         if (*whole_pages == Status::ok) {
           verdict = {};
         } else if (*whole_pages && verdict.ok()) {
           transaction_.reads().outdate_unseen_rests();
           if (steps != steps_of_walks_) verdict = torn();
         }
         if (verdict.ok()) on_all_held();
         is_torn_ |= verdict.status == Status::conflict;
         if (verdict.status == Status::outcome_unknown)
           verdict = Result::failure(Status::unavailable, "the read could not be checked in time");
         done(std::move(verdict));
       });
}

void BlockInstant::send(Commit check, Callback done) {
  check.keeps_turn = {true};
  session_.follow_up(std::move(in_parts(std::move(check)).back()), Place::kept, std::move(done));
}

void BlockInstant::before_walk_goes_on(uint64_t walk) {
  ++steps_of_walks_;
  if (!transaction_.reads().is_rest_outdated(walk)) return;
  is_torn_ = true;
  throw Error(Status::conflict, torn().value.value());
}

}  // namespace larch::client
