#include "server/escrow/escrow_keeper.h"
#include "sim/processes/server_process.h"

namespace larch::sim {

void ServerProcess::give_up(const consensus::Parting& parting) {
  if (std::exchange(folder_.parting, parting)) return;
  timeline().after(0s, [this] {
    if (!running() || !folder_.parting) return;
    kill();
    start();
  });
}

// As DataFolder::give_up does.
void ServerProcess::finish_parting() {
  const consensus::Parting parting = *std::exchange(folder_.parting, std::nullopt);
  MemoryLog& log = folder_.log;
  for (Index index = parting.kept + 1; index <= log.last(); ++index)
    std::ranges::copy(log.read_with_kept(index, index), std::back_inserter(given_up_));
  if (parting.loses_deposits)
    given_up_.push_back({.payload = server::recovery_of_deposits({}).join(log.deposits.kept)});
  if (!folder_.is_arbiters) folder_.listed_for = parting.term();
  if (!parting.is_exact) timeline().tally("partings that may list too much");

  const Index stored = folder_.store.bookmark().index;
  if (stored > parting.kept || stored < log.start.index || folder_.is_arbiters) {
    folder_.store = {};
    log = {.hard_state = {.known_bad = true, .promotion = parting.promotion}};
    if (stored) timeline().tally("stores given up");
  } else {
    log.write(cut_for(parting, log.recover(), log.read({{}, parting.kept, parting.kept})));
    timeline().tally("stores kept through a parting");
  }
  folder_.roster.reset();
}

}  // namespace larch::sim
