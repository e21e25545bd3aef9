#pragma once

#include "native/boxed.h"

namespace larch::python {

Object open_feed(PyObject* module, Args args);
void add_feed_type(PyObject* module);

}  // namespace larch::python
