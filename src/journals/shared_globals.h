#pragma once

#include <list>

#include "client/client.h"
#include "journals/blocks.h"
#include "journals/position.h"

namespace larch::journals {

// The globals that are in several of a site's database files. Unless one spans them in one global directory,
// an update in one file may have undone another's nodes in the cluster, and no journal shows that.
// Calls throw std::runtime_error.
class SharedGlobals {
 public:
  SharedGlobals(const std::vector<std::string>& databases, const Globals& left_out);

  std::string names() const;  // Empty if there are none.
  // Once the site has stopped: a sentence for each global and file whose nodes the cluster doesn't all have.
  std::string losses_in(Session& session) const;

 private:
  struct Tree {
    const Blocks* file = nullptr;
    uint64_t root = 0;
  };

  static std::string loss_in(Session& session, const std::string& name, const std::vector<Tree>& trees);

  std::list<Blocks> files_;
  std::map<std::string, std::vector<Tree>> trees_;
};

}  // namespace larch::journals
