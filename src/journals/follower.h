#pragma once

#include <future>
#include <set>

#include "client/client.h"
#include "journals/position.h"
#include "journals/site.h"

namespace larch::journals {

using Globals = std::set<std::string, std::less<>>;  // Names, without carets.

struct FollowOptions {
  std::vector<std::string> journals;  // One for each region.
  Time since{};
  Globals left_out;
};

// Applies a site's transactions to the cluster. Its calls throw std::runtime_error, and then it is spent.
class Follower {
 public:
  Follower(Session session, FollowOptions options);

  // Reads a batch and starts to store it. False if there was none, and then all before it is stored.
  bool advance();
  // Some such region, or null.
  const Region* unfinished() const { return site_.find(&Region::has_ended, false); }
  const Region* left_behind() const { return site_.find(&Region::is_left_behind, true); }
  // Some database file that a process has open. It may write again, though its journal has ended.
  std::optional<std::string> database_in_use() const;
  uint64_t updates() const { return updates_; }
  std::optional<Time> latest() const { return latest_; }  // When the site made the last of those.

 private:
  Site::Regions open_regions() const;
  void check_start();
  bool is_wanted(const Update& update, Time time) const;
  std::vector<Update> read_batch();
  void store(std::vector<Update> batch, const std::optional<std::string>& from, const std::string& to);

  Session session_;
  FollowOptions options_;
  std::optional<std::string> position_ = session_.get(kPositionNode);
  Site site_{open_regions()};
  uint64_t updates_ = 0;
  std::optional<Time> latest_;
  std::future<void> storing_;
};

}  // namespace larch::journals
