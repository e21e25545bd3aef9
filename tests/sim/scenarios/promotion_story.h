#pragma once

#include <list>

#include "admin/promotion.h"
#include "sim/scenarios/scenario.h"

namespace larch::sim {

// A promotion loses writes, which the History would never allow. So these stories have checks of their own:
// no site serves after a later one has, no lock has two holders, no session outlives its epoch, and each
// acknowledged write is either kept or listed by some server, and never both. No refused write is kept.
class PromotionStory : public Scenario {
 protected:
  using Orders = std::vector<admin::Promotion::Order>;
  struct Writer {
    ClientProcess& process;
    std::unique_ptr<AsyncSession> session;
    std::optional<Term> promotion;  // Of the site that first answered that session.
    bool holds_lock = false;
    bool is_waiting = false;
    Status last = Status::ok;
    bool wants_reprieves = false;
  };

  static sim::Setup laid_out(std::string_view layout);
  void begin(const sim::Setup& setup);
  void TearDown() override;

  ServerProcess& server(uint64_t id) { return world().server({id}); }
  void lose(const std::string& site) { std::ranges::for_each(world().servers_at(site), &Process::cut_power); }
  void revive(const std::string& site) { std::ranges::for_each(world().servers_at(site), &Process::start); }
  void cut_off(const std::string& site, Process& other);
  void split_servers();
  // Agent 0 stays with the main site, and the others and the operator with the standby.
  void split();

  Writer& add_writer(size_t agent);
  void keep_busy(Writer& writer);
  // Each writes a node of its own, which it returns. A booking does so only if it gets the one slot.
  Key write(Writer& writer);
  Key book(Writer& writer);
  Key cancel_booking(Writer& writer);
  void send(Writer& writer, const Command& command) {
    execute(
        writer, command, [] {}, [] {});
  }
  void toggle_lock(Writer& writer);
  bool succeeds(Writer& writer, Duration limit = 5s);
  bool writes(size_t agent, Duration limit = 5s);

  // The two halves of `larch promote`. A refusal gives no orders.
  Orders plan(const std::string& site = "");
  bool give(const Orders& orders);
  bool promote(const std::string& site = "");  // And waits until it serves.
  void cut_off_tiebreaker(const std::string& site);
  ServerProcess& tiebreaker() { return server(world().setup().servers); }
  bool obeys(OperatorOrder order);
  admin::ClusterStatus status();
  std::string serving_site();
  std::set<Key> kept();
  // Of the lost writes that were acknowledged between those times, how long before the second the first was.
  Duration span_lost(Time since, Time time);

  // For what no list can know. They must have just these flaws, and own up to each.
  struct Flaws {
    std::set<Key> unlisted;
    std::set<Key> listed_though_kept;
  };

  // For an operator who forces an election among those that answer.
  bool force();

  std::string lists_;  // All of them, end to end.
  Flaws known_flaws_;
  bool allows_last_resort_ = false;
  std::string refusal_;  // The last.

 private:
  void watch();
  bool take_list(const std::string& list, Term promotion);
  void execute(Writer& writer, const Command& command, const Task& on_success, const Task& on_refusal = {});
  Key write_with(Writer& writer, Commit commit);
  bool passes_check_once_fenced(Term promotion);
  void let_leaders_go_on_alone();
  void check_lists();
  bool was_to_lose_nothing();
  bool answers(ServerProcess& each);
  bool is_whole();

  std::map<Term, admin::Promotion> plans_;
  std::list<Writer> writers_;
  std::map<Key, Time> acknowledged_;
  std::multimap<Term, std::string> each_list_;  // By the promotion that it was made for.
  std::set<Key> refused_;
  int64_t last_key_ = 0;
  Term served_;  // The latest promotion whose site has.
  bool is_ending_ = false;
};

}  // namespace larch::sim
