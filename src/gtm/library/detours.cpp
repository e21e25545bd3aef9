#include "gtm/library/detours.h"

#include <array>

#include "base/check.h"

// Some imports take any number of arguments, which C++ can't pass on. So each gets a stub of 16 bytes, which
// names it in r11. The common part saves every register that may hold an argument, and leaves the stack as it
// was.
asm(R"(
  .pushsection .text
  .p2align 4
larch_detour_stubs:
  .set larch_index, 0
  .rept 256
  .p2align 4
  endbr64
  mov $larch_index, %r11d
  jmp 1f
  .set larch_index, larch_index + 1
  .endr
1:
  .irp register, rax, rdi, rsi, rdx, rcx, r8, r9, r11
  push %\register
  .endr
  sub $136, %rsp
  .irp number, 0, 1, 2, 3, 4, 5, 6, 7
  movups %xmm\number, \number * 16(%rsp)
  .endr
  mov %r11d, %edi
  call larch_detour
  mov %rax, 136(%rsp)
  .irp number, 0, 1, 2, 3, 4, 5, 6, 7
  movups \number * 16(%rsp), %xmm\number
  .endr
  add $136, %rsp
  .irp register, r11, r9, r8, rcx, rdx, rsi, rdi, rax
  pop %\register
  .endr
  jmp *%r11
  .popsection
)");

namespace larch::gtm {
namespace {

constexpr size_t kStubs = 256;
using Stub = std::array<char, 16>;

std::array<void*, kStubs> targets;
void (*before_each)() = nullptr;

}  // namespace

extern "C" {
[[gnu::visibility("hidden")]] extern Stub larch_detour_stubs[];  // NOLINT(modernize-avoid-c-arrays)

// Returns where to go on.
[[gnu::visibility("hidden"), gnu::used]] void* larch_detour(unsigned index) noexcept {
  before_each();
  return targets[index];
}
}

void add_detours(const Engine& engine, const std::vector<std::string_view>& imports, void (*first)()) {
  LARCH_CHECK(imports.size() <= kStubs);
  before_each = first;
  for (size_t index = 0; index < imports.size(); ++index)
    targets[index] = engine.redirect(imports[index], &larch_detour_stubs[index]);
}

}  // namespace larch::gtm
