#include "gtm/setup/build_id.h"

#include <elf.h>
#include <fmt/format.h>

#include <algorithm>
#include <cstring>
#include <fstream>
#include <vector>

namespace larch::gtm {

std::string build_id_in(std::span<const uint8_t> notes) {
  const auto padded = [](size_t size) { return (size + 3) / 4 * 4; };
  for (Elf64_Nhdr note{}; notes.size() >= sizeof note;) {
    std::memcpy(&note, notes.data(), sizeof note);
    const size_t start = sizeof note + padded(note.n_namesz);
    if (start + note.n_descsz > notes.size()) break;
    if (note.n_type == NT_GNU_BUILD_ID)
      return fmt::format("{:02x}", fmt::join(notes.subspan(start, note.n_descsz), ""));
    notes = notes.subspan(std::min(start + padded(note.n_descsz), notes.size()));
  }
  return {};
}

std::string build_id_of(const std::filesystem::path& program) {
  constexpr size_t kMostNoteBytes = 64 << 10;
  std::ifstream file(program, std::ios::binary);
  const auto read = [&](size_t offset, void* into, size_t size) {
    file.seekg(static_cast<std::streamoff>(offset));
    return file.read(static_cast<char*>(into), static_cast<std::streamsize>(size)).good();
  };
  Elf64_Ehdr header{};
  Elf64_Phdr part{};
  read(0, &header, sizeof header);
  for (size_t i = 0; i < header.e_phnum && read(header.e_phoff + i * sizeof part, &part, sizeof part); ++i) {
    if (part.p_type != PT_NOTE || part.p_filesz > kMostNoteBytes) continue;
    std::vector<uint8_t> notes(part.p_filesz);
    read(part.p_offset, notes.data(), notes.size());
    if (std::string id = build_id_in(notes); !id.empty()) return id;
  }
  return {};
}

}  // namespace larch::gtm
