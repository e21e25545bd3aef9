#pragma once

#include <map>
#include <span>
#include <vector>

#include "journals/definitions.h"
#include "journals/records.h"

namespace larch::journals {

// The engine journals a removal, runs its triggers, and only then removes.
class TriggerOrder {
 public:
  explicit TriggerOrder(Names left_out) : left_out_(std::move(left_out)) {}

  void add_triggers_of(const std::string& database);  // Throws std::runtime_error.
  // Takes a transaction's updates in the journals' order, and gives them in that of their effects. Nothing
  // marks where a trigger within a trigger ends, so it throws std::runtime_error if that would matter.
  std::vector<Update> arrange(std::vector<Part> parts, Time time);

 private:
  struct Trigger {
    std::string commands;  // Each between commas.
    size_t subscripts = 0;
  };
  using Triggers = std::map<std::string, Trigger>;  // Of one global.

  void note(std::string_view source, std::string_view key, std::string_view value);
  bool may_come_late(const Part& part) const;
  void check_order_is_known(std::span<const Part> effects, Time time) const;

  Names left_out_;
  std::map<std::string, Triggers, std::less<>> triggers_;
};

}  // namespace larch::journals
