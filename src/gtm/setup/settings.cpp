#include "gtm/setup/settings.h"

#include <fmt/format.h>

#include <algorithm>
#include <cstdlib>
#include <sstream>

#include "tree/zwr.h"

namespace larch::gtm {
namespace {

std::string variable(const char* name) {
  const char* value = std::getenv(name);  // NOLINT(concurrency-mt-unsafe)
  if (value == nullptr)
    throw std::runtime_error(fmt::format("{} is not set: run `larch gtm-env` again", name));
  return value;
}

std::string joined(const std::vector<std::string>& names) { return fmt::format("{}", fmt::join(names, ",")); }

std::vector<std::string> split(const std::string& list) {
  std::vector<std::string> names;
  std::istringstream rest(list);
  for (std::string name; std::getline(rest, name, ',');) names.push_back(name);
  return names;
}

auto lists_of(auto& layout) {
  return std::array{&layout.restarting,          &layout.reference_calls, &layout.opening_calls,
                    &layout.api_lock_calls,      &layout.api_begin_calls, &layout.api_commit_calls,
                    &layout.api_roll_back_calls, &layout.commit_calls,    &layout.roll_back_calls,
                    &layout.splices_of_five,     &layout.splices_of_six};
}

void for_each_number(auto& layout, const auto& visit) {
  std::ranges::for_each(layout.operations, visit);
  std::ranges::for_each(layout.coding, visit);
  std::ranges::for_each(layout.peeked_ends, visit);
  for (auto* number : {&layout.job_interrupt, &layout.timer_event, &layout.no_timeout}) visit(*number);
  visit(layout.level_special);
  visit(layout.timeout_special);
  visit(layout.horolog_special);
  visit(layout.max_time_special);
  visit(layout.in_interrupt_special);
  visit(layout.ecode_special);
  visit(layout.directory_special);
  visit(layout.device_special);
  for (auto* offset : {&layout.transaction_level,
                       &layout.out_of_time,
                       &layout.event,
                       &layout.job,
                       &layout.lock_timer,
                       &layout.local_names,
                       &layout.local_locks,
                       &layout.serve_event,
                       &layout.frame,
                       &layout.restarts,
                       &layout.tries,
                       &layout.used_files,
                       &layout.key,
                       &layout.found_key,
                       &layout.region,
                       &layout.symbols,
                       &layout.symbol_table,
                       &layout.api_handler,
                       &layout.error_code,
                       &layout.error_frame,
                       &layout.file_changes,
                       &layout.merge_operands,
                       &layout.zshow_writer,
                       &layout.zshow_line_end})
    visit(*offset);
}

}  // namespace

std::string Layout::text() const {
  std::string text = build + " " + zero_counters;
  for (const auto* list : lists_of(*this)) text += fmt::format(" {} {}", list->size(), fmt::join(*list, " "));
  for_each_number(*this, [&](auto number) { text += fmt::format(" {}", number); });
  return text;
}

Layout Layout::parse(const std::string& text) {
  Layout layout;
  std::istringstream words(text);
  words >> layout.build >> layout.zero_counters;
  for (auto* list : lists_of(layout)) {
    size_t count = 0;
    for (words >> count; words && count > 0; --count) words >> list->emplace_back();
  }
  for_each_number(layout, [&](auto& number) { words >> number; });
  if (!words || !words.eof())
    throw std::runtime_error("Larch has changed since `larch gtm-env` ran: run that again");
  return layout;
}

std::string Settings::database_name() const { return fmt::format("{}{}/larch.dat", kMadeName, cluster); }

bool Settings::is_own_database(std::string_view file) const {
  return file == kAnyCluster || file == database_name() || std::ranges::count(databases, file) != 0;
}

std::string why_not_own(std::string_view file) {
  if (file.starts_with(kMadeName)) {
    return "this global directory was made for another cluster, or by an earlier release. If it is meant for "
           "this one, run `larch gtm-env` on its folder";
  }
  return fmt::format("Larch holds one database, and {:?} is not a name that is configured for it", file);
}

bool is_utf8_mode() {
  const char* character_set = std::getenv("gtm_chset");  // NOLINT(concurrency-mt-unsafe)
  return character_set != nullptr && upper_case(character_set) == "UTF-8";
}

// Every variable is always set, so that none is left over from an earlier `eval`.
Environment Settings::environment() const {
  return {{"larch_gtm_folder", folder},
          {"larch_gtm_agent", agent},
          {"larch_gtm_cluster", cluster},
          {"larch_gtm_layout", layout.text()},
          {"larch_gtm_databases", joined(databases)},
          {"larch_gtm_label", label},
          {"larch_gtm_reopen", reopens ? "on" : "off"},
          {"larch_gtm_restarts", restart_all ? "all" : "listed"},
          {"larch_gtm_runs", !runs              ? "off"
                             : has_failed_proof ? "unproven"
                                                : "on"}};
}

Settings Settings::from_environment() {
  const std::string runs = variable("larch_gtm_runs");
  return {.folder = variable("larch_gtm_folder"),
          .agent = variable("larch_gtm_agent"),
          .cluster = variable("larch_gtm_cluster"),
          .layout = Layout::parse(variable("larch_gtm_layout")),
          .databases = split(variable("larch_gtm_databases")),
          .restart_all = variable("larch_gtm_restarts") == "all",
          .runs = runs == "on" || runs == "unproven",
          .has_failed_proof = runs == "unproven",
          .label = variable("larch_gtm_label"),
          .reopens = variable("larch_gtm_reopen") == "on"};
}

}  // namespace larch::gtm
