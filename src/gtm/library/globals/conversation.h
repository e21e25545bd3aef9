#pragma once

#include "gateway/gnp/holds.h"
#include "gtm/library/process.h"

namespace larch::gtm {

// The process's locks, which all its connections share. The engine opens one for each region of each global
// directory, and a name that is locked through one may be freed through another.
struct Locks {
  gnp::Holds holds;
  bool has_real_link = false;  // To some other server.
  // Of the last command, which may have names in several regions.
  uint64_t command = 0;
  std::vector<gnp::Holds::Before> grants;
  std::string error;  // The reply that failed it.
};

// Answers one of the engine's GNP connections, inside the call that sends each request.
// A LOCK does all its waiting there too. GT.M ignores its timer and interrupts until its first reply, so none
// of the faults of a wait over a socket can arise.
class Conversation {
 public:
  Conversation(Process& process, Locks& locks) : process_(process), locks_(locks) {}

  // Takes a frame without its length. Returns a whole frame, or nothing where GT.M expects no reply.
  std::string answer(std::string_view frame);

 private:
  std::string reply_to(std::string_view frame);
  static std::string handle(const gnp::Hello& hello);
  static std::string handle(gnp::Goodbye goodbye);
  static std::string handle(gnp::AwaitLock request);
  std::string handle(const gnp::OpenRegion& request);
  std::string handle(const gnp::ReadRequest& request);
  std::string handle(gnp::UpdateRequest& request);
  std::string handle(gnp::LockRequest& request);
  std::string handle(gnp::CancelLock request);
  std::string handle(gnp::SuspendLock request);
  std::string handle(gnp::ResumeLock request);
  std::string handle(const gnp::Release& request);
  std::string handle(gnp::ReleaseAll request);

  void check_region() const;
  std::vector<gnp::LockName> whole_list(const std::vector<gnp::LockName>& last_part);
  bool acquire(bool may_wait);
  void undo_grants();
  void check_may_unlock() const;
  void unlock(const std::vector<Key>& names);

  Process& process_;
  Locks& locks_;
  std::vector<gnp::LockName> parts_;  // A long list of names comes in several frames.
  // The last LOCK or ZALLOCATE. GT.M takes its grant back if the command also names a local lock that is
  // busy.
  gnp::LockRequest request_;
  uint8_t next_region_ = 0;
  std::optional<Result> refusal_;  // If the region's file is no name of the tree.
};

}  // namespace larch::gtm
