#include "unit/storage/sync_hook.h"

#include <sys/syscall.h>
#include <unistd.h>

#include <mutex>
#include <shared_mutex>

namespace larch::storage {
namespace {

std::shared_mutex hook_mutex;
std::function<void(const Path&)> hook;

void call_hook(int descriptor) {
  const std::shared_lock lock(hook_mutex);
  if (hook) hook(std::filesystem::read_symlink("/proc/self/fd/" + std::to_string(descriptor)));
}

}  // namespace

SyncHook::SyncHook(std::function<void(const Path&)> before) {
  const std::lock_guard lock(hook_mutex);
  hook = std::move(before);
}

SyncHook::~SyncHook() {
  const std::lock_guard lock(hook_mutex);
  hook = nullptr;
}

}  // namespace larch::storage

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" int fdatasync(int descriptor) {
  larch::storage::call_hook(descriptor);
  return static_cast<int>(::syscall(SYS_fdatasync, descriptor));
}
