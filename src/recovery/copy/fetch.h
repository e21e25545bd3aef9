#pragma once

#include <functional>

#include "admin/status.h"
#include "recovery/copy/download.h"
#include "server/catch_up.h"
#include "storage/data_folder.h"

namespace larch::recovery {

// One try of a server to get what the leader's log no longer has. Calls block for as long as it takes, and
// throw std::runtime_error if they fail.
class Fetch {
 public:
  using Apply = std::function<void(std::vector<consensus::Entry>)>;

  // What one try leaves for the next.
  struct Memory {
    Duration fruitful{};   // Spent on what the copy's source has given.
    Duration fruitless{};  // Spent on it since.
    bool gave_last_time = false;
    std::vector<ServerId> failed;  // The latest last.
    Index log_left_at;             // Where a copy proved quicker.
    ServerId missed;  // It was not waited for, since commits were waiting. Its return may still save hours.
    bool lacks_room_for_two = false;
  };

  // Asks the leader who the members are.
  Fetch(storage::DataFolder& folder, const consensus::FetchSnapshot& wanted, std::shared_ptr<net::Tls> tls,
        Memory& memory, std::stop_token stop);

  // From the log that the others have kept.
  server::CatchUp::End catch_up(consensus::EntryId store, const Apply& apply);
  // Copies a checkpoint that stands at `at_least` or later into folder.incoming_folder(), checks it and syncs
  // it. The caller then calls folder.install_incoming(). The next try, also after a restart, keeps to the
  // same source, and keeps the files that arrived. See FetchOptions for `last_needed`.
  void copy_store(std::function<Index()> last_needed);

 private:
  void look_around();
  Duration patience_left() const;
  bool is_in_a_hurry() const;
  bool can_give(ServerId source) const;
  storage::Path parked_folder() const { return folder_.checkpoints_folder() / "parked"; }
  void swap_copies();
  void park_copy(ServerId source);
  void resume_parked_copy();
  void look_for_missed_source();
  ServerId choose_source();
  void copy_from(ServerId source, std::function<Index()> last_needed);

  storage::DataFolder& folder_;
  const consensus::FetchSnapshot wanted_;
  Memory& memory_;
  const std::stop_token stop_;
  admin::Client client_;
  admin::ClusterStatus cluster_;
  Instant next_look_;
};

}  // namespace larch::recovery
