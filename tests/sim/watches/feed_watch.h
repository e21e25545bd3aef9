#pragma once

#include <map>

#include "feed/pieces.h"
#include "sim/model.h"
#include "sim/timeline.h"

namespace larch::sim {

// A copy that is kept by the recorded changes must equal the model after every entry. And every server must
// record the same, however it groups entries, restarts or is rebuilt, since readers pass from one to another.
class FeedWatch {
 public:
  explicit FeedWatch(Timeline& timeline) : timeline_(timeline) {}

  void on_reference(const feed::Batch& batch);
  void compare(Index entry, const Model& tree) const;
  void on_server(ServerId server, const feed::Batch& batch) const;

 private:
  Timeline& timeline_;
  Model copy_;
  std::map<Index, std::string> recorded_;
};

}  // namespace larch::sim
