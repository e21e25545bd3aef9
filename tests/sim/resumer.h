#pragma once

#include "sim/world.h"

namespace larch::sim {

// `larch site resume`, by an operator who reaches only that site, or else all. Throws its refusal.
void resume_site(World& world, const std::string& reached = "");

// An operator who runs `larch site resume` after the healing, but only where nothing else can help: the
// awaited site has lost most of its disks, so it can't say that it was never promoted. Voters that wait for
// any other reason get no help.
class Resumer {
 public:
  explicit Resumer(World& world) : world_(world), stuck_since_(world.timeline().now()) {}

  void look();

 private:
  bool is_needed_by(ServerProcess& server);

  World& world_;
  Time stuck_since_;
};

}  // namespace larch::sim
