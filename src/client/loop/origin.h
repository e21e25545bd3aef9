#pragma once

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
  static_cast<void>(new Owner(std::move(owner)));
}

}  // namespace larch::client
