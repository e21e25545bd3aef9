#pragma once

#include <vector>

#include "gtm/library/engine/interpreter.h"

namespace larch::gtm {

// Runs a hook before nearly every operation of M code, and each call among them. That is slow, so it can be
// switched off, and then costs nothing.
class OperationWatch {
 public:
  // The hook also runs at some operations while it is off.
  OperationWatch(const Interpreter& interpreter, const Hook& hook);

  void set(bool is_on) const;

 private:
  struct Entry {
    void** place = nullptr;
    void* plain = nullptr;
    void* watched = nullptr;
  };

  std::vector<Entry> entries_;
};

}  // namespace larch::gtm
