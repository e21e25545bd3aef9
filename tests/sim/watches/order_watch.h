#pragma once

#include <list>
#include <optional>

#include "consensus/log/disk.h"
#include "sim/timeline.h"

namespace larch::sim {

// What an operator asks for: `transfer`, `member_add`, `member_remove`, `member_set`, `site_prefer`,
// `session_end`, `verify_mark`, `format_raise` or `revoke`.
struct OperatorOrder {
  std::string verb;
  uint64_t subject = 0;  // A server, a site, a session, a mark's token or an agent.
  Time give_up_at = Time::max();
  Task on_done;  // Only after a yes.
  consensus::Role role = consensus::Role::voter;
  std::string rights;
};

// Holds each yes that an operator is told against what the cluster did after the order was first sent.
class OrderWatch {
 public:
  explicit OrderWatch(Timeline& timeline) : timeline_(timeline) {}

  // From the operator, who gives one order at a time.
  void on_first_sent(const OperatorOrder& order);
  void on_yes();

  // From servers.
  void on_leading(ServerId server, Term term);
  void on_committed(const consensus::Entry& entry);

  // A change of members or of leader may reach this watch after its yes. Empty once all have.
  std::string unproven() const;

 private:
  struct Watched {
    OperatorOrder order;
    Term led_in;  // The earliest term whose leader may have taken it.
    bool took_effect = false;
  };

  template <class Test>
  void note_effect(std::string_view verb, const Test& is_effect_of);
  void note_membership();

  Timeline& timeline_;
  consensus::Membership membership_;
  Term latest_term_;
  std::optional<Watched> current_;
  std::list<Watched> promised_;  // Told yes, and not yet seen to take effect.
};

}  // namespace larch::sim
