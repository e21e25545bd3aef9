#include "sim/setup.h"

namespace larch::sim {
namespace {

// One time in three, takes one of the choices.
template <class T>
void vary(Random& random, T& setting, std::initializer_list<std::type_identity_t<T>> choices) {
  if (random.one_in(3)) setting = random.one_of(choices);
}

void vary_raft(Random& random, consensus::Options& raft) {
  vary(random, raft.election_jitter, {10ms, 600ms});
  vary(random, raft.lease, {150ms, shortened_for_drift(raft.election_timeout)});
  vary(random, raft.append_bytes, {1, 300, 2000});
  vary(random, raft.in_flight_bytes, {1000, 5000});
  vary(random, raft.memory_bytes, {0, 2000});
  raft.retained_bytes = random.one_of<size_t>({0, 1000, 10'000, 1 << 20});
  vary(random, raft.held_bytes, {20'000});
  vary(random, raft.deposit_bytes, {100, 400});
  vary(random, raft.hold_grace, {1s});
  raft.suspension = random.one_of<Duration>({500ms, 1s, 30s, 30s});
  raft.replacement = 2 * raft.suspension;
}

void vary_server(Random& random, server::Options& server) {
  server.large_probe = 400;  // Beside the workload's messages.
  vary(random, server.cache_grace, {0ms, 50ms});
  vary(random, server.cache_lease, {250ms, 2s});
  vary(random, server.max_ranges_per_agent, {2, 4});
  vary(random, server.max_ranges, {3, 6});
  vary(random, server.news_batch, {1, 200});
  vary(random, server.gap_of_pushes, {100ms, 10s});
  vary(random, server.max_news_backlog, {0, 200});
  vary(random, server.back_issue_bytes, {0, 2000});
  server.few_touches = random.one_of<size_t>({0, 1, 16});
  vary(random, server.entry_bytes, {1, 100});
  vary(random, server.max_uncommitted_entries, {1, 2});
  vary(random, server.max_unapplied_inputs, {4, 8});
  vary(random, server.max_held_requests, {1, 4});
  vary(random, server.large_write, {0, 35});
  vary(random, server.large_write_window, {1, 200});
  vary(random, server.light_work_window, {1, 5000});
  server.max_unweighed_reads = random.one_of<size_t>({0, 20, 4096});
  server.write_window = random.one_of<size_t>({2, 20, 1 << 12});
  vary(random, server.max_claims, {1, 2});
  server.longest_line = random.one_of<size_t>({1, 2, 64});
  vary(random, server.max_reads, {2, 4});
  vary(random, server.max_running_reads, {1, 2});
  vary(random, server.ranges_recalled_at_once, {1, 2});
  server.max_running_pages = std::min(server.max_running_pages, server.max_running_reads);
  vary(random, server.large_answer, {0, 20});
  vary(random, server.answer_window, {1, 200});
  server.packet_budget = random.one_of<uint32_t>({0, 0, 0, 150, 300, 20'000});
  vary(random, server.agents_recalled_at_once, {0, 0, 1});
  server.forced_relay_percent = random.one_of<uint32_t>({0, 0, 0, 50, 100});
  server.forced_news_percent = random.one_of<uint32_t>({0, 50, 100});
  vary(random, server.max_read_bytes, {300});
  server.escrow_period = random.one_of<Duration>({1ms, 20ms, 200ms});
  server.least_escrow_saving = random.one_of<Duration>({-10s, -10s, 150us});
  vary(random, server.most_escrowed_requests, {30, 300});
  server.merge_pause =
      random.one_of<Duration>({2ms, 50ms, 1s});  // So that writes often meet a running merge.
  vary(random, server.apply_batch_bytes, {1, 500});
  server.flush_after_entries = random.one_of({1, 10, 100});
  server.batches_per_durable_check = random.one_of({1, 8});
}

void vary_state(Random& random, state::Options& state) {
  state.small_merge.nodes = random.one_of({1, 2, 1024});
  state.merge_step.nodes = random.one_of({1, 2, 512});
  vary(random, state.max_large_merges, {1, 2});
  vary(random, state.max_running_kills, {1});
  state.commit_step.nodes = state.most_nodes_outdated = state.merge_step.nodes;
  state.most_kills_passed = state.small_merge.nodes - 1;
  state.max_purges = std::min(state.max_purges, state.max_large_merges);
  vary(random, state.copy_cost, {20ms});
  vary(random, state.max_staged_bytes, {0});
  vary(random, state.max_views, {1, 2});
  vary(random, state.lock_work_per_entry, {1, 4});
  if (random.one_in(4)) {
    state.least_work_on_waits = 0;
    state.lock_work_per_millisecond = 1;
  }
  vary(random, state.marks_erased_at_once, {1});
  vary(random, state.max_pending_bytes, {1, 100});
  vary(random, state.fold_after_records, {2, 20});
  vary(random, state.fold_step_rows, {1, 3});
}

// Many sessions on several agents queue for a few locks.
void add_hot_locks(Random& random, Setup& setup) {
  setup.agents = random.between(2, 4);
  setup.clients = random.between(3, 4);
  setup.sessions_per_client = random.between(2, 3);
  setup.workload.hot_locks = random.between(1, 3);
  setup.workload.meddle_odds = random.one_of({2, 4, 20});
  setup.workload.tangle_odds = random.one_of({0, 0, 1, 4});
}

void add_sites(Random& random, Setup& setup) {
  setup.lay_out(
      random.one_of<std::string_view>({"vva", "vvvaa", "v|v|a", "vv|vv|a", "vv|vv|a", "vv|v", "vvv|vv",
                                       "vv|vv|v", "vvv|rr|t", "vva|rr|t", "vvr|vr", "vvvr"}));
  for (size_t spare = 0; spare < setup.spare_servers; ++spare)
    setup.places.push_back(random.one_of(setup.places));
  setup.between_sites = random.one_of<Duration>({0ms, 2ms, 10ms});
}

}  // namespace

void Setup::lay_out(std::string_view layout) {
  using consensus::Role;
  places.clear();
  size_t site = 0;
  for (const char letter : layout) {
    if (letter == '|') {
      ++site;
    } else {
      places.push_back({static_cast<Role>(std::string_view("vrat").find(letter)),
                        site < kSites.size() ? kSites[site] : "fourth"});
    }
  }
  servers = places.size();
}

void Setup::put_agents_beside(ServerId id) {
  agent.introduction = {std::string(this_release()), kNewestFormat + 1, fmt::format("server{}", id.value)};
}

Setup draw_setup(Random& random) {
  Setup setup;
  setup.servers = random.one_in(3) ? 5 : 3;
  if (random.one_in(3)) add_sites(random, setup);
  setup.agents = random.between(1, 3);
  setup.clients = random.between(2, 3);
  setup.sessions_per_client = random.between(1, 2);
  setup.clients_know_two_agents = random.one_in(2);

  setup.weather.latency = random.spread(50us, 8ms);
  vary(random, setup.weather.byte_weight, {2000, 20'000});
  vary(random, setup.weather.piece_bytes, {15, 30, 100});
  vary(random, setup.weather.delay_odds, {50, 500});
  vary(random, setup.weather.mischief_odds, {10, 100});
  setup.sync_time = random.spread(100us, 30ms);
  setup.store_time = random.spread(20us, 10ms);
  setup.kept_log_rots = true;
  setup.copy_time = random.spread(1ms, 2s);
  vary(random, setup.hiccup_odds, {100, 1000});

  setup.workload.think = random.spread(40ms, 600ms);
  setup.workload.write_odds = random.one_of({2, 5, 30});
  setup.workload.lock_odds = random.one_of({2, 5, 30});
  setup.workload.defer_odds = random.one_of({0, 2, 6});
  setup.workload.transaction_odds = random.one_of({0, 0, 2, 6});
  if (random.one_in(4)) add_hot_locks(random, setup);
  vary(random, setup.agent.cache_bytes, {0, 2000, 8000});
  vary(random, setup.client.cache_bytes, {0, 1000, 4000});
  vary_raft(random, setup.raft);
  vary_server(random, setup.server);
  vary_state(random, setup.state);
  setup.workload.run_odds = random.one_of({0, 0, 0, 1, 2, 5});
  if (random.one_in(4)) setup.put_agents_beside({1 + random.below(setup.servers)});
  setup.has_subscriber = random.one_in(2);
  return setup;
}

}  // namespace larch::sim
