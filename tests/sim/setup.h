#pragma once

#include "agent/core.h"
#include "client/async_client.h"
#include "consensus/options.h"
#include "consensus/place.h"
#include "server/options.h"
#include "sim/network.h"
#include "state/options.h"

namespace larch::sim {

inline const std::vector<std::string> kSites = {"main", "standby", "third"};

struct Workload {
  Duration think = 100ms;         // The longest pause between a session's actions.
  uint64_t write_odds = 4;        // One call in so many writes.
  uint64_t lock_odds = 4;         // One action in so many takes locks.
  uint64_t defer_odds = 0;        // One action in so many defers its writes, or nests its locks.
  uint64_t transaction_odds = 0;  // One action in so many is a transaction.
  uint64_t run_odds = 0;          // And one in so many is a program that makes runs.
  bool impatient = true;          // Some sessions give up on slow calls.
  int64_t hot_locks = 0;          // If there are any, most actions queue for one of them.
  uint64_t meddle_odds = 0;       // One such action in so many uses the node without its lock.
  uint64_t tangle_odds = 0;       // And one in so many nests several of those locks.
};

// The shape of a run. The defaults are the product's, on a quick and quiet network.
struct Setup {
  uint32_t format = kNewestFormat;  // At the start.
  size_t servers = 3;
  size_t spare_servers = 2;              // With empty folders, to be added.
  std::vector<consensus::Place> places;  // By id, the spares' too. Any further are voters at the main site.
  Duration between_sites{};              // One way.
  size_t agents = 2;
  size_t clients = 3;
  size_t sessions_per_client = 2;  // And one more that only reads, which a stuck write never silences.
  bool has_subscriber = false;     // A SubscriberProcess.
  bool clients_know_two_agents = false;

  Weather weather;
  Duration sync_time = 1ms;     // The longest.
  Duration store_time = 200us;  // The longest, for a read or an apply.
  bool kept_log_rots = false;
  Duration copy_time = 200ms;  // The longest, for a snapshot.
  uint64_t hiccup_odds = 0;    // That one of these takes far longer.

  bool checks_tables = true;     // After each entry, which is too slow with thousands of locks.
  bool may_lose_writes = false;  // By a promotion. The log is then not watched, so no Caller may be used.
  Workload workload;
  consensus::Options raft;
  server::Options server;
  state::Options state;
  agent::Options agent;
  ClientOptions client;

  consensus::Place place_of(ServerId id) const {
    return id.value <= places.size() ? places[id.value - 1] : consensus::Place{};
  }
  // Such as "vv|vv|a": the roles of the founders at the sites main, standby and third.
  void lay_out(std::string_view layout);
  void put_agents_beside(ServerId id);  // As far as they can tell.
};

// Shrinks a random share of the thresholds, so that small runs reach the rare paths.
Setup draw_setup(Random& random);

}  // namespace larch::sim
