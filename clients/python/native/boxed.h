#pragma once

#include <new>
#include <vector>

#include "native/convert.h"

namespace larch::python {

using Args = std::span<PyObject* const>;

// Lets other Python threads run meanwhile.
template <class Action>
void without_gil(const Action& action) {
  PyThreadState* state = PyEval_SaveThread();
  action();
  or_sleep_at_exit([&] { PyEval_RestoreThread(state); });
}

// A function for Python to call with exactly kCount positional arguments.
template <size_t kCount, Object (*kBody)(PyObject* self, Args args)>
PyMethodDef function(const char* name) {
  constexpr auto kEntry = +[](PyObject* self, PyObject* const* args, Py_ssize_t count) -> PyObject* {
    if (static_cast<size_t>(count) != kCount)
      return PyErr_Format(PyExc_TypeError, "takes %zu arguments", kCount);
    try {
      return kBody(self, Args(args, kCount)).release();
    } catch (const Raised&) {
      return nullptr;
    } catch (const std::bad_alloc&) {
      return PyErr_NoMemory();
    }
  };
  return {name, reinterpret_cast<PyCFunction>(reinterpret_cast<void (*)()>(kEntry)), METH_FASTCALL};
}

// The Python type whose objects each hold a Value. Only C++ makes them.
template <class Value>
struct Boxed {
  PyObject header;
  Value value;

  static inline PyTypeObject* type = nullptr;

  template <class... Fields>
  static Object make(Fields&&... fields) {
    Object object = own(PyType_GenericAlloc(type, 0));
    new (&of(object.get())) Value{std::forward<Fields>(fields)...};
    return object;
  }
  static Value& of(PyObject* object) { return reinterpret_cast<Boxed*>(object)->value; }

  static void add_to(PyObject* module, const char* name, std::vector<PyMethodDef> table) {
    static std::vector<PyMethodDef> methods = std::move(table);
    methods.emplace_back();
    constexpr destructor kDestroy = [](PyObject* object) {
      of(object).~Value();
      PyObject_Free(object);
      Py_DECREF(reinterpret_cast<PyObject*>(type));
    };
    std::array<PyType_Slot, 3> slots = {
        {{Py_tp_methods, methods.data()}, {Py_tp_dealloc, reinterpret_cast<void*>(kDestroy)}, {}}};
    PyType_Spec spec = {name, sizeof(Boxed), 0, Py_TPFLAGS_DISALLOW_INSTANTIATION, slots.data()};
    type = reinterpret_cast<PyTypeObject*>(own(PyType_FromSpec(&spec)).release());
    if (PyModule_AddType(module, type) < 0) throw Raised();
  }
};

}  // namespace larch::python
