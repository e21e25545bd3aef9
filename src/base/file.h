#pragma once

#include <filesystem>
#include <string>
#include <string_view>

// For small files, such as settings and certificates. The first two throw std::system_error, naming the file.
namespace larch {

std::string read_file(const std::filesystem::path& file);

// A reader, or a crash, finds the old contents or the new.
void replace_file(const std::filesystem::path& file, std::string_view contents,
                  std::filesystem::perms permissions = static_cast<std::filesystem::perms>(0644));

// For an inherited descriptor, which any other process that has it can make non-blocking. It throws nothing,
// and on failure sets errno.
bool write_all(int descriptor, std::string_view bytes);

}  // namespace larch
