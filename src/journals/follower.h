#pragma once

#include <future>

#include "client/feed.h"
#include "journals/definitions.h"
#include "journals/position.h"
#include "journals/shared_globals.h"
#include "journals/site.h"

namespace larch::journals {

struct FollowOptions {
  std::vector<std::string> journals;  // One for each region.
  Time since{};
  Globals left_out;
  Names dropped_triggers;
  bool to_end = false;
  bool trusts_load = false;
  bool trusts_shared = false;  // See SharedGlobals.
  bool reopens = false;        // A move that has ended, or may have.
  FeedOptions feed;            // How to reach the cluster's.
};

// Applies a site's transactions to the cluster. Its calls throw std::runtime_error, and then it is spent.
class Follower {
 public:
  Follower(Session session, FollowOptions options);

  // Reads a batch and starts to store it. False if there was none, and then all before it is stored.
  bool advance();
  // What end_move() must read, as far as the site's files show it now.
  std::string globals_to_check() const;
  // Once all is stored: checks those, and records that the move is over, which stops every other follower.
  void end_move();
  // Some such region, or null.
  const Region* unfinished() const { return site_.find(&Region::has_ended, false); }
  const Region* left_behind() const { return site_.find(&Region::is_left_behind, true); }
  const Region* abandoned() const { return site_.find(&Region::is_abandoned, true); }
  // Some database file that can't say whether its journal is still written.
  std::optional<std::string> unreadable_database() const;
  // Some database file that a process has open. It may write again, though its journal has ended.
  std::optional<std::string> database_in_use() const;
  uint64_t updates() const { return updates_; }
  std::optional<Time> latest() const { return latest_; }  // When the site made the last of those.

 private:
  Position first_position();
  void refuse_stale_copies();
  Site::Regions open_regions() const;
  SharedGlobals shared_globals() const;
  void check_shared_globals();
  void check_definitions(bool has_site_stopped) const;
  void refuse_to_lose(Definitions found) const;
  std::string check_unwritten_since(const std::string& end) const;
  FeedOptions feed_of_position(std::string after) const;
  void start_storing(std::vector<Update> batch);
  bool is_wanted(const Update& update, Time time) const;
  std::vector<Update> read_batch();
  void store(std::vector<Update> batch, const std::optional<std::string>& from, const std::string& to);

  Session session_;
  FollowOptions options_;
  std::optional<ScopedLock> against_loads_;
  std::optional<std::string> stored_ = session_.get(kPositionNode);
  Position position_ = first_position();
  Site site_{open_regions(), options_.left_out};
  uint64_t updates_ = 0;
  std::optional<Time> latest_;
  std::future<void> storing_;
};

}  // namespace larch::journals
