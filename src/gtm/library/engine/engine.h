#pragma once

#include <cmath>
#include <cstdint>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "gtm/library/engine/detours.h"

namespace larch::gtm {

// GT.M's engine, libgtmshr.so, or YottaDB's, as it is loaded in this process.
class Engine {
 public:
  // A function of another library, and the word through which the engine calls it.
  struct Import {
    std::string_view name;
    void** slot = nullptr;
  };

  Engine();  // Throws std::runtime_error if it isn't loaded.

  bool is_yottadb() const { return is_yottadb_; }
  bool has_thread_locals() const { return has_thread_locals_; }
  const std::string& build() const { return build_; }
  std::span<uint8_t> variables() const { return variables_; }
  std::span<uint8_t> writable_pages() const;  // Those of its variables.
  const std::vector<Import>& imports() const { return imports_; }
  bool has_import(std::string_view name) const;

  // The engine names each of its timers by an address of its own. These give it as an offset into its image.
  void cancel_timer(size_t name) const;
  std::optional<size_t> timer_named(uintptr_t address) const;
  bool exports(const char* function) const;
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
  // The import by which it leaves after each error.
  std::string_view long_jump() const;
  // Runs the hook whenever the engine is about to call that import.
  void before(std::string_view name, Hook hook) const;
  // The same for every import for which this gives a hook.
  void before_each_import(Hook (*hook_for)(std::string_view name)) const;

  // Functions, too, are named by offsets into its image. This gives the one that has that address in it.
  std::optional<size_t> function_around(void* address) const;
  size_t function_starting_at(void* address) const { return reinterpret_cast<uintptr_t>(address) - base_; }
  std::optional<size_t> function_called_before(void* return_address) const;
  template <class Code>
  Code* function_at(size_t offset) const {
    return reinterpret_cast<Code*>(base_ + offset);  // NOLINT(performance-no-int-to-ptr)
  }
  bool is_code(uintptr_t address) const;
  bool is_sealed(const uint8_t* variable) const { return variable < sealed_.data() + sealed_.size(); }
  volatile int32_t* new_variable() const;  // Zero, and within the reach of its code.
  // Changes one function's code, so that it reads `replacement` where it read one of the engine's variables.
  void redirect_variable(size_t function, size_t variable, const volatile void* replacement) const;
  // The ends of the instructions that call that function or jump to it. This reads all the code.
  std::vector<size_t> calls_of(size_t function) const;
  // Those in that function, by the start of the function that each leads to.
  std::map<size_t, std::vector<size_t>> calls_in(size_t function) const;
  // Has those go to the replacement instead. Returns where they went.
  template <class Code>
  Code* redirect_calls(const std::vector<size_t>& calls, Code* replacement) const {
    return reinterpret_cast<Code*>(redirect_calls_to(calls, reinterpret_cast<void*>(replacement)));
  }
  void before_calls(const std::vector<size_t>& calls, Hook hook) const;
  // Runs the hook whenever the engine is about to call that function through a pointer.
  void before_callback(size_t function, Hook hook) const;

 private:
  void* address_of(const char* function) const;
  void* redirect_address(std::string_view name, void* replacement) const;
  void* redirect_calls_to(const std::vector<size_t>& calls, void* replacement) const;

  void* handle_ = nullptr;
  uintptr_t base_ = 0;
  bool is_yottadb_ = false;
  bool has_thread_locals_ = false;
  std::string build_;
  std::span<uint8_t> code_;
  std::span<uint8_t> variables_;
  std::span<uint8_t> sealed_;  // Read-only since it was relocated.
  std::vector<Import> imports_;
};

// An M value inside the engine.
struct Value {
  static constexpr uint16_t kNumber = 1;
  static constexpr uint16_t kThousandths = 2;
  static constexpr uint16_t kOnlyText = 4;

  uint16_t kinds;
  uint16_t exponent;
  uint32_t unused;
  uint64_t digits;
  uint32_t characters;
  uint32_t size;
  char* text;

  // The engine must only read it.
  static Value of(std::string_view text) {
    const auto size = static_cast<uint32_t>(text.size());
    return {kOnlyText, 0, 0, 0, size, size, const_cast<char*>(text.data())};
  }
  // It must be under a million.
  static Value of(int number) {
    return {.kinds = kNumber | kThousandths, .digits = static_cast<uint64_t>(number * 1000) << 32};
  }
  bool is_number() const { return (kinds & kNumber) != 0; }
  // Of a number under a million, that is its thousandths. Of another, it is the first nine digits.
  uint32_t high_digits() const { return static_cast<uint32_t>(digits >> 32); }
  // To nine digits. It is 0 if undefined, or if the engine has yet to make a number of it.
  double thousandths() const {
    constexpr int kBias = 68;
    constexpr uint16_t kMinus = 0x80;
    if (!is_number()) return 0;
    if ((kinds & kThousandths) != 0) return static_cast<int32_t>(high_digits());
    // A power below one would be inexact.
    const int places = (exponent & 0x7f) - kBias;
    const double size =
        places < 0 ? high_digits() / std::pow(10, -places) : high_digits() * std::pow(10, places);
    return (exponent & kMinus) != 0 ? -size : size;
  }
  double number() const { return thousandths() / 1000; }
  // Empty if it is undefined, or a number that the engine has yet to spell.
  std::string_view string() const { return (kinds & kOnlyText) != 0 ? std::string_view(text, size) : ""; }

  // Its buffer must be large enough. The engine works out the number again whenever it needs one.
  void overwrite(std::string_view with) {
    size = characters = static_cast<uint32_t>(with.copy(text, with.size()));
    kinds = kOnlyText;
  }
};

}  // namespace larch::gtm
