#pragma once

#include "native/boxed.h"

namespace larch::python {

// The bases of all that can follow `with`. In Python, a signal's handler could raise as `__exit__` begins,
// and a lock would stay held or a block open. larch/_native.pyi says what their subclasses provide.
void add_held_types(PyObject* module);

}  // namespace larch::python
