// The subcommands that look into the past.

#include "recovery/log/history.h"

#include <fmt/core.h>

#include <iostream>
#include <nlohmann/json.hpp>

#include "admin/client.h"
#include "admin/table.h"
#include "cli/archive_options.h"
#include "cli/cluster_options.h"
#include "cli/subcommand.h"
#include "recovery/backups/extracting.h"
#include "recovery/log/access_record.h"
#include "tree/zwr.h"

namespace larch::cli {
namespace {

using nlohmann::json;

constexpr int kRecordHasGap = 3;
constexpr state::WallTime kAgeOfAStoppedArchive = 1min;

struct HistoryArguments : ArchiveOptions {
  std::string reference;
  std::string scratch;
  std::optional<state::WallTime> since;
  std::optional<state::WallTime> until;
  bool admin = false;
  bool as_json = false;
  std::string charset = "M";

  Key root() const {
    Key key = parse_reference(reference);
    check_node(key.bytes);
    return key;
  }
  storage::Path scratch_folder() const { return scratch.empty() ? folder : scratch; }
  bool covers(state::WallTime time) const {
    return time >= since.value_or(time) && time <= until.value_or(time);
  }
  // What clients chose may hold any bytes, and must not steer the terminal.
  void print(const json& record, const admin::Row& words) const {
    std::cout << (as_json ? record.dump(-1, ' ', true, json::error_handler_t::replace) + '\n'
                          : admin::format_table({words}));
    if (!(std::cout << std::flush)) throw std::system_error(errno, std::generic_category(), "can't write");
  }
};

// The label is an M literal, so that it can't pass for the rest of the line.
std::string program_in_words(const wire::Owner& owner, const std::string& label) {
  std::string words = fmt::format("{}[{}]", owner.program, owner.process);
  if (!label.empty()) append_literal(label, words.append(" for "), Dialect::utf8_listing);
  return words;
}

void warn_if_parted(const storage::Path& log) {
  if (!recovery::has_parted(log)) return;
  log::warning(
      "this archive has stopped, as the cluster may have lost its last writes. It has none made since");
}

// Why an archive that ends then can't answer, if a past time is asked for that it has not reached. Only one
// that has stopped falls short of the future, and of a question with no end, which just gets a warning.
std::optional<std::string> shortfall(const HistoryArguments& arguments, state::WallTime ends,
                                     const std::vector<recovery::Backup>& backups) {
  const std::string words =
      fmt::format("the archive ends at {}, so nothing later can be listed", admin::format_time(ends));
  const state::WallTime now = admin::wall_time();
  const auto is_later = [&](const recovery::Backup& backup) {
    return backup.fingerprint && backup.fingerprint->time > ends;
  };
  const bool has_stopped = now - ends > kAgeOfAStoppedArchive || std::ranges::any_of(backups, is_later);
  for (const auto& time : {arguments.since, arguments.until}) {
    if (time && *time > ends && (*time <= now || has_stopped)) return words;
  }
  if (has_stopped && !arguments.until) log::warning("{}", words);
  return std::nullopt;
}

void warn_if_asked_for_earlier(const HistoryArguments& arguments, const char* what, state::WallTime begins) {
  if (arguments.since && *arguments.since < begins)
    log::warning("no {} before {} can be listed, as the archive begins then", what,
                 admin::format_time(begins));
}

state::WallTime start_of_log(const storage::Path& log) {
  return recovery::LogReader(log, recovery::first_archived(log)).next().value_or(recovery::DatedEntry{}).time;
}

// Else `--keep` has deleted some, and the log before the rest.
bool has_all_backups_before(const recovery::Archive& archive, const recovery::Backup& backup) {
  const auto is_earlier = [&](const recovery::Backup& other) { return other.number < backup.number; };
  return std::cmp_equal(std::ranges::count_if(archive.backups_of({}), is_earlier), backup.number - 1);
}

struct Reach {
  std::vector<recovery::Stretch> stretches;
  bool begins_before_them = false;
};

// From the newest backup from which a replay meets every entry since then, and else from the archive's start.
Reach reach_asked_for(const HistoryArguments& arguments, std::vector<recovery::Backup> backups) {
  const recovery::Archive& archive = arguments.archive();
  const storage::Path log = archive.log_folder(backups.front().cluster);
  warn_if_parted(log);
  const auto later =
      arguments.since ? recovery::newest_before(archive, backups, *arguments.since) : std::nullopt;
  if (later)
    backups.erase(backups.begin(), std::ranges::find(backups, later->number, &recovery::Backup::number));
  Reach reach{followed(archive, backups)};
  const recovery::Backup& first = reach.stretches.front().backup;
  if (later && later->number == first.number) return reach;
  reach.begins_before_them = arguments.number == 0 && has_all_backups_before(archive, first);
  if (!arguments.since) return reach;
  if (reach.begins_before_them) {
    warn_if_asked_for_earlier(arguments, "write", start_of_log(log));
  } else {
    log::warning("no write before backup {}, which began at {}, can be listed", first.number, first.began);
  }
  return reach;
}

void show_acts(const HistoryArguments& arguments, const ClusterOptions& cluster) {
  const auto show = [&](const state::Act& act) {
    if (!arguments.covers(act.time)) return;
    const std::string time = admin::format_time(act.time);
    arguments.print({{"time", time}, {"certificate", act.certificate}, {"what", act.what}},
                    {time, act.certificate, act.what});
  };
  if (arguments.folder.empty()) {
    for (const state::Act& act :
         codec::decode<std::vector<state::Act>>(admin::Client(cluster.load()).call_leader("acts")))
      show(act);
  } else {
    const recovery::Archive& archive = arguments.archive();
    const std::vector<recovery::Backup> backups = arguments.backups();
    const storage::Path log = archive.log_folder(backups.front().cluster);
    warn_if_parted(log);
    std::optional<recovery::Backup> from;
    if (arguments.since) from = recovery::newest_before(archive, backups, *arguments.since);
    if (arguments.number != 0) from = followed(archive, backups).front().backup;
    if (arguments.since && !from) warn_if_asked_for_earlier(arguments, "action", start_of_log(log));
    const state::WallTime ends = recovery::read_log_head(log).time;
    recovery::list_acts(log, from ? from->listing.index : recovery::first_archived(log), show);
    if (const auto why = shortfall(arguments, ends, backups)) throw std::runtime_error(*why);
  }
}

void show_changes(const HistoryArguments& arguments) {
  if (arguments.reference.empty()) throw CLI::RequiredError("REF or --admin");
  if (arguments.folder.empty()) throw CLI::RequiredError("--from");
  const Key root = arguments.root();
  const recovery::Archive& archive = arguments.archive();
  const auto show = [&](const recovery::Change& change) {
    if (arguments.since && change.when.latest() < *arguments.since) return;
    const std::string time = admin::format_time(change.when.time);
    const std::string latest = admin::format_time(change.when.latest());
    const wire::Owner& owner = change.owner;
    arguments.print(
        {{"time", time},
         {"latest", latest},
         {"entry", change.entry.value},
         {"session", change.session.value},
         {"machine", owner.machine},
         {"process", owner.process},
         {"user", owner.user},
         {"program", owner.program},
         {"label", owner.label.value},
         {"what", change.what_in_utf8}},
        {latest == time ? time : fmt::format("{}..{}", time, latest),
         fmt::format("entry {}", change.entry.value), fmt::format("{}@{}", owner.user, owner.machine),
         program_in_words(owner, owner.label.value), change.what_in_utf8});
  };
  const std::vector<recovery::Backup> backups = arguments.backups();
  const Reach reach = reach_asked_for(arguments, backups);
  const state::WallTime ends = recovery::read_log_head(archive.log_folder(backups.front().cluster)).time;
  const std::vector<recovery::Point> points = recovery::points_up_to(
      archive, reach.stretches, arguments.moment.value_or(recovery::Latest{}), recovery::Search::skim);
  if (const auto why = shortfall(arguments, ends, backups)) throw std::runtime_error(*why);
  if (reach.begins_before_them)
    recovery::list_changes_before(archive, reach.stretches.front().backup, root, show);
  for (const recovery::Point& point : points) {
    recovery::warn_of_setbacks(point);
    std::cerr << "reading " << describe(point) << '\n';
    recovery::list_changes(archive, point, root, arguments.scratch_folder(), show);
  }
}

void recover(const HistoryArguments& arguments) {
  if (!arguments.moment) throw CLI::RequiredError("--at or --at-entry");
  const Key root = arguments.root();
  const recovery::Point point = arguments.skimmed_point();
  const Dialect dialect = arguments.charset == "M" ? Dialect::extract : Dialect::utf8_extract;
  const uint64_t nodes = recovery::write_extract(arguments.archive(), point,
                                                 {{root}, dialect, arguments.scratch_folder()}, std::cout);
  std::cerr << fmt::format("recovered {} nodes from {}\n", nodes, describe(point));
}

struct AccessArguments : HistoryArguments {
  std::optional<std::string> label;
  std::optional<std::string> user;
  bool check = false;
  std::vector<std::string> seals;
};

void show_touch(const AccessArguments& arguments, const recovery::Access& access, const usage::Touch& touch) {
  const wire::Owner& owner = access.noted.owner;
  const std::string time = admin::format_time(access.to);
  // As when the program was paused, or the cluster away.
  const bool is_long = access.to - access.from > 2s;
  const char* verb = touch.is_write ? "wrote" : "read";
  std::string what =
      fmt::format("{} {}{}", verb, touch.is_vague ? "some of " : "", list_reference(touch.first));
  if (!touch.last.empty()) what += " through " + list_reference(touch.last);
  if (is_long) what += ", at some time since " + admin::format_time(access.from);
  arguments.print(
      {{"time", time},
       {"earliest", admin::format_time(access.from)},
       {"session", access.noted.session.value},
       {"machine", owner.machine},
       {"process", owner.process},
       {"user", owner.user},
       {"program", owner.program},
       {"label", touch.label},
       {"what", verb},
       {"first", list_reference(touch.first)},
       {"last", list_reference(touch.last.empty() ? touch.first : touch.last)},
       {"exact", !touch.is_vague}},
      {time, fmt::format("{}@{}", owner.user, owner.machine), program_in_words(owner, touch.label), what});
}

void show_accesses(const AccessArguments& arguments) {
  const Span wanted = Span::subtree(arguments.reference.empty() ? Key() : arguments.root());
  const auto is_asked = [&](const usage::Touch& touch) {
    // A vague one may have lost its label.
    return (!arguments.label || touch.label == arguments.label || (touch.is_vague && touch.label.empty())) &&
           touch.span().overlaps(wanted);
  };
  const auto concerns = [&](const recovery::Access& access) {
    return !arguments.check && (!arguments.user || access.noted.owner.user == arguments.user) &&
           std::ranges::any_of(access.noted.touches, is_asked);
  };
  const auto show = [&](const recovery::Access& access) {
    for (const usage::Touch& touch : access.noted.touches) {
      if (is_asked(touch)) show_touch(arguments, access, touch);
    }
  };
  const std::vector<storage::Path> folders = arguments.archive().access_folders();
  if (folders.empty())
    throw std::runtime_error(
        "that folder has no record of access. It needs [audit] in the configuration, and `larch backup "
        "--follow`");
  std::set<std::string> unfound(arguments.seals.begin(), arguments.seals.end());
  size_t gaps = 0;
  bool has_lost_past = false;
  state::WallTime begins = state::WallTime::max();
  state::WallTime ends{};
  for (const storage::Path& folder : folders) {
    recovery::AccessSummary summary;
    try {
      summary = recovery::read_accesses(folder, {arguments.since, arguments.until, arguments.seals, concerns},
                                        show);
    } catch (const storage::Damaged& damage) {
      if (!recovery::is_set_aside(folder)) throw;
      log::warning("{} was set aside, and {}", folder.string(), damage.what());
      has_lost_past = true;
    }
    if (summary.seal.empty()) continue;
    (arguments.check ? std::cout : std::cerr) << fmt::format(
        "the record runs from {} to {}{}\n", admin::format_time(summary.begins),
        admin::format_time(summary.ends), arguments.check ? ", and has the seal " + summary.seal : "");
    for (const std::string& seal : summary.seals_found) unfound.erase(seal);
    gaps += summary.gaps;
    begins = std::min(begins, summary.begins);
    ends = std::max(ends, summary.ends);
  }
  if (begins <= ends) warn_if_asked_for_earlier(arguments, "access", begins);
  if (const auto why = shortfall(arguments, ends, arguments.archive().backups_of({}))) {
    log::warning("{}", *why);
    ++gaps;
  }
  if (!unfound.empty())
    throw std::runtime_error(
        fmt::format("the record lacks the seal {}. Unless that is older than it keeps, it has been changed",
                    *unfound.begin()));
  if (arguments.since ? *arguments.since < begins : has_lost_past && !arguments.check) ++gaps;
  if (gaps > 0) throw CLI::RuntimeError(kRecordHasGap);
}

void add_access(CLI::App& larch) {
  auto arguments = std::make_shared<AccessArguments>();
  CLI::App& command =
      *larch.add_subcommand("access", "List who read or wrote which charts, from the archive");
  command.add_option("--from", arguments->folder, "The folder of backups")->type_name("DIR")->required();
  add_key_file(command, arguments->key_file);
  auto* check =
      command.add_flag("--check", arguments->check, "Only check the whole record, and print its seal");
  command.add_option("--seal", arguments->seals, "Fail unless it still has this earlier seal")->needs(check);
  command.add_option("REF", arguments->reference, "A chart, such as '^PAT(7)'; by default, all")
      ->excludes(check);
  command.add_option("--label", arguments->label, "Only sessions with this label")->excludes(check);
  command.add_option("--user", arguments->user, "Only sessions of this Unix user")->excludes(check);
  add_time(command, "--since", "Leave out what is older", [arguments](state::WallTime time) {
    arguments->since = time;
  })->excludes(check);
  add_time(command, "--until", "Leave out what is newer", [arguments](state::WallTime time) {
    arguments->until = time;
  })->excludes(check);
  command.add_flag("--json", arguments->as_json, "Print one JSON object a line")->excludes(check);
  command.footer("Exits 1 if what it reads has been changed, and 3 if it lacks a time that is asked for.");
  command.callback([arguments] { show_accesses(*arguments); });
}

CLI::Option* add_common(CLI::App& command, HistoryArguments& arguments) {
  arguments.add_choices(command);
  command
      .add_option("--scratch", arguments.scratch,
                  "Where the replay may write; the backups' folder by default")
      ->type_name("DIR")
      ->check(CLI::ExistingDirectory.description(""));
  return command.add_option("--from", arguments.folder, "The folder of backups")->type_name("DIR");
}

void add_history(CLI::App& larch) {
  auto arguments = std::make_shared<HistoryArguments>();
  CLI::App& command = *larch.add_subcommand("history", "List who changed what, from the archived log");
  auto* reference =
      command.add_option("REF", arguments->reference, "List the writes on, above and under this reference");
  command
      .add_flag("--admin", arguments->admin,
                "List operators' actions instead; without --from, ask the cluster")
      ->excludes(reference);
  add_common(command, *arguments);
  add_time(command, "--since", "Leave out what is older",
           [arguments](state::WallTime time) { arguments->since = time; });
  add_time(command, "--until", "Leave out what is newer",
           [arguments](state::WallTime time) { arguments->moment = *(arguments->until = time); });
  command.add_flag("--json", arguments->as_json, "Print one JSON object a line");
  const auto cluster = ClusterOptions::add_to(command);
  command.callback([arguments, cluster] {
    arguments->admin ? show_acts(*arguments, *cluster) : show_changes(*arguments);
  });
}

void add_recover(CLI::App& larch) {
  auto arguments = std::make_shared<HistoryArguments>();
  CLI::App& command =
      *larch.add_subcommand("recover", "Write a subtree as it once was, as ZWR, to standard output");
  command.add_option("REF", arguments->reference, "A subtree, such as '^PAT(7)'")->required();
  add_common(command, *arguments)->required();
  arguments->add_moment(command);
  command.add_option("--charset", arguments->charset, "That of the M system that will load it; M by default")
      ->transform(CLI::IsMember({"M", "UTF-8"}, CLI::ignore_case));
  command.footer("`larch load --missing-only` puts it back, and keeps every newer value.");
  command.callback([arguments] { recover(*arguments); });
}

const Subcommands kHistory([](CLI::App& larch) {
  add_history(larch);
  add_access(larch);
  add_recover(larch);
});

}  // namespace
}  // namespace larch::cli
