#include "journals/start.h"

#include <fmt/core.h>

#include "admin/times.h"
#include "journals/chain.h"
#include "journals/database.h"
#include "tree/zwr.h"

namespace larch::journals {
namespace {

// The newest such generation, if the journals lead back to it.
std::optional<Header> find(const std::string& path, const IsSought& is_sought) {
  try {
    return search_back(path, "", is_sought).header();
  } catch (const std::runtime_error&) {
    return std::nullopt;
  }
}

// When the site made its first update from that transaction on, or Time::max() if it has made none.
// None if the journals don't go back so far.
std::optional<Time> first_update_from(const std::string& path, uint64_t number) {
  const auto first = find(path, [&](const Header& header) { return header.first_number <= number; });
  if (!first) return std::nullopt;
  Region region(path, {}, Place{first->created, first->salt, number});
  const Share* share = region.peek();
  return share != nullptr ? share->time : Time::max();
}

std::optional<Database> database_of(const std::string& path) {
  return Database::at(Region::database_of(path));
}

// Empty if there is none.
std::string doubt_of(const std::string& path, Time since, bool site_was_backed_up) {
  const std::optional<Database> database = database_of(path);
  if (!database)
    return fmt::format("its database {} can't be read", format_literal(Region::database_of(path)));
  if (was_recovered_since(path, since)) return "the site was recovered after --since";
  if (!find(path, [&](const Header& header) { return header.created <= since; }))
    return "its journals begin after --since, so its database may have been made anew";
  if (may_hide_recovery(path, since).value_or(!database->was_backed_up()))
    return "an older journal is missing, which would show whether the site was recovered after --since";
  if (!site_was_backed_up) return "";
  const std::optional<Time> unsaved = first_update_from(path, database->backup_number);
  if (!unsaved) return "its journals don't reach back to the site's last backup";
  if (*unsaved >= since) return "";
  if (!database->was_backed_up()) return "it has updates from before --since that no backup has";
  throw std::runtime_error(fmt::format(
      "{}: --since would leave out the site's update at {}, after its last backup. Give a time before "
      "that, and before the loaded backup or extract began",
      path, admin::format_time(*unsaved)));
}

}  // namespace

void check_start(const std::vector<std::string>& journals, const Position& position, bool trusts_load) {
  const bool was_backed_up = std::ranges::any_of(journals, [](const std::string& path) {
    return database_of(path).value_or(Database{}).was_backed_up();
  });
  std::string doubts;
  for (const std::string& path : journals) {
    if (position.places.contains(Region::database_of(path))) continue;
    if (!position.began_empty) {
      const std::string doubt = doubt_of(path, position.since, was_backed_up);
      if (!doubt.empty()) doubts += fmt::format("{}: {}. ", path, doubt);
    } else if (first_update_from(path, 1).value_or(Time::min()) < position.since) {
      throw std::runtime_error(
          path +
          ": its region has updates from before --since, and the cluster is empty. Load the site first");
    }
  }
  if (doubts.empty() || trusts_load) return;
  throw std::runtime_error(
      doubts +
      "So the load may not fit these journals. Start again from a new backup, in a new cluster. Or give "
      "--trust-load, if the "
      "load was copied from the site after all that and after --since, or if the region is new");
}

}  // namespace larch::journals
