#pragma once

#include <string>
#include <vector>

#include "tree/provenance.h"
#include "tree/spans.h"

namespace larch {

// Of each of the two kinds. A transaction that has read more sends wider spans.
inline constexpr SpanBudget kMostReadSpans{4096, 256 << 10};

// Spans that are apart, each with the input as of which it was read.
struct DatedSpans {
  std::vector<Span> spans;
  std::vector<InputNumber> as_of;
};

// What a transaction has read, as it travels. See Seen for the two kinds.
struct ReadSpans {
  struct Unpacked {
    DatedSpans keys;
    DatedSpans occupied;
  };

  Term term;  // None, if the reads were of several.
  std::string packed;
  LARCH_OPEN_FIELDS(term, packed)

  static ReadSpans pack(Term term, const Unpacked& reads);
  bool empty() const { return packed.empty(); }
  Unpacked unpack() const;  // Throws Error if it is malformed or over its limits.
};

}  // namespace larch
