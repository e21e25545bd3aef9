#pragma once

#include <gtest/gtest.h>

#include <map>
#include <optional>
#include <random>
#include <utility>
#include <vector>

#include "state/machine.h"
#include "support/memory_store.h"

namespace larch::state {

inline constexpr AttachmentId kAttachment{1};

class Dice {
 public:
  explicit Dice(uint64_t seed) : engine_(seed) {}
  size_t below(size_t bound) { return engine_() % bound; }
  bool one_in(size_t odds) { return below(odds) == 0; }
  template <class Items>
  auto& pick(Items& items) {
    return *std::next(items.begin(), static_cast<ptrdiff_t>(below(items.size())));
  }

 private:
  std::mt19937_64 engine_;
};

// Makes every merge of more than a few nodes a large one, and keeps the ledger folding.
inline Options shrunken() {
  Options options;
  options.small_merge.nodes = 3;
  options.merge_step.nodes = 2;
  options.max_large_merges = 6;
  options.commit_step.nodes = 2;
  options.most_kills_passed = 2;
  options.most_nodes_outdated = 2;
  options.copy_cost = 10ms;
  options.copy_burst = 100ms;
  options.rationed_share = 3;
  options.max_pending_bytes = 300;
  options.fold_after_records = 5;
  options.fold_step_rows = 2;
  return options;
}

struct Client {
  wire::Credentials credentials;
  RequestNumber answered;

  SessionId id() const { return credentials.id; }
  wire::Request request(Command command, uint64_t ahead = 1) const {
    return {{}, credentials, answered + ahead, answered, std::move(command)};
  }
};

// Plays leader and clients for one Machine. Each call is one entry and one commit.
class Driver {
 public:
  explicit Driver(const Options& options = {}, Store* store = nullptr)
      : options_(options), store_(store != nullptr ? *store : memory_) {
    restart();
  }

  Machine& machine() { return *machine_; }
  MemoryStore& memory() { return memory_; }
  const Outcome& outcome() const { return outcome_; }
  void restart() { machine_.emplace(store_, options_); }
  // For tests whose tables are too large to check at each step.
  void stop_checking() { checking_ = false; }

  const Outcome& apply(std::vector<Input> inputs, Duration elapsed = {}) {
    return apply_entry({std::chrono::floor<ClusterTime>(elapsed), false, std::move(inputs)});
  }
  void begin_term() { apply_entry({.starts_term = true}); }
  const Outcome& apply_entry(Entry entry) {
    machine_->apply(std::move(entry), {++index_});
    outcome_ = machine_->commit();
    if (checking_) machine_->check_invariants();
    for (const Outgoing& outgoing : outcome_.outgoing) {
      const auto* reply = std::get_if<wire::Reply>(&outgoing.message);
      if (reply != nullptr) inboxes_[reply->session].push_back(*reply);
    }
    return outcome_;
  }
  template <class Answer, class Message>
  Answer ask(Message message) {
    inboxes_.clear();
    return std::get<Answer>(apply({{kAttachment, std::move(message)}}).outgoing.at(0).message);
  }

  Client open(wire::CertificateHash certificate = 0) {
    const uint64_t secret = ++secrets_;
    const wire::Owner owner{"ward", 1, "nurse", "chart", {}, {}, {certificate}};
    return {{ask<wire::Opened>(wire::Open{{}, secret, secret, owner}).session, secret}};
  }
  // None while it waits.
  std::optional<Result> send(Client& client, Command command) {
    inboxes_.erase(client.id());
    apply({{kAttachment, client.request(std::move(command))}});
    return receive(client);
  }
  Result call(Client& client, Command command) { return send(client, std::move(command)).value(); }
  Status status(Client& client, Command command) { return call(client, std::move(command)).status; }
  // The reply that has come for the client's next number, if one has.
  std::optional<Result> receive(Client& client) {
    const std::vector<wire::Reply> replies = std::exchange(inboxes_[client.id()], {});
    if (replies.empty()) return std::nullopt;
    EXPECT_EQ(replies.size(), 1U);
    EXPECT_EQ(replies[0].number, client.answered + 1);
    if (replies[0].result.status != Status::retry) ++client.answered;
    return replies[0].result;
  }

  // Moves time on, renewing those clients all the while.
  void pass(Duration time, const std::vector<Client>& renewed = {}) {
    wire::Ping ping;
    for (const Client& client : renewed) ping.sessions.push_back(client.credentials);
    for (; time > 0s; time -= kMaxTick) apply({{kAttachment, ping}}, std::min(time, kMaxTick));
  }
  void step(Duration elapsed = {}) {
    apply({{kAttachment, MergeStep{}}, {kAttachment, CommitStep{}}}, elapsed);
  }
  void finish_merges() {
    do {
      step();
    } while (!outcome_.fronts.empty() || outcome_.needs_commit_steps);
  }
  std::optional<std::string> get(const Key& key) { return machine_->read({}, Get{key}).value; }

 private:
  Options options_;
  MemoryStore memory_;
  Store& store_;
  std::optional<Machine> machine_;
  Index index_;
  uint64_t secrets_ = 0;
  bool checking_ = true;
  Outcome outcome_;
  std::map<SessionId, std::vector<wire::Reply>> inboxes_;
};

inline Lock exclusive(Key name) { return {{std::move(name)}}; }
inline Lock shared(Key name) { return {{std::move(name)}, LockMode::shared}; }
inline Lock within(std::chrono::milliseconds timeout, Lock lock) {
  lock.timeout = timeout;
  return lock;
}
inline Unlock undo(const Lock& lock) { return {lock.names, lock.mode}; }

// Few enough that they often overlap.
inline Key random_name(Dice& dice, size_t most_subscripts) {
  Key name = Key::of(dice.one_in(2) ? "A" : "B");
  for (size_t depth = dice.one_in(12) ? 0 : 1 + dice.below(most_subscripts); depth > 0; --depth) {
    name.append(static_cast<int64_t>(dice.below(3)));
  }
  return name;
}

inline Lock random_lock(Dice& dice) {
  Lock lock{{random_name(dice, 2)}, dice.one_in(3) ? LockMode::shared : LockMode::exclusive};
  while (dice.one_in(4)) lock.names.push_back(random_name(dice, 2));
  if (dice.one_in(3)) lock.timeout = std::chrono::milliseconds(dice.below(4) * 300);
  return lock;
}

// Now and then so deep or so long that a merge pushes it over a limit.
inline Key random_node(Dice& dice) {
  Key key = random_name(dice, 3);
  if (dice.one_in(60)) {
    while (key.depth() < kMaxSubscripts - 1) key.append(2);
  } else if (dice.one_in(60)) {
    key.append(std::string(kMaxKeyBytes - key.bytes.size() - 3 - dice.below(5), 'z'));
  }
  return key;
}

inline Update random_update(Dice& dice) {
  const Key key = random_node(dice);
  const std::string value = std::to_string(dice.below(4));
  switch (dice.below(16)) {
    case 0:
      return Kill{key};
    case 1:
      return Zkill{key};
    case 2:
      return SetPiece{key, value, "^", 2, static_cast<int64_t>(1 + dice.below(2))};
    case 3:
      return SetExtract{key, value, 3, 3};
    case 4:
    case 5:
      return Increment{key, dice.one_in(4) ? "1E30" : value};
    case 6:
      return Set{key.child(""), value};
    default:
      return Set{key, value};
  }
}

inline Command random_write(Dice& dice) {
  if (dice.one_in(8)) return Merge{random_name(dice, 3), random_name(dice, 1)};
  if (!dice.one_in(6)) return random_update(dice);
  Atomic atomic;
  while (dice.one_in(2))
    atomic.conditions.push_back({random_node(dice), static_cast<Test>(dice.below(5)), "1"});
  while (!dice.one_in(4)) atomic.updates.push_back(random_update(dice));
  return atomic;
}

}  // namespace larch::state
