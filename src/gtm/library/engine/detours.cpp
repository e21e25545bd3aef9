#include "gtm/library/engine/detours.h"

#include <deque>

#include "base/check.h"

// Some functions take any number of arguments, which C++ can't pass on. So each gets a stub of 16 bytes,
// which names it in r11. The common part saves every register that may hold an argument, as a Call, and
// leaves the stack as it was.
asm(R"(
  .pushsection .text
  .p2align 4
larch_detour_stubs:
  .set larch_index, 0
  .rept 2048
  .p2align 4
  endbr64
  mov $larch_index, %r11d
  jmp 1f
  .set larch_index, larch_index + 1
  .endr
1:
  .irp register, rbp, r10, rax, r9, r8, rcx, rdx, rsi, rdi, r11
  push %\register
  .endr
  mov %rsp, %rsi
  mov %rsp, %rbp
  and $-16, %rsp
  sub $128, %rsp
  .irp number, 0, 1, 2, 3, 4, 5, 6, 7
  movups %xmm\number, \number * 16(%rsp)
  .endr
  mov %r11d, %edi
  call larch_detour
  .irp number, 0, 1, 2, 3, 4, 5, 6, 7
  movups \number * 16(%rsp), %xmm\number
  .endr
  mov %rbp, %rsp
  .irp register, r11, rdi, rsi, rdx, rcx, r8, r9, rax, r10, rbp
  pop %\register
  .endr
  jmp *%r11

larch_noting_stub:
  endbr64
  mov larch_noted_caller(%rip), %r11
  mov (%rsp), %r10
  mov %r10, (%r11)
  jmp *larch_noted_target(%rip)
  .popsection
)");

namespace larch::gtm {
namespace {

constexpr size_t kStubs = 2048;
using Stub = std::array<char, 16>;

struct Detour {
  void* target;
  Hook hook;
};

// The engine runs on after static objects have been destroyed.
std::deque<Detour>& detours = *new std::deque<Detour>;

void nothing() {}

}  // namespace

extern "C" {
[[gnu::visibility("hidden")]] extern Stub larch_detour_stubs[];  // NOLINT(modernize-avoid-c-arrays)
[[gnu::visibility("hidden")]] void larch_noting_stub();
[[gnu::visibility("hidden"), gnu::used]] uintptr_t* larch_noted_caller = nullptr;
[[gnu::visibility("hidden"), gnu::used]] void* larch_noted_target = nullptr;

[[gnu::visibility("hidden"), gnu::used]] void larch_detour(unsigned index, Call* call) noexcept {
  call->target = detours[index].target;
  detours[index].hook(*call);
}
}

void Call::skip() { target = reinterpret_cast<void*>(nothing); }

void* noting_caller(void* target, uintptr_t& caller) {
  LARCH_CHECK(larch_noted_target == nullptr);
  larch_noted_target = target;
  larch_noted_caller = &caller;
  return reinterpret_cast<void*>(larch_noting_stub);
}

void* detour(void* target, Hook hook) {
  LARCH_CHECK(detours.size() < kStubs);
  detours.push_back({target, std::move(hook)});
  return &larch_detour_stubs[detours.size() - 1];
}

}  // namespace larch::gtm
