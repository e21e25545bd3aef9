#pragma once

#include <map>
#include <set>
#include <vector>

#include "consensus/raft.h"
#include "sim/history.h"
#include "sim/setup.h"
#include "sim/watches/order_watch.h"

namespace larch::sim {

// Raft's invariants, across all servers and all their starts. It passes the committed log on to the History.
class LogWatch {
 public:
  LogWatch(Timeline& timeline, const Setup& setup, History& history, OrderWatch& orders)
      : timeline_(timeline), setup_(setup), history_(history), orders_(orders) {}

  // After every event on a leader. `lease` is none if it has no lease.
  void on_leading(ServerId server, Term term, Index last, std::optional<Time> lease,
                  Time earlier_leases_ended);
  void on_logged(const consensus::Entry& entry);
  void on_synced(ServerId server, const consensus::Entry& entry);
  void on_committed(ServerId server, const consensus::Entry& entry);
  void on_recorded(ServerId server, const feed::Batch& batch) {
    if (!setup_.may_lose_writes) history_.feed().on_server(server, batch);
  }

  // To the older release. Every member must have done that before the format rises.
  void on_folder_closed(ServerId server) { closed_.insert(server); }
  void on_leaders_membership(const consensus::Membership& membership);
  bool was_confirmed() const { return !closed_.empty(); }

  void on_logged(LogPoint last) { history_.on_logged(last); }
  void on_early_grant(ServerId leader) const {
    if (on_early_grant_) on_early_grant_(leader);
  }

  void on_receipt(const consensus::Raft& leader, const wire::Receipt& receipt);

  void on_deposits(ServerId keeper, const consensus::Deposits& deposits) {
    history_.on_deposits(keeper, deposits);
  }

  // A process may not know yet that it is barred, and will then count as a lost disk.
  void on_roll(const consensus::Roll& roll) {
    if (roll != rolls_) rolls_ = rolls_.joined_with(roll, membership_);
  }
  bool every_roll_admits(ServerId server, consensus::Admission admission) const {
    return rolls_.admits(server, admission);
  }

  void after_receipts(std::function<void(ServerId)> task) { on_receipt_ = std::move(task); }
  void on_new_term(Task task) { on_new_term_ = std::move(task); }
  void after_early_grants(std::function<void(ServerId)> task) { on_early_grant_ = std::move(task); }

  Index committed() const { return {committed_.size()}; }
  const std::vector<consensus::Entry>& entries() const { return committed_; }
  const consensus::Membership& membership() const { return membership_; }
  size_t terms_led() const { return reigns_.size(); }

 private:
  struct Reign {
    ServerId leader;
    Time lease{};
    std::map<Index, Time> proposed;  // When the log first reached each index.
  };

  bool are_at_two_sites(const std::set<ServerId>& servers) const;
  bool has_voters_at_two_sites(const consensus::Membership& membership) const;
  Time proposal_time(const consensus::Entry& entry) const;

  Timeline& timeline_;
  const Setup& setup_;
  History& history_;
  OrderWatch& orders_;
  Task on_new_term_;
  std::function<void(ServerId)> on_early_grant_;
  std::function<void(ServerId)> on_receipt_;
  std::map<Term, Reign> reigns_;
  std::map<std::pair<Index, Term>, std::set<ServerId>> synced_;  // Of uncommitted entries.
  std::vector<consensus::Entry> committed_;
  consensus::Membership membership_;
  std::set<ServerId> closed_;
  bool was_raised_ = false;
  Index one_site_through_;  // An entry that leaves voters at only one site also frees those before it.
  consensus::Roll rolls_;   // All of them, joined.
};

}  // namespace larch::sim
