#include "gtm/library/rewind/survivors.h"

#include <fmt/core.h>
#include <link.h>

#include <cstdio>
#include <cstdlib>
#include <span>
#include <vector>

extern "C" [[gnu::visibility("hidden")]] const uint8_t __ehdr_start[];  // NOLINT(modernize-avoid-c-arrays)

namespace larch::gtm::rewind {
namespace {

const char* const file = std::getenv("larch_gtm_survivors");  // NOLINT(concurrency-mt-unsafe)
std::vector<uint8_t>& noted = *new std::vector<uint8_t>;

// The last writable segment. Any before it is made read-only once it has been relocated.
std::span<const uint8_t> variables() {
  const auto* header = reinterpret_cast<const Elf64_Ehdr*>(__ehdr_start);
  std::span<const uint8_t> last;
  for (const auto& part :
       std::span(reinterpret_cast<const Elf64_Phdr*>(__ehdr_start + header->e_phoff), header->e_phnum)) {
    if (part.p_type == PT_LOAD && (part.p_flags & PF_W) != 0)
      last = {__ehdr_start + part.p_vaddr, part.p_memsz};
  }
  return last;
}

}  // namespace

void note_variables() {
  if (file != nullptr) noted.assign(variables().begin(), variables().end());
}

void report_survivors() {
  if (file == nullptr) return;
  std::FILE* const report = std::fopen(file, "ae");
  if (report == nullptr) return;
  const std::span<const uint8_t> now = variables();
  for (size_t at = 0; at < now.size(); ++at) {
    if (now[at] != noted[at]) fmt::print(report, "{}\n", &now[at] - __ehdr_start);
  }
  (void)std::fclose(report);
}

}  // namespace larch::gtm::rewind
