#include "cli/without_cluster.h"

#include <unistd.h>

#include <future>
#include <iostream>

#include "base/control_groups.h"
#include "base/threads/cores.h"
#include "bulk/load.h"
#include "cli/archive_options.h"
#include "cli/size_option.h"
#include "console/dump.h"
#include "console/progress.h"
#include "replica/extracting.h"

namespace larch::cli {
namespace {

constexpr uint64_t kLeastMemoryOfAThread = 16 << 20;
constexpr uint64_t kUsualMemoryOfAThread = 512 << 20;
constexpr size_t kMostThreads = 256;

struct LoadArguments {
  std::string folder;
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
  bulk::Progress progress;
  std::future<replica::Backup> backup = std::async(
      std::launch::async, [&] { return bulk::load(options, replica::Archive(arguments.folder), progress); });
  for (console::Progress line("load"); backup.wait_for(100ms) != std::future_status::ready;)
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
  replica::Extract extract{console::outermost(std::move(roots)), dialect,
                           arguments.scratch.empty() ? arguments.folder : arguments.scratch};
  console::Progress line("extract");
  if (isatty(STDOUT_FILENO) == 0) extract.on_progress = [&](uint64_t nodes) { line.show(nodes); };
  replica::write_extract(replica::Archive(arguments.folder), arguments.skimmed_point(), extract, std::cout);
}

const CLI::Validator kNotEmpty([](const std::string& text) { return text.empty() ? "is empty" : ""; }, "");

}  // namespace

WithoutCluster add_load_to(CLI::App& load) {
  const auto arguments = std::make_shared<LoadArguments>();
  CLI::Option* to =
      load.add_option("--to", arguments->folder, "Use no cluster, but add a backup to this folder")
          ->type_name("DIR")
          ->check(kNotEmpty)
          ->excludes("--missing-only", "--gentle");
  load.add_option("--threads", arguments->threads, "For --to; one for each core by default")
      ->check(CLI::Range(size_t{1}, kMostThreads).description(""))
      ->needs(to);
  add_size(load, "--memory", arguments->memory_bytes,
           "For --to; up to a quarter of the machine's by default");
  load.get_option("--memory")->needs(to);
  return [arguments](const std::vector<std::string>& files, const extract::Hints& hints) {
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
  return [arguments](const std::vector<std::string>& references, const extract::Hints& hints) {
    if (!arguments->folder.empty())
      extract_from(*arguments, references, hints.dialect.value_or(Dialect::extract));
    return !arguments->folder.empty();
  };
}

}  // namespace larch::cli
