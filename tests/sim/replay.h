#pragma once

#include "sim/diary.h"
#include "sim/model.h"

namespace larch::sim {

// Makes a program's calls alone, on one version of the tree.
class Replay {
 public:
  explicit Replay(const Model& tree) : base_(tree) {}

  bool bears_out(const Deed& deed);  // False for an answer that the tree doesn't give.
  const Model& tree() const { return changed_ ? *changed_ : base_; }

 private:
  const Model& base_;
  std::optional<Model> changed_;
  std::vector<std::optional<Model>> levels_;
};

std::string describe(const Deed& deed);

}  // namespace larch::sim
