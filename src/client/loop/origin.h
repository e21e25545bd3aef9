#pragma once

#include <atomic>
#include <utility>

namespace larch::client {

// Tells an object made in this process from one that it inherited, whose thread stayed in the parent.
class Origin {
 public:
  Origin();
  bool inherited() const;
  void check() const;  // Throws Error if inherited.

 private:
  unsigned forks_;
};

// What a forked child has inherited is never destroyed, since that would act on the parent's connection.
template <class Owner>
void leak(Owner& owner) {
  struct Kept {
    Owner owner;
    Kept* next;
  };
  static std::atomic<Kept*> last;  // So that a program's leak checker finds them all in use.
  auto* kept = new Kept{std::move(owner), nullptr};
  kept->next = last.exchange(kept);
}

}  // namespace larch::client
