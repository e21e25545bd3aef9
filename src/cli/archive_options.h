#pragma once

#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <optional>
#include <string>

#include "admin/times.h"
#include "base/log.h"
#include "recovery/backups/restore.h"

namespace larch::cli {

inline const CLI::Validator kNotEmpty([](const std::string& text) { return text.empty() ? "is empty" : ""; },
                                      "");

template <class Take>
CLI::Option* add_time(CLI::App& command, const std::string& name, const std::string& description, Take take) {
  const auto parse = [name, take](const std::string& text) {
    try {
      take(admin::parse_time(text));
    } catch (const std::invalid_argument& error) {
      throw CLI::ValidationError(name, error.what());
    }
  };
  return command.add_option_function<std::string>(name, parse, description)->type_name("TIME");
}

inline std::string describe(const recovery::Backup& backup) {
  return fmt::format("backup {}: began {}, cluster {}, entry {} of server {}, {} bytes", backup.number,
                     backup.began, backup.cluster, backup.listing.index.value, backup.source.value,
                     backup.listing.bytes());
}

inline std::string describe(const recovery::Point& point) {
  if (!point.time) return describe(point.backup);
  return fmt::format("backup {} (entry {}, began {}) and the log through {}entry {}, made at {}",
                     point.backup.number, point.backup.listing.index.value, point.backup.began,
                     point.inputs ? "part of " : "", point.last.value, admin::format_time(*point.time));
}

inline void print(const recovery::KeptRights& kept) {
  for (const auto& [name, rights] : kept)
    fmt::print("{} may do at most {}, as larch rights had set\n", name,
               rights.substr(rights.find_first_not_of(' ')));
}

// At least one.
inline std::vector<recovery::Stretch> followed(const recovery::Archive& archive,
                                               const std::vector<recovery::Backup>& backups) {
  std::vector<recovery::Stretch> stretches = recovery::stretches_from(archive, backups);
  if (stretches.empty())
    throw std::runtime_error("every backup is older than the archived log, or in a gap of it; take another");
  return stretches;
}

inline CLI::Option* add_key_file(CLI::App& command, std::string& key_file) {
  command.parse_complete_callback([&key_file] {
    // The parser takes it for unset, and a new folder would then be plain.
    if (std::getenv("LARCH_KEY_FILE") != nullptr && key_file.empty())  // NOLINT(concurrency-mt-unsafe)
      throw CLI::ValidationError("LARCH_KEY_FILE", "is set, but empty");
  });
  return command.add_option("--key-file", key_file, "The key of a folder of backups that is encrypted")
      ->type_name("FILE")
      ->envname("LARCH_KEY_FILE")
      ->check(kNotEmpty);
}

// How a command finds a backup, and a moment after it.
struct ArchiveOptions {
  std::string folder;
  std::string key_file;
  uint64_t number = 0;
  std::string cluster;
  std::optional<recovery::Moment> moment;

  // Opened once, since the key may come through a pipe.
  const recovery::Archive& archive() const { return opened_ ? *opened_ : opened_.emplace(folder, key_file); }

  void add_choices(CLI::App& command) {
    add_key_file(command, key_file);
    auto* one =
        command.add_option("--backup", number, "Start from this backup; with no moment, take it alone")
            ->check(CLI::PositiveNumber);
    command.add_option("--cluster", cluster, "Which cluster's backups, if the folder has several's")
        ->type_name("ID")
        ->excludes(one);
  }

  void add_moment(CLI::App& command) {
    const auto at = [this](const std::string& text) {
      try {
        moment = text == "latest" ? recovery::Moment() : admin::parse_time(text);
      } catch (const std::invalid_argument& error) {
        throw CLI::ValidationError("--at", error.what());
      }
    };
    auto* time =
        command
            .add_option_function<std::string>("--at", at, "As of this time, or `latest`, the archive's end")
            ->type_name("TIME");
    command
        .add_option_function<uint64_t>(
            "--at-entry", [this](uint64_t entry) { moment = Index{entry}; },
            "As of the end of this log entry")
        ->check(CLI::PositiveNumber)
        ->excludes(time);
  }

  // One cluster's, oldest first, and at least one.
  std::vector<recovery::Backup> backups() const {
    return number != 0 ? std::vector{archive().read(number)} : archive().backups_of_one(cluster);
  }

  // With neither a backup nor a moment, it is all that the folder has.
  recovery::Point point(recovery::Search search = recovery::Search::whole) const {
    const std::vector<recovery::Backup> among = backups();
    if (moment || !exists(archive().log_folder(among.back().cluster))) return point(among, moment, search);
    if (number != 0) {
      log::warning("this is backup {} alone, without the archived log. `--at latest` adds that", number);
      return point(among, moment, search);
    }
    recovery::check_that_newest_is_known(among);
    try {
      recovery::check_that_log_leads_to(archive(), among.back());
      return point(among, recovery::Latest{}, search);
    } catch (const std::runtime_error& error) {
      throw std::runtime_error(
          fmt::format("{}. To do without the log, give --backup {}", error.what(), among.back().number));
    }
  }
  // For a look at some subtrees, which seldom needs the log on the way.
  recovery::Point skimmed_point() const { return point(recovery::Search::skim); }
  recovery::Point point(const std::vector<recovery::Backup>& among, const std::optional<recovery::Moment>& at,
                        recovery::Search search = recovery::Search::whole) const {
    // What `larch load --to` made came from no server, so no log can follow it.
    const bool is_loaded = among.back().source == ServerId{};
    const bool has_log = !is_loaded && exists(archive().log_folder(among.back().cluster));
    if (!at || (!has_log && std::holds_alternative<recovery::Latest>(*at))) {
      recovery::check_that_newest_is_known(among);
      if (at && !is_loaded) {
        log::warning("the folder has no archived log, so this is backup {} alone, which began at {}",
                     among.back().number, among.back().began);
      }
      return recovery::Point::of(among.back());
    }
    recovery::Point point = recovery::find_point(archive(), among, *at, search);
    if (std::holds_alternative<state::WallTime>(*at)) recovery::warn_of_setbacks(point);
    return point;
  }

 private:
  mutable std::optional<recovery::Archive> opened_;
};

}  // namespace larch::cli
