#include "state/locks/rings.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/node_hash_map.h>

#include <algorithm>
#include <tuple>

namespace larch::state {
namespace {

// A search stops at either, once it has something to show.
constexpr size_t kMostRulings = 1024;
constexpr size_t kMostStepsInRings = 1'000'000;
constexpr size_t kMostWitnesses = 64;

// Who waits for whom. A crowd that waits for another crowd would take an edge for each pair, so each line of
// waits has vertices that stand for all those before a place in it, and all those from there on.
class Graph {
 public:
  using Id = uint32_t;
  enum class Role : uint8_t {
    call,
    turn,  // Its edges are those of queue order, which go if the wait is excused.
    part_of_line,
  };
  struct Vertex {
    Role role = Role::part_of_line;
    const Wait* wait = nullptr;
    absl::InlinedVector<Id, 4> edges;
  };

  explicit Graph(Waits& waits) : waits_(waits) {
    for (const Wait& suspect : waits.suspects()) roots.push_back(vertex_of(suspect));
    for (Id id = 0; id < vertices.size(); ++id) {
      if (vertices[id].role == Role::call) add_edges(id, *vertices[id].wait);
    }
  }

  std::vector<Vertex> vertices;
  std::vector<Id> roots;
  size_t steps = 0;

 private:
  struct Line {
    std::vector<const Wait*> waits;  // By ticket.
    Id first = 0;  // Then come two vertices for each: for it and those before, and for it and those after.
  };

  Id vertex_of(const Wait& wait) {
    const auto [known, is_new] = ids_.try_emplace(&wait, vertices.size());
    if (is_new) vertices.insert(vertices.end(), {{Role::call, &wait}, {Role::turn, &wait}});
    return known->second;
  }

  void add_edges(Id call, const Wait& wait) {
    for (const Spot& spot : wait.wanted) {
      Place{spot.node}.any_against(wait.mode, [&](LockNode& at, Kind kind) {
        ++steps;
        if (at.first_live(kind) != nullptr) link(call, line_of(at, kind, /*of_holders=*/true), wait, true);
        return false;
      });
    }
    const Id turn = call + 1;
    vertices[call].edges.push_back(turn);
    const Asker asker = Asker::of(wait);
    if (Waits::has_wait_ahead(asker, {&wait.node()}) && Waits::takes_turns(asker, {&wait.node()})) {
      for (const Kind kind : kinds_against(wait.mode, true))
        link(turn, line_of(wait.node(), kind, /*of_holders=*/false), wait, false);
    }
    for (const Wait* insisting : waits_.insisting()) {
      if (!Waits::is_stopped_by(*insisting, wait)) continue;
      const Id ahead = vertex_of(*insisting);
      vertices[turn].edges.push_back(ahead);
    }
  }

  // To those of the line that are before the wait, and perhaps those after it.
  void link(Id from, const Line& line, const Wait& wait, bool also_after) {
    const auto own = std::ranges::lower_bound(line.waits, wait.ticket, {}, &Wait::ticket);
    const auto after = std::ranges::upper_bound(line.waits, wait.ticket, {}, &Wait::ticket);
    const auto vertex_at = [&](auto place) {
      return line.first + 2 * static_cast<Id>(place - line.waits.begin());
    };
    if (own != line.waits.begin()) vertices[from].edges.push_back(vertex_at(own - 1));
    if (also_after && after != line.waits.end()) vertices[from].edges.push_back(vertex_at(after) + 1);
  }

  const Line& line_of(LockNode& node, Kind kind, bool of_holders) {
    const auto [known, is_new] = lines_.try_emplace({&node, kind, of_holders});
    Line& line = known->second;
    if (!is_new) return line;
    if (of_holders) {
      for (const Stake* stake = node.first_live(kind); stake != nullptr;
           stake = node.next_live(*stake), ++steps) {
        if (stake->holder->wait != nullptr) line.waits.push_back(stake->holder->wait);
      }
      std::ranges::sort(line.waits, {}, &Wait::ticket);
    } else {
      for (const Spot& spot : node.queue->standing[kind]) line.waits.push_back(spot.wait);
    }
    line.first = static_cast<Id>(vertices.size());
    const Id end = line.first + 2 * static_cast<Id>(line.waits.size());
    vertices.resize(end);
    for (Id before = line.first; before < end; before += 2) {
      const Id member = vertex_of(*line.waits[(before - line.first) / 2]);
      vertices[before].edges = vertices[before + 1].edges = {member};
      if (before > line.first) vertices[before].edges.push_back(before - 2);
      if (before + 2 < end) vertices[before + 1].edges.push_back(before + 3);
    }
    return line;
  }

  const Waits& waits_;
  absl::flat_hash_map<const Wait*, Id> ids_;
  absl::node_hash_map<std::tuple<const LockNode*, Kind, bool>, Line> lines_;
};

// Goes depth first, and takes one vertex out of each ring that it meets.
class RingBreaker {
 public:
  explicit RingBreaker(const Graph& graph) : graph_(graph), visits_(graph.vertices.size()) {
    for (const Graph::Id root : graph.roots) {
      if (visits_[root].state == State::unseen) enter(root);
      while (!path_.empty() && rulings.size() < kMostRulings && steps < kMostStepsInRings) step();
      if (!path_.empty()) return;
    }
  }

  std::vector<Ruling> rulings;
  size_t steps = 0;

 private:
  enum class State : uint8_t { unseen, on_path, done };
  struct Visit {
    State state = State::unseen;
    uint32_t next_edge = 0;  // Those before it lead to no ring.
    uint32_t depth = 0;
  };

  void enter(Graph::Id id) {
    visits_[id].state = State::on_path;
    visits_[id].depth = static_cast<uint32_t>(path_.size());
    path_.push_back(id);
  }

  void step() {
    Visit& visit = visits_[path_.back()];
    const auto& edges = graph_.vertices[path_.back()].edges;
    if (visit.next_edge == edges.size()) {
      visit.state = State::done;
      return path_.pop_back();
    }
    const Graph::Id next = edges[visit.next_edge];
    if (visits_[next].state == State::unseen) return enter(next);
    if (visits_[next].state == State::on_path)
      return break_ring(std::span(path_).subspan(visits_[next].depth));
    ++visit.next_edge;
  }

  void break_ring(std::span<const Graph::Id> ring) {
    using Role = Graph::Role;
    steps += ring.size();
    const auto chosen = std::ranges::max_element(ring, {}, [this](Graph::Id id) {
      const auto& [role, wait, edges] = graph_.vertices[id];
      return std::pair(role == Role::turn, wait == nullptr ? Ticket{} : wait->id.arrival);
    });
    const Graph::Vertex& vertex = graph_.vertices[*chosen];
    const bool only_yields = vertex.role == Role::turn;
    Ruling& ruling = rulings.emplace_back(
        Ruling{only_yields ? Ruling::What::excuse : Ruling::What::deadlock, vertex.wait->id});
    const auto place = static_cast<size_t>(chosen - ring.begin());
    for (size_t on = 1; !only_yields && on < ring.size() && ruling.witnesses.size() < kMostWitnesses; ++on) {
      if (const Wait* next = graph_.vertices[ring[(place + on) % ring.size()]].wait)
        ruling.witnesses.push_back(next->id);
    }
    Visit& taken_out = visits_[*chosen];
    for (; path_.size() > taken_out.depth; path_.pop_back()) visits_[path_.back()].state = State::unseen;
    taken_out.state = State::done;
  }

  const Graph& graph_;
  std::vector<Visit> visits_;
  std::vector<Graph::Id> path_;
};

}  // namespace

RingSearch search_for_rings(Waits& waits) {
  const Graph graph(waits);
  RingBreaker breaker(graph);
  return {std::move(breaker.rulings), graph.steps + graph.vertices.size() + breaker.steps / 8};
}

}  // namespace larch::state
