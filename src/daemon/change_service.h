#pragma once

#include "feed/kept/keeper.h"
#include "feed/kept/pages.h"
#include "net/loop.h"
#include "server/feed_lag.h"
#include "state/machine.h"
#include "storage/data_folder.h"
#include "wire/transport.h"

namespace larch::server {

// Keeps what this server applies, and gives it to readers of the feed and to archives.
class ChangeService {
 public:
  ChangeService(net::Loop& loop, wire::Transport& transport, storage::DataFolder& folder);
  ~ChangeService();
  ChangeService(const ChangeService&) = delete;
  ChangeService& operator=(const ChangeService&) = delete;

  // The applying thread's calls. The machine runs on the folder's store.
  void record(state::Machine& machine);
  void set_epochs(const consensus::Epochs& epochs);

  // The loop's calls. Each sends its answer later.
  void serve(wire::ConnectionId agent, const wire::WantChanges& wish);
  void serve(wire::ConnectionId archive, const wire::AdminCall& call);

  const feed::Files& files() const { return keeper_.files(); }
  FeedLag lag() const;

 private:
  void let_go_of_store();
  uint64_t room_for(uint64_t kept);
  void answer(wire::ConnectionId connection, std::function<wire::Message()> make);

  net::Loop& loop_;
  wire::Transport& transport_;
  storage::DataFolder& folder_;
  std::weak_ptr<storage::RocksStore> store_;
  consensus::Epochs epochs_;
  std::optional<uint64_t> kept_when_desperate_;  // The keeper's thread's.
  feed::Keeper keeper_;
  feed::Pages pages_{keeper_.files()};
  Chores readers_;
};

}  // namespace larch::server
