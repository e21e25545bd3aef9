#include <filesystem>

#include "client/async_client.h"

namespace larch {
namespace {

// Whether a file or folder has a name that goes on across that comma.
bool is_in_a_name(std::string_view list, size_t comma) {
  for (size_t end = comma; end != std::string_view::npos;) {
    end = list.find_first_of(",/", end + 1);
    std::error_code unknown;
    if (std::filesystem::exists(list.substr(0, end), unknown)) return true;
    if (end != std::string_view::npos && list[end] == '/') break;
  }
  return false;
}

}  // namespace

std::vector<std::string> sockets_in(std::string_view list) {
  std::vector<std::string> paths;
  while (!list.empty()) {
    size_t end = list.find(',');
    while (end != std::string_view::npos && is_in_a_name(list, end)) end = list.find(',', end + 1);
    if (end != 0) paths.emplace_back(list.substr(0, end));
    list = end == std::string_view::npos ? "" : list.substr(end + 1);
  }
  return paths;
}

}  // namespace larch
