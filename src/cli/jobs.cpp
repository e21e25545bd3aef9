// `larch jobs`: the cluster's M processes, as an application machine may see and signal them.

#include "admin/table.h"
#include "cli/agent_options.h"
#include "tree/job_locks.h"

namespace larch::cli {
namespace {

constexpr int kNoSuchJob = 4;  // preload/job_ids.c relies on it.

struct JobArguments : AgentOptions {
  std::vector<uint32_t> jobs;
  bool interrupt = false;
  bool stop = false;
};

// Returns whether there was any.
bool add_jobs(Session& session, ListJobs range, std::vector<admin::Row>& rows) {
  const size_t before = rows.size();
  for (bool has_more = true; has_more;) {
    const Result page = or_throw(session.execute(range));
    for (const NodeView& node : page.nodes) {
      const auto [job, owner, age, locks, is_waiting] = codec::decode<wire::JobInfo>(node.value);
      rows.push_back({std::to_string(job), owner.machine, std::to_string(owner.process), owner.user,
                      admin::format_age(age / 1ms), std::to_string(locks), is_waiting ? "yes" : "no",
                      owner.program, owner.label.value});
      range.first = job + 1;
    }
    has_more = page.flag;
  }
  return rows.size() > before;
}

bool show_jobs(Session& session, const std::vector<uint32_t>& jobs) {
  std::vector<admin::Row> rows{
      {"JOB", "MACHINE", "PROCESS", "USER", "AGE", "LOCKS", "WAITING", "PROGRAM", "LABEL"}};
  bool found_all = true;
  if (jobs.empty()) add_jobs(session, {kFirstJob, kLastJob}, rows);
  for (const uint32_t job : jobs) found_all &= add_jobs(session, {job, job}, rows);
  fmt::print("{}", admin::format_table(std::move(rows)));
  return found_all;
}

bool signal_jobs(Session& session, const std::vector<uint32_t>& jobs, JobSignal signal) {
  bool found_all = true;
  for (const uint32_t job : jobs) {
    if (or_throw(session.execute(SignalJob{job, signal})).flag) continue;
    fmt::print(stderr, "larch: no job has the number {}\n", job);
    found_all = false;
  }
  return found_all;
}

const Subcommands kJobs([](CLI::App& larch) {
  const auto arguments = std::make_shared<JobArguments>();
  CLI::App& command =
      *larch.add_subcommand("jobs", "List, interrupt or stop the M processes of every machine")
           ->group("Data");
  CLI::Option* jobs = command.add_option("JOB", arguments->jobs, "A value of $JOB. By default, it lists all")
                          ->check(CLI::Range(kFirstJob, kLastJob).description(""));
  CLI::Option* stop = command.add_flag("--stop", arguments->stop, "As `mupip stop`")->needs(jobs);
  command.add_flag("--interrupt", arguments->interrupt, "As `mupip intrpt`")->needs(jobs)->excludes(stop);
  arguments->add_to(command);
  command.callback([arguments] {
    Session session = arguments->open();
    const JobSignal signal = arguments->stop ? JobSignal::stop : JobSignal::interrupt;
    const bool found_all = arguments->stop || arguments->interrupt
                               ? signal_jobs(session, arguments->jobs, signal)
                               : show_jobs(session, arguments->jobs);
    if (!found_all) throw CLI::RuntimeError(kNoSuchJob);
  });
});

}  // namespace
}  // namespace larch::cli
