#include "replica/fetch.h"

#include "base/log.h"
#include "replica/download.h"

namespace larch::replica {

consensus::SnapshotPosition fetch_checkpoint(storage::DataFolder& folder, const wire::ServerAddress& source,
                                             const std::shared_ptr<net::Tls>& tls, Index at_least,
                                             const FetchOptions& options) {
  log::info("rebuilding this server from the files of server {}", source.id.value);
  admin::Client client({source}, tls);
  copy_recent_checkpoint(ask_of(client, source.id), at_least, options, folder.incoming_folder());
  return storage::position_of(storage::describe_checkpoint(folder.incoming_folder()).bookmark);
}

}  // namespace larch::replica
