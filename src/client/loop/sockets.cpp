#include "client/async_client.h"

namespace larch {

std::vector<std::string> sockets_in(std::string_view list) {
  std::vector<std::string> paths;
  while (!list.empty()) {
    const size_t end = list.find(',');
    if (end != 0) paths.emplace_back(list.substr(0, end));
    list = end == std::string_view::npos ? "" : list.substr(end + 1);
  }
  return paths;
}

}  // namespace larch
