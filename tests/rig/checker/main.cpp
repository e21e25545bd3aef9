// Holds the records of a run against Larch's promises.
#include <fmt/core.h>

#include <CLI/CLI.hpp>

#include "history.h"

namespace {

void align_by_grants(const std::vector<std::string>& files, rig::History& history) {
  rig::History as_recorded;
  for (const std::string& file : files) as_recorded.load(file);
  const rig::Alignment alignment = align_clocks(as_recorded);
  for (const rig::Process& process : as_recorded.processes) {
    if (process.agents.empty()) continue;
    fmt::print("{} is {:.1f} ms ahead\n", process.file,
               static_cast<double>(alignment.ahead[process.clock]) / 1000);
  }
  history.ahead = alignment.ahead;
  history.skew += alignment.doubt;
  fmt::print("The skew allowed is then {:.1f} ms.\n", static_cast<double>(history.skew) / 1000);
}

}  // namespace

int main(int argc, char** argv) {
  std::vector<std::string> files;
  double skew_ms = 0;
  bool align = false;
  bool is_upgrade = false;
  CLI::App app(
      "Checks the records of rig_record. Exits 0 if every promise held, 1 if not, and else 2 or more.");
  app.add_option("files", files, "Every record of the run, the servers' logs, and any list of faults")
      ->required();
  app.add_option("--skew", skew_ms, "The most by which two machines' clocks differ, in milliseconds");
  app.add_flag("--align", align,
               "Find the clocks' offsets from the grants, so that --skew need cover only drift");
  app.add_flag("--upgrade", is_upgrade, "Some of the run was before an upgrade from 0.9.0 was confirmed");
  CLI11_PARSE(app, argc, argv);

  rig::History history;
  history.skew = static_cast<rig::Time>(skew_ms * 1000);
  history.is_upgrade = is_upgrade;
  rig::Verdict verdict;
  try {
    if (align) align_by_grants(files, history);
    for (const std::string& file : files) history.load(file);
    check_sessions(history, verdict);
    check_linearizable(history, check_locks(history, verdict), verdict);
    if (verdict.counts["ok"] == 0) throw std::runtime_error("no call succeeded, so the records show nothing");
  } catch (const std::exception& error) {
    fmt::print(stderr, "rig_check: {}\n", error.what());
    return 2;
  }
  for (const auto& [promise, evidence] : verdict.broken) {
    fmt::print("BROKEN {} ({} times)\n", promise, evidence.size());
    for (size_t i = 0; i < std::min<size_t>(evidence.size(), 3); ++i) fmt::print("  {}\n", evidence[i]);
  }
  verdict.counts["reads_of_copies"] = history.reads_of_copies;
  verdict.counts["deferred_calls"] = history.deferred_calls;
  fmt::print("{}", verdict.broken.empty() ? "PASSED" : "FAILED");
  for (const auto& [name, count] : verdict.counts) fmt::print(" {}={}", name, count);
  fmt::print("\n");
  return verdict.broken.empty() ? 0 : 1;
}
