#include "native/call.h"

#include <sys/eventfd.h>

#include <mutex>

#include "capi/bindings.h"
#include "client/loop/undisturbed.h"
#include "net/descriptor.h"

namespace larch::python {
namespace {

constexpr int64_t kSignalCheckMs = 50;

struct Call {
  std::unique_ptr<larch_call, decltype(&larch_call_free)> call;
  Answer answer;
};

// Carries the news of ended calls to an asyncio loop. The client's thread never takes the GIL, so that a
// busy interpreter can't delay the renewal of a lease.
struct Inbox {
  net::Descriptor event{eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)};
  std::mutex mutex;
  std::vector<int64_t> tokens;
};
using SharedInbox = std::shared_ptr<Inbox>;

void deliver(Inbox& inbox, int64_t token) {
  const std::lock_guard lock(inbox.mutex);
  if (inbox.tokens.empty()) eventfd_write(inbox.event.get(), 1);
  inbox.tokens.push_back(token);
}

void append(const Object& list, const Object& item) {
  if (PyList_Append(list.get(), item.get()) < 0) throw Raised();
}

Object pair(const Object& first, const Object& second) {
  return own(PyTuple_Pack(2, first.get(), second.get()));
}

Object flag_of(larch_call* call) { return own(PyBool_FromLong(larch_flag(call) ? 1 : 0)); }

bool poll(larch_call* call, int64_t timeout_ms) {
  if (larch_ready(call)) return larch_poll(call, timeout_ms);
  bool ended = false;
  without_gil([&] { ended = larch_poll(call, timeout_ms); });
  return ended;
}

Object result(PyObject* self, Args /*none*/) {
  const Call& boxed = Boxed<Call>::of(self);
  larch_call* call = boxed.call.get();
  while (!poll(call, kSignalCheckMs)) {
    if (PyErr_CheckSignals() < 0) throw Raised();
  }
  const larch_status status = larch_wait(call);
  if (status != LARCH_OK) call_hook("fail", "(iy)", status, larch_message(call));
  return boxed.answer(call);
}

Object ended(PyObject* self, Args args) {
  larch_call* call = Boxed<Call>::of(self).call.get();
  return own(PyBool_FromLong(poll(call, integer_of(args[0])) ? 1 : 0));
}

Object ready(PyObject* self, Args /*none*/) {
  return own(PyBool_FromLong(larch_ready(Boxed<Call>::of(self).call.get()) ? 1 : 0));
}

Object watch(PyObject* self, Args args) {
  larch_call* call = call_of(args[0]);
  const int64_t token = integer_of(args[1]);
  capi::notify_on_loop(*call, [inbox = Boxed<SharedInbox>::of(self), token] { deliver(*inbox, token); });
  return none();
}

Object drain(PyObject* self, Args /*none*/) {
  Inbox& inbox = *Boxed<SharedInbox>::of(self);
  std::vector<int64_t> tokens;
  {
    const client::SignalsHeld uninterrupted;  // The client's loop takes this mutex.
    const std::lock_guard lock(inbox.mutex);
    eventfd_t count = 0;
    eventfd_read(inbox.event.get(), &count);
    tokens.swap(inbox.tokens);
  }
  Object list = own(PyList_New(0));
  for (const int64_t token : tokens) append(list, own(PyLong_FromLongLong(token)));
  return list;
}

Object file_number(PyObject* self, Args /*none*/) {
  return own(PyLong_FromLong(Boxed<SharedInbox>::of(self)->event.get()));
}

}  // namespace

Object answer_nothing(larch_call* /*call*/) { return none(); }

Object answer_value(larch_call* call) { return value_object(larch_value(call)); }

Object answer_number(larch_call* call) { return own(PyLong_FromUnsignedLongLong(larch_number(call))); }

Object answer_sum(larch_call* call) {
  const larch_bytes sum = larch_value(call);
  return sum.data == nullptr ? none() : subscript_object(sum);
}

Object answer_sums(larch_call* call) {
  Object sums = own(PyList_New(0));
  for (larch_bytes sum{}; larch_next_node(call, nullptr, &sum);) append(sums, subscript_object(sum));
  return sums;
}

Object answer_subscript(larch_call* call) {
  const larch_ref ref = larch_reference(call);
  return ref.count == 0 ? none() : subscript_object(ref.parts[ref.count - 1]);
}

Object answer_reference(larch_call* call) { return ref_object(larch_reference(call)); }

Object answer_grant(larch_call* call) { return pair(answer_number(call), flag_of(call)); }

Object answer_page(larch_call* call) {
  const Object nodes = own(PyList_New(0));
  larch_ref ref{};
  larch_bytes value{};
  while (larch_next_node(call, &ref, &value)) append(nodes, pair(ref_object(ref), value_object(value)));
  return pair(nodes, flag_of(call));
}

Object make_call(larch_call* call, Answer answer) {
  return Boxed<Call>::make(decltype(Call::call)(call, larch_call_free), answer);
}

larch_call* call_of(PyObject* object) {
  if (Py_TYPE(object) == Boxed<Call>::type) return Boxed<Call>::of(object).call.get();
  PyErr_SetString(PyExc_TypeError, "expected a Call");
  throw Raised();
}

Object make_inbox(PyObject* /*module*/, Args /*none*/) {
  auto inbox = std::make_shared<Inbox>();
  return inbox->event ? Boxed<SharedInbox>::make(std::move(inbox)) : own(PyErr_SetFromErrno(PyExc_OSError));
}

void add_call_types(PyObject* module) {
  Boxed<Call>::add_to(
      module, "larch._native.Call",
      {function<0, result>("result"), function<1, ended>("ended"), function<0, ready>("ready")});
  Boxed<SharedInbox>::add_to(
      module, "larch._native.Inbox",
      {function<2, watch>("watch"), function<0, drain>("drain"), function<0, file_number>("fileno")});
}

}  // namespace larch::python
