#include "sim/faults.h"

namespace larch::sim {

// One certificate is no agent's, since a change for anybody voids the deposits of all. No right to read is to
// part of a global, at whose edge a $QUERY would stop where the model's goes on.
void Faults::change_rights() {
  if (!world_.admin().idle()) return;
  const uint64_t agent = random_.below(world_.agents().size() + 1);
  const auto rights = random_.one_of<std::string>(
      {"", "", "write all", "read all", "read all; write ^A(1),^A(2),^H(1),^R", "read ^D; write ^A,^H"});
  world_.admin().give({.verb = "rights_set",
                       .subject = agent,
                       .give_up_at = timeline_.now() + 2s,
                       .on_done = [&watch = world_.history().rights(), agent,
                                   rights] { watch.on_yes(fmt::format("agent{}", agent), rights); },
                       .rights = rights});
  if (random_.one_in(2)) {
    for (ClientProcess& client : world_.clients()) {
      for (Actor& actor : client.actors()) actor.hurry(200ms);
    }
  }
  // A client refuses what it knows to be forbidden, so only a batch that is on its way is denied.
  if (!rights.empty() && random_.one_in(2)) {
    for (ClientProcess& client : world_.clients()) {
      for (Actor& actor : client.actors()) actor.hurry_with_deferred_writes(500ms);
    }
  }
  if (random_.one_in(3)) stall_store();
  if (random_.one_in(2)) return;
  later(random_.between(1ms, 200ms), [this] {
    if (ServerProcess* leader = world_.leader()) ambush_escrow(*leader);
  });
}

}  // namespace larch::sim
