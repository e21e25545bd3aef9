#pragma once

#include "base/codec.h"
#include "base/out_of_line.h"

namespace larch::codec {

// Makes of a value what the release with that format would have decoded: later members are cleared, and later
// alternatives become the variant's stand-in. So old and new servers log and do the same.
class Fitting {
 public:
  explicit Fitting(uint32_t format) : format_(format) {}

  bool has_cut() const { return has_cut_; }

  template <class T>
  void fit(T& value) {
    if constexpr (Dated<T>) {
      if (T::kSince > format_ && value != T{}) return cut(value, T{});
    }
    fit_members(value);
  }
  template <class T>
  void fit(std::optional<T>& value) {
    if (value) fit(*value);
  }
  template <class T>
  void fit(std::vector<T>& values) {
    for (T& value : values) fit(value);
  }
  template <class... Ts>
  void fit(std::variant<Ts...>& value) {
    std::visit([&](auto& held) { this->fit_alternative(value, held); }, value);
  }
  template <class Variant>
  void fit(OutOfLine<Variant>& value) {
    fit(static_cast<Variant&>(value));
  }

 private:
  template <class T, class... Ts>
  void fit_alternative([[maybe_unused]] std::variant<Ts...>& value, T& held) {
    if constexpr (Dated<T>) {
      constexpr size_t kStandIn = kStandInAmong<Ts...>;
      static_assert(Open<T> && kStandIn < sizeof...(Ts), "the release before could not pass over this");
      if (T::kSince > format_) return cut(value, std::variant<Ts...>(std::in_place_index<kStandIn>));
    }
    fit_members(held);
  }
  template <class T>
  void fit_members([[maybe_unused]] T& value) {
    [[maybe_unused]] const auto fit_each = [this](auto&... member) { (this->fit(member), ...); };
    if constexpr (Record<T>) value.fields(fit_each);
    if constexpr (Growing<T>) value.added_fields(fit_each);
  }
  template <class T>
  void cut(T& value, T rest) {
    value = std::move(rest);
    has_cut_ = true;
  }

  uint32_t format_;
  bool has_cut_ = false;
};

}  // namespace larch::codec
