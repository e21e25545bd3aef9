#include "native/convert.h"

#include <charconv>

namespace larch::python {

int64_t integer_of(PyObject* object) {
  const int64_t integer = PyLong_AsLongLong(object);
  if (integer == -1 && PyErr_Occurred() != nullptr) throw Raised();
  return integer;
}

bool truth_of(PyObject* object) {
  const int truth = PyObject_IsTrue(object);
  if (truth < 0) throw Raised();
  return truth != 0;
}

size_t tuple_size(PyObject* tuple) {
  if (!PyTuple_CheckExact(tuple) && PyTuple_Check(tuple) == 0) {
    PyErr_SetString(PyExc_TypeError, R"(a reference is a tuple, such as ("PAT", 7, "name") or ("PAT",))");
    throw Raised();
  }
  return static_cast<size_t>(Py_SIZE(tuple));
}

PyObject* tuple_item(PyObject* tuple, size_t at) {
  PyObject* item = PyTuple_GetItem(tuple, static_cast<Py_ssize_t>(at));
  if (item == nullptr) throw Raised();
  return item;
}

larch_bytes Arguments::copy(std::string_view text) {
  auto* data = static_cast<char*>(arena_.allocate(text.size() + 1, 1));
  return {data, text.copy(data, text.size())};
}

larch_bytes Arguments::bytes(PyObject* object) {
  if (PyUnicode_CheckExact(object)) {
    Py_ssize_t size = 0;
    if (const char* data = PyUnicode_AsUTF8AndSize(object, &size)) return {data, static_cast<size_t>(size)};
    PyErr_Clear();  // It stands for bytes that aren't UTF-8.
  } else if (PyLong_CheckExact(object)) {
    int overflow = 0;
    const int64_t integer = PyLong_AsLongLongAndOverflow(object, &overflow);
    std::array<char, 20> text{};
    if (overflow == 0) return copy({text.data(), std::to_chars(text.begin(), text.end(), integer).ptr});
  } else if (PyBytes_CheckExact(object)) {
    return {PyBytes_AsString(object), static_cast<size_t>(Py_SIZE(object))};
  }
  const Object encoded = call_hook("encode", "(O)", object);
  return copy({PyBytes_AsString(encoded.get()), static_cast<size_t>(Py_SIZE(encoded.get()))});
}

// The tree would take a longer number for a string, and sort it after all the others.
larch_bytes Arguments::subscript(PyObject* object) {
  constexpr size_t kSurelyFits = 18;
  const larch_bytes text = bytes(object);
  if (text.size <= kSurelyFits || PyUnicode_Check(object) || PyBytes_Check(object)) return text;
  if (PyNumber_Check(object) != 0 && !larch_is_number(text)) {
    call_hook(
        "fail", "(iy)", LARCH_LIMIT,
        "a number in a subscript has at most 18 significant digits, and a size from 1E-43 to below 1E47: "
        "round it, or give it as a str");
  }
  return text;
}

larch_ref Arguments::ref(PyObject* tuple) {
  const auto parts = each(tuple, &Arguments::subscript);
  if (!parts.empty() && parts[0].size > 0 && parts[0].data[0] == '^') {
    parts[0] = {parts[0].data + 1, parts[0].size - 1};
  }
  return {parts.data(), parts.size()};
}

larch_update Arguments::update(PyObject* fields) {
  larch_update update{static_cast<larch_update_kind>(integer_of(tuple_item(fields, 0))),
                      ref(tuple_item(fields, 1))};
  if (tuple_size(fields) > 2) update.value = bytes(tuple_item(fields, 2));
  if (tuple_size(fields) > 3) {
    update.delimiter = bytes(tuple_item(fields, 3));
    update.first = integer_of(tuple_item(fields, 4));
    update.last = integer_of(tuple_item(fields, 5));
  }
  return update;
}

larch_condition Arguments::condition(PyObject* fields) {
  return {static_cast<larch_test>(integer_of(tuple_item(fields, 0))), ref(tuple_item(fields, 1)),
          bytes(tuple_item(fields, 2))};
}

Object value_object(larch_bytes value) {
  if (value.data == nullptr) return none();
  return own(PyBytes_FromStringAndSize(value.data, static_cast<Py_ssize_t>(value.size)));
}

Object subscript_object(larch_bytes subscript) {
  const auto size = static_cast<Py_ssize_t>(subscript.size);
  if (!larch_is_number(subscript)) return own(PyUnicode_DecodeUTF8(subscript.data, size, "surrogateescape"));
  const char* end = subscript.data + size;
  int64_t integer = 0;
  const auto parsed = std::from_chars(subscript.data, end, integer);
  if (parsed.ec == std::errc() && parsed.ptr == end) return own(PyLong_FromLongLong(integer));
  return call_hook("number", "(s#)", subscript.data, size);
}

Object ref_object(larch_ref ref) {
  if (ref.count == 0) return none();
  Object tuple = own(PyTuple_New(static_cast<Py_ssize_t>(ref.count)));
  for (size_t at = 0; at < ref.count; ++at) {
    PyTuple_SetItem(tuple.get(), static_cast<Py_ssize_t>(at), subscript_object(ref.parts[at]).release());
  }
  return tuple;
}

}  // namespace larch::python
