#include "sim/processes/server_process.h"

namespace larch::sim {

void ServerProcess::give_up(const consensus::Parting& parting) {
  if (parting.is_removed && folder_.listed && folder_.listed->epoch == parting.epoch) return;
  if (std::exchange(folder_.parting, parting)) return;
  timeline().after(0s, [this] {
    if (!running() || !folder_.parting) return;
    kill();
    start();
  });
}

void ServerProcess::finish_parting() {
  const consensus::Parting parting = *std::exchange(folder_.parting, std::nullopt);
  if (!part_) return timeline().fail("{} gives up writes, though none may be lost", name());
  const Index stored = folder_.store.bookmark().index;
  if (part_(parting)) folder_.listed_for = parting.term();
  if (folder_.log.last()) {
    timeline().tally("stores kept through a parting");
  } else if (stored) {
    timeline().tally("stores given up");
  }
}

}  // namespace larch::sim
