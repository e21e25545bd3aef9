#include <fmt/core.h>

#include "bench/big/big.h"
#include "cli/instead_of.h"
#include "cli/subcommand.h"

namespace larch::cli {
namespace {

struct BigArguments {
  bench::big::Options options;
  std::string folder;
  bool json = false;
};

void add_big(CLI::App& larch) {
  const auto arguments = std::make_shared<BigArguments>();
  bench::big::Options& options = arguments->options;
  CLI::App& command = *group(larch, "bench", "Measure a cluster, checking every answer")
                           .add_subcommand("big",
                                           "Huge walks, merges, kills and queues beside the clinic. Replaces "
                                           "^ZBBIG and the clinic's globals");
  CLI::Option* dir = command.add_option("--dir", arguments->folder,
                                        "Use every agent of the cluster that `larch up` runs there");
  CLI::Option* agent = command.add_option("--agent", options.agents, "An agent's socket; may be repeated")
                           ->envname("LARCH_AGENT");
  use_instead_of(dir, agent);
  command.add_flag("--alone", options.alone, "Leave the clinic and its globals to other machines");
  command.add_flag("--json", arguments->json, "Print the result as JSON");
  command.option_defaults()->always_capture_default();
  command
      .add_option("--case", options.cases, "Which to run; `head` polls the queue that an earlier run left")
      ->check(CLI::IsMember(bench::big::case_names()));
  const auto size = CLI::Range(int64_t{1}, int64_t{1'000'000'000});
  command.add_option("--siblings", options.sizes.siblings, "To walk")->check(size);
  command
      .add_option("--order-steps", options.sizes.order_steps,
                  "Single calls through the last agent; all are also made through the first")
      ->check(size);
  command.add_option("--nodes", options.sizes.nodes, "To merge and then kill")->check(size);
  command.add_option("--pops", options.sizes.pops, "Of the queue")->check(size);
  command.add_option("--rate", options.clinic.rate, "The clinic's requests/s")->check(CLI::Range(100.0, 1e9));
  command.add_option("--sessions", options.clinic.run.sessions, "The clinic's")
      ->check(CLI::Range(1, 1'000'000));
  command.add_option("--patients", options.clinic.patients, "The clinic's; 0 chooses by the rate")
      ->check(CLI::Range(0, 100'000'000));
  command.add_option("--quiet-seconds", options.quiet_seconds, "Of the clinic alone, to compare with")
      ->check(CLI::Range(0.0, 3600.0));
  command.callback([arguments] {
    if (!arguments->folder.empty()) arguments->options.agents = bench::agents_in(arguments->folder);
    const bench::big::Outcome outcome = bench::big::run(arguments->options);
    fmt::print("{}", arguments->json ? to_json(outcome) : to_text(outcome));
    if (!outcome.failures.empty()) throw CLI::RuntimeError(1);
  });
}

const Subcommands kBenchBig(add_big);

}  // namespace
}  // namespace larch::cli
