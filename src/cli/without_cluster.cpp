#include "cli/without_cluster.h"

#include <unistd.h>

#include <future>
#include <iostream>

#include "base/control_groups.h"
#include "base/threads/cores.h"
#include "bulk/load.h"
#include "cli/archive_options.h"
#include "cli/size_option.h"
#include "loading/dump.h"
#include "loading/progress.h"
#include "recovery/backups/extracting.h"

namespace larch::cli {
namespace {

constexpr uint64_t kLeastMemoryOfAThread = 16 << 20;
constexpr uint64_t kUsualMemoryOfAThread = 512 << 20;
constexpr size_t kMostThreads = 256;

struct LoadArguments {
  std::string folder;
  std::string key_file;
  size_t threads = std::clamp<size_t>(usable_cores(), 1, kMostThreads);
  std::optional<uint64_t> memory_bytes;
};

std::string stage_of(const bulk::Progress& progress) {
  const uint64_t all = progress.bytes_in_all;
  const char* stage = progress.is_merging ? "merging" : "reading";
  return all == 0 ? stage
                  : fmt::format("{}, {}%", stage, std::min<uint64_t>(100 * progress.bytes_done / all, 100));
}

void load_to(const LoadArguments& arguments, bulk::Options options) {
  options.memory_bytes = arguments.memory_bytes.value_or(
      std::clamp(usable_memory() / 4, kLeastMemoryOfAThread, arguments.threads * kUsualMemoryOfAThread));
  if (options.memory_bytes < kLeastMemoryOfAThread)
    throw CLI::ValidationError("--memory", "must be at least 16MiB");
  options.threads = std::min(arguments.threads, options.memory_bytes / kLeastMemoryOfAThread);
  const recovery::Archive archive(arguments.folder, arguments.key_file);
  bulk::Progress progress;
  std::future<recovery::Backup> backup =
      std::async(std::launch::async, [&] { return bulk::load(options, archive, progress); });
  for (loading::Progress line("load"); backup.wait_for(100ms) != std::future_status::ready;)
    line.show(progress.nodes, stage_of(progress));
  try {
    const std::string made = describe(backup.get());
    fmt::print("loaded {} nodes into {}\n", progress.nodes.load(), made);
  } catch (const std::runtime_error& error) {
    throw std::runtime_error(fmt::format("{}. No backup was made. Run it again to go on.", error.what()));
  }
}

struct ExtractArguments : ArchiveOptions {
  std::string scratch;
};

void extract_from(const ExtractArguments& arguments, const std::vector<std::string>& references,
                  Dialect dialect) {
  std::vector<Key> roots(references.size());
  std::ranges::transform(references, roots.begin(), parse_reference);
  recovery::Extract extract{loading::outermost(std::move(roots)), dialect,
                            arguments.scratch.empty() ? arguments.folder : arguments.scratch};
  loading::Progress line("extract");
  if (isatty(STDOUT_FILENO) == 0) extract.on_progress = [&](uint64_t nodes) { line.show(nodes); };
  recovery::write_extract(arguments.archive(), arguments.skimmed_point(), extract, std::cout);
}

// Else an extract could be taken for encrypted. CLI11's `needs` would also refuse the environment's key.
void refuse_idle_key(const CLI::App& command, const std::string& folder, const std::string& needed) {
  const CLI::Option& key = *command.get_option("--key-file");
  if (folder.empty() && std::ranges::count(command.parse_order(), &key) > 0)
    throw CLI::RequiresError("--key-file", needed);
}

}  // namespace

WithoutCluster add_load_to(CLI::App& load) {
  const auto arguments = std::make_shared<LoadArguments>();
  CLI::Option* to =
      load.add_option("--to", arguments->folder, "Use no cluster, but add a backup to this folder")
          ->type_name("DIR")
          ->check(kNotEmpty)
          ->excludes("--missing-only", "--gentle");
  add_key_file(load, arguments->key_file);
  load.add_option("--threads", arguments->threads, "For --to; one for each core by default")
      ->check(CLI::Range(size_t{1}, kMostThreads).description(""))
      ->needs(to);
  add_size(load, "--memory", arguments->memory_bytes,
           "For --to; up to a quarter of the machine's by default");
  load.get_option("--memory")->needs(to);
  return [arguments, &load](const std::vector<std::string>& files, const extract::Hints& hints) {
    refuse_idle_key(load, arguments->folder, "--to");
    if (!arguments->folder.empty()) load_to(*arguments, {files, hints});
    return !arguments->folder.empty();
  };
}

WithoutCluster add_extract_from(CLI::App& extract) {
  const auto arguments = std::make_shared<ExtractArguments>();
  CLI::Option* from =
      extract.add_option("--from", arguments->folder, "Use no cluster, but this folder of backups")
          ->type_name("DIR")
          ->check(kNotEmpty);
  arguments->add_choices(extract);
  arguments->add_moment(extract);
  extract.add_option("--scratch", arguments->scratch, "Where it may write; the backups' folder by default")
      ->type_name("DIR")
      ->check(CLI::ExistingDirectory.description(""));
  for (const char* name : {"--backup", "--cluster", "--at", "--at-entry", "--scratch"})
    extract.get_option(name)->needs(from);
  return [arguments, &extract](const std::vector<std::string>& references, const extract::Hints& hints) {
    refuse_idle_key(extract, arguments->folder, "--from");
    if (!arguments->folder.empty())
      extract_from(*arguments, references, hints.dialect.value_or(Dialect::extract));
    return !arguments->folder.empty();
  };
}

}  // namespace larch::cli
