#include "fill/packing.h"

#include <lz4.h>

#include <algorithm>

#include "tree/key.h"

namespace larch::fill {
namespace {

constexpr size_t kLeastToCompress = 1024;  // Less fits in one packet anyway.

struct Packed {
  size_t full_size = 0;  // Of the columns, if they are compressed.
  std::string_view columns;
  LARCH_FIELDS(full_size, columns)
};

// Keys and values have little in common, and compress better apart.
struct Columns {
  std::string_view steps;
  std::string_view values;
  LARCH_FIELDS(steps, values)
};

// From one node to the next.
struct Step {
  size_t shared = 0;  // Bytes of the key before.
  std::string_view rest_of_key;
  size_t value_bytes = 0;
  LARCH_FIELDS(shared, rest_of_key, value_bytes)
};

std::string to_columns(const Nodes& nodes) {
  std::string steps;
  std::string values;
  values.reserve(nodes.packed.size());
  std::string_view last;
  for (const NodeView& node : nodes) {
    const size_t shared = shared_bytes(last, node.key);
    codec::Encoder(steps).put(Step{shared, node.key.substr(shared), node.value.size()});
    values.append(node.value);
    last = node.key;
  }
  return codec::encode(Columns{steps, values});
}

Nodes from_columns(std::string_view bytes) {
  auto [steps, values] = codec::decode<Columns>(bytes);
  Nodes nodes;
  std::string key;
  for (codec::Decoder rest(steps); !rest.done();) {
    const auto step = rest.next<Step>();
    if (step.shared > key.size() || step.value_bytes > values.size() ||
        std::string_view(key).substr(step.shared) >= step.rest_of_key) {
      throw codec::Malformed("a node doesn't follow the one before");
    }
    key.resize(step.shared);
    key.append(step.rest_of_key);
    if (nodes.packed.size() + key.size() + step.value_bytes > kMaxUnpackedBytes)
      throw codec::Malformed("too many nodes");
    nodes.add({key, true, values.substr(0, step.value_bytes)});
    values.remove_prefix(step.value_bytes);
  }
  if (!values.empty()) throw codec::Malformed("bytes follow the last value");
  nodes.packed.shrink_to_fit();  // A cache keeps it.
  return nodes;
}

// Nothing, unless that is shorter.
std::optional<std::string> compress(std::string_view bytes) {
  if (bytes.size() < kLeastToCompress) return std::nullopt;
  const int size = static_cast<int>(bytes.size());
  std::string block(LZ4_compressBound(size), '\0');
  block.resize(LZ4_compress_default(bytes.data(), block.data(), size, static_cast<int>(block.size())));
  if (block.empty() || block.size() >= bytes.size()) return std::nullopt;
  return block;
}

std::string decompress(std::string_view block, size_t size) {
  if (size > kMaxUnpackedBytes || block.size() > size)
    throw codec::Malformed("a block of an impossible size");
  std::string bytes(size, '\0');
  const int wanted = static_cast<int>(size);
  if (LZ4_decompress_safe(block.data(), bytes.data(), static_cast<int>(block.size()), wanted) != wanted)
    throw codec::Malformed("a damaged block");
  return bytes;
}

}  // namespace

std::string pack(const Nodes& nodes) {
  const std::string columns = to_columns(nodes);
  const std::optional<std::string> block = compress(columns);
  return codec::encode(Packed{block ? columns.size() : 0, block ? *block : columns});
}

std::optional<Nodes> unpack(std::string_view bytes) {
  try {
    const auto packed = codec::decode<Packed>(bytes);
    return packed.full_size == 0 ? from_columns(packed.columns)
                                 : from_columns(decompress(packed.columns, packed.full_size));
  } catch (const codec::Malformed&) {
    return std::nullopt;
  }
}

}  // namespace larch::fill
