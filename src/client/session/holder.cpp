#include "client/session/holder.h"

#include <atomic>
#include <utility>

namespace larch::client {
namespace {

// Threads are numbered downwards from the top, apart from tasks. The system would give a dead one's id again.
std::atomic<uint64_t> next_thread = UINT64_MAX;
thread_local const Holder this_thread{{next_thread--}};
thread_local Holder acting = this_thread;

}  // namespace

Holder current_holder() { return acting; }

void act_for_task(uint64_t task) { acting = task == 0 ? this_thread : Holder{{task}}; }

ActingFor::ActingFor(Holder holder) : before_(std::exchange(acting, holder)) {}

ActingFor::~ActingFor() { acting = before_; }

}  // namespace larch::client
