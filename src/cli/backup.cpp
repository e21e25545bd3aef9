#include "recovery/backups/backup.h"

#include <fmt/core.h>

#include <set>
#include <thread>

#include "admin/client.h"
#include "base/log.h"
#include "cli/archive_options.h"
#include "cli/cluster_options.h"
#include "cli/size_option.h"
#include "cli/subcommand.h"
#include "launch/local_cluster.h"
#include "launch/setup.h"
#include "recovery/backups/verify.h"
#include "recovery/log/access_record.h"
#include "recovery/log/follow.h"
#include "recovery/log/log_archive.h"
#include "recovery/lost_writes/witnesses.h"
#include "storage/files/stop.h"

namespace larch::cli {
namespace {

constexpr int kExitDifferent = 3;
constexpr int kExitParted = 65;  // As a server's that holds lost writes. Its service is not started again.

void archive_log(const config::Config& config, recovery::Archive& archive,
                 const recovery::BackupOptions& options) try {
  log::write_in_background();
  recovery::follow_log(config, archive, options);
} catch (const recovery::ArchiveParted& parted) {
  fmt::print(stderr, "larch: {}\n", parted.what());
  throw CLI::RuntimeError(kExitParted);
}

void add_backup(CLI::App& larch) {
  struct Arguments {
    std::string folder;
    std::string key_file;
    std::string new_key_file;
    recovery::BackupOptions options;
    std::optional<uint64_t> rate;
    uint32_t patience = options.patience.count();
    bool follow = false;
    bool unfollow = false;
  };
  auto arguments = std::make_shared<Arguments>();
  CLI::App& command = *larch.add_subcommand("backup", "Add a backup of the running cluster to a folder");
  const auto cluster = ClusterOptions::add_to(command);
  auto* folder =
      command.add_option("folder,--to", arguments->folder, "The folder of backups")->type_name("DIR");
  CLI::Option* key = add_key_file(command, arguments->key_file);
  command.add_option("--server", arguments->options.source.value, "Copy this server; a follower by default");
  add_size(command, "--rate", arguments->rate, "Bytes a second; 100MiB by default");
  command
      .add_option("--keep", arguments->options.keep,
                  "Afterwards delete all but this cluster's newest this many")
      ->check(CLI::Range(1, 1'000'000));
  command
      .add_option("--patience", arguments->patience, "Seconds to wait for a source that is silent or behind")
      ->capture_default_str();
  auto* stale =
      command.add_flag("--allow-stale", arguments->options.allow_stale,
                       "Copy a server of a cluster that is down, although it may lack recent writes");
  auto* follow = command
                     .add_flag("--follow", arguments->follow,
                               "Keep adding the log, until stopped; take a backup if one is needed")
                     ->excludes(stale);
  command
      .add_flag("--unfollow", arguments->unfollow,
                "Have the cluster forget every archive that no longer follows it")
      ->excludes(follow, folder);
  command.add_option("--new-key-file", arguments->new_key_file, "Only change the folder's key to this one")
      ->type_name("FILE")
      ->check(kNotEmpty)
      ->needs(key, folder)
      ->excludes(follow, stale, "--keep");
  command.footer(
      "It holds every write acknowledged before it began, and copies only files that the folder lacks.");
  command.callback([arguments, cluster] {
    if (arguments->unfollow) {
      admin::Client client(cluster->load());
      client.find_leader();
      std::this_thread::sleep_for(state::kSilenceOfARetiredArchive);  // One may only just have stopped.
      client.call_leader("log_forget");
      return fmt::print("the servers keep the log only for the archives that follow it now\n");
    }
    if (arguments->folder.empty()) throw CLI::RequiredError("--to");
    if (!arguments->new_key_file.empty()) {
      recovery::FolderKey::change(arguments->folder, arguments->key_file, arguments->new_key_file);
      return fmt::print("{} now opens only with {}\n", arguments->folder, arguments->new_key_file);
    }
    recovery::Archive archive(arguments->folder, arguments->key_file);
    recovery::BackupOptions& options = arguments->options;
    options.bytes_per_second = arguments->rate.value_or(options.bytes_per_second);
    options.patience = std::chrono::seconds(arguments->patience);
    if (options.bytes_per_second == 0) throw CLI::ValidationError("--rate", "must be more than zero");
    if (arguments->follow) archive_log(cluster->load(), archive, options);
    const auto report = recovery::take_backup(cluster->load(), archive, options);
    fmt::print("{}, of which {} were copied\n", describe(report.backup), report.bytes_copied);
    if (!report.parted) return;
    throw std::runtime_error(
        fmt::format("that backup is sound, but --keep deleted nothing, as {} may hold writes that the "
                    "cluster has lost. Keep this folder, and start a new one",
                    *report.parted));
  });
}

struct RestoreArguments : ArchiveOptions {
  bool list = false;
  bool check = false;
  launch::LocalCluster local;
  std::string config_file = config::kDefaultFile;
  std::vector<uint64_t> ids;
};

void list(const recovery::Archive& archive, const std::string& cluster) {
  const std::vector<recovery::Backup> backups = archive.backups_of(cluster);
  if (backups.empty()) throw std::runtime_error(archive.folder().string() + " holds no backup");
  std::set<std::string> clusters;
  for (const recovery::Backup& backup : backups) {
    fmt::print("{}\n", describe(backup));
    if (exists(archive.log_folder(backup.cluster))) clusters.insert(backup.cluster);
  }
  for (const std::string& id : clusters) {
    const recovery::LogHead head = recovery::read_log_head(archive.log_folder(id));
    fmt::print("log of cluster {}: through entry {}, made at {}{}\n", id, head.last.index.value,
               admin::format_time(head.time),
               head.unbroken_from == head.began
                   ? ""
                   : fmt::format(", with a gap before entry {}", head.unbroken_from.value));
  }
}

// Without a moment, also every other backup, and all the log that a restore could use.
void check(const recovery::Archive& archive, const RestoreArguments& arguments) {
  const std::vector<recovery::Backup> backups = arguments.backups();
  const recovery::Point point = arguments.point(backups, arguments.moment);
  if (arguments.moment || arguments.number != 0) {
    archive.check(point.backup);
  } else {
    archive.check_all(backups);
    for (const storage::Path& record : archive.access_folders()) {
      if (!recovery::is_set_aside(record))
        recovery::read_accesses(record, {.concerns = [](const auto& /*any*/) { return false; }}, nullptr);
    }
  }
  fmt::print("{}, all intact\n", describe(point));
  const storage::Path log = archive.log_folder(point.backup.cluster);
  if (arguments.moment || !exists(log)) return;
  if (arguments.number != 0 && recovery::stretches_from(archive, backups).empty())
    return fmt::print("the archived log begins after that backup\n");
  const Index archived = recovery::read_log_head(log).last.index;
  recovery::read_acknowledged(log);  // For its seal.
  const std::vector<recovery::Stretch> stretches = followed(archive, backups);
  const std::vector<recovery::Point> ends = recovery::points_up_to(archive, stretches, recovery::Latest{});
  recovery::check_that_log_leads_to(archive, point.backup);
  for (const recovery::Point& end : ends) {
    if (end.last > archived && !end.time) {
      fmt::print("the archived log ends before backup {}\n", end.backup.number);
    } else {
      fmt::print("the log from entry {} through entry {}, all intact\n", end.backup.listing.index.value,
                 end.last.value);
    }
  }
}

void restore(const RestoreArguments& arguments) {
  const recovery::Archive& archive = arguments.archive();
  if (arguments.list) {
    list(archive, arguments.cluster);
  } else if (arguments.check) {
    check(archive, arguments);
  } else if (!arguments.local.folder.empty()) {
    const recovery::Point point = arguments.point();
    recovery::KeptRights kept;
    launch::form_local_cluster(arguments.local, [&](const config::Config& config) {
      for (const config::Server& server : config.servers)
        kept = recovery::restore_server(archive, point, config, server.id);
    });
    print(kept);
    fmt::print("restored {}\nstart it with: larch up --dir {}\n", describe(point),
               arguments.local.folder.string());
  } else if (!arguments.ids.empty()) {
    if (arguments.number == 0 && !arguments.moment)
      throw CLI::RequiredError("With --id, one of --backup, --at and --at-entry");
    const config::Config config = config::load(arguments.config_file);
    const recovery::Point point = arguments.point();
    recovery::KeptRights kept;
    for (const uint64_t id : arguments.ids) {
      kept = recovery::restore_server(archive, point, config, ServerId{id});
      fmt::print("formed server {} from {}\n", id, describe(point));
    }
    print(kept);
  } else {
    throw CLI::RequiredError("One of --dir, --id, --list and --check");
  }
}

void add_restore(CLI::App& larch) {
  auto arguments = std::make_shared<RestoreArguments>();
  CLI::App& command =
      *larch.add_subcommand("restore", "Form a new cluster from a backup, or as of any moment");
  command.add_option("folder,--from", arguments->folder, "The folder of backups")
      ->type_name("DIR")
      ->required();
  arguments->add_choices(command);
  arguments->add_moment(command);
  auto* list = command.add_flag("--list", arguments->list, "Only list the backups");
  auto* check =
      command.add_flag("--check", arguments->check, "Only check every byte of the backups and the log")
          ->excludes(list);
  auto* dir =
      command.add_option("--dir", arguments->local.folder, "Form a whole cluster here, for `larch up`")
          ->type_name("DIR")
          ->excludes(list, check);
  command.add_option("--servers", arguments->local.servers, "How many servers; 3 by default")
      ->check(CLI::IsMember({3, 5}))
      ->needs(dir);
  command.add_option("--port", arguments->local.first_port, "The first server's port; 7400 by default")
      ->needs(dir);
  command.add_option("--id", arguments->ids, "Form this server's data folder, in place of `larch init --id`")
      ->excludes(list, check, dir);
  command.add_option("--config", arguments->config_file, "The new cluster's configuration file, for --id")
      ->type_name("FILE")
      ->envname("LARCH_CONFIG")
      ->capture_default_str();
  command.footer(
      "The new cluster needs new certificates, and has none of the old one's sessions or locks.\n"
      "Every one of its founding servers must be formed from the same backup and moment.");
  command.callback([arguments] { restore(*arguments); });
}

void report(const recovery::Comparison& comparison) {
  using Verdict = recovery::Comparison::Verdict;
  for (const auto& one : comparison.replicas) {
    fmt::print("server {}: {}\n", one.id.value,
               one.digest.empty() ? "no digest: " + one.why_none : one.digest);
  }
  if (comparison.verdict() == Verdict::not_made) throw std::runtime_error("the comparison could not be made");
  if (comparison.verdict() == Verdict::different) {
    fmt::print("the servers DIFFER\n");
    throw CLI::RuntimeError(kExitDifferent);
  }
  fmt::print("all {} servers hold the same tree, sessions and locks\n", comparison.replicas.size());
}

void add_verify(CLI::App& larch) {
  auto seconds = std::make_shared<uint32_t>(INT32_MAX);
  CLI::App& command = *larch.add_subcommand("verify", "Compare the servers' contents at one log entry");
  const auto cluster = ClusterOptions::add_to(command);
  command.add_option("--timeout", *seconds,
                     "Seconds that the servers may take to read their stores; no limit by default");
  command.footer("Exits 0 if all are the same, 3 if they differ, and 1 if any could not be compared.");
  command.callback([cluster, seconds] {
    report(recovery::compare_replicas(cluster->load(), std::chrono::seconds(*seconds)));
  });
}

const Subcommands kBackup([](CLI::App& larch) {
  add_backup(larch);
  add_restore(larch);
  add_verify(larch);
});

}  // namespace
}  // namespace larch::cli
