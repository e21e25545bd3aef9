#include "state/frozen/locks/lock_queue_heads.h"

#include <algorithm>
#include <ext/pb_ds/assoc_container.hpp>
#include <ext/pb_ds/tree_policy.hpp>

namespace larch::state::old {
namespace {

struct Head {
  std::string_view name;
  Ticket first;
};

struct ByName {
  bool operator()(const Head& left, const Head& right) const { return left.name < right.name; }
};

// Keeps in each node the earliest ticket of its branch.
template <class ConstNode, class Node, class /*Compare*/, class /*Allocator*/>
struct Earliest {
  using metadata_type = Ticket;  // NOLINT(readability-identifier-naming): the library's name.

  void operator()(Node node, ConstNode none) const {
    Ticket earliest = (*node)->first;
    for (const Node& child : {node.get_l_child(), node.get_r_child()}) {
      if (child != none) earliest = std::min(earliest, child.get_metadata());
    }
    const_cast<Ticket&>(node.get_metadata()) = earliest;  // The library gives no other way to write it.
  }
};

using Heads = __gnu_pbds::tree<Head, __gnu_pbds::null_type, ByName, __gnu_pbds::rb_tree_tag, Earliest>;

}  // namespace

struct QueueHeads::Tree {
  bool any_below(Heads::node_const_iterator node, std::string_view name, Ticket before,
                 absl::FunctionRef<bool(std::string_view)> test) const {
    if (node == heads.node_end() || node.get_metadata() >= before) return false;
    const Head& head = **node;
    const int side = head.name.substr(0, name.size()).compare(name);
    return (side >= 0 && any_below(node.get_l_child(), name, before, test)) ||
           (side == 0 && head.first < before && test(head.name)) ||
           (side <= 0 && any_below(node.get_r_child(), name, before, test));
  }

  Heads heads;
};

QueueHeads::QueueHeads() : tree_(std::make_unique<Tree>()) {}
QueueHeads::QueueHeads(QueueHeads&& other) noexcept = default;
QueueHeads::~QueueHeads() = default;

void QueueHeads::set(std::string_view name, Ticket first) {
  erase(name);
  tree_->heads.insert({name, first});
}

void QueueHeads::erase(std::string_view name) { tree_->heads.erase(Head{name}); }

bool QueueHeads::any_below(std::string_view name, Ticket before,
                           absl::FunctionRef<bool(std::string_view)> test) const {
  return tree_->any_below(tree_->heads.node_begin(), name, before, test);
}

}  // namespace larch::state::old
