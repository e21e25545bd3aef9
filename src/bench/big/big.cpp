#include "bench/big/big.h"

#include <fmt/core.h>

#include <map>
#include <nlohmann/json.hpp>
#include <thread>

namespace larch::bench::big {
namespace {

const std::map<std::string, void (*)(Stage&)>& cases() {
  static const std::map<std::string, void (*)(Stage&)> kCases = {
      {"walk", walk_siblings}, {"merge", merge_and_kill}, {"queue", run_queue}, {"head", probe_queue_head}};
  return kCases;
}

nlohmann::ordered_json summary_of(const Histogram& waits) {
  return {{"count", waits.count()},
          {"p50_ms", milliseconds_in(waits.percentile(50))},
          {"p99_ms", milliseconds_in(waits.percentile(99))},
          {"longest_ms", milliseconds_in(waits.longest())}};
}

}  // namespace

std::vector<std::string> case_names() {
  std::vector<std::string> names;
  for (const auto& named : cases()) names.push_back(named.first);
  return names;
}

Outcome run(const Options& options) {
  // Of several agents, the last is kept for the big cases, as if they ran on another machine.
  std::vector<std::string> clinic_agents = options.agents;
  if (clinic_agents.size() > 1) clinic_agents.pop_back();
  const std::unique_ptr<Target> target = larch_target(clinic_agents, /*local_cache=*/true);
  if (!options.alone) load_clinic(*target, options.clinic);
  Bystanders bystanders = options.alone ? Bystanders() : Bystanders(*target, options.clinic);
  Stage stage({.agents = {options.agents.back()}}, {.agents = {options.agents.front()}}, options.sizes,
              bystanders);
  stage.play("quiet",
             [&](Scene& /*scene*/) { std::this_thread::sleep_for(duration_of(options.quiet_seconds)); });

  Outcome outcome;
  for (const std::string& name : options.cases) {
    try {
      cases().at(name)(stage);
    } catch (const std::runtime_error& error) {
      outcome.failures.push_back(fmt::format("{}: {}", name, error.what()));
    }
  }
  outcome.scenes = stage.scenes();
  if (options.alone) return outcome;
  Report clinic = bystanders.finish();
  check_clinic(*target, clinic, /*allow_lost_sessions=*/false);
  for (const std::string& failure : clinic.failures) outcome.failures.push_back("clinic: " + failure);
  return outcome;
}

std::string to_text(const Outcome& outcome) {
  std::string text =
      fmt::format("{:<24}{:>33}\n{:<16}{:>8}{:>11}{:>12}{:>10}{:>14}\n", "", "the clinic's waits, ms", "",
                  "seconds", "action p99", "request p99", "longest", "longest lock");
  for (const Scene& scene : outcome.scenes) {
    text += fmt::format("{:<16}{:>8.1f}{:>11.2f}{:>12.2f}{:>10.1f}{:>14.1f}\n", scene.name, scene.seconds,
                        milliseconds_in(scene.felt.actions.percentile(99)),
                        milliseconds_in(scene.felt.requests.percentile(99)),
                        milliseconds_in(scene.felt.requests.longest()),
                        milliseconds_in(scene.felt.locks.longest()));
    for (const auto& [name, value] : scene.figures) {
      text += fmt::format("    {}: {:.{}f}\n", name, value, value < 100 ? 3 : 0);
    }
  }
  for (const std::string& failure : outcome.failures) text += fmt::format("FAILED: {}\n", failure);
  return outcome.failures.empty() ? text + "every answer was right, and no lease lapsed\n" : text;
}

std::string to_json(const Outcome& outcome) {
  nlohmann::ordered_json scenes = nlohmann::ordered_json::array();
  for (const Scene& scene : outcome.scenes) {
    scenes.push_back({{"name", scene.name},
                      {"seconds", scene.seconds},
                      {"figures", std::map(scene.figures.begin(), scene.figures.end())},
                      {"actions", summary_of(scene.felt.actions)},
                      {"requests", summary_of(scene.felt.requests)},
                      {"locks", summary_of(scene.felt.locks)}});
  }
  return nlohmann::ordered_json{{"scenes", scenes}, {"failures", outcome.failures}}.dump(2) + '\n';
}

}  // namespace larch::bench::big
