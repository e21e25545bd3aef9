#include "native/held.h"

namespace larch::python {
namespace {

Object unlock_of(PyObject* grant) {
  Object unlock = own(PyObject_GetAttrString(grant, "_unlock"));
  if (unlock.get() != Py_None) return unlock;
  PyErr_SetString(PyExc_TypeError, "an asyncio session's lock needs `async with db.lock(...)`");
  throw Raised();
}

Object enter(PyObject* self, Args /*none*/) {
  unlock_of(self);
  return Object(Py_NewRef(self));
}

Object leave(PyObject* self, Args /*exception*/) {
  const Object unlock = unlock_of(self);
  const Object calls = own(PyList_New(0));
  const auto start = [&] {
    return Object(
        or_sleep_at_exit([&] { return PyObject_CallFunctionObjArgs(unlock.get(), calls.get(), nullptr); }));
  };
  if (start()) {
    PyObject* call = PyList_GetItem(calls.get(), 0);
    return own(or_sleep_at_exit([&] { return PyObject_CallMethod(call, "result", nullptr); }));
  }
  // If it was interrupted before it made the call, that is made now, and not waited for.
  PyObject* kind = nullptr;
  PyObject* error = nullptr;
  PyObject* trace = nullptr;
  PyErr_Fetch(&kind, &error, &trace);
  if (PyList_Size(calls.get()) == 0) start();
  PyErr_Restore(kind, error, trace);
  throw Raised();
}

}  // namespace

void add_held_type(PyObject* module) {
  static std::array<PyMethodDef, 3> methods = {function<0, enter>("__enter__"),
                                               function<3, leave>("__exit__")};
  std::array<PyType_Slot, 2> slots = {{{Py_tp_methods, methods.data()}, {}}};
  PyType_Spec spec = {"larch._native.Held", sizeof(PyObject), 0, Py_TPFLAGS_BASETYPE, slots.data()};
  const Object type = own(PyType_FromSpec(&spec));
  if (PyModule_AddType(module, reinterpret_cast<PyTypeObject*>(type.get())) < 0) throw Raised();
}

}  // namespace larch::python
