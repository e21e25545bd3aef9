#include "bench/big/stage.h"

#include <fmt/core.h>

#include <thread>

#include "bench/random.h"

namespace larch::bench::big {
namespace {

constexpr int64_t kNodesPerGroup = 500;
constexpr size_t kGroupsInFlight = 4;
// A wait is seen when it ends, so a scene lasts this much longer to catch those that it caused.
constexpr Duration kAftermath = 300ms;

}  // namespace

void Scene::add(const std::string& name, const Histogram& waits) {
  add(name + ", median ms", milliseconds_in(waits.percentile(50)));
  add(name + ", p99 ms", milliseconds_in(waits.percentile(99)));
  add(name + ", longest ms", milliseconds_in(waits.longest()));
}

void Stage::play(std::string name, const std::function<void(Scene&)>& body) {
  fmt::print(stderr, "{}\n", name);
  Scene scene{.name = std::move(name)};
  bystanders_.take();
  scene.seconds = seconds_in(time_of([&] { body(scene); }));
  std::this_thread::sleep_for(kAftermath);
  scene.felt = bystanders_.take();
  scenes_.push_back(std::move(scene));
}

void Stage::load(const Key& root, int64_t count, const std::function<Set(int64_t)>& node_at) {
  Session session = open();
  session.kill(root);
  const auto send_all = [&] {
    for (int64_t next = 0; next < count;) {
      std::vector<Call> groups;
      while (next < count && groups.size() < kGroupsInFlight) {
        Atomic group;
        for (const int64_t end = std::min(count, next + kNodesPerGroup); next < end; ++next) {
          group.updates.emplace_back(node_at(next));
        }
        groups.emplace_back(Command(std::move(group)));
      }
      for (Result& result : session.pipeline(std::move(groups))) or_throw(std::move(result));
    }
  };
  play("load " + root.last_subscript(),
       [&](Scene& scene) { scene.add("sets/s", per_second(count, time_of(send_all))); });
}

Meanwhile::Meanwhile(std::function<void()> step)
    : steps_(std::async(std::launch::async, [this, step = std::move(step)] {
        for (step(); !stopped_;) step();
      })) {}

void Meanwhile::finish() {
  stopped_ = true;
  steps_.get();
}

void require(bool right, const char* otherwise) {
  if (!right) throw std::runtime_error(otherwise);
}

std::string_view value_of(int64_t number) {
  static const TextSource kText(1);
  return kText.text(hash_of(number), 20);
}

Duration time_of(const std::function<void()>& work) {
  const Instant start = BootClock::now();
  work();
  return BootClock::now() - start;
}

}  // namespace larch::bench::big
