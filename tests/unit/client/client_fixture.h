#pragma once

#include <gmock/gmock.h>

#include "client/loop/core.h"
#include "unit/scripted_transport.h"

namespace larch::client {

// A client with one open session. The test plays its agent.
class ClientTest : public testing::Test, public Host {
 protected:
  static constexpr SessionId kSession{7};

  void start(SessionOptions options = {}, std::vector<std::string> agents = {"a"}) {
    core_.emplace(transport_, *this, ClientOptions{std::move(agents)}, wire::Owner{}, 1);
    session_ = core_->open(std::move(options));
    run();
    connect("a");
    receive(wire::Opened{.nonce = sent<wire::Open>().at(0).nonce, .session = kSession});
  }
  void connect(const std::string& address) {
    agent_ = transport_.dialled.at(address);
    core_->on_open(now_, agent_, wire::Role::local);
    run();
  }

  // Polls when the core asks, for this long.
  void run(Duration span = {}) {
    const Instant end = now_ + span;
    for (Instant due = core_->poll(now_); due <= end; due = core_->poll(now_)) now_ = std::max(now_, due);
    now_ = std::max(now_, end);  // A callback may have taken time.
  }
  void receive(wire::Message message) {
    core_->on_message(now_, agent_, std::move(message));
    run();
  }
  void reply(uint64_t number, Result result = {}) {
    receive(wire::Reply{.session = kSession, .number = {number}, .result = std::move(result)});
  }
  void answer(const wire::Reads& reads, std::vector<Result> results, bool cached = false) {
    receive(wire::Answers{
        .session = kSession, .tag = reads.tag, .cached = cached, .results = std::move(results)});
  }

  template <class Kind>
  std::vector<Kind> sent() {
    run();
    return transport_.take<Kind>(agent_);
  }
  std::vector<uint64_t> numbers_sent() {
    std::vector<uint64_t> numbers;
    for (const wire::Request& request : sent<wire::Request>()) numbers.push_back(request.number.value);
    return numbers;
  }

  Callback record() {
    return [this](Result result) {
      statuses_.push_back(result.status);
      results_.push_back(std::move(result));
    };
  }
  void set() { session_->execute(Set{key_, "value"}, record()); }
  void get() { session_->read(Get{key_}, record()); }
  void lock() { session_->execute(Lock{{key_}}, record()); }

  Instant now() override { return now_; }
  void wake() override {}
  cache::LeaseTable lease_table(wire::ConnectionId /*connection*/) override { return table_; }

  const Key key_ = Key::of("A", 1);
  Instant now_{1000s};
  ScriptedTransport transport_;
  cache::LeaseTable table_ = cache::LeaseTable::in_memory();
  wire::ConnectionId agent_;
  std::vector<Status> statuses_;
  std::vector<Result> results_;
  std::optional<Core> core_;
  std::unique_ptr<SessionHandle> session_;
};

}  // namespace larch::client
