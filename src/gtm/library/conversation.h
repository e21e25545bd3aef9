#pragma once

#include "gateway/gnp/holds.h"
#include "gtm/library/process.h"

namespace larch::gtm {

// Answers one of the engine's GNP connections, inside the call that sends each request.
// A LOCK does all its waiting there too. GT.M ignores its timer and interrupts until its first reply, so none
// of the faults of a wait over a socket can arise.
class Conversation {
 public:
  explicit Conversation(Process& process) : process_(process) {}

  // Takes a frame without its length. Returns a whole frame, or nothing where GT.M expects no reply.
  std::string answer(std::string_view frame);

 private:
  // The last LOCK or ZALLOCATE. GT.M takes its grant back if the command also names a local lock that is
  // busy.
  struct Attempt {
    gnp::LockRequest request;
    std::optional<gnp::Holds::Before> grant;
  };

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

  std::vector<gnp::LockName> whole_list(const std::vector<gnp::LockName>& last_part);
  std::string acquire();
  void undo_grant();
  void check_may_unlock() const;
  void unlock(const std::vector<Key>& names);

  Process& process_;
  gnp::Holds holds_;
  std::vector<gnp::LockName> parts_;  // A long list of names comes in several frames.
  Attempt attempt_;
  uint8_t next_region_ = 0;
};

}  // namespace larch::gtm
