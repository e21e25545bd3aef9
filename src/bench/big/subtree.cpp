// Under one root lie the source of a merge, a leaf, its destination and a leaf. The destination is
// made by the merge and then killed.
#include <thread>

#include "bench/big/stage.h"
#include "bench/random.h"

namespace larch::bench::big {
namespace {

constexpr int64_t kFieldsPerRecord = 10;
constexpr int kOrderSamples = 200;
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
    scene.add("acknowledged, ms", milliseconds(acknowledged));
    // Opened while the nodes are still being copied, and read only after they have been killed.
    old_walk_ = walker_.walk({.root = destination_});
    check_nodes(*old_walk_, 0, 1);
    // A write to the source waits for the copying.
    scene.add("copied, ms", milliseconds(acknowledged + time_of([&] { session_.zkill(source_); })));
    watch.finish();
  }

  void walk_copy() {
    Walk walk = session_.walk({.root = destination_});
    check_nodes(walk, 0, count_);
  }

  void kill(Scene& scene) {
    Meanwhile watch = watch_for_change(/*present_at_first=*/true);
    scene.add("acknowledged, ms", milliseconds(time_of([&] { session_.kill(destination_); })));
    changed_ = true;
    for (const bool reverse : {false, true}) {
      Histogram waits;
      for (int sample = 0; sample < kOrderSamples; ++sample) {
        std::optional<Key> found;
        waits.record(time_of([&] { found = session_.order(reverse ? after_ : before_, reverse); }));
        require(found == (reverse ? before_ : after_), "$ORDER across a killed subtree gave a wrong key");
        std::this_thread::sleep_for(5ms);
      }
      const std::string way = reverse ? "order back across, " : "order across, ";
      scene.add(way + "median ms", milliseconds(waits.percentile(50)));
      scene.add(way + "longest ms", milliseconds(waits.longest()));
    }
    watch.finish();
    require(session_.walk({.root = destination_}).next() == nullptr, "a walk found part of a killed subtree");
  }

  void finish_old_walk() { check_nodes(old_walk_.value(), 1, count_); }

 private:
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
  play_walk("older walk", [&] { subtree.finish_old_walk(); });
}

}  // namespace larch::bench::big
