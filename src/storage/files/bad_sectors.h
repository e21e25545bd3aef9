#pragma once

#include <system_error>

#include "storage/files/file.h"

// A bad sector would stop every start, so it counts as damage, which a rebuild cures. Any other failed read
// is the whole disk's.
namespace larch::storage {

// Whether one part of the file fails every time that it is read, while a file near it can be read.
bool has_bad_sector(const Path& path);

// Runs `read`, and throws Damaged if it fails for that reason.
template <class Read>
auto minding_sectors(const Path& path, const Read& read) {
  try {
    return read();
  } catch (const std::system_error& error) {
    if (error.code() == std::errc::io_error && has_bad_sector(path)) throw Damaged(error.what());
    throw;
  }
}

}  // namespace larch::storage
