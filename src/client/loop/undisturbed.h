#pragma once

#include <pthread.h>

#include <csignal>

namespace larch::client {

// While it lives, pthread_cancel() waits for a later cancellation point of this thread.
class CancelsHeld {
 public:
  CancelsHeld() { ::pthread_setcancelstate(PTHREAD_CANCEL_DISABLE, &before_); }
  ~CancelsHeld() { ::pthread_setcancelstate(before_, nullptr); }
  CancelsHeld(const CancelsHeld&) = delete;
  CancelsHeld& operator=(const CancelsHeld&) = delete;

 private:
  int before_ = PTHREAD_CANCEL_ENABLE;
};

// While it lives, no handler runs on this thread, but for the thread's own faults.
class SignalsHeld {
 public:
  SignalsHeld() {
    sigset_t held;
    sigfillset(&held);
    for (const int fault : {SIGSEGV, SIGBUS, SIGFPE, SIGILL, SIGTRAP, SIGSYS}) sigdelset(&held, fault);
    ::pthread_sigmask(SIG_BLOCK, &held, &before_);
  }
  ~SignalsHeld() { ::pthread_sigmask(SIG_SETMASK, &before_, nullptr); }
  SignalsHeld(const SignalsHeld&) = delete;
  SignalsHeld& operator=(const SignalsHeld&) = delete;

 private:
  sigset_t before_{};
};

}  // namespace larch::client
