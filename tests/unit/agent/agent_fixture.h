#pragma once

#include <gmock/gmock.h>

#include "agent/core.h"
#include "unit/scripted_transport.h"

namespace larch::agent {

inline Key field(int patient, int number) { return Key::of("PAT", patient, number); }

// An agent with one client, attached to server 1 of 3. The test plays the servers and the client.
class AgentTest : public testing::Test {
 protected:
  static constexpr wire::Credentials kSession{{7}};

  void start(size_t cache_bytes = 1 << 20) {
    core_.emplace(transport_, Options{.servers = members_,
                                      .seed = 1,
                                      .cache_bytes = cache_bytes,
                                      .table = table_,
                                      .clients_spin = true});
    run();
    for (const uint64_t id : {1, 2, 3}) tell(id, 1, 1);
    accept_attach(1);
    client_ = add_client();
  }
  wire::ConnectionId add_client() {
    const wire::ConnectionId client = transport_.accept();
    core_->on_open(now_, client, wire::Role::local);
    return client;
  }
  wire::ConnectionId server(uint64_t id) { return transport_.dialled.at(members_.at(id - 1).address); }
  void tell(uint64_t id, uint64_t term, uint64_t leader) {
    receive(server(id), wire::Directory{{id}, {term}, {leader}, members_});
  }
  void accept_attach(uint64_t id) {
    uplink_ = server(id);
    epoch_ = sent<wire::Attach>(uplink_).at(0).epoch;
    receive(uplink_,
            wire::Attached{.epoch = epoch_, .packet_budget = packet_budget_, .offers_news = offers_news_});
  }

  // Polls when the core asks, for this long.
  void run(Duration span = {}) {
    const Instant end = now_ + span;
    for (Instant due = core_->poll(now_); due <= end; due = core_->poll(now_)) now_ = std::max(now_, due);
    now_ = end;
  }
  void receive(wire::ConnectionId from, wire::Message message) {
    core_->on_message(now_, from, std::move(message));
    run();
  }
  template <class Kind>
  std::vector<Kind> sent(wire::ConnectionId to) {
    return transport_.take<Kind>(to);
  }
  void request(wire::ConnectionId client, Command command) {
    receive(client, wire::Request{.session = kSession, .number = ++number_, .command = std::move(command)});
  }

  std::vector<wire::ServerAddress> members_{{{1}, "one:1"}, {{2}, "two:1"}, {{3}, "three:1"}};
  Instant now_{1000s};
  ScriptedTransport transport_;
  cache::LeaseTable table_ = cache::LeaseTable::in_memory();
  std::optional<Core> core_;
  wire::ConnectionId client_;
  wire::ConnectionId uplink_;
  wire::Epoch epoch_;
  uint32_t packet_budget_ = 0;
  bool offers_news_ = false;
  RequestNumber number_;
};

}  // namespace larch::agent
