#pragma once

#include <cstdint>

namespace larch::server {

// Tells from the leader's packets, period by period, whether it has too many agents or room for more.
//
// A machine that can't reach its budget would never seem busy by that, since its packets only grow fuller.
// But its turns grow long, and then what it does send is taken for all that it can. See
// journal/many-machines.md.
class PacketGauge {
 public:
  struct Period {
    double sent = 0;  // As a share of the budget.
    double packets_a_turn = 0;
  };

  void add(const Period& period);
  bool is_busy() const;
  // How many more agents would leave it short of busy, up to `most`.
  uint64_t room_for(uint64_t agents_here, uint64_t most) const;

 private:
  double capacity_ = 1;   // The share of its budget that this machine seems able to send.
  double used_ = 0;       // Of that.
  int busy_periods_ = 0;  // These two in a row.
  int roomy_periods_ = 0;
};

}  // namespace larch::server
