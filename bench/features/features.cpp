// Does the jobs of time_features.py through the C++ client.

#include <iostream>

#include "client/client.h"
#include "client/feed.h"

namespace larch {
namespace {

size_t do_job(Session& db, const std::string& job, size_t size, const std::string& position) {
  size_t answer = 0;
  if (job == "transaction") {
    db.transact([&](Session& block) {
      answer = 0;
      for (size_t node = 1; node <= size; ++node) {
        const size_t count = std::stoul(block.get(Key::of("Count", node)).value()) + 1;
        block.set(Key::of("Count", node), std::to_string(count));
        answer += count;
      }
    });
  } else if (job == "set") {
    db.set(Key::of("Value"), std::string(size, 'v'));
  } else if (job == "get") {
    answer = db.get(Key::of("Value")).value().size();
  } else if (job == "load") {
    db.deferred([&](Session& deferring) {
      for (size_t node = 1; node <= size; ++node) deferring.set(Key::of("Nodes", node), std::string(40, 'v'));
    });
  } else if (job == "walk") {
    for (const NodeView& node : db.walk({.root = Key::of("Nodes")})) answer += node.value.size();
  } else if (job == "feed") {
    for (const Change& change : Feed({.roots = {Key::of("Nodes")}, .after = position}))
      answer += change.value.value().size();
  }
  return answer;
}

}  // namespace
}  // namespace larch

int main() {
  larch::Session db = larch::Client().open();
  std::string job;
  std::string position;
  for (size_t size = 0; std::cin >> job >> size >> position;)
    std::cout << larch::do_job(db, job, size, position) << '\n' << std::flush;
}
