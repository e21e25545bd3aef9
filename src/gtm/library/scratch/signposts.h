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
// its descendants. The marker's value names the first of them. So others' walks from above are exact. This
// keeps track of what is owed, and does no I/O of its own.
class Signposts {
 public:
  struct Sign {
    std::optional<std::string> value;
    std::optional<std::string> first;  // The key of the first descendant.

    bool operator==(const Sign&) const = default;
  };
  // What Larch has at a root.
  struct Sight {
    Sign sign;
    bool has_more = false;  // Then the sign may be incomplete.
    Provenance provenance;  // With no copy, if it took several reads.
  };

  explicit Signposts(PrivateNodes& nodes) : nodes_(nodes) {}

  static Key marker_of(std::string_view root);
  static bool has_room_for_marker(std::string_view root);
  static Key named_by(std::string_view marker_value);  // Empty if it is no name.
  static Sight look(Page page, absl::FunctionRef<Result(const Read&)> read);

  // Whether this change of a node at or under `root` needs touch() first.
  bool is_moved_by_set(std::string_view root, std::string_view key);
  bool is_moved_by_removal(std::string_view root, std::string_view key, bool with_descendants);
  void touch(std::string_view root);
  bool are_any_touched() const { return !touched_.empty(); }
  bool are_many_touched() const { return touches_ >= kManyTouched; }
  // The net effect on the touched roots, or just on the emptied ones under a node. It is then taken as shown.
  std::vector<Update> take_updates(std::optional<std::string_view> emptied_under = {});
  void forget(std::string_view above);  // And the nodes, since Larch has killed or taken them.

  Sign shown_of(std::string_view root);
  bool is_unused(std::string_view root) { return sign_of(root) == Sign{} && shown_of(root) == Sign{}; }
  // Does to the nodes what another client has done to their signpost. Its marker is as shown, or has gone.
  void adopt(std::string_view root, const Sign& sign);

  // As those of PrivateNodes, and for the nodes too.
  using Mark = std::array<PrivateNodes::Mark, 4>;
  Mark mark();
  void undo_to(const Mark& mark);
  void keep();

 private:
  static constexpr size_t kManyTouched = 32;
  static constexpr size_t kNoLimit = std::numeric_limits<size_t>::max();  // But that of the nodes.

  Sign sign_of(std::string_view root);
  void show(std::string_view root, const Sign& sign);
  std::array<PrivateNodes*, 4> stores() { return {&nodes_, &values_, &firsts_, &touched_}; }

  PrivateNodes& nodes_;
  // By root. These are kept as nodes, so that a rollback or a rewind undoes them too.
  PrivateNodes values_{kNoLimit};   // As shown.
  PrivateNodes firsts_{kNoLimit};   // Likewise.
  PrivateNodes touched_{kNoLimit};  // Every other root is as it is shown.
  size_t touches_ = 0;
};

}  // namespace larch::gtm
