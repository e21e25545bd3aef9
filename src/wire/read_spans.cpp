#include "wire/read_spans.h"

#include "base/codec.h"
#include "tree/status.h"

namespace larch {
namespace {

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

void require(bool holds) {
  if (!holds) throw codec::Malformed("out of order or over a limit");
}

void get_bound(codec::Decoder& decoder, std::string_view last, std::string& bound) {
  const auto shared = decoder.next<size_t>();
  require(shared <= last.size());
  bound.assign(last.substr(0, shared)).append(decoder.next<std::string_view>());
}

DatedSpans get(codec::Decoder& decoder) {
  const auto count = decoder.next<size_t>();
  require(count <= kMostReadSpans.count);
  DatedSpans dated{std::vector<Span>(count), std::vector<InputNumber>(count)};
  std::string_view last;
  InputNumber input;
  size_t bytes = 0;
  for (size_t position = 0; position < count; ++position) {
    Span& span = dated.spans[position];
    get_bound(decoder, last, span.begin);
    get_bound(decoder, span.begin, span.end);
    bytes += span.begin.size() + span.end.size();
    require(span.begin >= last && span.is_sound() && bytes <= kMostReadSpans.bytes);
    last = span.end;
    dated.as_of[position] = input = input + static_cast<uint64_t>(decoder.next<int64_t>());
  }
  return dated;
}

}  // namespace

ReadSpans ReadSpans::pack(Term term, const Unpacked& reads) {
  if (reads.keys.spans.empty() && reads.occupied.spans.empty()) return {};
  ReadSpans spans{term};
  codec::Encoder encoder(spans.packed);
  put(encoder, reads.keys);
  put(encoder, reads.occupied);
  return spans;
}

ReadSpans::Unpacked ReadSpans::unpack() const {
  if (empty()) return {};
  try {
    codec::Decoder decoder(packed);
    Unpacked reads{get(decoder), get(decoder)};
    require(decoder.done());
    return reads;
  } catch (const codec::Malformed&) {
    throw Error(Status::invalid, "the spans that a transaction read are malformed");
  }
}

}  // namespace larch
