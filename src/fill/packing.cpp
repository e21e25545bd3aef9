#include "fill/packing.h"

#include <zstd.h>

#include <algorithm>
#include <memory>

#include "base/check.h"

namespace larch::fill {
namespace {

constexpr uint64_t kWishMark = 0x4c41'5243;  // The upper half of a wish.
constexpr std::string_view kPackedMark{"\0\2", 2};

constexpr int kZstdLevel = 1;
constexpr size_t kLeastToCompress = 1024;  // Less fits in one packet anyway.

struct Packed {
  std::vector<Span> gaps;
  uint64_t bytes_in_gaps = 0;
  bool compressed = false;
  std::string_view columns;
  LARCH_FIELDS(gaps, bytes_in_gaps, compressed, columns)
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

bool is_packed(const Nodes& nodes) { return nodes.packed.starts_with(kPackedMark); }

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
  thread_local const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context(ZSTD_createCCtx(),
                                                                                  ZSTD_freeCCtx);
  LARCH_CHECK(context != nullptr);
  std::string frame(bytes.size() - 1, '\0');
  const size_t size =
      ZSTD_compressCCtx(context.get(), frame.data(), frame.size(), bytes.data(), bytes.size(), kZstdLevel);
  if (ZSTD_isError(size) != 0) return std::nullopt;
  frame.resize(size);
  return frame;
}

// In one step zstd needs no memory but its output, whatever the frame asks for.
std::string decompress(std::string_view frame) {
  thread_local const std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> context(ZSTD_createDCtx(),
                                                                                  ZSTD_freeDCtx);
  LARCH_CHECK(context != nullptr);
  const uint64_t size = ZSTD_getFrameContentSize(frame.data(), frame.size());  // Its errors are huge.
  if (size > kMaxUnpackedBytes) throw codec::Malformed("no frame of a bearable size");
  std::string bytes(size, '\0');
  if (ZSTD_decompressDCtx(context.get(), bytes.data(), size, frame.data(), frame.size()) != size)
    throw codec::Malformed("a damaged frame");
  return bytes;
}

bool are_in_order(const std::vector<Span>& gaps) {
  return std::ranges::none_of(gaps, &Span::empty) &&
         std::ranges::adjacent_find(
             gaps, [](const Span& one, const Span& next) { return one.end > next.begin; }) == gaps.end();
}

}  // namespace

uint64_t wish_for(Ends ends) { return kWishMark << 32U | uint64_t{ends.front} << 16U | ends.back; }

std::optional<Ends> wish_in(const wire::FillRequest& request) {
  if (request.checksum >> 32U != kWishMark) return std::nullopt;
  return Ends{static_cast<uint16_t>(request.checksum >> 16U), static_cast<uint16_t>(request.checksum)};
}

Nodes pack(const Contents& contents) {
  const std::string columns = to_columns(contents.nodes);
  const std::optional<std::string> frame = compress(columns);
  Nodes nodes{std::string(kPackedMark)};
  codec::Encoder(nodes.packed)
      .put(Packed{contents.gaps, contents.bytes_in_gaps, frame.has_value(), frame ? *frame : columns});
  return nodes;
}

std::optional<Contents> unpack(Nodes nodes) {
  if (!is_packed(nodes)) return Contents{std::move(nodes)};
  try {
    auto packed = codec::decode<Packed>(std::string_view(nodes.packed).substr(kPackedMark.size()));
    if (packed.gaps.size() > kMaxGaps || !are_in_order(packed.gaps)) return std::nullopt;
    return Contents{
        packed.compressed ? from_columns(decompress(packed.columns)) : from_columns(packed.columns),
        std::move(packed.gaps), packed.bytes_in_gaps};
  } catch (const codec::Malformed&) {
    return std::nullopt;
  }
}

void cut_back(wire::Fill& fill, const Span& span) {
  const bool was_packed = is_packed(fill.nodes);
  std::optional<Contents> contents = unpack(std::move(fill.nodes));
  LARCH_CHECK(contents.has_value());
  contents->nodes = nodes_in(contents->nodes, {span});
  fill.span = span;
  fill.nodes = was_packed ? pack(*contents) : std::move(contents->nodes);
  std::erase_if(fill.cuts, [&](const std::string& cut) { return cut <= span.begin || cut >= span.end; });
}

}  // namespace larch::fill
