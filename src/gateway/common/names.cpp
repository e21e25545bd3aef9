#include "gateway/common/names.h"

#include "tree/operations.h"

namespace larch::gateway {

Key key_of_name(std::string_view name) {
  if (name.find('\0') != std::string_view::npos) throw Error(Status::invalid, "a name holds a zero byte");
  return name.starts_with('^') ? Key::of(name.substr(1)) : Key::of(local_lock_name(name));
}

}  // namespace larch::gateway
