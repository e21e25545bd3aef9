// Slot s holds the sibling 2s until a churner swaps it for 2s+1. The swaps are numbered and made one at a
// time, so the siblings of any one instant are told by the number of swaps done by then.
#include <numeric>
#include <thread>

#include "bench/big/stage.h"

namespace larch::bench::big {
namespace {

constexpr Duration kSwapPause = 1ms;

class Siblings {
 public:
  explicit Siblings(Stage& stage)
      : stage_(stage), count_(stage.sizes().siblings), stride_(count_ * 5 / 13 + 1) {
    while (std::gcd(stride_, count_) != 1) ++stride_;
    stage.load(root_, count_, [this](int64_t slot) {
      return Set{root_.child(2 * slot), std::string(value_of(slot))};
    });
  }

  void play(const char* name, Session session, const std::function<void(Session&, Scene&)>& body) {
    stage_.play(name, [&](Scene& scene) {
      const int64_t before = swaps_done_;
      Meanwhile churn([this, churner = stage_.open()]() mutable { swap_one(churner); });
      body(session, scene);
      churn.finish();
      scene.add("swaps meanwhile", static_cast<double>(swaps_done_ - before));
    });
  }

  void walk(Session& session, bool reverse) const {
    const int64_t fewest_swaps = swaps_done_;
    Walk walk = session.walk({.root = root_, .scope = Scope::children, .reverse = reverse});
    const NodeView* node = walk.next();
    const int64_t most_swaps = swaps_done_ + 1;
    int64_t swaps = 0;
    int64_t last_swap = 0;
    Key expected;
    for (int64_t step = 0; step < count_; ++step, node = walk.next()) {
      require(node != nullptr, "a walk ended early");
      const int64_t slot = reverse ? count_ - 1 - step : step;
      expected = root_;
      if (node->key == expected.append(2 * slot).bytes) {
        require(node->value == value_of(slot), "a walk returned a wrong value");
        continue;
      }
      require(node->key == root_.child(2 * slot + 1).bytes, "a walk skipped or repeated a sibling");
      const int64_t swap = std::stoll(std::string(node->value));
      require(slot_of(swap) == slot, "a walk returned a wrong value");
      ++swaps;
      last_swap = std::max(last_swap, swap);
    }
    require(node == nullptr, "a walk returned too many siblings");
    require(swaps == last_swap, "a walk saw a write but missed an earlier one");
    require(fewest_swaps <= swaps && swaps <= most_swaps,
            "a walk saw an instant other than that of its start");
  }

  // A slot that is swapped just as it is passed shows both its siblings. None may show neither.
  void step_by_order(Session& session, int64_t steps) const {
    Key at = root_.child("");
    int64_t previous = -1;
    for (int64_t slots = 0; slots < steps;) {
      const std::optional<Key> next = session.order(at);
      require(next.has_value(), "$ORDER ended early");
      at = *next;
      const int64_t sibling = std::stoll(at.last_subscript());
      require(sibling > previous && sibling / 2 <= slots, "$ORDER skipped or repeated a sibling");
      previous = sibling;
      slots = sibling / 2 + 1;
    }
  }

 private:
  int64_t slot_of(int64_t swap) const { return swap * stride_ % count_; }

  void swap_one(Session& session) {
    std::this_thread::sleep_for(kSwapPause);
    const int64_t swap = swaps_done_ + 1;
    if (swap > count_) return;
    const int64_t slot = slot_of(swap);
    session.atomic(
        {.updates = {Kill{root_.child(2 * slot)}, Set{root_.child(2 * slot + 1), std::to_string(swap)}}});
    swaps_done_ = swap;
  }

  Stage& stage_;
  const Key root_ = Key::of(kGlobal, "siblings");
  const int64_t count_;
  int64_t stride_;  // Scatters the swaps over all the slots.
  std::atomic<int64_t> swaps_done_ = 0;
};

}  // namespace

void walk_siblings(Stage& stage) {
  Siblings siblings(stage);
  const int64_t count = stage.sizes().siblings;
  for (const bool reverse : {false, true}) {
    siblings.play(reverse ? "walk backward" : "walk forward", stage.open(),
                  [&](Session& session, Scene& scene) {
                    scene.add("keys/s", per_second(count, time_of([&] { siblings.walk(session, reverse); })));
                  });
  }
  const auto step = [&](const char* name, Session session, int64_t steps) {
    siblings.play(name, std::move(session), [&](Session& stepper, Scene& scene) {
      scene.add("keys/s", per_second(steps, time_of([&] { siblings.step_by_order(stepper, steps); })));
    });
  };
  step("single orders", stage.open(), std::min(count, stage.sizes().order_steps));
  step("all by orders", stage.open_at_clinics_agent(), count);
}

}  // namespace larch::bench::big
