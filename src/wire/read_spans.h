#pragma once

#include <memory>
#include <string>
#include <vector>

#include "tree/provenance.h"
#include "tree/spans.h"

namespace larch {

// Of each of the two kinds. A transaction that has read more sends wider spans.
inline constexpr SpanBudget kMostReadSpans{4096, 8 << 20};

// Spans that are apart, each with the input as of which it was read.
struct DatedSpans {
  std::vector<Span> spans;
  std::vector<InputNumber> as_of;

  bool fit(SpanBudget most) const;
};

struct FlatReads;

// What a transaction has read, as it travels. See Seen for the two kinds.
struct ReadSpans {
  struct Unpacked {
    DatedSpans keys;
    DatedSpans occupied;
  };

  Term term;  // None, if the reads were of several.
  std::string packed;
  // Those several, in order. Each date then has its term's position here in its top byte.
  Since<7, std::vector<Term>> terms;
  // Long keys don't fit in `packed`, which then has gaps closed. This has them open.
  Since<7, std::string> finer;
  LARCH_OPEN_FIELDS(term, packed, terms, finer)
  std::shared_ptr<FlatReads> flat;  // Not sent. The same, if it has been unpacked ahead.

  static constexpr size_t kMostTerms = 128;
  static InputNumber date_of(size_t position_of_term, InputNumber input);
  LogPoint place_of(InputNumber date) const;  // Without a term, if that is not known.

  static ReadSpans pack(Term term, const Unpacked& reads);
  bool empty() const { return packed.empty(); }
  Unpacked unpack() const;  // Throws Error if it is malformed or over its limits.
};

}  // namespace larch
