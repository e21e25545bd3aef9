#include "native/held.h"

#include <utility>

namespace larch::python {
namespace {

// Runs Python code. The result is null if that raised.
template <class... Objects>
Object try_method(PyObject* self, const char* name, const char* format = nullptr, Objects... objects) {
  return Object(or_sleep_at_exit([&] { return PyObject_CallMethod(self, name, format, objects...); }));
}

// The exception that is being raised goes on afterwards, in place of any that the action raises.
template <class Action>
void during_exception(const Action& action) {
  PyObject* kind = nullptr;
  PyObject* error = nullptr;
  PyObject* trace = nullptr;
  PyErr_Fetch(&kind, &error, &trace);
  action();
  PyErr_Restore(kind, error, trace);
}

Object unlock_of(PyObject* grant) {
  Object unlock = own(PyObject_GetAttrString(grant, "_unlock"));
  if (unlock.get() != Py_None) return unlock;
  PyErr_SetString(PyExc_TypeError, "an asyncio session's lock needs `async with db.lock(...)`");
  throw Raised();
}

// Past the frozen dataclass's own `__setattr__`.
void set_attribute(PyObject* grant, const char* name, PyObject* value) {
  if (PyObject_GenericSetAttr(grant, own(PyUnicode_FromString(name)).get(), value) < 0) throw Raised();
}

bool is_entered(PyObject* grant) { return own(PyObject_GetAttrString(grant, "_entered")).get() == Py_True; }

// From Python 3.14 a signal's handler can raise after this, before the block has begun.
Object enter(PyObject* self, Args /*none*/) {
  unlock_of(self);
  if (is_entered(self)) call_hook("fail", "(iy)", LARCH_INVALID, "each `with` needs its own call of lock()");
  set_attribute(self, "_entered", Py_True);
  const Object bind = own(PyObject_GetAttrString(self, "_bind"));
  if (bind.get() != Py_None &&
      own(or_sleep_at_exit([&] { return PyObject_CallNoArgs(bind.get()); })).get() == Py_False)
    own(try_method(self, "_lock_again").release());
  return Object(Py_NewRef(self));
}

Object leave(PyObject* self, Args /*exception*/) {
  const Object unlock = unlock_of(self);
  set_attribute(self, "_left", Py_True);
  const Object calls = own(PyList_New(0));
  const auto start = [&] {
    return Object(
        or_sleep_at_exit([&] { return PyObject_CallFunctionObjArgs(unlock.get(), calls.get(), nullptr); }));
  };
  if (start()) return own(try_method(PyList_GetItem(calls.get(), 0), "result").release());
  // If it was interrupted before it made the call, that is made now, and not waited for.
  if (PyList_Size(calls.get()) == 0) during_exception(start);
  throw Raised();
}

Object leave_watched(PyObject* watch, Args exception) {
  return leave(own(PyObject_GetAttrString(watch, "grant")).get(), exception);
}

// Only the `with` has its bound `__exit__`, so an exception drops that even if a variable has the grant.
PyObject* bind_exit(PyObject* /*descriptor*/, PyObject* grant, PyObject* type) {
  static PyMethodDef watched = function<3, leave_watched>("__exit__");
  try {
    if (grant == nullptr) return PyObject_GetAttrString(type, "_leave");
    if (is_entered(grant)) return PyObject_GetAttrString(grant, "_leave");
    const Object watch = own(try_method(grant, "_Watch").release());
    set_attribute(watch.get(), "grant", grant);
    return PyCFunction_NewEx(&watched, watch.get(), nullptr);
  } catch (const Raised&) {
    return nullptr;
  }
}

// A `__del__` in Python would run for every grant, and swallow an interrupt that met it.
void finalize(PyObject* self) {
  if (PyErr_Occurred() != nullptr) during_exception([&] { try_method(self, "_on_dropped_by_exception"); });
}

// After a native call or one with `**`, Python runs signals' handlers and pending calls before the program
// has the result. So an exception that drops a grant which is still marked here has hidden it.
PyObject* in_transit = nullptr;
const void* receiver = nullptr;
int delays_left = 0;  // In case that frame never runs again.

int end_transit(void* /*nothing*/) {
  const bool is_in_handler = in_transit != nullptr && PyEval_GetFrame() != receiver && --delays_left > 0;
  if (!is_in_handler || Py_AddPendingCall(end_transit, nullptr) != 0) in_transit = nullptr;
  return 0;
}

// Only the main thread runs either.
PyObject* hand_over(PyObject* self, PyObject* args, PyObject* options) try {
  const Object lock = own(PyObject_GetAttrString(self, "__wrapped__"));
  Object grant = own(or_sleep_at_exit([&] { return PyObject_Call(lock.get(), args, options); }));
  if (own(PyObject_GetAttrString(grant.get(), "_is_of_main_thread")).get() == Py_True &&
      Py_AddPendingCall(end_transit, nullptr) == 0) {
    receiver = PyEval_GetFrame();
    delays_left = 1 << 20;
    in_transit = grant.get();
  }
  return grant.release();
} catch (const Raised&) {
  return nullptr;
}

void finalize_grant(PyObject* self) {
  if (self == in_transit) finalize(std::exchange(in_transit, nullptr));
}

Object end_surely(PyObject* self, Args exception) {
  if (const Object ended = try_method(self, "_end", "(O)", exception[1])) {
    if (Object result = try_method(self, "_finish", "(OO)", ended.get(), exception[1])) return result;
  }
  during_exception([&] {
    const Object failure(or_sleep_at_exit([] { return PyObject_CallNoArgs(PyExc_BaseException); }));
    if (failure) try_method(self, "_end", "(O)", exception[1] != Py_None ? exception[1] : failure.get());
  });
  throw Raised();
}

Object add_base(PyObject* module, const char* name, std::vector<PyType_Slot> slots) {
  slots.emplace_back();
  PyType_Spec spec = {name, sizeof(PyObject), 0, Py_TPFLAGS_BASETYPE, slots.data()};
  Object type = own(PyType_FromSpec(&spec));
  if (PyModule_AddType(module, reinterpret_cast<PyTypeObject*>(type.get())) < 0) throw Raised();
  return type;
}

}  // namespace

void add_held_types(PyObject* module) {
  static std::array<PyMethodDef, 3> held = {function<0, enter>("__enter__"), function<3, leave>("_leave")};
  static std::array<PyMethodDef, 2> ending = {function<3, end_surely>("__exit__")};
  static std::array<PyMethodDef, 2> async_ending = {function<3, end_surely>("__aexit__")};
  const Object grant =
      add_base(module, "larch._native.Held",
               {{Py_tp_methods, held.data()}, {Py_tp_finalize, reinterpret_cast<void*>(finalize_grant)}});
  add_base(module, "larch._native.HandOver", {{Py_tp_call, reinterpret_cast<void*>(hand_over)}});
  add_base(module, "larch._native.Watch", {{Py_tp_finalize, reinterpret_cast<void*>(finalize)}});
  const Object binder =
      add_base(module, "larch._native.ExitBinder", {{Py_tp_descr_get, reinterpret_cast<void*>(bind_exit)}});
  if (PyObject_SetAttrString(grant.get(), "__exit__", own(PyObject_CallNoArgs(binder.get())).get()) < 0)
    throw Raised();
  add_base(module, "larch._native.Ending", {{Py_tp_methods, ending.data()}});
  add_base(module, "larch._native.AsyncEnding", {{Py_tp_methods, async_ending.data()}});
}

}  // namespace larch::python
