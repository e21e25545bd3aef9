#pragma once

#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "tree/key.h"

namespace larch::omi {

// Which client of one connection holds each of its locks. Data requests name no client, so only one session
// for all of them can make every client's locks and writes expire together. The cluster keeps other sessions
// out, and this keeps the clients apart.
class ClientLocks {
 public:
  bool empty() const { return holds_.empty(); }
  bool held_by_another(const Key& name, std::string_view client) const;
  bool all_held_by(std::string_view client) const;

  void add(const Key& name, const std::string& client);
  // Takes one from the count. False if that client doesn't hold the name.
  bool remove(const Key& name, std::string_view client);
  // Takes up to `most` from that client's counts, and returns a name for each.
  std::vector<Key> remove_some(std::string_view client, size_t most);
  void clear() { holds_.clear(); }

 private:
  struct Hold {
    std::string client;
    size_t count = 0;
  };

  std::map<std::string, Hold, std::less<>> holds_;  // By Key::bytes. The session's limit on locks bounds it.
};

}  // namespace larch::omi
