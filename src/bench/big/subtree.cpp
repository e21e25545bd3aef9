// Under one root lie the source of a merge, a leaf, its destination and a leaf. The destination is
// made by the merge and then killed.
#include <array>
#include <thread>

#include "bench/big/stage.h"
#include "bench/random.h"

namespace larch::bench::big {
namespace {

constexpr int64_t kFieldsPerRecord = 10;
constexpr int kOrderSamples = 200;
constexpr int64_t kNodesPerLaterSample = 10'000;
constexpr Duration kOrderPause = 5ms;
constexpr Duration kWatchPause = 1ms;

Key node_in(const Key& subtree, int64_t number) {
  return subtree.child(number / kFieldsPerRecord, number % kFieldsPerRecord);
}

class Subtree {
 public:
  explicit Subtree(Stage& stage) : stage_(stage), session_(stage.open()), count_(stage.sizes().nodes) {
    stage.load(root_, count_, [this](int64_t number) {
      return Set{node_in(source_, number), std::string(value_of(number))};
    });
    session_.set(before_, "");
    session_.set(after_, "");
  }

  void merge(Scene& scene) {
    Meanwhile watch = watch_for_change(/*present_at_first=*/false);
    const Duration acknowledged = time_of([&] { session_.merge(destination_, source_); });
    changed_ = true;
    scene.add("acknowledged, ms", milliseconds_in(acknowledged));
    // Opened while the nodes are still being copied, and read only after they have been killed.
    old_walk_ = walker_.walk({.root = destination_});
    check_nodes(*old_walk_, 0, 1);
    // A merge into the source waits for the copying.
    const Duration copying = time_of([&] { session_.merge(source_, Key::of("ZBNOTHING")); });
    scene.add("copied, ms", milliseconds_in(acknowledged + copying));
    watch.finish();
  }

  void walk_copy() {
    Walk walk = session_.walk({.root = destination_});
    check_nodes(walk, 0, count_);
  }

  void kill(Scene& scene) {
    Meanwhile watch = watch_for_change(/*present_at_first=*/true);
    scene.add("acknowledged, ms", milliseconds_in(time_of([&] { session_.kill(destination_); })));
    changed_ = true;
    time_orders(scene, kOrderSamples);
    watch.finish();
    require(session_.walk({.root = destination_}).next() == nullptr, "a walk found part of a killed subtree");
  }

  // More calls than fit in the kill's own scene, where a p99 rests on two or three.
  void order_later(Scene& scene) { time_orders(scene, std::max<int64_t>(count_ / kNodesPerLaterSample, 1)); }

  void finish_old_walk() { check_nodes(old_walk_.value(), 1, count_); }

 private:
  // The calls take turns, each after a pause in which every thread on its way falls asleep. The last two
  // kinds cross nothing, to show what the round trip itself costs.
  void time_orders(Scene& scene, int64_t samples) {
    struct Probe {
      const char* name;
      Key from;
      bool reverse;
      Key expected;
      Histogram waits;
    };
    std::array<Probe, 4> probes = {{{"order across", before_, false, after_},
                                    {"order back across", after_, true, before_},
                                    {"order beside", source_, false, before_},
                                    {"order back beside", before_, true, source_}}};
    for (int64_t sample = 0; sample < samples; ++sample) {
      for (Probe& probe : probes) {
        std::optional<Key> found;
        probe.waits.record(time_of([&] { found = session_.order(probe.from, probe.reverse); }));
        require(found == probe.expected, "$ORDER across a killed subtree gave a wrong key");
        std::this_thread::sleep_for(kOrderPause);
      }
    }
    for (const Probe& probe : probes) scene.add(probe.name, probe.waits);
  }

  void check_nodes(Walk& walk, int64_t first, int64_t end) const {
    for (int64_t number = first; number < end; ++number) {
      const NodeView* node = walk.next();
      require(node != nullptr && node->key == node_in(destination_, number).bytes &&
                  node->value == value_of(number),
              "a walk saw only part of a merge or a kill");
    }
    require(end < count_ || walk.next() == nullptr, "a walk returned too many nodes");
  }

  // Reads random nodes of the destination. Once one shows the change, or it is acknowledged, all must.
  Meanwhile watch_for_change(bool present_at_first) {
    changed_ = false;
    return Meanwhile([this, present_at_first, watcher = stage_.open(), random = Random(1)]() mutable {
      const bool must_show = changed_;
      const int64_t number = random.between(0, count_ - 1);
      const std::optional<std::string> value = watcher.get(node_in(destination_, number));
      require(!value || *value == value_of(number), "a merged node has a wrong value");
      const bool shows = value.has_value() != present_at_first;
      require(shows || !must_show, "a reader saw only part of a merge or a kill");
      if (shows) changed_ = true;
      std::this_thread::sleep_for(kWatchPause);
    });
  }

  Stage& stage_;
  Session session_;
  Session walker_ = stage_.open();
  const int64_t count_;
  const Key root_ = Key::of(kGlobal, "subtree");
  const Key source_ = root_.child(1);
  const Key before_ = root_.child(2);
  const Key destination_ = root_.child(3);
  const Key after_ = root_.child(4);
  std::atomic<bool> changed_ = false;
  std::optional<Walk> old_walk_;
};

}  // namespace

void merge_and_kill(Stage& stage) {
  Subtree subtree(stage);
  const auto play_walk = [&](const char* name, const std::function<void()>& walk) {
    stage.play(name,
               [&](Scene& scene) { scene.add("keys/s", per_second(stage.sizes().nodes, time_of(walk))); });
  };
  stage.play("merge", [&](Scene& scene) { subtree.merge(scene); });
  play_walk("walk the copy", [&] { subtree.walk_copy(); });
  stage.play("kill", [&](Scene& scene) { subtree.kill(scene); });
  stage.play("orders after the kill", [&](Scene& scene) { subtree.order_later(scene); });
  play_walk("older walk", [&] { subtree.finish_old_walk(); });
}

}  // namespace larch::bench::big
