#include "capi/bindings.h"
#include "capi/handles.h"

namespace {

using larch::Result;
using larch::Status;

static_assert(LARCH_INVALID == static_cast<int>(Status::invalid) &&
              LARCH_EXPIRED == static_cast<int>(Status::expired) &&
              LARCH_DENIED == static_cast<int>(last_value(Status{})));

const Result& result_of(larch_call* call) {
  larch_poll(call, LARCH_FOREVER);
  if (call->unread && !call->origin.inherited()) call->unread->hear();
  call->unread.reset();
  return call->result;
}

// Has larch_ready() say yes from the time that the task runs.
std::function<void()> announcing(larch_call& call, std::function<void()> task) {
  call.notified = std::make_shared<std::atomic<bool>>(false);
  return [notified = call.notified, task = std::move(task)] {
    *notified = true;
    task();
  };
}

}  // namespace

bool larch_ready(const larch_call* call) { return !call->ticket || (call->notified && *call->notified); }

bool larch_poll(larch_call* call, int64_t timeout_ms) {
  if (!call->ticket) return true;
  std::optional<Result> result =
      call->origin.inherited()
          ? Result::failure(Status::outcome_unknown, "the answer goes to the parent process")
          : call->ticket->fetch(larch::capi::timeout_of(timeout_ms));
  if (!result) return false;
  call->result = std::move(*result);
  if (!call->result.ok() || (call->result.flag && call->ticket->call() != 0))
    call->unread.emplace(std::move(*call->ticket));
  call->ticket.reset();
  return true;
}

void larch_notify(larch_call* call, void (*ended)(void*), void* context) {
  if (!call->ticket || call->origin.inherited()) return ended(context);
  try {
    call->ticket->notify(announcing(*call, [ended, context] { ended(context); }));
  } catch (const larch::Error&) {  // There is no thread to spare, or this is a second function.
    larch_poll(call, LARCH_FOREVER);
    ended(context);
  }
}

void larch::capi::notify_on_loop(larch_call& call, std::function<void()> task) {
  if (!call.ticket || call.origin.inherited()) return task();
  call.ticket->notify_on_loop(announcing(call, std::move(task)));
}

void larch_call_free(larch_call* call) { delete call; }

larch_status larch_wait(larch_call* call) { return static_cast<larch_status>(result_of(call).status); }

larch_status larch_finish(larch_call* call) {
  const larch_status status = larch_wait(call);
  larch_call_free(call);
  return status;
}

const char* larch_message(larch_call* call) {
  const Result& result = result_of(call);
  if (result.ok()) return "";
  return result.value ? result.value->c_str() : name_of(result.status).data();
}

larch_bytes larch_value(larch_call* call) {
  const Result& result = result_of(call);
  if (!result.ok() || !result.value) return {};
  return {result.value->c_str(), result.value->size()};
}

uint64_t larch_number(larch_call* call) { return result_of(call).number; }

bool larch_flag(larch_call* call) { return result_of(call).flag; }

larch_ref larch_reference(larch_call* call) { return call->parts.assign(result_of(call).key.bytes); }

bool larch_next_node(larch_call* call, larch_ref* ref, larch_bytes* value) {
  auto& next = call->next_node ? *call->next_node : call->next_node.emplace(result_of(call).nodes.begin());
  if (next == larch::Nodes::end()) return false;
  const larch::NodeView node = *next;
  ++next;
  if (ref != nullptr) *ref = call->parts.assign(node.key);
  if (value != nullptr) *value = {node.has_value ? node.value.data() : nullptr, node.value.size()};
  return true;
}
