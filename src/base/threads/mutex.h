#pragma once

#include <absl/base/thread_annotations.h>

#include <mutex>

// The standard mutex and lock, under names that let clang-tidy check each ABSL_GUARDED_BY.
namespace larch {

class ABSL_LOCKABLE Mutex : public std::mutex {
 public:
  // Tells the analysis what it can't see: a lock that is held around a lambda or by a caller, or that no
  // other thread can be changing the field. It tests nothing.
  void assume_held() const ABSL_ASSERT_EXCLUSIVE_LOCK() {}
};

class ABSL_SCOPED_LOCKABLE MutexLock : public std::unique_lock<std::mutex> {
 public:
  explicit MutexLock(Mutex& mutex) ABSL_EXCLUSIVE_LOCK_FUNCTION(mutex) : unique_lock(mutex) {}
  ~MutexLock() ABSL_UNLOCK_FUNCTION() = default;
  MutexLock(const MutexLock&) = delete;
  MutexLock& operator=(const MutexLock&) = delete;

  void lock() ABSL_EXCLUSIVE_LOCK_FUNCTION() { unique_lock::lock(); }
  void unlock() ABSL_UNLOCK_FUNCTION() { unique_lock::unlock(); }
};

}  // namespace larch
