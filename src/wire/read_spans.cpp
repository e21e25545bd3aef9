#include "wire/read_spans.h"

#include <algorithm>

#include "base/codec.h"
#include "tree/status.h"
#include "wire/flat_spans.h"

namespace larch {
namespace {

constexpr uint64_t kInputsInTerm = uint64_t{1} << 56;
// The state machine checks these, so they can never change.
constexpr SpanBudget kMostPacked{4096, 256 << 10};
constexpr SpanBudget kMostFiner{8192, 8 << 20};  // Rights may cut a client's spans into more.
constexpr size_t kMostFinerBytes = 256 << 10;

DatedSpans coarsened(const DatedSpans& fine) {
  DatedSpans coarse{coarsened(fine.spans, kMostPacked)};
  size_t next = 0;
  for (const Span& span : coarse.spans) {
    InputNumber& as_of = coarse.as_of.emplace_back(fine.as_of.at(next));
    for (; next < fine.spans.size() && fine.spans[next].begin < span.end; ++next)
      as_of = std::min(as_of, fine.as_of[next]);
  }
  return coarse;
}

// Each bound is stored as its difference from the one before, and so is each input.
void put(codec::Encoder& encoder, const DatedSpans& dated) {
  encoder.put(dated.spans.size());
  std::string_view last;
  InputNumber last_input;
  for (size_t position = 0; position < dated.spans.size(); ++position) {
    for (const std::string* bound : {&dated.spans[position].begin, &dated.spans[position].end}) {
      const size_t shared = shared_bytes(last, *bound);
      encoder.put(shared);
      encoder.put(std::string_view(*bound).substr(shared));
      last = *bound;
    }
    encoder.put(static_cast<int64_t>(dated.as_of[position] - last_input));
    last_input = dated.as_of[position];
  }
}

std::string pack_both(const DatedSpans& keys, const DatedSpans& occupied) {
  std::string packed;
  codec::Encoder encoder(packed);
  put(encoder, keys);
  put(encoder, occupied);
  return packed;
}

}  // namespace

bool DatedSpans::fit(SpanBudget most) const {
  size_t bytes = 0;
  for (const Span& span : spans) bytes += span.begin.size() + span.end.size();
  return spans.size() <= most.count && bytes <= most.bytes;
}

ReadSpans ReadSpans::pack(Term term, const Unpacked& reads) {
  if (reads.keys.spans.empty() && reads.occupied.spans.empty()) return {};
  const auto both_fit = [&](SpanBudget most) { return reads.keys.fit(most) && reads.occupied.fit(most); };
  std::string exact = pack_both(reads.keys, reads.occupied);
  if (both_fit(kMostPacked)) return {term, std::move(exact)};
  ReadSpans spans{term, pack_both(coarsened(reads.keys), coarsened(reads.occupied))};
  if (both_fit(kMostFiner) && exact.size() <= kMostFinerBytes) spans.finer = {std::move(exact)};
  return spans;
}

InputNumber ReadSpans::date_of(size_t position_of_term, InputNumber input) {
  return input + position_of_term * kInputsInTerm;
}

LogPoint ReadSpans::place_of(InputNumber date) const {
  const size_t position = date.value / kInputsInTerm;
  if (term || position >= terms.value.size()) return {term, date};
  return {terms.value[position], {date.value % kInputsInTerm}};
}

ReadSpans::Unpacked ReadSpans::unpack() const {
  const FlatReads flat = FlatReads::of(*this);
  return {flat.keys.unflattened(), flat.occupied.unflattened()};
}

FlatReads FlatReads::of(const ReadSpans& spans) try {
  if (spans.empty()) return {};
  const bool is_finer = !spans.finer.value.empty();
  codec::Decoder decoder(is_finer ? spans.finer.value : spans.packed);
  const SpanBudget most = is_finer ? kMostFiner : kMostPacked;
  FlatReads reads{{decoder, most}, {decoder, most}};
  if (!decoder.done()) throw codec::Malformed("bytes are left over");
  return reads;
} catch (const codec::Malformed&) {
  throw Error(Status::invalid, "the spans that a transaction read are malformed");
}

}  // namespace larch
