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

void get_bound(codec::Decoder& decoder, const std::string& last, std::string& bound) {
  const auto shared = decoder.next<size_t>();
  require(shared <= last.size());
  bound.assign(last, 0, shared).append(decoder.next<std::string_view>());
}

// Without `into` it only checks them.
void get(codec::Decoder& decoder, DatedSpans* into) {
  const auto count = decoder.next<size_t>();
  require(count <= kMostReadSpans.count);
  Span span;
  InputNumber input;
  size_t bytes = 0;
  for (size_t position = 0; position < count; ++position) {
    get_bound(decoder, span.end, span.begin);
    require(span.begin >= span.end);
    get_bound(decoder, span.begin, span.end);
    bytes += span.begin.size() + span.end.size();
    require(span.is_sound() && bytes <= kMostReadSpans.bytes);
    input = input + static_cast<uint64_t>(decoder.next<int64_t>());
    if (into == nullptr) continue;
    into->spans.push_back(span);
    into->as_of.push_back(input);
  }
}

void get_both(std::string_view packed, DatedSpans* keys, DatedSpans* occupied) {
  if (packed.empty()) return;
  try {
    codec::Decoder decoder(packed);
    get(decoder, keys);
    get(decoder, occupied);
    require(decoder.done());
  } catch (const codec::Malformed&) {
    throw Error(Status::invalid, "the spans that a transaction read are malformed");
  }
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
  Unpacked reads;
  get_both(packed, &reads.keys, &reads.occupied);
  return reads;
}

void ReadSpans::check() const { get_both(packed, nullptr, nullptr); }

}  // namespace larch
