// A queue that adds at its tail and kills its head, one node at a time.
#include "bench/big/stage.h"

namespace larch::bench::big {
namespace {

constexpr int64_t kDepth = 1000;
constexpr int64_t kFewPops = 1000;
constexpr int64_t kPopsPerGroup = 250;

Key queue_root() { return Key::of(kGlobal, "queue"); }

class Queue {
 public:
  explicit Queue(Session session) : session_(std::move(session)) {
    std::optional<Key> head;
    first_wait_ = time_of([&] { head = session_.order(root_.child("")); });
    require(head.has_value(), "there is no queue: run the case `queue` first");
    head_ = std::stoll(head->last_subscript());
  }

  // Returns the time that finding the head took.
  Duration pop(int64_t count) {
    std::optional<Key> head;
    const Duration wait = time_of([&] { head = session_.order(root_.child("")); });
    require(head == root_.child(head_), "$ORDER did not find the head of the queue");
    Atomic group;
    for (const int64_t end = head_ + count; head_ < end; ++head_) {
      group.updates.emplace_back(Set{root_.child(head_ + kDepth), std::string(value_of(head_ + kDepth))});
      group.updates.emplace_back(Kill{root_.child(head_)});
    }
    session_.atomic(std::move(group));
    return wait;
  }

  void pop_until(int64_t pops, int64_t at_a_time, Scene& scene) {
    Histogram waits;
    while (head_ < pops) waits.record(pop(std::min(at_a_time, pops - head_)));
    require(session_.order(root_.child(""), /*reverse=*/true) == root_.child(head_ + kDepth - 1),
            "$ORDER did not find the tail of the queue");
    scene.add("pops so far", static_cast<double>(head_));
    scene.add("head", waits);
  }

  int64_t pops() const { return head_; }
  Duration first_wait() const { return first_wait_; }

 private:
  Session session_;
  const Key root_ = queue_root();
  int64_t head_ = 0;
  Duration first_wait_{};
};

}  // namespace

void run_queue(Stage& stage) {
  stage.load(queue_root(), kDepth, [](int64_t number) {
    return Set{queue_root().child(number), std::string(value_of(number))};
  });
  Queue(stage.open()).pop(kFewPops);
  probe_queue_head(stage);
  Queue queue(stage.open());
  stage.play("many pops", [&](Scene& scene) { queue.pop_until(stage.sizes().pops, kPopsPerGroup, scene); });
  probe_queue_head(stage);
}

void probe_queue_head(Stage& stage) {
  stage.play("queue head", [&](Scene& scene) {
    Queue queue(stage.open());
    scene.add("first call, ms", milliseconds_in(queue.first_wait()));
    queue.pop_until(queue.pops() + kFewPops, 1, scene);
  });
}

}  // namespace larch::bench::big
