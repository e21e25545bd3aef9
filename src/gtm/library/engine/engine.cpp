#include "gtm/library/engine/engine.h"

#include <dlfcn.h>
#include <fmt/format.h>
#include <link.h>
#include <sys/mman.h>
#include <unistd.h>
#include <unwind.h>

#include <algorithm>
#include <cstring>
#include <map>
#include <optional>
#include <stdexcept>
#include <system_error>
#include <utility>

#include "base/check.h"
#include "gtm/setup/build_id.h"

namespace larch::gtm {
namespace {

constexpr uint8_t kCall = 0xe8;
constexpr uint8_t kJump = 0xe9;

template <class T>
T* at(uintptr_t address) {
  return reinterpret_cast<T*>(address);  // NOLINT(performance-no-int-to-ptr)
}

dl_phdr_info find_image() {
  std::optional<dl_phdr_info> found;
  const auto look = [](dl_phdr_info* image, size_t /*size*/, void* result) {
    const std::string_view name = image->dlpi_name;
    if (!name.ends_with("/libgtmshr.so") && !name.ends_with("/libyottadb.so")) return 0;
    *static_cast<std::optional<dl_phdr_info>*>(result) = *image;
    return 1;
  };
  ::dl_iterate_phdr(look, &found);
  if (!found) throw std::runtime_error("libgtmshr.so is not loaded");
  return *found;
}

// The loader has already added the image's base to the addresses in this table.
std::vector<Engine::Import> imports_in(uintptr_t base, const Elf64_Dyn* entry) {
  std::map<int64_t, uintptr_t> table;
  for (; entry->d_tag != DT_NULL; ++entry) table[entry->d_tag] = entry->d_un.d_ptr;
  std::vector<Engine::Import> imports;
  for (const auto& [start, size] : {std::pair{DT_JMPREL, DT_PLTRELSZ}, {DT_RELA, DT_RELASZ}}) {
    for (const Elf64_Rela& use : std::span(at<Elf64_Rela>(table[start]), table[size] / sizeof(Elf64_Rela))) {
      const Elf64_Sym& symbol = at<Elf64_Sym>(table[DT_SYMTAB])[ELF64_R_SYM(use.r_info)];
      if (symbol.st_shndx != SHN_UNDEF || ELF64_ST_TYPE(symbol.st_info) != STT_FUNC) continue;
      imports.push_back({at<char>(table[DT_STRTAB] + symbol.st_name), at<void*>(base + use.r_offset)});
    }
  }
  return imports;
}

void protect(std::span<uint8_t> memory, int protection) {
  if (::mprotect(memory.data(), memory.size(), protection) != 0)
    throw std::system_error(errno, std::generic_category(), "can't redirect GT.M's calls");
}

// An instruction names an address by its last four bytes, as a distance from its own end.
uintptr_t operand(uintptr_t end) {
  int32_t distance = 0;
  std::memcpy(&distance, at<void>(end - sizeof distance), sizeof distance);
  return end + distance;
}

// An instruction reaches 2 GiB. A host that loads the engine late may have no room for this library so near.
constexpr intptr_t kNear = 1 << 30;

bool is_near(uintptr_t one, const void* other) {
  return std::abs(static_cast<intptr_t>(one - reinterpret_cast<uintptr_t>(other))) < kNear;
}

uint8_t* page_near(uintptr_t place) {
  constexpr intptr_t kStep = 1 << 20;
  const size_t size = ::getpagesize();
  for (intptr_t distance = 0; distance < kNear; distance += kStep) {
    for (const intptr_t offset : {-distance, distance}) {
      // The kernel takes the hint if that place is free.
      void* page = ::mmap(at<void>(place / size * size + offset), size, PROT_READ | PROT_WRITE,
                          MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
      if (is_near(place, page)) return static_cast<uint8_t*>(page);
      ::munmap(page, size);
    }
  }
  throw std::runtime_error("no memory is free near GT.M's code");
}

// Code near that place which goes on to the target.
void* way_to(uintptr_t place, void* target) {
  if (is_near(place, target)) return target;
  constexpr std::array<uint8_t, 6> kJumpThroughNextWord{0xff, 0x25};
  uint8_t* page = page_near(place);
  std::memcpy(std::ranges::copy(kJumpThroughNextWord, page).out, &target, sizeof target);
  protect({page, 1}, PROT_READ | PROT_EXEC);
  return page;
}

void set_operand(uintptr_t end, const volatile void* address) {
  const auto distance = static_cast<int32_t>(reinterpret_cast<uintptr_t>(address) - end);
  LARCH_CHECK(end + distance == reinterpret_cast<uintptr_t>(address));
  const auto page = static_cast<uintptr_t>(::getpagesize());
  const uintptr_t place = end - sizeof distance;
  const std::span pages(at<uint8_t>(place / page * page), at<uint8_t>(end));
  protect(pages, PROT_READ | PROT_WRITE);
  std::memcpy(at<void>(place), &distance, sizeof distance);
  protect(pages, PROT_READ | PROT_EXEC);
}

}  // namespace

Engine::Engine() {
  const dl_phdr_info image = find_image();
  handle_ = ::dlopen(image.dlpi_name, RTLD_NOW | RTLD_NOLOAD);
  base_ = image.dlpi_addr;
  is_yottadb_ = ::dlsym(handle_, "ydb_init") != nullptr;
  const auto page = static_cast<uintptr_t>(::getpagesize());
  for (const Elf64_Phdr& part : std::span(image.dlpi_phdr, image.dlpi_phnum)) {
    const uintptr_t start = image.dlpi_addr + part.p_vaddr;
    const std::span memory(at<uint8_t>(start), part.p_memsz);
    if (part.p_type == PT_NOTE && build_.empty()) build_ = build_id_in(memory);
    if (part.p_type == PT_LOAD && (part.p_flags & PF_W) != 0) variables_ = memory;
    if (part.p_type == PT_LOAD && (part.p_flags & PF_X) != 0) code_ = memory;
    if (part.p_type == PT_TLS) has_thread_locals_ = true;
    if (part.p_type == PT_DYNAMIC) imports_ = imports_in(image.dlpi_addr, at<Elf64_Dyn>(start));
    if (part.p_type == PT_GNU_RELRO)
      sealed_ = {at<uint8_t>(start / page * page), at<uint8_t>((start + part.p_memsz) / page * page)};
  }
  // A slot that is still to be bound leads to the loader, which would write over a replacement.
  for (const Import& import : imports_) {
    if (!is_code(reinterpret_cast<uintptr_t>(*import.slot))) continue;
    if (void* bound = ::dlsym(RTLD_DEFAULT, import.name.data())) *import.slot = bound;
  }
  if (build_.empty()) throw std::runtime_error("libgtmshr.so has no build id");
}

void Engine::cancel_timer(size_t name) const { function<void(uintptr_t)>("gtm_cancel_timer")(base_ + name); }

std::optional<size_t> Engine::timer_named(uintptr_t address) const {
  if (address < base_ || at<uint8_t>(address) > &variables_.back()) return std::nullopt;
  return address - base_;
}

std::span<uint8_t> Engine::writable_pages() const {
  const auto page = static_cast<uintptr_t>(::getpagesize());
  const auto first = reinterpret_cast<uintptr_t>(&variables_.front()) / page * page;
  const auto last = reinterpret_cast<uintptr_t>(&variables_.back()) / page * page;
  return {std::max(at<uint8_t>(first), sealed_.data() + sealed_.size()), at<uint8_t>(last + page)};
}

bool Engine::has_import(std::string_view name) const {
  return std::ranges::count(imports_, name, &Import::name) != 0;
}

// A build that checks its buffers calls the first.
std::string_view Engine::long_jump() const {
  return has_import("__longjmp_chk") ? "__longjmp_chk" : "longjmp";
}

void Engine::before_each_import(Hook (*hook_for)(std::string_view name)) const {
  protect(sealed_, PROT_READ | PROT_WRITE);
  for (const Import& import : imports_) {
    if (Hook hook = hook_for(import.name)) *import.slot = detour(*import.slot, std::move(hook));
  }
  protect(sealed_, PROT_READ);
}

void Engine::before(std::string_view name, Hook hook) const {
  const auto import = std::ranges::find(imports_, name, &Import::name);
  redirect_address(name, import != imports_.end() ? detour(*import->slot, std::move(hook)) : nullptr);
}

bool Engine::is_code(uintptr_t address) const {
  return at<uint8_t>(address) >= code_.data() && at<uint8_t>(address) <= &code_.back();
}

std::optional<size_t> Engine::function_around(void* address) const {
  const auto start = reinterpret_cast<uintptr_t>(::_Unwind_FindEnclosingFunction(address));
  return is_code(start) ? std::optional(start - base_) : std::nullopt;
}

std::optional<size_t> Engine::function_called_before(void* return_address) const {
  auto* const end = static_cast<uint8_t*>(return_address);
  int32_t distance = 0;
  std::memcpy(&distance, end - sizeof distance, sizeof distance);
  return *(end - sizeof distance - 1) == kCall ? function_around(end + distance + 1) : std::nullopt;
}

volatile int32_t* Engine::new_variable() const { return reinterpret_cast<int32_t*>(page_near(base_)); }

void Engine::redirect_variable(size_t function, size_t variable, const volatile void* replacement) const {
  constexpr size_t kLongestFunction = 32 << 10;
  const auto old = reinterpret_cast<uintptr_t>(&variables_[variable]);
  bool found = false;
  for (uintptr_t place = base_ + function; place < base_ + function + kLongestFunction; ++place) {
    const uintptr_t end = place + sizeof(int32_t);
    if (!is_code(end)) break;
    if (operand(end) != old || function_around(at<void>(end)) != function) continue;
    set_operand(end, replacement);
    found = true;
  }
  if (!found) throw std::runtime_error("this GT.M looks for interrupts in an unknown way");
}

std::vector<size_t> Engine::calls_of(size_t function) const {
  std::vector<size_t> calls;
  for (const uint8_t& byte : code_.first(code_.size() - sizeof(int32_t))) {
    const uintptr_t end = reinterpret_cast<uintptr_t>(&byte) + 1 + sizeof(int32_t);
    if ((byte == kCall || byte == kJump) && operand(end) == base_ + function) calls.push_back(end - base_);
  }
  return calls;
}

std::map<size_t, std::vector<size_t>> Engine::calls_in(size_t function) const {
  constexpr size_t kLength = 1 + sizeof(int32_t);
  std::map<size_t, std::vector<size_t>> calls;
  for (uintptr_t end = base_ + function + kLength; function_around(at<void>(end)) == function; ++end) {
    const uint8_t first = *at<uint8_t>(end - kLength);
    const uintptr_t target = operand(end);
    if ((first == kCall || first == kJump) && function_around(at<void>(target + 1)) == target - base_)
      calls[target - base_].push_back(end - base_);
  }
  return calls;
}

void* Engine::redirect_calls_to(const std::vector<size_t>& calls, void* replacement) const {
  const auto is_call = [&](size_t end) {
    return is_code(base_ + end) && operand(base_ + end) == operand(base_ + calls.front());
  };
  if (calls.empty() || !std::ranges::all_of(calls, is_call))
    throw std::runtime_error("this GT.M reaches a remote region in an unknown way");
  void* const original = at<void>(operand(base_ + calls.front()));
  const void* way = way_to(base_, replacement);
  for (const size_t end : calls) set_operand(base_ + end, way);
  return original;
}

void Engine::before_calls(const std::vector<size_t>& calls, Hook hook) const {
  if (!calls.empty())
    redirect_calls_to(calls, detour(at<void>(operand(base_ + calls.front())), std::move(hook)));
}

// Every instruction that takes its address is changed, since the engine also compares such pointers.
void Engine::before_callback(size_t function, Hook hook) const {
  constexpr char kLoadAddress = '\x8d';  // A byte for the register follows, and then the distance.
  constexpr size_t kLength = 2 + sizeof(int32_t);
  void* const replacement = way_to(base_, detour(function_at<void>(function), std::move(hook)));
  const std::string_view code(reinterpret_cast<char*>(code_.data()), code_.size() - kLength + 1);
  bool found = false;
  for (size_t start = 0; (start = code.find(kLoadAddress, start)) != std::string_view::npos; ++start) {
    const uintptr_t end = reinterpret_cast<uintptr_t>(&code_[start]) + kLength;
    const bool is_relative = (code_[start + 1] & 0xc7) == 5;
    if (!is_relative || operand(end) != base_ + function) continue;
    set_operand(end, replacement);
    found = true;
  }
  if (!found) throw std::runtime_error("this GT.M names its handlers in an unknown way");
}

bool Engine::exports(const char* function) const { return ::dlsym(handle_, function) != nullptr; }

void* Engine::address_of(const char* function) const {
  void* address = ::dlsym(handle_, function);
  if (address == nullptr) throw std::runtime_error(fmt::format("this GT.M has no {}", function));
  return address;
}

void* Engine::redirect_address(std::string_view name, void* replacement) const {
  void* original = nullptr;
  protect(sealed_, PROT_READ | PROT_WRITE);
  for (const Import& import : imports_) {
    if (import.name == name) original = std::exchange(*import.slot, replacement);
  }
  protect(sealed_, PROT_READ);
  if (original == nullptr) throw std::runtime_error(fmt::format("this GT.M doesn't call {}", name));
  return original;
}

}  // namespace larch::gtm
