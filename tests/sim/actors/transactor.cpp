#include "sim/actors/transactor.h"

#include "tree/transaction/reach.h"

namespace larch::sim {

void Transactor::read(const Read& read, const Callback& done) {
  if (!start_) start_ = caller_.history().begin_read();
  const Callback noted = [this, read, done](Result answer) {
    if (answer.ok()) {
      reads_.add(read, answer);
      observed_.push_back({read, answer});
    }
    done(std::move(answer));
  };
  const Result* brought = reads_.brought(read);
  brought != nullptr ? noted(*brought) : caller_.read(read, noted);
}

void Transactor::ask_if_unwritten(const Callback& done) {
  if (observed_.empty()) return done({});
  const auto& [read, answer] = observed_.front();
  const Span keys = seen_by(read, answer).keys;
  if (keys.empty()) return done({});
  caller_.read(Claim{.since = answer.provenance.as_of, .unwritten = {keys}}, done);
}

void Transactor::commit(Commit commit, const Callback& done, bool in_parts) {
  const auto restamp = [this](const Provenance& provenance) { return caller_.session().restamp(provenance); };
  last_updates_ = commit.updates;
  if (commit.updates.empty() && commit.locks.empty() && commit.conditions.empty() && start_ &&
      reads_.copies_hold(restamp)) {
    caller_.end_local_transaction(*start_, observed_);
    return done({});
  }
  reads_.describe(commit, restamp);
  if (in_parts) {
    commit.cover = spans_written(commit);
    for (Update& update : std::exchange(commit.updates, {}))
      caller_.execute(CommitPart{commit.parts++, kMaxAtomicBytes, {std::move(update)}},
                      [](const Result& /*part*/) {});
  }
  caller_.commit(commit, {observed_, last_updates_}, done);
}

void Transactor::claim(Duration took, const Callback& done) {
  observed_.clear();
  start_.reset();
  caller_.session().read(reads_.next_try(last_updates_, took), [this, done](Result answer) {
    reads_.on_claimed(answer);
    done(std::move(answer));
  });
}

void Transactor::forget() {
  observed_.clear();
  start_.reset();
  reads_ = {};
}

}  // namespace larch::sim
