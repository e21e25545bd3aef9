#pragma once

#include <algorithm>
#include <deque>
#include <list>
#include <map>
#include <utility>

#include "base/check.h"
#include "gateway/omi/translator.h"
#include "tree/map_reader.h"

namespace larch::omi {

// A tree and exclusive locks behind AsyncSession. Nothing is answered until run(), so that a test can make
// messages cross.
class FakeCluster {
 public:
  struct Call {
    std::variant<Read, Command> request;
    Callback done;
  };
  struct SessionRecord {
    wire::Owner owner;
    SessionState state = SessionState::live;
    bool abandoned = false;
    bool cancelling = false;
    std::map<Key, size_t> locks;
    std::deque<Call> calls;
  };

  std::unique_ptr<AsyncSession> open(wire::Owner owner) {
    return std::make_unique<Session>(*this, sessions.emplace_back(SessionRecord{.owner = std::move(owner)}));
  }

  void run() {
    for (bool progress = true; progress;) {
      progress = false;
      for (SessionRecord& session : sessions) progress |= step(session);
    }
  }

  void expire(SessionRecord& session) {
    session.state = SessionState::expired;
    session.locks.clear();
  }

  size_t locks_held() const {
    size_t count = 0;
    for (const SessionRecord& session : sessions) count += session.locks.size();
    return count;
  }

  MapReader::Map tree;
  std::list<SessionRecord> sessions;
  bool cached = false;  // Whether try_read answers.
  size_t calls_answered = 0;

 private:
  class Session final : public AsyncSession {
   public:
    Session(FakeCluster& cluster, SessionRecord& record) : cluster_(cluster), record_(record) {}
    ~Session() override {
      record_.calls.clear();
      if (record_.abandoned) return;
      record_.state = SessionState::closed;
      record_.locks.clear();
    }
    void read(Read read, Callback done) override {
      record_.calls.push_back({std::move(read), std::move(done)});
    }
    std::optional<Result> try_read(const Read& read) override {
      if (!cluster_.cached || !record_.calls.empty() || record_.state != SessionState::live) return {};
      try {
        return cluster_.answer(read);
      } catch (const Error&) {
        return {};  // As in the real session, only read() refuses.
      }
    }
    void execute(Command command, Callback done) override {
      record_.calls.push_back({std::move(command), std::move(done)});
    }
    void cancel_lock() override { record_.cancelling = !record_.calls.empty(); }
    void abandon() override { record_.abandoned = true; }
    SessionId id() const override { return {1}; }
    SessionState state() const override { return record_.state; }

   private:
    FakeCluster& cluster_;
    SessionRecord& record_;
  };

  bool step(SessionRecord& session) {
    if (session.calls.empty()) return false;
    std::optional<Result> result;
    const auto& request = session.calls.front().request;
    try {
      if (session.state == SessionState::expired) throw Error(Status::expired, "the session has expired");
      const auto* read = std::get_if<Read>(&request);
      result = read != nullptr ? answer(*read) : apply(session, std::get<Command>(request));
    } catch (const Error& error) {
      result = Result::failure(error.status(), error.what());
    }
    if (!result) return false;
    const Callback done = std::move(session.calls.front().done);
    session.calls.pop_front();
    session.cancelling = false;
    ++calls_answered;
    done(std::move(*result));
    return true;
  }

  Result answer(const Read& read) const {
    check(read);
    MapReader reader(tree);
    return evaluate(reader, read);
  }

  std::optional<Result> apply(SessionRecord& session, const Command& command) {
    check(command);
    if (const auto* update = std::get_if<Update>(&command)) return write(*update);
    if (const auto* wanted = std::get_if<Lock>(&command)) return lock(session, *wanted);
    if (const auto* unlock = std::get_if<Unlock>(&command)) {
      for (const Key& name : unlock->names) {
        LARCH_CHECK(session.locks.contains(name));  // A translator knows exactly what it holds.
        if (--session.locks[name] == 0) session.locks.erase(name);
      }
    } else {
      LARCH_CHECK(std::holds_alternative<UnlockAll>(command));
      session.locks.clear();
    }
    return Result{};
  }

  Result write(const Update& update) {
    const std::string& key = key_of(update).bytes;
    std::optional<std::string> value;
    if (!std::holds_alternative<Kill>(update)) value = updated_value(update, MapReader(tree).get(key));
    const Span span = span_of(update);
    tree.erase(tree.lower_bound(span.begin), tree.lower_bound(span.end));
    if (value) tree[key] = *value;
    return {.value = std::holds_alternative<Increment>(update) ? value : std::nullopt};
  }

  std::optional<Result> lock(SessionRecord& session, const Lock& lock) {
    const bool busy = std::any_of(lock.names.begin(), lock.names.end(),
                                  [&](const Key& name) { return held_by_another(session, name); });
    if (!busy) {
      for (const Key& name : lock.names) ++session.locks[name];
      return Result{};
    }
    if (lock.timeout == 0ms) return Result::failure(Status::lock_timeout, "the lock is held");
    if (session.cancelling) return Result::failure(Status::cancelled, "the wait was cancelled");
    return std::nullopt;
  }

  bool held_by_another(const SessionRecord& session, const Key& name) const {
    for (const SessionRecord& other : sessions) {
      for (const auto& hold : other.locks) {
        if (&other != &session && (hold.first.contains(name) || name.contains(hold.first))) return true;
      }
    }
    return false;
  }
};

// A connection with a Translator on it, and a clock that only advance() moves.
class FakePeer final : public Peer {
 public:
  explicit FakePeer(FakeCluster& cluster) : cluster_(cluster), translator(make_translator(*this)) {}

  // Delivers the bytes, lets the cluster answer, and returns what was sent meanwhile.
  std::string exchange(std::string_view bytes) {
    translator->on_bytes(bytes);
    return replies();
  }
  std::string replies() {
    cluster_.run();
    return std::exchange(sent, {});
  }
  void advance(Duration span) {
    now_ += span;
    if (task_ && due_ <= now_ && !closed && translator) std::exchange(task_, nullptr)();
  }

  void send(std::string_view bytes) override {
    if (!closed) sent += bytes;
  }
  void close() override { closed = true; }
  bool closing() const override { return closed; }
  void after(Duration delay, std::function<void()> task) override {
    due_ = now_ + delay;
    task_ = std::move(task);
  }
  std::unique_ptr<AsyncSession> open_session(std::string program) override {
    auto session = cluster_.open({.program = std::move(program)});
    sessions.push_back(&cluster_.sessions.back());
    return session;
  }

 private:
  FakeCluster& cluster_;
  Instant now_{1000s};
  Instant due_;
  std::function<void()> task_;

 public:
  std::string sent;
  bool closed = false;
  std::vector<FakeCluster::SessionRecord*> sessions;
  std::unique_ptr<Translator> translator;
};

}  // namespace larch::omi
