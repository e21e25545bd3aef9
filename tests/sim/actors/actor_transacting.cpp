#include "sim/actors/actor.h"
#include "sim/actors/transactor.h"

namespace larch::sim {
namespace {

constexpr size_t kMostTries = 5;

}  // namespace

struct Actor::Plan {
  Transactor transactor;
  std::vector<Read> reads;
  std::optional<Key> busy;  // Read last, and then set.
  size_t tries = 0;
};

void Actor::transact() {
  if (random_.one_in(3)) return use_block();
  auto plan = std::make_shared<Plan>(Plan{Transactor(*caller_)});
  for (uint64_t reads = random_.between(0, 4); reads > 0; --reads) plan->reads.push_back(draw_read());
  if (random_.one_in(2)) {
    plan->busy = random_.one_in(2) ? Key::of("A", 1, 1) : Key::of("B", 1, 1);
    plan->reads.emplace_back(Get{*plan->busy});
  }
  continue_try(plan, 0);
}

// NOLINTBEGIN(misc-no-recursion): a few steps deep, and only while a cache answers.
void Actor::continue_try(const std::shared_ptr<Plan>& plan, size_t step) {
  if (step == plan->reads.size()) {
    if (!random_.one_in(8)) return commit_try(plan);
    return plan->transactor.ask_if_unwritten(counted([this, plan](const Result& answer) {
      if (answer.ok()) commit_try(plan);
    }));
  }
  const Read read = random_.one_in(20) ? draw_read() : plan->reads[step];
  plan->transactor.read(read, counted([this, plan, step](const Result& answer) {
                          if (!answer.ok()) return;
                          if (!random_.one_in(4)) return continue_try(plan, step + 1);
                          pause(random_.one_in(30) ? 3s : workload_.think,
                                [this, plan, step] { continue_try(plan, step + 1); });
                        }));
}

void Actor::commit_try(const std::shared_ptr<Plan>& plan) {
  Commit commit;
  for (uint64_t updates = random_.between(0, 2); updates > 0; --updates)
    commit.updates.push_back(random_.one_in(6) ? Increment{draw_key()} : draw_update());
  if (plan->busy) commit.updates.emplace_back(Set{*plan->busy, draw_value()});
  if (random_.one_in(10))
    commit.conditions.push_back({draw_key(), random_.one_of({Test::has_value, Test::absent})});
  if (random_.one_in(6)) {
    const Lock lock = draw_lock();
    commit.locks = {lock, Unlock{lock.names, lock.mode}};
  }
  if (plan->transactor.saw_uncommitted()) timeline_.tally("tries on uncommitted values");
  const bool in_parts = !commit.updates.empty() && random_.one_in(8);
  while (in_parts && !random_.one_in(4))
    commit.updates.push_back(random_.one_in(6) ? Increment{draw_key()} : draw_update());
  plan->transactor.commit(std::move(commit), counted([this, plan](const Result& result) {
                            if (result.status != Status::conflict || ++plan->tries == kMostTries) return;
                            if (random_.one_in(5)) {
                              plan->transactor.forget();
                              return continue_try(plan, 0);
                            }
                            plan->transactor.claim(1ms, counted([this, plan](const Result& answer) {
                                                     // Some programs stop while they hold a claim.
                                                     if (answer.ok() && !random_.one_in(30))
                                                       continue_try(plan, 0);
                                                   }));
                          }),
                          in_parts);
}
// NOLINTEND(misc-no-recursion)

}  // namespace larch::sim
