#pragma once

#include "gtm/library/transactions/transactions.h"

namespace larch::gtm {

// The frame for which the engine raises that error.
std::string error_reply(const Error& error);

// Answers one of the engine's GNP connections, inside the call that sends each request.
// A LOCK does all its waiting there too. GT.M ignores its timer and interrupts until its first reply, so none
// of the faults of a wait over a socket can arise.
class Conversation {
 public:
  Conversation(Process& process, Transactions& transactions)
      : process_(process),
        transactions_(transactions),
        runs_(transactions.runs()),
        locks_(transactions.locks()) {}

  // Takes a frame without its length. Returns a whole frame, or nothing where GT.M expects no reply.
  std::string answer(std::string_view frame);
  bool leads_to_larch() const { return !refusal_; }

 private:
  std::string reply_to(std::string_view frame);
  static std::string handle(const gnp::Hello& hello);
  static std::string handle(gnp::Goodbye goodbye);
  static std::string handle(gnp::AwaitLock request);
  std::string handle(const gnp::OpenRegion& request);
  std::string handle(gnp::Reference request);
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
  const gnp::Holds* old_locks() const;
  void unlock(const std::vector<Key>& names);

  Process& process_;
  Transactions& transactions_;
  Runs& runs_;
  Locks& locks_;
  // The last LOCK or ZALLOCATE. GT.M takes its grant back if the command also names a local lock that is
  // busy.
  gnp::LockRequest request_;
  uint8_t next_region_ = 0;
  std::optional<Result> refusal_;  // If the region's file is no name of the tree.
};

}  // namespace larch::gtm
