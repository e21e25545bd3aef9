#include "gtm/library/engine/routine_name.h"

#include <sys/uio.h>
#include <unistd.h>

#include <array>

#include "tree/zwr.h"

namespace larch::gtm {

bool copy_from(uintptr_t address, void* into, size_t size) {
  const iovec here{into, size};
  const iovec there{reinterpret_cast<void*>(address), size};  // NOLINT(performance-no-int-to-ptr)
  return ::process_vm_readv(::getpid(), &here, 1, &there, 1, 0) == static_cast<ssize_t>(size);
}

// $ZPOSITION would do, but it may collect garbage, which the engine doesn't expect within a reference. The
// header differs between releases, so this takes its first length and address that lead to an M name.
std::string routine_named_by(uintptr_t header) {
  std::array<uint64_t, 16> words{};
  if (!copy_from(header, words.data(), sizeof words)) return "";
  for (size_t at = 0; at + 1 < words.size(); ++at) {
    const uint64_t length = words.at(at) >> 32 != 0 ? words.at(at) >> 32 : words.at(at);
    if (length == 0 || length > kMaxNameLength) continue;
    std::string name(length, '\0');
    if (copy_from(words.at(at + 1), name.data(), length) && Scanner(name).word() == name) return name;
  }
  return "";
}

}  // namespace larch::gtm
