#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace larch::gtm {

// GT.M's engine, libgtmshr.so, as it is loaded in this process.
class Engine {
 public:
  // A function of another library, and the word through which the engine calls it.
  struct Import {
    std::string_view name;
    void** slot = nullptr;
  };

  Engine();  // Throws std::runtime_error if it isn't loaded.

  const std::string& build() const { return build_; }
  std::span<uint8_t> variables() const { return variables_; }
  const std::vector<Import>& imports() const { return imports_; }

  // The engine names each of its timers by an address of its own. These give it as an offset into its image.
  void cancel_timer(size_t name) const;
  std::optional<size_t> timer_named(uintptr_t address) const;
  // One of the few functions that it exports.
  template <class Code>
  Code* function(const char* name) const {
    return reinterpret_cast<Code*>(address_of(name));
  }

  // Has the engine, and nothing else in the process, call the replacement instead. Returns what it called.
  template <class Code>
  Code* redirect(std::string_view name, Code* replacement) const {
    return reinterpret_cast<Code*>(redirect_address(name, reinterpret_cast<void*>(replacement)));
  }

 private:
  void* address_of(const char* function) const;
  void* redirect_address(std::string_view name, void* replacement) const;

  void* handle_ = nullptr;
  uintptr_t base_ = 0;
  std::string build_;
  std::span<uint8_t> variables_;
  std::span<uint8_t> sealed_;  // Read-only since it was relocated.
  std::vector<Import> imports_;
};

// An M value inside the engine.
struct Value {
  static constexpr uint16_t kOnlyText = 4;

  uint16_t kinds;
  uint16_t exponent;
  uint32_t unused;
  uint64_t digits;
  uint32_t characters;
  uint32_t size;
  char* text;

  // Its buffer must be large enough. The engine works out the number again whenever it needs one.
  void overwrite(std::string_view with) {
    size = characters = static_cast<uint32_t>(with.copy(text, with.size()));
    kinds = kOnlyText;
  }
};

}  // namespace larch::gtm
