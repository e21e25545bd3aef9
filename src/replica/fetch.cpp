#include "replica/fetch.h"

#include "base/log.h"
#include "replica/download.h"

namespace larch::replica {

consensus::SnapshotPosition fetch_checkpoint(storage::DataFolder& folder, const wire::ServerAddress& source,
                                             const net::TlsFiles& tls, Index at_least,
                                             const FetchOptions& options) {
  const Instant start = BootClock::now();
  admin::Client client({source}, tls);
  Download download(ask_of(client, source.id), at_least, options);
  log::info("copying {} bytes from server {}, as of entry {}", download.listing().bytes(), source.id.value,
            download.listing().index.value);
  download.copy_all(folder.incoming_folder());
  log::info("copied {} bytes in {:.1f} s", download.bytes_received(),
            std::chrono::duration<double>(BootClock::now() - start).count());
  return storage::position_of(storage::describe_checkpoint(folder.incoming_folder()).bookmark);
}

}  // namespace larch::replica
