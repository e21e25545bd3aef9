#pragma once

#include "sim/actors/caller.h"

namespace larch::sim {

// What a Block has for its session, so that all that it sends goes into the History too.
class BlockSession final : public AsyncSession {
 public:
  // That says what a commit or a check stands for, as it is sent.
  BlockSession(Caller& caller, std::function<Attempt(const Commit&)> attempt_of)
      : caller_(caller), real_(caller.session()), attempt_of_(std::move(attempt_of)) {}

  bool has_failed_unlock() const { return has_failed_unlock_; }

  void read(Read read, Callback done) override { real_.read(read, caller_.checking(read, done)); }
  std::optional<Result> try_read(const Read& read) override;
  void execute(Command command, Callback done) override { real_.execute(command, checking(command, done)); }
  void follow_up(Call step, Place place, Callback done) override;

  LogPoint restamp(const Provenance& provenance) const override { return real_.restamp(provenance); }
  Vintage newest_vintage() const override { return real_.newest_vintage(); }
  void peek_at_answers(absl::FunctionRef<bool(const Read&, const Result&)> visit) const override {
    real_.peek_at_answers(visit);
  }
  Key edge_of(const Query& query) const override { return real_.edge_of(query); }
  void fail_in_place(Result failure, Callback done) override { real_.fail_in_place(failure, done); }
  void await_turn(Callback done) override { real_.await_turn(done); }
  void hold_place(Place place, Callback done) override { real_.hold_place(place, done); }
  bool has_lock_in_doubt() override { return real_.has_lock_in_doubt(); }
  size_t count_of(const Key& name, LockMode mode) const override { return real_.count_of(name, mode); }
  void restore_at_close(const std::weak_ptr<const RestoreWarning>& warning) override {
    real_.restore_at_close(warning);
  }
  void cancel_lock() override { real_.cancel_lock(); }
  void abandon() override { real_.abandon(); }
  SessionId id() const override { return real_.id(); }
  SessionState state() const override { return real_.state(); }

 private:
  Callback checking(const Command& command, const Callback& done);

  Caller& caller_;
  AsyncSession& real_;
  const std::function<Attempt(const Commit&)> attempt_of_;
  bool has_failed_unlock_ = false;
};

}  // namespace larch::sim
