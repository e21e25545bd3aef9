#pragma once

#include "client/session/session.h"

namespace larch::client {

// The public calls of a Session. Each throws in a forked child.
class SessionCalls : public AsyncSession {
 public:
  SessionCalls(Session& session, bool lasting) : session_(session), lasting_(lasting) {}

  void read(Read read, Callback done) override { add(std::move(read), std::move(done)); }
  std::optional<Result> try_read(const Read& read) override { return queue().try_read(read); }
  LogPoint restamp(const Provenance& provenance) const override { return queue().restamp(provenance); }
  Vintage newest_vintage() const override { return queue().newest_vintage(); }
  void peek_at_answers(absl::FunctionRef<bool(const Read&, const Result&)> visit) const override {
    queue().peek_at_answers(visit);
  }
  Key edge_of(const Query& query) const override { return queue().edge_of(query); }
  void execute(Command command, Callback done) override { add(std::move(command), std::move(done)); }
  void follow_up(Call step, Place place, Callback done) override {
    Work work = std::visit([](auto& held) { return Work(std::move(held)); }, step);
    // A walk's destructor closes its view, and must not throw.
    (done ? queue() : session_).follow_up(std::move(work), place, std::move(done), lasting_);
  }
  void fail_in_place(Result failure, Callback done) override {
    queue().keep_place(Turn{}, std::move(failure), std::move(done), lasting_);
  }
  void await_turn(Callback done) override { add(Session::Turn{}, std::move(done)); }
  void hold_place(Place place, Callback done) override {
    queue().follow_up(Turn{}, place, std::move(done), lasting_);
  }
  void begin_wait() override { queue().begin_wait(); }
  bool has_lock_in_doubt() override { return queue().has_lock_in_doubt(); }
  uint64_t writes_made() const override { return queue().writes_made(); }
  size_t count_of(const Key& name, LockMode mode) const override { return queue().count_of(name, mode); }
  void restore_at_close(const std::weak_ptr<const RestoreWarning>& warning) override {
    queue().restore_at_close(warning);
  }
  std::optional<Result> try_execute(Command& command, Deferral deferral) override {
    return queue().try_execute(command, deferral);
  }
  void barrier(Callback done) override { queue().barrier({}, std::move(done)); }
  DeferredState deferred_state() const override { return queue().deferred_state(); }
  void cancel_lock() override { queue().cancel_lock(); }
  void abandon() override {
    queue().silence();
    queue().abandon();
  }
  SessionId id() const override { return queue().id(); }
  std::string cluster() const override { return queue().cluster(); }
  void set_label(const std::string& label) override { queue().set_label(label); }
  wire::Credentials credentials() const override { return queue().credentials(); }
  SessionState state() const override { return queue().state(); }
  AsyncSession& lasting() override { return queue().lasting_calls(); }
  bool is_silenced() const override { return queue().is_silenced(); }

  // For the blocking client, which has scopes and tickets.
  Session& queue() const {
    session_.check_process();
    return session_;
  }

  usage::Meter& meter() const { return session_.meter(); }

 protected:
  void release() { session_.release(); }

 private:
  void add(Work work, Callback done) const {
    queue().add(std::move(work), std::move(done), {.lasting = lasting_});
  }

  Session& session_;
  const bool lasting_;
};

// The caller's end of a Session, which outlives it for as long as closing takes.
class SessionHandle final : public SessionCalls {
 public:
  explicit SessionHandle(Session& session) : SessionCalls(session, /*lasting=*/false) {}
  ~SessionHandle() override { release(); }
  SessionHandle(const SessionHandle&) = delete;
  SessionHandle& operator=(const SessionHandle&) = delete;

  // As abandon(), but unanswered calls end as `unavailable` or `outcome_unknown`.
  void abandon_with_callbacks() { queue().abandon(); }
};

}  // namespace larch::client
