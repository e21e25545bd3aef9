#include "journals/follower.h"

#include <fmt/core.h>

#include "admin/times.h"
#include "journals/database.h"
#include "tree/zwr.h"

namespace larch::journals {
namespace {

constexpr size_t kBatchUpdates = 32 << 10;
constexpr size_t kBatchBytes = 4 << 20;
// Only a site's transaction of nearly this size is stored in pieces.
constexpr size_t kPieceUpdates = kMaxCommitUpdates - 1;
constexpr size_t kPieceBytes = kMaxCommitBytes - (8 << 20);

using Cursor = std::vector<Update>::const_iterator;

Cursor end_of_piece(Cursor begin, Cursor end) {
  for (size_t count = 0, bytes = 0; begin != end && count < kPieceUpdates && bytes < kPieceBytes; ++count)
    bytes += bytes_of(*begin++);
  return begin;
}

}  // namespace

Follower::Follower(Session session, FollowOptions options)
    : session_(std::move(session)), options_(std::move(options)) {
  if (!position_) check_start();
}

Site::Regions Follower::open_regions() const {
  Position position = position_ ? Position::parse(*position_) : Position{options_.since};
  if (position.since != options_.since) {
    throw std::runtime_error(
        fmt::format("this cluster has followed a site since {}. Give that time to go on, or kill "
                    "^%larchFollow to start again",
                    admin::format_time(position.since)));
  }
  Site::Regions regions;
  for (const std::string& path : options_.journals) {
    const std::string database = Region::database_of(path);
    if (regions.contains(database)) throw std::runtime_error(path + ": give only one journal of each region");
    const auto known = position.places.extract(database);
    regions.try_emplace(database, path, options_.since, known ? std::optional(known.mapped()) : std::nullopt);
  }
  if (!position.places.empty()) {
    throw std::runtime_error(fmt::format("give the journal of {} too, which has been followed so far",
                                         format_literal(position.places.begin()->first)));
  }
  return regions;
}

// The load must hold every update before `since`. An extract doesn't name its instant, so this is all we
// know.
void Follower::check_start() {
  const bool is_empty = !session_.order(Key());
  for (const std::string& path : options_.journals) {
    if (is_empty && Region::first_update_from(path, 1).value_or(Time::min()) < options_.since) {
      throw std::runtime_error(
          path +
          ": its region has updates from before --since, and the cluster is empty. Load the site first");
    }
    const std::optional<Database> database = Database::at(Region::database_of(path));
    if (!database || database->backup_number <= 1) continue;
    const Time unsaved = Region::first_update_from(path, database->backup_number).value_or(Time::max());
    if (unsaved < options_.since) {
      throw std::runtime_error(fmt::format(
          "{}: --since would leave out the site's update at {}, after its last backup. Give a time before "
          "that, and before the loaded backup or extract began",
          path, admin::format_time(unsaved)));
    }
  }
}

std::optional<std::string> Follower::database_in_use() const {
  for (const auto& [path, region] : site_.regions()) {
    const std::optional<Database> database = Database::at(path);
    if (!database) {
      throw std::runtime_error(
          fmt::format("can't tell whether the site has stopped, as its database {} can't be read. Use "
                      "--to-end where it can",
                      format_literal(path)));
    }
    if (database->is_in_use) return path;
  }
  return std::nullopt;
}

bool Follower::is_wanted(const Update& update, Time time) const {
  const std::string_view name = key_of(update).name();
  if (name == "#t" || options_.left_out.contains(name)) return false;  // ^#t defines triggers.
  try {
    check(update);
    return true;
  } catch (const Error& error) {
    if (removes(update)) return false;  // No such node can be here.
    throw std::runtime_error(fmt::format("can't store the site's update of the global {} at {}: {}",
                                         format_literal(name), admin::format_time(time), error.what()));
  }
}

std::vector<Update> Follower::read_batch() {
  std::vector<Update> batch;
  for (size_t count = 0, bytes = 0; count < kBatchUpdates && bytes < kBatchBytes;) {
    std::optional<Transaction> transaction = site_.next();
    if (!transaction) break;
    latest_ = transaction->time;
    count += transaction->updates.size();
    for (Update& update : transaction->updates) {
      bytes += bytes_of(update);
      if (is_wanted(update, transaction->time)) batch.push_back(std::move(update));
    }
  }
  return batch;
}

bool Follower::advance() {
  std::vector<Update> batch = read_batch();
  Position reached{options_.since};
  for (const auto& [database, region] : site_.regions()) reached.places[database] = region.place();
  if (storing_.valid()) storing_.get();
  if (reached.text() == position_) return false;
  updates_ += batch.size();
  storing_ = std::async(std::launch::async, &Follower::store, this, std::move(batch),
                        std::exchange(position_, reached.text()), reached.text());
  return true;
}

void Follower::store(std::vector<Update> batch, const std::optional<std::string>& from,
                     const std::string& to) {
  batch.emplace_back(Set{kPositionNode, to});
  for (Cursor begin = batch.begin(), end; begin != batch.end(); begin = end) {
    end = end_of_piece(begin, batch.end());
    session_.transact([&](Session& block) {
      if (block.get(kPositionNode) != from)
        throw std::runtime_error("^%larchFollow has changed, so another follower is at work");
      std::for_each(begin, end, [&](const Update& update) { or_throw(block.execute(update)); });
    });
  }
}

}  // namespace larch::journals
