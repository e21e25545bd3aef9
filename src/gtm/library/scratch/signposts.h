#pragma once

#include <absl/functional/function_ref.h>

#include <array>
#include <limits>
#include <optional>
#include <vector>

#include "gtm/library/scratch/private_nodes.h"
#include "tree/operations.h"

namespace larch::gtm {

// What Larch shows of each private subtree: its root's value, and one child, the *marker*, in place of all
// its descendants. So others' walks from above are exact. This keeps track of what is owed, and does no I/O.
class Signposts {
 public:
  explicit Signposts(PrivateNodes& nodes) : nodes_(nodes) {}

  static Key marker_of(std::string_view root);
  static bool has_room_for_marker(std::string_view root);

  // Whether this change of a node at or under `root` needs touch() first.
  bool is_moved_by_set(std::string_view root, std::string_view key);
  bool is_moved_by_removal(std::string_view root, std::string_view key, bool with_descendants);
  void touch(std::string_view root);
  bool has(std::string_view root) { return shown_.find(root) != nullptr || touched_.find(root) != nullptr; }
  bool are_any_touched() const { return !touched_.empty(); }
  bool are_many_touched() const { return touches_ >= kManyTouched; }
  // The net effect on the touched roots, or just on the emptied ones under a node. It is then taken as shown.
  std::vector<Update> take_updates(std::optional<std::string_view> emptied_under = {});
  void on_killed(std::string_view above);  // In Larch too.
  // What makes that root in Larch just its signpost.
  std::vector<Update> afresh(std::string_view root) { return updates(root, {}, sign_of(root)); }

  // Whoever kills a signpost also changes its owner's *notice*. Then this drops the nodes behind each that
  // has gone.
  bool are_any_shown() const { return !shown_.empty(); }
  bool has_had_notice() { return notice_.find("") != nullptr; }
  void on_notice(std::string_view notice, absl::FunctionRef<Result(const Read&)> read);

  // As those of PrivateNodes, and for the nodes too.
  using Mark = std::array<PrivateNodes::Mark, 4>;
  Mark mark();
  void undo_to(const Mark& mark);
  void keep();

 private:
  static constexpr size_t kManyTouched = 32;
  static constexpr size_t kNoLimit = std::numeric_limits<size_t>::max();  // But that of the nodes.

  struct Sign {
    bool has_children = false;
    std::optional<std::string> value;

    bool empty() const { return !has_children && !value; }
  };

  static std::vector<Update> updates(std::string_view root, const Sign& from, const Sign& to);
  Sign sign_of(std::string_view root);
  Sign shown_of(std::string_view root);
  void show(std::string_view root, const Sign& sign);
  std::array<PrivateNodes*, 4> stores() { return {&nodes_, &shown_, &touched_, &notice_}; }

  PrivateNodes& nodes_;
  // These are kept as nodes, so that a rollback or a rewind undoes them too.
  PrivateNodes shown_{kNoLimit};    // By root: its $DATA as a byte, and its value.
  PrivateNodes touched_{kNoLimit};  // Every other root is as it is shown, or is hidden.
  PrivateNodes notice_{kNoLimit};   // The last, under the empty key.
  size_t touches_ = 0;
};

}  // namespace larch::gtm
