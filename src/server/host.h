#pragma once

#include <memory>
#include <set>
#include <vector>

#include "consensus/raft.h"
#include "server/escrow/preview.h"
#include "server/feed_lag.h"
#include "server/leader/scouting.h"
#include "server/reads/read_job.h"
#include "state/notes.h"
#include "wire/transport.h"

namespace larch::server {

// The slow work that a Core asks of its shell, or of the simulator. No call waits or calls back at once.
// Each names the call of Core that must follow.
class Host {
 public:
  virtual ~Host() = default;
  // In order. Core::on_written.
  virtual void write_log(consensus::WriteBatch batch) = 0;
  // Core::on_loaded.
  virtual void load_entries(const consensus::Load& load) = 0;
  // In order, through Applier::apply. Consecutive calls may be joined. Core::on_applied.
  virtual void apply(std::vector<consensus::Entry> entries) = 0;
  // Through Preview::run, between two applies and after the earlier ones. Core::on_preview.
  virtual void preview(Preview preview) = 0;
  // In any order, through Scouting::run. Core::on_scouted.
  virtual void scout(Scouting scouting) = 0;
  // Makes these soon, unless it is far behind with others. Nothing follows.
  virtual void warm(std::vector<state::Touch>&& /*touches*/) {}
  // Whether the store has lately had to wait for a disk.
  virtual bool reads_disk(Instant /*now*/) const { return false; }
  // How long the oldest read of the store has been waiting for its disk.
  virtual Duration wait_for_disk(Instant /*now*/) const { return {}; }
  // For how long, in all, the calling thread has had a processor.
  virtual Duration time_computed() const { return {}; }
  // In any order, through run(). Core::on_read for each.
  virtual void read(std::vector<ReadJobPtr> jobs) = 0;
  // Calls Core::stop_applying once it has nearly all, and installs it after every earlier apply has been
  // reported. Core::on_snapshot_installed, on_caught_up or on_snapshot_failed.
  virtual void fetch_snapshot(const consensus::FetchSnapshot& fetch) = 0;
  // A verb that needs the state machine or the store. The host sends the AdminReply itself.
  virtual void run_admin(wire::ConnectionId connection, wire::AdminCall call) = 0;
  // The host sends the ChangesPage itself.
  virtual void read_changes(wire::ConnectionId /*connection*/, const wire::WantChanges& /*wish*/) {}
  virtual FeedLag feed_lag() const { return {}; }
  // Nobody waits for those replies any more.
  virtual void abandon_admin(wire::ConnectionId /*connection*/) {}
  // In order, and durable before a later run_admin gives anything away. Nothing follows.
  virtual void keep_acts(const std::vector<state::Act>& /*unlogged*/) {}
  // What the last start kept.
  virtual std::vector<state::Act> kept_acts() const { return {}; }
  // All that are known. Those of an applied entry are durable before Core::on_applied. Nothing follows.
  virtual void keep_revocations(const std::set<std::string>& /*certificates*/) {}
  virtual std::set<std::string> kept_revocations() const { return {}; }
  // In order. Nothing follows.
  virtual void keep_rights(const wire::RightsInForce& /*rights*/) {}
  virtual wire::RightsInForce kept_rights() const { return {}; }
  // Closes the data folder to the releases before that format. folder_format() shows when that is durable.
  virtual void raise_folder_format(uint32_t format) = 0;
  virtual uint32_t folder_format() const = 0;
  // Unguessable.
  virtual uint64_t draw_secret() = 0;
  // As in net/tls/seal.h. Both answer at once.
  virtual std::string seal(std::string_view bytes) = 0;
  virtual std::string sealer_of(std::string_view bytes, std::string_view seal) = 0;
  // Ends the process, and leaves its disk as it is.
  virtual void stop(const std::string& why) = 0;
  // Ends the process as a crash would, and starts it again, fenced, without what that promotion has lost.
  // A server that was removed only lists that, and does nothing if it has done so.
  virtual void give_up(const consensus::Parting& parting) = 0;
  // Whether the folder has a list of the writes that this promotion lost.
  virtual bool has_listed(Term promotion) const = 0;
  // Of work that is left for an operator, though the server is sound.
  virtual std::string reminder() { return ""; }
  // Lets go of something that is slow to destroy. Nothing follows.
  virtual void discard(std::shared_ptr<void> garbage) { garbage.reset(); }
};

}  // namespace larch::server
