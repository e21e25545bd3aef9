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
    own,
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
  const Read& own_notice() const { return own_notice_; }
  static bool names_notices(std::string_view key);  // Whether it is their global, with no subscript.

  // A root that the agent has no right to write gets no signpost, and ends with the process.
  bool must_hide(std::string_view root) { return is_forbidden(root) && !signposts_.has(root); }
  // Throws `denied` if that root of another job's is absent, and may be a hidden one of this process's child.
  void check_not_hidden(std::string_view root, Transaction::Database read);
  // Throws `invalid` if another process keeps that subtree to itself, or died with it.
  void check_reachable(std::string_view root, Transaction::Database read);
  // The other jobs that may be alive, and have a signpost at or under `root`.
  std::set<pid_t> jobs_with_signposts(const Key& root, Transaction::Database read);
  // For a transaction whose calls are awaited.
  std::vector<Update> kill_with_notices(const Key& root, Transaction::Database read);
  void kill_alone(const Key& root);  // As a transaction of its own.

  // Moves the private nodes to Larch, where they stay, as do later ones. There must be no transaction.
  void share();
  // As the process ends: moves what it has left, as a file would keep it.
  void leave();

 private:
  Place look_at(std::string_view key);
  void copy_out(const std::function<Result(Command)>& execute);
  void copy_out_but(const std::set<Key>& markers, const std::function<Result(Command)>& execute);
  bool is_forbidden(std::string_view root) const;
  void check_none_hidden();
  bool is_any_locked(std::vector<Key> names);
  std::vector<pid_t> private_among(std::span<const pid_t> jobs);
  bool is_private(pid_t job);

  Process& process_;
  PrivateNodes nodes_;
  Signposts signposts_{nodes_};
  Read own_notice_;
  std::string own_job_;    // As a subscript.
  std::string last_root_;  // The last private one that was met.
  bool is_sharing_ = false;
  std::set<pid_t> reachable_;  // Numbers that were found to be no private job's.
};

}  // namespace larch::gtm
