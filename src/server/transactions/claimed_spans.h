#pragma once

#include <cstdint>
#include <vector>

#include "tree/span_index.h"

namespace larch::server {

// What a claim or a held request does in a span. One span may have several.
enum Use : uint8_t {
  kLoneRead = 1,
  kFlowingRead = 2,
  kRead = kLoneRead | kFlowingRead,
  kWrite = 4,
  kSoftWrite = 8,  // A flowing claim's forecast node, or brief lock. Other such claims don't wait for it.
};

// The uses by others that clash with these. A flowing write clashes with a flowing read only until that turn
// begins, since then its commit can wait instead.
constexpr uint8_t rivals_of(uint8_t uses, bool flows) {
  return ((uses & kRead) != 0 ? kWrite | (flows ? 0 : kSoftWrite) : 0) | ((uses & kWrite) != 0 ? kRead : 0) |
         ((uses & kSoftWrite) != 0 ? kLoneRead : 0);
}

// The spans of each list are in order and apart. None may change while it is filed.
struct ClaimedSpans {
  std::vector<Span> reads;
  std::vector<Span> writes;
  std::vector<Span> soft;

  // Calls visit(span, uses) once for a span that several lists have, as nearly all of a run's are.
  template <class Visit>
  void for_each(bool flows, const Visit& visit) const {
    auto write = writes.begin();
    auto softly = soft.begin();
    const auto take = [&](auto& next, const std::vector<Span>& list, const Span& read, Use use) -> uint8_t {
      for (; next != list.end() && next->begin <= read.begin; ++next) {
        if (*next == read) {
          ++next;
          return use;
        }
        visit(*next, use);
      }
      return 0;
    };
    for (const Span& read : reads) {
      const uint8_t written = take(write, writes, read, kWrite);
      visit(read, (flows ? kFlowingRead : kLoneRead) | written | take(softly, soft, read, kSoftWrite));
    }
    for (; write != writes.end(); ++write) visit(*write, kWrite);
    for (; softly != soft.end(); ++softly) visit(*softly, kSoftWrite);
  }
};

// Who uses which spans, and how. An Owner stays in place while it is filed, and has `spans` and `flows`.
template <class Owner>
class UseIndex {
 public:
  bool empty() const { return index_.empty(); }
  void insert(Owner& owner) {
    owner.spans.for_each(owner.flows, [&](const Span& span, uint8_t uses) {
      index_.insert(span, {&owner, uses});
    });
  }
  void erase(Owner& owner) {
    owner.spans.for_each(owner.flows, [&](const Span& span, uint8_t uses) {
      index_.erase(span, {&owner, uses});
    });
  }

  // Calls visit(owner, its span) for each with one of those uses in that span, or in those.
  template <class Spans, class Visit>
  void for_users(const Spans& spans, uint8_t uses, const Visit& visit) const {
    index_.for_overlapping(spans, [&](const Span& theirs, const Filed& filed) {
      if ((filed.uses & uses) != 0) visit(*filed.owner, theirs);
    });
  }
  // Calls visit(owner, its uses that clash).
  template <class Visit>
  void for_rivals(const ClaimedSpans& spans, bool flows, const Visit& visit) const {
    spans.for_each(flows, [&](const Span& span, uint8_t uses) {
      index_.for_overlapping(
          span, [&, rivals = rivals_of(uses, flows)](const Span& /*theirs*/, const Filed& filed) {
            if ((filed.uses & rivals) != 0) visit(*filed.owner, filed.uses & rivals);
          });
    });
  }

 private:
  struct Filed {
    Owner* owner = nullptr;
    uint8_t uses = 0;
    bool operator==(const Filed&) const = default;
  };

  SpanIndex<Filed> index_;
};

}  // namespace larch::server
