#include "tree/transaction/read_list.h"

#include <xxhash.h>

#include <algorithm>

#include "base/overloaded.h"

namespace larch {
namespace {

enum class Kind : uint8_t { get, data, order, order_back, query, query_back, page };
constexpr Kind last_value(Kind /*any*/) { return Kind::page; }

[[noreturn]] void throw_malformed() { throw Error(Status::invalid, "a list of reads is malformed"); }

Read next_read(codec::Decoder& decoder, Key& key) {
  const auto kind = decoder.next<Kind>();
  if (kind == Kind::page) {
    auto page = decoder.next<Page>();
    if (page.view) throw_malformed();
    return page;
  }
  const auto shared = decoder.next<size_t>();
  if (shared > key.bytes.size()) throw_malformed();
  key.bytes.resize(shared);
  key.bytes.append(decoder.next<std::string_view>());
  if (kind == Kind::get) return Get{key};
  if (kind == Kind::data) return Data{key};
  if (kind <= Kind::order_back) return Order{key, kind == Kind::order_back};
  return Query{key, kind == Kind::query_back};
}

bool passes_fence(const std::vector<Key>& fences, const Read& read, const Result& answer) {
  const auto* query = std::get_if<Query>(&read);
  if (query == nullptr) return false;
  const auto after = std::ranges::upper_bound(fences, query->key.bytes, {}, &Key::bytes);
  return after != fences.begin() && std::prev(after)->contains(query->key) &&
         !std::prev(after)->contains(answer.key);
}

}  // namespace

void ReadList::add(const Read& read) {
  codec::Encoder encoder(packed_);
  const auto put = [&](Kind kind, const Key& key) {
    const size_t shared = shared_bytes(last_key_, key.bytes);
    encoder.put(kind);
    encoder.put(shared);
    encoder.put(std::string_view(key.bytes).substr(shared));
    last_key_ = key.bytes;
  };
  std::visit(
      Overloaded{[&](const Get& get) { put(Kind::get, get.key); },
                 [&](const Data& data) { put(Kind::data, data.key); },
                 [&](const Order& order) { put(order.reverse ? Kind::order_back : Kind::order, order.key); },
                 [&](const Query& query) { put(query.reverse ? Kind::query_back : Kind::query, query.key); },
                 [&](const Page& page) {
                   encoder.put(Kind::page);
                   encoder.put(page);
                 },
                 [](const auto& /*claim_or_guess*/) { throw_malformed(); }},
      read);
  ++size_;
}

std::vector<Read> ReadList::unpack(std::string_view packed, size_t most) {
  std::vector<Read> reads;
  try {
    Key key;
    for (codec::Decoder decoder(packed); !decoder.done();) {
      if (reads.size() == most) throw Error(Status::limit, "a list of reads is too long");
      check(reads.emplace_back(next_read(decoder, key)));
    }
  } catch (const codec::Malformed&) {
    throw_malformed();
  }
  return reads;
}

Proof Proof::of(const ReadList& list, uint64_t hash) {
  const std::string& packed = list.packed();
  return packed.size() <= kMaxShortProofBytes ? Proof{packed, hash} : Proof{{}, hash, {packed}};
}

uint64_t Proof::hash_after(uint64_t hash, const Result& answer) {
  const auto mix = [&hash](std::string_view bytes, uint64_t tag) {
    hash = XXH3_64bits_withSeed(bytes.data(), bytes.size(), hash + tag);
  };
  mix(answer.key.bytes, answer.number * 2 + (answer.flag ? 1 : 0));
  if (answer.value) mix(*answer.value, 32);
  if (!answer.nodes.empty()) mix(answer.nodes.packed, 33);
  return hash;
}

size_t Proof::bytes_of(const Result& answer) {
  return answer.key.bytes.size() + (answer.value ? answer.value->size() : 0) + answer.nodes.packed.size();
}

bool Proof::holds(Reader& tree) const {
  uint64_t found = 0;
  size_t bytes = 0;
  for (const Read& read : ReadList::unpack(list(), kMaxProofReads)) {
    Result answer = evaluate(tree, read);
    if (passes_fence(fences.value, read, answer)) answer = {};
    bytes += bytes_of(answer);
    if (bytes > kMaxProvenBytes) return false;
    found = hash_after(found, answer);
  }
  return !empty() && found == hash;
}

}  // namespace larch
