#pragma once

// Names the members that base/codec.h stores, in their stored order. As templates, these cost the compiler
// nothing in a file that encodes nothing.
#define LARCH_FIELDS(...)          \
  template <class Visit>           \
  void fields(Visit visit) {       \
    visit(__VA_ARGS__);            \
  }                                \
  template <class Visit>           \
  void fields(Visit visit) const { \
    visit(__VA_ARGS__);            \
  }

// The same for a message that may gain members, at the end. A reader skips those that it doesn't know, and
// leaves those that the writer didn't know at their defaults.
#define LARCH_OPEN_FIELDS(...)        \
  static constexpr bool kOpen = true; \
  LARCH_FIELDS(__VA_ARGS__)

// Follows LARCH_FIELDS in a record that a release has stored or sent, and names the members that it has
// gained since. While they are all zero or empty, the record's bytes are what they always were. A reader
// skips those that it doesn't know, so an empty list prepares it for later releases.
#define LARCH_ADDED_FIELDS(...)          \
  template <class Visit>                 \
  void added_fields(Visit visit) {       \
    visit(__VA_ARGS__);                  \
  }                                      \
  template <class Visit>                 \
  void added_fields(Visit visit) const { \
    visit(__VA_ARGS__);                  \
  }

namespace larch {

// A member that a format added to a logged or stored record. While it is zero or empty, the record's bytes
// are those of the release before. A variant's new alternative declares its own `kSince`. See base/fitting.h.
template <unsigned Format, class T>
struct Since {
  static constexpr unsigned kSince = Format;

  T value{};
  LARCH_FIELDS(value)
  bool operator==(const Since&) const = default;
};

template <class T>
concept Dated = requires {
  T::kSince;
};

}  // namespace larch
