#pragma once

#include <atomic>
#include <optional>
#include <string>

#include "storage/files/file.h"

namespace larch::storage {

// As soon as any thread reads a damaged block of the store in a folder, mends it or else stops the process,
// before RocksDB hears of it. The iterators of version 7.8 can drop such an error, and go on without the rest
// of that level. A server's compaction shapes no answer, so it is made to fail instead.
class DamageWatch {
 public:
  // Until arm(), damage is only noted, since a store that is being opened can still be set aside.
  explicit DamageWatch(Path folder);
  DamageWatch(const DamageWatch&) = delete;
  DamageWatch& operator=(const DamageWatch&) = delete;
  ~DamageWatch();

  // Throws Damaged if any has been noted.
  void arm();

  // See RocksStore.
  void note_flaw(std::string_view flaw);
  void forget_flaw();
  bool is_flawed() const { return is_flawed_; }

  // Whether this thread is at such a compaction. Each call begins afresh.
  static void set_compacting(bool is_compacting);
  // What it has met since. It must then install nothing.
  static const std::optional<std::string>& damage_in_compaction();

  static bool covers(const Path& table);
  // Both take RocksDB's description of a block that it could not read. True if its table is whole now.
  static bool try_to_mend(const std::string& damage);
  static void report(const std::string& damage);

 private:
  static std::optional<Path> folder_named_in(const std::string& text);

  const Path folder_;
  std::atomic<bool> is_flawed_;
  // Guarded by the mutex of all watches.
  bool armed_ = false;
  std::optional<std::string> noted_;
};

}  // namespace larch::storage
