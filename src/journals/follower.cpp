#include "journals/follower.h"

#include <fmt/format.h>

#include "admin/times.h"
#include "journals/database.h"
#include "journals/loads.h"
#include "journals/start.h"
#include "tree/subscript.h"
#include "tree/zwr.h"

namespace larch::journals {
namespace {

constexpr size_t kBatchUpdates = 32 << 10;
constexpr size_t kBatchBytes = 4 << 20;
// Only a site's transaction of nearly this size is stored in pieces.
constexpr size_t kPieceUpdates = kMaxCommitUpdates - 1;
constexpr size_t kPieceBytes = kMaxCommitBytes - (8 << 20);

using Stage = Position::Stage;
using Cursor = std::vector<Update>::const_iterator;

Cursor end_of_piece(Cursor begin, Cursor end) {
  for (size_t count = 0, bytes = 0; begin != end && count < kPieceUpdates && bytes < kPieceBytes; ++count)
    bytes += bytes_of(*begin++);
  return begin;
}

[[noreturn]] void refuse_after_end() {
  throw std::runtime_error("this move has ended. If the switch was called off, give --reopen");
}

[[noreturn]] void refuse_to_undo(bool is_end_known, std::string_view sign) {
  if (!is_end_known) {
    throw std::runtime_error(
        fmt::format("an earlier release stored the last batch, and the cluster {}. If the programs have been "
                    "switched, the site's updates could undo theirs. If they have not, give --reopen",
                    sign));
  }
  throw std::runtime_error(
      fmt::format("this move has ended, and the cluster {}, so the site's updates could undo its own. "
                  "To move in again, start from a new backup",
                  sign));
}

// Else its global has a collation of its own, and the load has that node under another key.
bool is_encoded_as_ours(std::string_view key) {
  for (subscript::take(key); !key.empty();) {
    if (!subscript::well_formed(subscript::take(key))) return false;
  }
  return true;
}

}  // namespace

Follower::Follower(Session session, FollowOptions options)
    : session_(std::move(session)), options_(std::move(options)) {
  check_start(options_.journals, position_, options_.trusts_load);
  check_definitions(/*has_site_stopped=*/false);
}

void Follower::check_definitions(bool has_site_stopped) const {
  Definitions found;
  for (const auto& [database, region] : site_.regions()) {
    try {
      found.add_those_of(database);
    } catch (const std::runtime_error&) {
      if (has_site_stopped) throw;  // Until then, it may be writing those blocks.
    }
  }
  refuse_to_lose(std::move(found));
}

void Follower::refuse_to_lose(Definitions found) const {
  const auto list = [](Names& names, const Names& accepted) {
    std::erase_if(names, [&](const std::string& name) { return accepted.contains(name); });
    return format_literal(fmt::format("{}", fmt::join(names, ",")));
  };
  const std::string triggers = list(found.triggers, options_.dropped_triggers);
  const std::string collated = list(found.collated, options_.left_out);
  if (!found.triggers.empty()) {
    throw std::runtime_error(
        "the site has triggers, which never fire on Larch, so whatever they maintain would go stale. Have "
        "the "
        "programs make their updates from the switch on, and then add --drop-triggers " +
        triggers);
  }
  if (found.collated.empty()) return;
  throw std::runtime_error(
      "some globals have a collation of their own, and Larch has only M's. Keep them in a file, or load them "
      "after the switch if their order may change. Then add --except " +
      collated);
}

// Nothing would keep them current, and a later load would not remove what the site has killed.
void Follower::refuse_stale_copies() {
  for (const std::string& name : options_.left_out) {
    if (session_.data(Key::of(name)) == 0) continue;
    throw std::runtime_error(
        fmt::format("^{0} is to be left out, but the cluster has a copy, which would go stale. Run `larch "
                    "kill '^{0}'` first",
                    name));
  }
}

Position Follower::first_position() {
  Position position = stored_ ? Position::parse(*stored_) : Position{options_.since};
  if (position.since != options_.since) {
    throw std::runtime_error(
        fmt::format("this cluster has followed a site since {}. Give that time to go on. A later backup "
                    "needs a new cluster, since a load removes nothing",
                    admin::format_time(position.since)));
  }
  if (position.stage == Stage::unknown) against_loads_.emplace(keep_loads_out(session_));
  if (!stored_) position.began_empty = !session_.order(Key());
  if (position.stage == Stage::ended) {
    if (!options_.to_end && !options_.reopens) refuse_after_end();
    check_unwritten_since(position.end);
  } else if (std::exchange(position.stage, Stage::following) == Stage::unknown && stored_) {
    // That word counts only once, since the next batch records the stage.
    if (!options_.reopens) check_unwritten_since("");
  }
  for (const std::string& name : std::exchange(position.left_out, options_.left_out)) {
    if (options_.left_out.contains(name)) continue;
    throw std::runtime_error(fmt::format(
        "^{} has been left out so far. Name it in --except to go on, or kill ^%larchFollow to start again",
        name));
  }
  if (position.stage != Stage::ended) refuse_stale_copies();
  return position;
}

Site::Regions Follower::open_regions() const {
  Position position = position_;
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

// Returns the position up to which that is so. The way back's updates always come after such a write.
// With no `end`, it looks from the last batch on.
std::string Follower::check_unwritten_since(const std::string& end) const {
  FeedOptions options = options_.feed;
  options.after = end;
  std::set<SessionId> followers{session_.id()};
  const bool is_end_known = !end.empty();
  try {
    if (!is_end_known) {
      for (const Change& batch : Feed(feed_of_position(""))) {
        options.after = text_of(batch.position);
        followers.insert(batch.session);
      }
      if (options.after.empty()) refuse_to_undo(is_end_known, "may have been written to since");
    }
    Feed feed(std::move(options));
    for (const Change& change : feed) {
      if (change.key == kPositionNode) followers.insert(change.session);
      if (change.is_last && !followers.contains(change.session))
        refuse_to_undo(is_end_known, "has been written to since");
    }
    return feed.position();
  } catch (const Error& error) {
    refuse_to_undo(is_end_known, fmt::format("may have been written to since ({})", error.what()));
  }
}

FeedOptions Follower::feed_of_position(std::string after) const {
  FeedOptions options = options_.feed;
  options.roots = {kPositionNode};
  options.after = std::move(after);
  return options;
}

std::optional<std::string> Follower::unreadable_database() const {
  for (const auto& [path, region] : site_.regions()) {
    if (!Database::at(path)) return path;
  }
  return std::nullopt;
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
  if (const auto* set = std::get_if<Set>(&update); set != nullptr && name == kGlobalOfTriggers) {
    Definitions made;
    made.add_if_trigger(set->key.bytes, set->value);
    refuse_to_lose(std::move(made));
  }
  if (name == kGlobalOfTriggers || options_.left_out.contains(name)) return false;
  try {
    check(update);
    return true;
  } catch (const Error& error) {
    if (removes(update) && is_encoded_as_ours(key_of(update).bytes))
      return false;  // No such node can be here.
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
  for (auto& [key, value] : site_.take_survivors()) {
    Update set = Set{key, std::move(value)};
    if (is_wanted(set, latest_.value())) batch.push_back(std::move(set));
  }
  return batch;
}

bool Follower::advance() {
  std::vector<Update> batch = read_batch();
  for (const auto& [database, region] : site_.regions()) position_.places[database] = region.place();
  if (storing_.valid()) {
    storing_.get();
    against_loads_.reset();
  }
  if (position_.text() == stored_) {
    if (position_.stage != Stage::ended &&
        Position::stage_of(session_.get(kPositionNode).value_or("")) == Stage::ended)
      refuse_after_end();
    return false;
  }
  if (position_.stage == Stage::ended) position_.end = check_unwritten_since(position_.end);
  updates_ += batch.size();
  start_storing(std::move(batch));
  return true;
}

SharedGlobals Follower::shared_globals() const {
  std::vector<std::string> databases;
  for (const auto& [database, region] : site_.regions()) {
    if (!options_.trusts_shared) databases.push_back(database);
  }
  return {databases, options_.left_out};
}

std::string Follower::globals_to_check() const try {
  return shared_globals().names();
} catch (const std::runtime_error&) {
  return "";  // The site may be writing them.
}

// A node that the cluster lacks may as well be a leftover that the site no longer reads, so it isn't set.
void Follower::check_shared_globals() {
  std::string losses;
  try {
    losses = shared_globals().losses_in(session_);
  } catch (const std::runtime_error& error) {
    throw std::runtime_error(
        fmt::format("can't check the globals that are in two files: {}. Try again, or give --trust-shared",
                    error.what()));
  }
  if (losses.empty()) return;
  throw std::runtime_error(
      losses +
      "Another file has the same global, and an update there may have undone this. End the move with "
      "--trust-shared, and then load an extract of each global from each file that is named here, unless it "
      "is only a leftover there");
}

void Follower::end_move() {
  check_definitions(/*has_site_stopped=*/true);
  check_shared_globals();
  if (std::exchange(position_.stage, Stage::ended) == Stage::ended) {
    position_.end = check_unwritten_since(position_.end);
  } else {
    Feed feed(feed_of_position("now"));
    while (feed.next() != nullptr) continue;
    position_.end = feed.position();
  }
  start_storing({});
  storing_.get();
}

void Follower::start_storing(std::vector<Update> batch) {
  storing_ = std::async(std::launch::async, &Follower::store, this, std::move(batch),
                        std::exchange(stored_, position_.text()), position_.text());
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
