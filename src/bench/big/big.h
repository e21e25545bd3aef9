#pragma once

#include <string>
#include <vector>

#include "bench/big/stage.h"

// Huge walks, merges, kills and queues, each beside the clinic workload.
namespace larch::bench::big {

struct Options {
  std::vector<std::string> agents;
  std::vector<std::string> cases = {"walk", "merge", "queue"};
  Sizes sizes;
  ClinicOptions clinic{.run = {.sessions = 1500, .warm_up = 3}, .rate = 20000};
  double quiet_seconds = 10;
  bool alone = false;  // Without a clinic of its own.
};

struct Outcome {
  std::vector<Scene> scenes;  // The first is the clinic alone.
  std::vector<std::string> failures;
};

std::vector<std::string> case_names();
Outcome run(const Options& options);

std::string to_text(const Outcome& outcome);
std::string to_json(const Outcome& outcome);

}  // namespace larch::bench::big
