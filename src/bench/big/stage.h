#pragma once

#include <atomic>
#include <functional>
#include <future>
#include <string>
#include <vector>

#include "bench/big/bystanders.h"
#include "client/client.h"

namespace larch::bench::big {

inline constexpr std::string_view kGlobal = "ZBBIG";

struct Sizes {
  int64_t siblings = 50'000'000;
  int64_t order_steps = 100'000;  // Through the big cases' own agent. At most `siblings` are taken.
  int64_t nodes = 10'000'000;
  int64_t pops = 10'000'000;
};

// One measured stretch of a case.
struct Scene {
  std::string name;
  double seconds = 0;
  std::vector<std::pair<std::string, double>> figures;
  Felt felt;

  void add(std::string figure, double value) { figures.emplace_back(std::move(figure), value); }
  void add(const std::string& name, const Histogram& waits);
};

// What every case works with. A case throws std::runtime_error at the first wrong answer.
class Stage {
 public:
  Stage(const ClientOptions& own, const ClientOptions& clinics, Sizes sizes, Bystanders& bystanders)
      : client_(own), clinics_client_(clinics), sizes_(sizes), bystanders_(bystanders) {}

  const Sizes& sizes() const { return sizes_; }
  const std::vector<Scene>& scenes() const { return scenes_; }
  Session open() { return client_.open({.give_up_after = kPatience}); }
  Session open_at_clinics_agent() { return clinics_client_.open({.give_up_after = kPatience}); }

  // Times `body`, and records what the bystanders felt meanwhile.
  void play(std::string name, const std::function<void(Scene&)>& body);
  // Replaces the subtree with `count` nodes, as a scene of its own.
  void load(const Key& root, int64_t count, const std::function<Set(int64_t)>& node_at);

 private:
  static constexpr Duration kPatience = 10min;

  Client client_;
  Client clinics_client_;
  const Sizes sizes_;
  Bystanders& bystanders_;
  std::vector<Scene> scenes_;
};

// Repeats a step on another thread.
class Meanwhile {
 public:
  explicit Meanwhile(std::function<void()> step);
  Meanwhile(const Meanwhile&) = delete;
  Meanwhile& operator=(const Meanwhile&) = delete;
  ~Meanwhile() { stopped_ = true; }

  // Throws what a step threw.
  void finish();

 private:
  std::atomic<bool> stopped_ = false;
  std::future<void> steps_;
};

void require(bool right, const char* otherwise);
// About 20 bytes that depend on the number alone.
std::string_view value_of(int64_t number);
Duration time_of(const std::function<void()>& work);
inline double per_second(int64_t count, Duration span) {
  return static_cast<double>(count) / seconds_in(span);
}

// The cases.
void walk_siblings(Stage& stage);
void merge_and_kill(Stage& stage);
void run_queue(Stage& stage);
void probe_queue_head(Stage& stage);

}  // namespace larch::bench::big
