#pragma once

#include <optional>

#include "state/machine.h"
#include "tree/provenance.h"

namespace larch::server {

// Asks the applying thread what a logged request is going to answer.
struct Preview {
  Term term;
  InputNumber input;
  wire::Request request;
  std::optional<Result> result;

  void run(state::Machine& machine) { result = machine.preview(request); }
};

}  // namespace larch::server
