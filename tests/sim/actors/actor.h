#pragma once

#include <memory>

#include "sim/actors/block_user.h"
#include "sim/m/mumps.h"
#include "sim/processes/process.h"
#include "sim/setup.h"

namespace larch::sim {

// The globals that actors use.
std::vector<Key> workload_roots();

// A program that makes random calls on a small, crowded tree: serial and pipelined, with and without locks.
// When its session ends, it opens another.
class Actor {
 public:
  Actor(Timeline& timeline, History& history, Process& process, client::Core& core, const Workload& workload);

  // After the action in hand, it closes its session and does no more.
  void retire() { retiring_ = true; }
  bool retired() const { return retired_; }
  // For this long it hardly rests, and mostly writes and locks.
  void hurry(Duration span);
  void hurry_with_deferred_writes(Duration span);

 private:
  struct Plan;  // Of a transaction.

  void rest();
  void act();
  bool is_hurried() const { return timeline_.now() < hurried_until_; }
  void edit();
  void use_hot_node();
  void queue_for(const Key& node, uint64_t turns);
  void take_turn(const Lock& lock, const Task& then);
  void tangle(uint64_t locks);
  void linger(const Lock& lock, const Task& then);
  void release(const Command& unlock, const Task& then);
  void meddle(const Key& node, uint64_t calls);
  void run_ahead();
  void defer_calls(const std::optional<Key>& hot, uint64_t calls, const Task& then);
  void nest_locks(const Key& root, std::vector<Lock> held, uint64_t steps);
  void pause(Duration longest, const Task& then);
  void transact();
  void continue_try(const std::shared_ptr<Plan>& plan, size_t step);
  void commit_try(const std::shared_ptr<Plan>& plan);
  void use_block();
  BlockUser::Program draw_block(const std::vector<Lock>& locks);
  Mumps::Program draw_review();
  void run_program();
  Mumps::Program draw_lines(std::vector<Lock>& locked, size_t depth);
  Mumps::Program draw_block_of_lines(std::vector<Lock>& locked, size_t depth);
  Mumps::Program draw_line(std::vector<Lock>& locked);
  void walk();
  void read_pages(Page page);
  void read_chart(const Key& locked, uint64_t fields);
  void serial(uint64_t calls, const Task& then);
  void pipelined(uint64_t calls);
  void call(const Task& then);
  Callback counted(Callback then = {});

  Key draw_key();
  Read draw_read();
  Update draw_update();
  Merge draw_merge();
  Command draw_write();
  Lock draw_lock();
  Read draw_hot_read(const Key& node);
  Command draw_hot_write(const Key& node);
  std::string draw_value();
  void cancel_soon();

  Timeline& timeline_;
  Random& random_;
  History& history_;
  Process& process_;
  client::Core& core_;
  const Workload workload_;
  std::unique_ptr<Caller> caller_;
  std::unique_ptr<Mumps> mumps_;  // It has a session of its own.
  std::unique_ptr<BlockUser> block_user_;
  uint64_t values_ = 0;
  size_t busy_ = 0;     // Calls unanswered and pauses unfinished in this action.
  uint64_t rests_ = 0;  // Only the latest ends in an action.
  Time hurried_until_{};
  bool retiring_ = false;
  bool retired_ = false;
  Time defers_until_{};
};

}  // namespace larch::sim
