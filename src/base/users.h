#pragma once

#include <cstdint>
#include <string>

namespace larch {

std::string name_of_user(uint32_t id);  // Or that number, if it has none. It may ask a directory's server.

}  // namespace larch
