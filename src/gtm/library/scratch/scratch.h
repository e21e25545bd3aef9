#pragma once

#include <set>
#include <span>

#include "client/transaction/transaction.h"
#include "gtm/library/process.h"
#include "gtm/library/scratch/signposts.h"

namespace larch::gtm {

// The scratch globals, such as ^TMP. What lies under this process's own $JOB stays in its memory, and all the
// rest is in Larch. Call it with signals postponed. A call that fails throws Error.
class Scratch {
 public:
  // How many of a key's first subscripts may be a $JOB. The first of them that looks like one decides.
  static constexpr size_t kJobDepth = 3;

  enum class Side : uint8_t {
    plain,    // In no scratch global.
    above,    // In Larch, but some of its descendants may be private.
    shared,   // In Larch, with all its descendants.
    foreign,  // The same, but under a number that may be another process's $JOB.
    own,      // Private, unless another client has put a descendant of its root in Larch.
  };
  struct Place {
    Side side = Side::plain;
    size_t root = 0;  // The size of the ancestor that ends with the $JOB, if any.
  };

  explicit Scratch(Process& process) : process_(process), nodes_(process.settings().local_mib << 20) {}

  // The empty key is above every global.
  Place place_of(std::string_view key) {
    return !last_root_.empty() && key.starts_with(last_root_) ? Place{Side::own, last_root_.size()}
                                                              : look_at(key);
  }
  PrivateNodes& nodes() { return nodes_; }
  Signposts& signposts() { return signposts_; }

  static Error lost(std::string_view root);  // For a marker that no process stands behind.
  // Throws `invalid` if another process keeps that subtree to itself, or died with it.
  void check_reachable(std::string_view root, Transaction::Database read);
  // Outside a run or a transaction, makes a change that moves the signpost which that page reads. False if
  // another client has changed the root first, and then nothing is done.
  bool change_alone(const Page& page, absl::FunctionRef<void()> change);

  // Puts the private descendants in place of the markers. Any node that Larch has already stays as it is.
  void copy_out(std::string_view above);
  // Moves the private nodes to Larch, where they stay, as do later ones. There must be no transaction.
  void share();
  // As the process ends: moves what it has left, as a file would keep it.
  void leave();

 private:
  Place look_at(std::string_view key);
  void copy_out(std::string_view above, const std::function<Result(larch::Call)>& execute);
  bool is_locked(const Key& name);
  bool is_private(pid_t job);

  Process& process_;
  PrivateNodes nodes_;
  Signposts signposts_{nodes_};
  std::string own_job_;    // As a subscript.
  std::string last_root_;  // The last private one that was met.
  bool is_sharing_ = false;
  std::set<pid_t> reachable_;  // Numbers that were found to be no private job's.
};

}  // namespace larch::gtm
