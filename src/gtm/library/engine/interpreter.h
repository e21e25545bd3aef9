#pragma once

#include <utility>

#include "gtm/library/engine/engine.h"
#include "gtm/library/engine/local_variable.h"
#include "gtm/library/engine/reference.h"
#include "gtm/setup/settings.h"

namespace larch::gtm {

// The engine's inner state and its operations, where the probe found them.
class Interpreter {
 public:
  explicit Interpreter(Layout layout);  // Throws std::runtime_error if the layout is another build's.

  const Engine& engine() const { return engine_; }
  const Layout& layout() const { return layout_; }

  size_t transaction_level() const { return variable<uint8_t>(layout_.transaction_level); }
  uint32_t restarts() const { return variable<uint32_t>(layout_.restarts); }
  uint32_t& tries() const { return variable<uint32_t>(layout_.tries); }
  bool has_used_file() const { return variable<void*>(layout_.used_files) != nullptr; }
  bool has_changed_file() const;  // In the present transaction.
  bool is_in_trap() const { return variable<void*>(layout_.error_frame) != nullptr; }
  const KeyBuffer& key() const { return *variable<KeyBuffer*>(layout_.key); }
  KeyBuffer& found_key() const { return *variable<KeyBuffer*>(layout_.found_key); }
  void*& region() const { return variable<void*>(layout_.region); }
  uint8_t event() const { return variable<volatile uint8_t>(layout_.event); }
  bool has_job_interrupt() const { return event() == layout_.job_interrupt; }
  // It doesn't return if there is one. The engine then starts the present command again, or ends it.
  void serve_event() const { engine_.function_at<void(int)>(layout_.serve_event)(0); }
  // For one that is an error, in a command that may have no place to start again from.
  void raise_event() const { engine_.function_at<void(int)>(layout_.serve_event)(1); }
  volatile uint8_t& out_of_time() const { return variable<volatile uint8_t>(layout_.out_of_time); }
  uintptr_t frame() const { return variable<uintptr_t>(layout_.frame); }  // In M's stack, which grows down.
  int level() const;                                                      // $ZLEVEL
  int error_code() const { return variable<int>(layout_.error_code); }
  // Only as a MERGE begins.
  bool merges_into_variable() const {
    return layout_.merge_operands != 0 && variable<int>(layout_.merge_operands) == kVariableFromGlobal;
  }
  Value& job() const { return variable<Value>(layout_.job); }
  const SymbolTable& symbols() const {
    return *reinterpret_cast<SymbolTable*>(variable<char*>(layout_.symbols) + layout_.symbol_table);
  }
  uint16_t& local_names() const { return variable<uint16_t>(layout_.local_names); }
  void*& local_locks() const { return variable<void*>(layout_.local_locks); }

  // The engine's own code for it, whatever hooks it has.
  template <class Code>
  Code* original(Operation operation) const {
    return reinterpret_cast<Code*>(originals_[static_cast<size_t>(operation)]);
  }
  // Runs the hook whenever M code is about to do that, and before any hook that it had already.
  void before(Operation operation, Hook hook) const {
    before_entry(layout_.operations[static_cast<size_t>(operation)], std::move(hook));
  }
  void before_entry(size_t entry, Hook hook) const;  // The same, by its place in the table.
  // Has M code call the replacement instead. Returns what it called, with its hooks.
  template <class Code>
  Code* replace(Operation operation, Code* replacement) const {
    return std::exchange(variable<Code*>(layout_.operations[static_cast<size_t>(operation)]), replacement);
  }

 private:
  template <class T>
  T& variable(size_t offset) const {
    return *reinterpret_cast<T*>(&engine_.variables()[offset]);
  }

  const Engine engine_;
  const Layout layout_;
  std::array<void*, kOperationNames.size()> originals_{};
};

}  // namespace larch::gtm
