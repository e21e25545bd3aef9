#include "base/codec.h"
#include "base/log.h"
#include "daemon/disk_host.h"
#include "storage/files/sealed.h"
#include "storage/files/stop.h"

// The small files that tell a restarted server what its store may not yet have.
namespace larch::server {
namespace {

template <class Record>
Record read_kept(const storage::Path& file, std::string_view if_damaged) {
  if (!exists(file)) return {};
  try {
    return codec::decode<Record>(storage::read_sealed(file));
  } catch (const std::runtime_error& error) {
    log::warning("{}: {}", if_damaged, error.what());
    return {};
  }
}

}  // namespace

// The server's own log has each line too, so a failure here is no reason to stop.
void DiskHost::keep_acts(const std::vector<state::Act>& unlogged) {
  act_keeper_.submit([this, unlogged] {
    try {
      if (unlogged.empty()) {
        std::filesystem::remove(folder_.acts_file());
      } else {
        storage::write_sealed(folder_.acts_file(), codec::encode(unlogged));
      }
    } catch (const std::system_error& error) {
      log::warning("a restart may lose operators' actions: {}", error.what());
    }
  });
}

std::vector<state::Act> DiskHost::kept_acts() const {
  return read_kept<std::vector<state::Act>>(folder_.acts_file(),
                                            "some operators' actions may be missing from the record");
}

void DiskHost::keep_revocations(const std::set<std::string>& certificates) {
  applier_.submit(Task([this, certificates] { write_revocations(certificates); }));
}

// The store has them only after its next flush, and without a leader a restarted server can't replay its log.
void DiskHost::write_revocations(const std::set<std::string>& certificates) {
  if (std::ranges::includes(revoked_, certificates)) return;
  revoked_.insert(certificates.begin(), certificates.end());
  storage::or_stop(folder_.revocations_file(), [this] {
    storage::write_sealed(folder_.revocations_file(),
                          codec::encode(std::vector(revoked_.begin(), revoked_.end())));
  });
}

std::set<std::string> DiskHost::kept_revocations() const {
  const auto kept = read_kept<std::vector<std::string>>(
      folder_.revocations_file(), "this server may not know of recent revocations until it reaches a member");
  return {kept.begin(), kept.end()};
}

void DiskHost::keep_rights(const wire::RightsInForce& rights) {
  act_keeper_.submit([this, rights] {
    try {
      storage::write_sealed(folder_.rights_file(), codec::encode(rights));
    } catch (const std::system_error& error) {
      log::warning("a restart may bring back old rights until this server reaches a member: {}",
                   error.what());
    }
  });
}

wire::RightsInForce DiskHost::kept_rights() const {
  return read_kept<wire::RightsInForce>(folder_.rights_file(),
                                        "this server may go by old rights until it reaches a member");
}

}  // namespace larch::server
