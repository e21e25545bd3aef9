#include "base/release.h"

namespace larch {

std::string_view this_release() { return LARCH_VERSION; }

}  // namespace larch
