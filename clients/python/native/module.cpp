// larch._native: the C API as Python objects. larch/_native.pyi gives the signatures.

#include "capi/bindings.h"
#include "client/session/holder.h"
#include "native/call.h"
#include "native/feed.h"
#include "native/held.h"

namespace larch::python {
namespace {

// The last handle of a client waits for its sessions to close, so other threads must be able to run.
template <class Handle, void (*kFree)(Handle*)>
struct Free {
  void operator()(Handle* handle) const {
    without_gil([handle] { kFree(handle); });
  }
};
using Client = std::unique_ptr<larch_client, Free<larch_client, larch_client_free>>;
struct Session {
  explicit Session(larch_session* own) : handle(own) {}

  std::unique_ptr<larch_session, Free<larch_session, larch_session_free>> handle;
  bool is_shut = false;
};
using Walk = std::unique_ptr<larch_walk, Free<larch_walk, larch_walk_free>>;

larch_session* session_of(PyObject* self) { return Boxed<Session>::of(self).handle.get(); }

// Another thread may run while arguments are converted, but none between this test and the call.
template <class Function, class... Values>
auto* unless_shut(Function function, PyObject* self, Values... values) {
  if (Boxed<Session>::of(self).is_shut)
    call_hook("fail", "(iy)", LARCH_INVALID, "the atomic block has ended, or another is open inside it");
  return function(session_of(self), values...);
}

Object shut(PyObject* self, Args args) {
  Boxed<Session>::of(self).is_shut = truth_of(args[0]);
  return none();
}

larch_lock_mode mode_of(PyObject* shared) { return truth_of(shared) ? LARCH_SHARED : LARCH_EXCLUSIVE; }

client::Holder holder_of(PyObject* fields) {
  unsigned long long id = 0;
  int is_caller = 0;
  int is_scope = 0;
  int is_blocked = 0;
  if (PyArg_ParseTuple(fields, "Kpp|p", &id, &is_caller, &is_scope, &is_blocked) == 0) throw Raised();
  return {{id}, is_caller != 0, is_scope != 0, is_blocked != 0};
}

Object open_client(PyObject* /*module*/, Args args) {
  const char* agents = PyBytes_AsString(args[0]);
  if (agents == nullptr) throw Raised();
  larch_client* client = larch_client_open(agents);
  if (client == nullptr) call_hook("fail", "(iy)", LARCH_INVALID, larch_open_error());
  return Boxed<Client>::make(Client(client));
}

Object open_session(PyObject* self, Args args) {
  return Boxed<Session>::make(
      Session(larch_session_open(Boxed<Client>::of(self).get(), integer_of(args[0]))));
}

Object is_closing_sessions(PyObject* self, Args /*none*/) {
  return own(PyBool_FromLong(capi::is_closing_sessions(*Boxed<Client>::of(self)) ? 1 : 0));
}

Object atomic_block(PyObject* self, Args /*none*/) {
  return Boxed<Session>::make(Session(larch_atomic_block(session_of(self))));
}

Object deferring(PyObject* self, Args /*none*/) {
  return Boxed<Session>::make(Session(larch_deferring(session_of(self))));
}

Object canonical(PyObject* /*module*/, Args args) {
  Arguments arguments;
  Object tuple = ref_object(arguments.ref(args[0]));
  return tuple.get() == Py_None ? own(PyTuple_New(0)) : std::move(tuple);
}

template <larch_call* (*kStart)(larch_session*)>
Object plain_request(PyObject* self, Args /*none*/) {
  return make_call(kStart(session_of(self)), answer_nothing);
}

template <void (*kSignal)(larch_session*)>
Object signal(PyObject* self, Args /*none*/) {
  kSignal(session_of(self));
  return none();
}

template <larch_call* (*kStart)(larch_session*, larch_ref), Answer kAnswer>
Object read(PyObject* self, Args args) {
  Arguments arguments;
  return make_call(unless_shut(kStart, self, arguments.ref(args[0])), kAnswer);
}

template <larch_call* (*kStart)(larch_session*, larch_ref, bool), Answer kAnswer>
Object step(PyObject* self, Args args) {
  Arguments arguments;
  return make_call(unless_shut(kStart, self, arguments.ref(args[0]), truth_of(args[1])), kAnswer);
}

Object apply(PyObject* self, Args args) {
  Arguments arguments;
  const larch_update update = arguments.update(args[0]);
  return make_call(unless_shut(larch_apply, self, &update), answer_sum);
}

Object merge(PyObject* self, Args args) {
  Arguments arguments;
  return make_call(unless_shut(larch_merge, self, arguments.ref(args[0]), arguments.ref(args[1])),
                   answer_nothing);
}

Object atomic(PyObject* self, Args args) {
  Arguments arguments;
  const auto conditions = arguments.each(args[0], &Arguments::condition);
  const auto updates = arguments.each(args[1], &Arguments::update);
  return make_call(
      unless_shut(larch_atomic, self, conditions.data(), conditions.size(), updates.data(), updates.size()),
      answer_sums);
}

Object add(PyObject* self, Args args) {
  Arguments arguments;
  return make_call(unless_shut(larch_add, self, arguments.ref(args[0]), arguments.bytes(args[1])),
                   answer_nothing);
}

Object block_step(PyObject* self, Args args) {
  return make_call(larch_step(session_of(self), static_cast<larch_block_step>(integer_of(args[0]))),
                   answer_sums);
}

Object lock(PyObject* self, Args args) {
  Arguments arguments;
  const auto names = arguments.each(args[0], &Arguments::ref);
  const client::ActingFor holder(holder_of(args[3]));
  return make_call(
      unless_shut(larch_lock, self, names.data(), names.size(), mode_of(args[1]), integer_of(args[2])),
      answer_grant);
}

Object cancel(PyObject* self, Args args) {
  larch_cancel(session_of(self), call_of(args[0]));
  return none();
}

Object drop_lock(PyObject* self, Args args) {
  capi::drop_lock(*session_of(self), *call_of(args[0]));
  return none();
}

Object bind_to_scope(PyObject* self, Args args) {
  Arguments arguments;
  const auto names = arguments.each(args[0], &Arguments::ref);
  const client::ActingFor holder(holder_of(args[2]));
  const bool is_held = capi::bind_to_scope(*session_of(self), names.data(), names.size(), mode_of(args[1]));
  return own(PyBool_FromLong(is_held ? 1 : 0));
}

Object give_back(PyObject* self, Args args) {
  Arguments arguments;
  const auto names = arguments.each(args[0], &Arguments::ref);
  const client::ActingFor holder(holder_of(args[3]));
  return make_call(
      capi::give_back(session_of(self), names.data(), names.size(), mode_of(args[1]), call_of(args[2])),
      answer_nothing);
}

Object unlock(PyObject* self, Args args) {
  Arguments arguments;
  const auto names = arguments.each(args[0], &Arguments::ref);
  const client::ActingFor holder(holder_of(args[2]));
  return make_call(unless_shut(larch_unlock, self, names.data(), names.size(), mode_of(args[1])),
                   answer_nothing);
}

Object unlock_all(PyObject* self, Args args) {
  const client::ActingFor holder(holder_of(args[0]));
  return make_call(larch_unlock_all(session_of(self)), answer_nothing);
}

Object open_walk(PyObject* self, Args args) {
  Arguments arguments;
  const auto flags = static_cast<unsigned>(integer_of(args[2]));
  return Boxed<Walk>::make(
      Walk(unless_shut(larch_walk_open, self, arguments.ref(args[0]), arguments.ref(args[1]), flags)));
}

Object next_page(PyObject* self, Args /*none*/) {
  return make_call(larch_walk_next(Boxed<Walk>::of(self).get()), answer_page);
}

Object leave_unseen(PyObject* self, Args args) {
  const larch_status status =
      capi::leave_unseen(*Boxed<Walk>::of(self), static_cast<size_t>(integer_of(args[0])));
  if (status == LARCH_CONFLICT) call_hook("fail", "(iy)", status, "what the transaction read has changed");
  if (status == LARCH_INVALID) call_hook("fail", "(iy)", LARCH_INVALID, "the atomic block has ended");
  return none();
}

Object state(PyObject* self, Args /*none*/) {
  return own(PyLong_FromLong(larch_session_state(session_of(self))));
}

Object id(PyObject* self, Args /*none*/) {
  return own(PyLong_FromUnsignedLongLong(larch_session_id(session_of(self))));
}

Object cluster(PyObject* self, Args /*none*/) {
  std::string id(larch_session_cluster(session_of(self), nullptr, 0), '\0');
  larch_session_cluster(session_of(self), id.data(), id.size() + 1);
  return own(PyUnicode_FromString(id.c_str()));
}

Object set_label(PyObject* self, Args args) {
  Arguments arguments;
  return own(
      PyBool_FromLong(larch_set_label(session_of(self), arguments.bytes(args[0])) != LARCH_LIMIT ? 1 : 0));
}

Object make_module() {
  static std::array<PyMethodDef, 5> functions = {
      function<5, open_feed>("open_feed"), function<1, open_client>("open_client"),
      function<0, make_inbox>("open_inbox"), function<1, canonical>("canonical")};
  static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "larch._native", nullptr, -1, functions.data()};
  Object module = own(PyModule_Create(&definition));
  add_call_types(module.get());
  add_feed_type(module.get());
  add_held_types(module.get());
  Boxed<Client>::add_to(
      module.get(), "larch._native.Client",
      {function<1, open_session>("open_session"), function<0, is_closing_sessions>("is_closing_sessions")});
  Boxed<Walk>::add_to(module.get(), "larch._native.Walk",
                      {function<0, next_page>("next_page"), function<1, leave_unseen>("leave_unseen")});
  Boxed<Session>::add_to(module.get(), "larch._native.Session",
                         {
                             function<1, read<larch_get, answer_value>>("get"),
                             function<1, read<larch_data, answer_number>>("data"),
                             function<2, step<larch_order, answer_subscript>>("order"),
                             function<2, step<larch_query, answer_reference>>("query"),
                             function<1, apply>("apply"),
                             function<2, add>("add"),
                             function<2, merge>("merge"),
                             function<2, atomic>("atomic"),
                             function<0, atomic_block>("atomic_block"),
                             function<1, block_step>("step"),
                             function<0, deferring>("deferring"),
                             function<0, plain_request<larch_barrier>>("barrier"),
                             function<4, lock>("lock"),
                             function<3, bind_to_scope>("bind_to_scope"),
                             function<3, unlock>("unlock"),
                             function<4, give_back>("give_back"),
                             function<1, shut>("shut"),
                             function<3, open_walk>("walk"),
                             function<1, unlock_all>("unlock_all"),
                             function<0, plain_request<larch_ping>>("ping"),
                             function<0, plain_request<larch_close>>("close"),
                             function<0, signal<larch_cancel_lock>>("cancel_lock"),
                             function<1, cancel>("cancel"),
                             function<1, drop_lock>("drop_lock"),
                             function<0, signal<larch_abandon>>("abandon"),
                             function<0, state>("state"),
                             function<0, id>("id"),
                             function<0, cluster>("cluster"),
                             function<1, set_label>("set_label"),
                         });
  return module;
}

}  // namespace
}  // namespace larch::python

PyMODINIT_FUNC PyInit__native() {  // NOLINT: Python looks for this name.
  try {
    return larch::python::make_module().release();
  } catch (const larch::python::Raised&) {
    return nullptr;
  }
}
