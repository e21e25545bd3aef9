#include "replica/copy/fetch.h"

#include "base/log.h"
#include "replica/copy/download.h"

namespace larch::replica {
namespace {

constexpr Duration kPauseWithoutRoom = 5s;

}  // namespace

consensus::SnapshotPosition fetch_checkpoint(storage::DataFolder& folder, const wire::ServerAddress& source,
                                             const std::shared_ptr<net::Tls>& tls, Index at_least,
                                             const FetchOptions& options) {
  log::info("rebuilding this server from the files of server {}", source.id.value);
  admin::Client client({source}, tls);
  try {
    copy_recent_checkpoint(ask_of(client, source.id), at_least, options, folder.incoming_folder());
  } catch (const NoRoomForCopy&) {
    // Each try has the source flush its store.
    pause_until(BootClock::now() + kPauseWithoutRoom, options.stop);
    throw;
  }
  return storage::position_of(storage::describe_checkpoint(folder.incoming_folder()).bookmark);
}

}  // namespace larch::replica
