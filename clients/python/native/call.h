#pragma once

#include "native/boxed.h"

namespace larch::python {

// Makes Python's answer out of a call that has ended well.
using Answer = Object (*)(larch_call*);

Object answer_nothing(larch_call* call);
Object answer_value(larch_call* call);
Object answer_number(larch_call* call);
Object answer_sum(larch_call* call);  // None if the update was no increment.
Object answer_sums(larch_call* call);
Object answer_subscript(larch_call* call);
Object answer_reference(larch_call* call);
Object answer_grant(larch_call* call);
Object answer_page(larch_call* call);

Object make_call(larch_call* call, Answer answer);
larch_call* call_of(PyObject* object);
Object make_inbox(PyObject* module, Args args);
void add_call_types(PyObject* module);

}  // namespace larch::python
