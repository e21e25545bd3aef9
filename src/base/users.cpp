#include "base/users.h"

#include <pwd.h>

#include <array>

namespace larch {

std::string name_of_user(uint32_t id) {
  if (id == 0) return "root";
  passwd entry{};
  passwd* found = nullptr;
  std::array<char, 4096> buffer{};
  ::getpwuid_r(id, &entry, buffer.data(), buffer.size(), &found);
  return found != nullptr ? found->pw_name : std::to_string(id);
}

}  // namespace larch
