#pragma once

#include <Python.h>
#include <unistd.h>

#include <array>
#include <memory>
#include <memory_resource>
#include <span>

#include "capi/larch.h"

// Between Python's objects and the C API's. Everything here needs the GIL.
namespace larch::python {

// Thrown when a Python exception has been set.
struct Raised {};

struct Release {
  void operator()(PyObject* object) const { Py_DECREF(object); }
};
using Object = std::unique_ptr<PyObject, Release>;

// Takes a new reference, or throws if the call that should have made it failed.
inline Object own(PyObject* object) {
  if (object == nullptr) throw Raised();
  return Object(object);
}
inline Object none() { return Object(Py_NewRef(Py_None)); }

// At exit Python ends a daemon thread where it takes the GIL back, by unwinding its stack. Our destructors
// would then run without the GIL, so the thread sleeps until the end instead.
template <class Action>
auto or_sleep_at_exit(const Action& action) {
  try {
    return action();
  } catch (...) {
    for (;;) ::pause();
  }
}

// Calls a function of larch._hooks, which does in Python what is rare or easier there.
template <class... Values>
Object call_hook(const char* name, const char* format, Values... values) {
  // Each interpreter has its own. The package has imported it, but a program may since have reset
  // sys.modules.
  constexpr const char* kHooks = "larch._hooks";
  PyObject* known = PyDict_GetItemString(PyImport_GetModuleDict(), kHooks);
  const Object hooks = own(
      known != nullptr ? Py_NewRef(known) : or_sleep_at_exit([&] { return PyImport_ImportModule(kHooks); }));
  return own(or_sleep_at_exit([&] { return PyObject_CallMethod(hooks.get(), name, format, values...); }));
}

int64_t integer_of(PyObject* object);
bool truth_of(PyObject* object);
size_t tuple_size(PyObject* tuple);
PyObject* tuple_item(PyObject* tuple, size_t at);  // Borrowed.

// Converts the arguments of one request, most often with no allocation. The results last as long as both
// this and the arguments.
class Arguments {
 public:
  larch_bytes bytes(PyObject* object);
  larch_ref ref(PyObject* tuple);
  larch_update update(PyObject* fields);
  larch_condition condition(PyObject* fields);

  template <class Item>
  std::span<Item> each(PyObject* tuple, Item (Arguments::*convert)(PyObject*)) {
    const size_t count = tuple_size(tuple);
    const std::span items(std::pmr::polymorphic_allocator<Item>(&arena_).allocate(count), count);
    for (size_t at = 0; at < count; ++at) items[at] = (this->*convert)(tuple_item(tuple, at));
    return items;
  }

 private:
  larch_bytes subscript(PyObject* object);
  larch_bytes copy(std::string_view text);

  std::array<std::byte, 512> space_;  // NOLINT(*-member-init): the arena's to fill.
  std::pmr::monotonic_buffer_resource arena_{space_.data(), space_.size()};
};

Object value_object(larch_bytes value);          // bytes, or None.
Object subscript_object(larch_bytes subscript);  // int, Decimal or str.
Object ref_object(larch_ref ref);                // A tuple, or None if it has no parts.

}  // namespace larch::python
