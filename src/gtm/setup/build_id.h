#pragma once

#include <cstdint>
#include <filesystem>
#include <span>
#include <string>

// The hash by which a linker names what it has made, in hexadecimal. Both give "" if there is none.
namespace larch::gtm {

std::string build_id_in(std::span<const uint8_t> notes);
std::string build_id_of(const std::filesystem::path& program);

}  // namespace larch::gtm
