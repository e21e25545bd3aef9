#include "sim/replay.h"

#include <utility>

#include "sim/describe.h"

namespace larch::sim {
namespace {

bool gives(const Model& tree, const Observation& seen) {
  Read read = seen.read;
  // It may be short though more follows.
  if (auto* page = std::get_if<Page>(&read); page != nullptr && seen.answer.flag) {
    const uint32_t most = std::exchange(page->limit, 0);
    for ([[maybe_unused]] const NodeView& node : seen.answer.nodes)
      page->limit = std::min(page->limit + 1, most);
  }
  MapReader reader(tree);
  return evaluate(reader, read) == seen.answer;
}

}  // namespace

bool Replay::bears_out(const Deed& deed) {
  if (const auto* seen = std::get_if<Observation>(&deed)) return gives(tree(), *seen);
  if (const auto* command = std::get_if<Command>(&deed); command != nullptr && writes_tree(*command)) {
    if (!changed_) changed_ = base_;
    apply(*changed_, *command);
  } else if (const auto* level = std::get_if<Level>(&deed)) {
    if (*level == Level::roll_back) changed_ = std::move(levels_.back());
    *level == Level::begin ? levels_.push_back(changed_) : levels_.pop_back();
  }
  return true;
}

std::string describe(const Deed& deed) {
  if (const auto* seen = std::get_if<Observation>(&deed))
    return fmt::format("asked {} and got {}", describe(seen->read), describe(seen->answer));
  if (const auto* command = std::get_if<Command>(&deed)) return "did " + describe(*command);
  if (const auto* level = std::get_if<Level>(&deed))
    return *level == Level::begin ? "began a level" : *level == Level::commit ? "committed" : "rolled back";
  if (std::holds_alternative<Reading>(deed)) return "read the clock";
  if (std::holds_alternative<Output>(deed)) return "gave output";
  return std::holds_alternative<Input>(deed) ? "had input" : "had an error";
}

}  // namespace larch::sim
