#pragma once

#include "native/boxed.h"

namespace larch::python {

// The base of a Grant, with its `__enter__` and `__exit__`. In Python, a signal's handler could raise as
// either begins, and the lock would stay held.
void add_held_type(PyObject* module);

}  // namespace larch::python
