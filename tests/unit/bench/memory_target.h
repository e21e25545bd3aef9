#pragma once

#include <deque>
#include <map>

#include "base/overloaded.h"
#include "bench/target.h"
#include "net/loop.h"
#include "tree/map_reader.h"

namespace larch::bench {

// A database for one thread, into which a test can plant faults.
class MemoryTarget : public Target {
 public:
  MapReader::Map nodes;
  std::function<int(const Update&)> times_applied = [](const Update&) { return 1; };
  std::function<void(const Read&, Result&)> tamper = [](const Read&, Result&) {};
  std::function<bool(const Command&)> loses_session = [](const Command&) { return false; };
  bool locks_exclude = true;

  std::unique_ptr<Connection> connect(net::Loop& loop, int /*number*/) override {
    return std::make_unique<Link>(*this, loop);
  }
  int entry_points() const override { return 1; }
  bool has_whole_tree() const override { return true; }

 private:
  class Session : public AsyncSession {
   public:
    Session(MemoryTarget& target, net::Loop& loop) : target_(target), loop_(loop) {}

    void read(Read read, Callback done) override {
      MapReader reader(target_.nodes);
      Result result = evaluate(reader, read);
      target_.tamper(read, result);
      answer(std::move(done), std::move(result));
    }
    std::optional<Result> try_read(const Read& /*read*/) override { return {}; }
    void execute(Command command, Callback done) override {
      if (target_.loses_session(command)) return answer(std::move(done), {Status::expired});
      if (const auto* lock = std::get_if<Lock>(&command)) return take(*lock, done);
      Result result;
      std::visit(Overloaded{[&](const Update& update) { result.value = target_.apply(update); },
                            [&](const Atomic& atomic) {
                              for (const Update& update : atomic.updates) {
                                const std::string sum = target_.apply(update).value_or("");
                                if (std::holds_alternative<Increment>(update))
                                  result.nodes.add({"", true, sum});
                              }
                            },
                            [&](const Unlock& unlock) {
                              for (const Key& name : unlock.names) {
                                if (const auto held = target_.holders_.find(name);
                                    held != target_.holders_.end())
                                  target_.holders_.erase(held);
                              }
                            },
                            [](const auto&) {}},
                 command);
      answer(std::move(done), std::move(result));
    }
    void cancel_lock() override {}
    void abandon() override {
      std::erase_if(target_.holders_, [this](const auto& held) { return held.second == this; });
    }
    SessionId id() const override { return {}; }
    SessionState state() const override { return SessionState::live; }

   private:
    void answer(Callback done, Result result) {
      loop_.post([done = std::move(done), result = std::move(result)] { done(result); });
    }
    // Nobody is editing when a run asks for a shared lock, so that one need not wait.
    void take(const Lock& lock, const Callback& done) {
      const auto below = target_.holders_.lower_bound(lock.names[0]);
      if (!target_.locks_exclude || below == target_.holders_.end() ||
          !lock.names[0].contains(below->first) || below->second == this) {
        target_.holders_.emplace(lock.names[0], this);
        answer(done, {});
      } else if (lock.timeout == 0ms || lock.mode == LockMode::shared) {
        answer(done, {Status::lock_timeout});
      } else {
        loop_.after(1ms, [this, lock, done] { take(lock, done); });
      }
    }

    MemoryTarget& target_;
    net::Loop& loop_;
  };

  struct Link : Connection {
    Link(MemoryTarget& owner, net::Loop& its_loop) : target(owner), loop(its_loop) {}
    std::unique_ptr<AsyncSession> open() override { return std::make_unique<Session>(target, loop); }
    MemoryTarget& target;
    net::Loop& loop;
  };

  std::optional<std::string> apply(const Update& update) {
    const std::string& key = key_of(update).bytes;
    if (std::holds_alternative<Kill>(update)) {
      if (times_applied(update) == 0) return {};
      const Span span = span_of(update);
      nodes.erase(nodes.lower_bound(span.begin), nodes.lower_bound(span.end));
      return {};
    }
    std::optional<std::string> value = MapReader(nodes).get(key);
    for (int times = times_applied(update); times > 0; --times) {
      value = updated_value(update, value);
      nodes[key] = value.value_or("");
    }
    return value;
  }

  std::multimap<Key, const Session*> holders_;
};

}  // namespace larch::bench
