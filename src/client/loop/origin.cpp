#include "client/loop/origin.h"

#include <pthread.h>

#include "tree/status.h"

namespace larch::client {
namespace {

unsigned forks = 0;  // Changes only in a new child, which has one thread.

}  // namespace

Origin::Origin() : forks_(forks) {
  [[maybe_unused]] static const int kRegistered = pthread_atfork(nullptr, nullptr, [] { ++forks; });
}

bool Origin::inherited() const { return forks_ != forks; }

void Origin::check() const {
  if (inherited())
    throw Error(Status::invalid, "the session belongs to the parent process; connect again after a fork");
}

}  // namespace larch::client
