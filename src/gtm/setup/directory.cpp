#include "gtm/setup/directory.h"

#include <fmt/core.h>

#include "base/file.h"
#include "gtm/setup/agent.h"
#include "gtm/setup/build_id.h"
#include "gtm/setup/call_out_table.h"
#include "gtm/setup/libraries.h"
#include "gtm/setup/notices.h"
#include "gtm/setup/probe.h"
#include "gtm/setup/proof.h"
#include "gtm/setup/shared_folder.h"
#include "gtm/setup/status_routine.h"

namespace larch::gtm {
namespace {

namespace fs = std::filesystem;

constexpr size_t kClusterDigits = 16;
constexpr std::string_view kCallOutFile = "larch.xc";
// What took GT.M's tools to make, so that later logins run none.
constexpr std::string_view kLayoutMemo = "layout.memo";
constexpr std::string_view kProofMemo = "proof.memo";
constexpr std::string_view kDirectoryMemo = "directory.memo";

// The node is called 0 because GT.M opens the file itself, silently, if the node's name means this machine.
// GT.M would crash as it looked for the statistics of a region that has no file.
std::string gde_commands(const Settings& settings) {
  return fmt::format(
      "change -segment DEFAULT -file=0:{}\n"
      "change -region DEFAULT -key_size=1019 -record_size=1048576 -stdnullcoll -nostats\n"
      "exit\n",
      settings.database_name());
}

// It may just have been replaced by the next release's.
std::string this_program() { return fs::read_symlink("/proc/self/exe").replace_filename("larch"); }

std::string compile_status_routine(const Installation& gtm) {
  Environment environment{{"gtmroutines", "."}};
  for (const char* name : {"gtm_chset", "gtm_icu_version", "LC_ALL", "LC_CTYPE", "LANG"}) {
    // NOLINTNEXTLINE(concurrency-mt-unsafe)
    if (const char* value = std::getenv(name); value != nullptr && is_utf8_mode()) environment[name] = value;
  }
  replace_file(gtm.workplace() / kStatusSource, kStatusRoutine);
  gtm.run({"mumps", "-embed_source", std::string(kStatusSource)}, environment, "",
          gtm.workplace() / kStatusObject);
  return read_file(gtm.workplace() / kStatusObject);
}

// With its object, since its users may be unable to write there. No login fails for want of that.
fs::path prepare_routines(const Installation& gtm, const SharedFolder& shared) {
  const std::string name = is_utf8_mode() ? "routines-utf8" : "routines";
  SharedFolder::Files files{{kStatusSource, std::string(kStatusRoutine)}};
  try {
    files.emplace_back(kStatusObject, shared.remembered(name + ".memo", gtm.build() + files.front().second,
                                                        [&] { return compile_status_routine(gtm); }));
    return shared.put_together(name, files);
  } catch (const std::runtime_error&) {
    return shared.put_together(name, {files.front()});
  }
}

Environment prepare_library(const SharedFolder& shared, const Settings& settings) {
  if (!shared.keep(kJobsFile)) {
    replace_file(shared.workplace() / kJobsFile, "");
    shared.add(kJobsFile);
  }
  Environment environment = settings.environment();
  environment.insert({{"larch_gtm_library", keep_library(shared, settings.folder)},
                      {"larch_gtm_program", this_program()},
                      {"GTMXC_larch", shared.put(name_for_this_build(kCallOutFile), kCallOutTable)}});
  return environment;
}

std::string builds_of(const Installation& gtm) {
  return fmt::format("{} {} {}", gtm.build(), build_id_of(find_library(kLibrary)),
                     build_id_of("/proc/self/exe"));
}

// A failure isn't remembered, since it may be this user's or this container's alone.
bool can_rewind(const Installation& gtm, const SharedFolder& shared, const Layout& layout) try {
  shared.remembered(name_for_this_build(kProofMemo), builds_of(gtm), [&] {
    prove_rewinding(gtm, layout, find_library(kPreload), find_library(kLibrary));
    return "proved";
  });
  return true;
} catch (const std::runtime_error& error) {
  give_notice(fmt::format("larch: each call will be awaited, as this GT.M was not shown to rewind: {}",
                          error.what()));
  return false;
}

Layout layout_of(const Installation& gtm, const SharedFolder& shared) try {
  return Layout::parse(shared.remembered(name_for_this_build(kLayoutMemo), builds_of(gtm),
                                         [&] { return probe_layout(gtm, find_library(kLibrary)).text(); }));
} catch (const std::runtime_error& error) {
  throw std::runtime_error(fmt::format("can't fit Larch to this GT.M: {}", error.what()));
}

std::string directory_for(const Installation& gtm, const SharedFolder& shared, const Settings& settings) {
  const std::string commands = gde_commands(settings);
  return shared.remembered(kDirectoryMemo, gtm.build() + "\n" + commands, [&] {
    const fs::path draft = shared.workplace() / "draft.gld";
    gtm.run({"mumps", "-run", "GDE"}, {{"gtmgbldir", draft}}, commands, draft);
    return read_file(draft);
  });
}

// A login waits for an agent that is away, as its programs would. In a new folder the path may be wrong.
std::string find_cluster(const Settings& settings) {
  constexpr Duration kQuietWait = 5s;
  std::optional<std::string> cluster = ask_for_cluster(settings.agent, kQuietWait);
  if (cluster) return *cluster;
  const std::string silence = "no agent of this release answers at " + settings.agent.string();
  if (!fs::exists(settings.folder / kDirectoryFile))
    throw std::runtime_error(silence + ": start it, or give the cluster's id as --cluster");
  give_notice(fmt::format("larch: {} yet", silence));
  while (!cluster) cluster = ask_for_cluster(settings.agent, kQuietWait);
  return *cluster;
}

std::string shell_quoted(std::string_view text) {
  std::string quoted = "'";
  for (const char c : text) quoted += c == '\'' ? std::string("'\\''") : std::string(1, c);
  return quoted + "'";
}

std::string shell_commands(const Environment& environment, const fs::path& routines) {
  std::string commands;
  for (const auto& [name, value] : environment)
    commands += fmt::format("export {}={}\n", name, shell_quoted(value));
  commands += fmt::format("[ -n \"${{gtmroutines-}}\" ] || export gtmroutines={}\n",
                          shell_quoted(". " + routines.string()));
  // By the variable, so that the next `eval` replaces it. YottaDB shows its value in $ZROUTINES, which
  // programs must be able to set again.
  if (environment.at("larch_gtm_routines").find_first_of(" \t()*$") == std::string::npos) {
    commands += R"(case "$gtmroutines" in *'$larch_gtm_routines'*) ;; )"
                R"(*) export gtmroutines="$gtmroutines \$larch_gtm_routines" ;; esac)"
                "\n";
  }
  return commands + fmt::format(
                        "case \":${{LD_PRELOAD-}}:\" in *:{0}:*) ;; "
                        "*) export LD_PRELOAD={0}\"${{LD_PRELOAD:+:$LD_PRELOAD}}\" ;; esac\n",
                        shell_quoted(find_library(kPreload).string()));
}

}  // namespace

std::string write_global_directory(DirectoryOptions options) {
  Settings& settings = options.settings;
  const fs::path folder = settings.folder = fs::weakly_canonical(fs::absolute(settings.folder));
  settings.agent = fs::absolute(settings.agent);
  const fs::path gtm_dist = find_gtm(options.gtm_dist);
  if (settings.cluster.empty()) settings.cluster = find_cluster(settings);
  // It goes into commands, of GDE and of the shell.
  if (settings.cluster.size() != kClusterDigits ||
      settings.cluster.find_first_not_of("0123456789abcdef") != std::string::npos)
    throw std::runtime_error(fmt::format("{:?} is not the id of a cluster", settings.cluster));
  const SharedFolder shared(folder);
  const Installation gtm(gtm_dist, shared);

  const std::string directory = directory_for(gtm, shared, settings);
  settings.layout = layout_of(gtm, shared);
  if (!settings.label.empty() && settings.layout.symbols == 0)
    throw std::runtime_error("this GT.M keeps its local variables in an unknown way, so leave out --label");
  settings.has_failed_proof = settings.runs && !can_rewind(gtm, shared, settings.layout);
  Environment environment = prepare_library(shared, settings);
  environment.insert({{"gtm_dist", gtm.folder()},
                      {"larch_gtm_routines", prepare_routines(gtm, shared)},
                      {"GTCM_0", std::string(kInProcessAddress)}});
  // Until this last command, kShellGuard holds.
  std::string commands = shell_commands(environment, gtm.routines(is_utf8_mode()));
  commands +=
      fmt::format("export gtmgbldir={}\n", shell_quoted(shared.put(kDirectoryFile, directory).string()));
  shared.leave_workplace();
  return commands;
}

}  // namespace larch::gtm
