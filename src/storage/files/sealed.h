#pragma once

#include "storage/files/file.h"

namespace larch::storage {

// A small file that carries its own checksum, and is replaced durably. Reading throws Damaged if it doesn't
// match. Under a folder's key it is encrypted, and can be read only under the same name.
void write_sealed(const Path& path, std::string_view bytes);
std::string read_sealed(const Path& path);

}  // namespace larch::storage
