#include "gtm/library/engine/operation_watch.h"

#include <atomic>
#include <set>

namespace larch::gtm {

OperationWatch::OperationWatch(const Interpreter& interpreter, const Hook& hook) {
  const auto& operations = interpreter.layout().operations;
  std::set<size_t> hooked(operations.begin(), operations.end());
  hooked.erase(0);
  for (size_t at = *hooked.begin(); at < *hooked.rbegin(); at += sizeof(void*)) {
    auto* const place = reinterpret_cast<void**>(&interpreter.engine().variables()[at]);
    if (!hooked.contains(at)) entries_.push_back({place, *place, detour(*place, hook)});
  }
  interpreter.before(Operation::indirect, hook);  // XECUTE is a call.
}

// The engine changes some entries while an event is pending, even in a signal handler. Those are left to it.
void OperationWatch::set(bool is_on) const {
  for (const Entry& entry : entries_) {
    void* expected = is_on ? entry.plain : entry.watched;
    std::atomic_ref(*entry.place).compare_exchange_strong(expected, is_on ? entry.watched : entry.plain);
  }
}

}  // namespace larch::gtm
