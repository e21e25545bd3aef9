#include "sim/faults.h"

namespace larch::sim {

void Faults::lose_site() {
  const Duration span = 2 * outage();
  const bool power = random_.one_in(2);
  for (Process* server : world_.servers_at(random_.one_of(kSites))) {
    if (!server->running()) continue;
    power ? server->cut_power() : server->kill();
    later(span + random_.between(0s, 200ms), [server] { server->start(); });
  }
}

// A third site may still reach both. Or one side is lost next, when only an arbiter has what it wrote
// meanwhile.
void Faults::split_sites() {
  const size_t one = random_.below(kSites.size());
  const Duration span = 2 * outage();
  for (size_t other = 0; other < kSites.size(); ++other) {
    if (other != one && !random_.one_in(3))
      sever(world_.servers_at(kSites[one]), world_.servers_at(kSites[other]), !random_.one_in(4), span);
  }
  if (random_.one_in(3)) later(random_.between(0s, span), [this] { lose_site(); });
}

void Faults::rearrange() {
  if (random_.one_in(2)) return order("site_prefer", random_.below(2), 3s);
  if (!world_.admin().idle()) return;
  world_.admin().give({.verb = "member_set",
                       .subject = some_server().id().value,
                       .give_up_at = timeline_.now() + 3s,
                       .role = random_.one_in(2) ? consensus::Role::voter : consensus::Role::replica});
}

// They are away for long enough to lose a vote. Near the time of their return, another's disk is in doubt.
void Faults::reboot_beside_the_dead() {
  const Duration away = random_.between(3s, 5s);
  for (size_t count = world_.setup().servers / 2; count > 0; --count) {
    ServerProcess& dead = some_server();
    sever({&dead}, servers_but(dead), true, away);
  }
  later(away + random_.between(0s, 100ms), [this] { isolate_server(); });
  later(away - 1500ms + random_.between(0s, 3s),
        [this] { random_.one_in(3) ? crash_server() : swap_disk(); });
}

}  // namespace larch::sim
