#pragma once

#include "storage/files/file.h"

namespace larch::storage {

// Throws std::runtime_error unless the kernel, by fscrypt or dm-crypt, encrypts what is written in the folder
// and those that it holds. The folder need not exist yet.
void check_kernel_encrypts(const Path& folder);

// Whether every way from a block device to a disk leads through dm-crypt. It takes the device's folder in
// /sys.
bool passes_through_dm_crypt(const Path& device);

}  // namespace larch::storage
