#pragma once

#include <utility>

namespace larch::state {

template <class T>
struct Link {
  T* previous = nullptr;
  T* next = nullptr;
};

// A list of objects that hold their own links. Its head is one pointer, since a name has eight of them.
template <class T, Link<T> T::*kLink>
class Chain {
 public:
  struct Iterator {
    T& operator*() const { return *at; }
    void operator++() { at = (at->*kLink).next; }
    bool operator==(const Iterator&) const = default;
    T* at;
  };

  Chain() = default;
  Chain(const Chain&) = delete;
  Chain& operator=(const Chain&) = delete;

  Iterator begin() const { return {first_}; }
  Iterator end() const { return {nullptr}; }
  bool empty() const { return first_ == nullptr; }
  T* front() const { return first_; }
  static bool is_in_one(const T& item) { return (item.*kLink).previous != nullptr; }

  // The first one's `previous` is the last.
  void push_back(T& item) {
    if (first_ == nullptr) {
      first_ = &item;
    } else {
      (item.*kLink).previous = (first_->*kLink).previous;
      ((first_->*kLink).previous->*kLink).next = &item;
    }
    (first_->*kLink).previous = &item;
  }
  // Before the first for which `is_later` holds. That takes no search if it holds for none.
  void insert(T& item, const auto& is_later) {
    if (first_ == nullptr || !is_later(*(first_->*kLink).previous)) return push_back(item);
    T* next = first_;
    while (!is_later(*next)) next = (next->*kLink).next;
    T* const previous = std::exchange((next->*kLink).previous, &item);
    item.*kLink = {previous, next};
    (next == first_ ? first_ : (previous->*kLink).next) = &item;
  }
  void erase(T& item) {
    const auto [previous, next] = item.*kLink;
    ((next != nullptr ? next : first_)->*kLink).previous = previous;
    (&item == first_ ? first_ : (previous->*kLink).next) = next;
    item.*kLink = {};
  }

 private:
  T* first_ = nullptr;
};

}  // namespace larch::state
