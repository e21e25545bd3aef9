#include "base/check.h"
#include "base/codec.h"
#include "storage/files/file.h"
#include "storage/log/log_index.h"

namespace larch::storage {
namespace {

constexpr uint64_t kSalt = 0x5a17'5a17'5a17'5a17;

size_t replay(std::string_view segment) {
  LogIndex index;
  size_t frames = 0;
  const uint64_t end =
      parse_frames(segment, parse_header(segment).salt, [&](const Frame& frame, Extent extent) {
        index.add(frame, 1, extent);
        ++frames;
      });
  LARCH_CHECK(end <= segment.size());
  for (const LogIndex::Run& run : index.locate(index.first(), index.last(), end)) {
    const Frame frame = parse_frame(segment.substr(run.extent.offset), kSalt, run.extent.offset);
    LARCH_CHECK(frame.entries.front().index <= run.first && run.last <= frame.entries.back().index);
  }
  return frames;
}

// The fuzzer can't guess checksums, so the input describes frames, and then one byte to spoil.
void try_frames(std::string_view input) {
  codec::Decoder decoder(input);
  const auto frames = decoder.next<std::vector<Frame>>();
  std::string segment = encode_header({.number = 1, .salt = kSalt});
  for (const Frame& frame : frames) segment += encode_frame(frame, kSalt, segment.size());
  const size_t end = segment.size();
  const auto spoiled = decoder.next<uint32_t>();
  segment += decoder.rest();
  LARCH_CHECK(replay(segment) == frames.size());
  if (frames.empty()) return;
  segment[kBlockBytes + spoiled % (end - kBlockBytes)] ^= 1;
  LARCH_CHECK(replay(segment) == frames.size() - 1);  // Or it throws: only the last frame may be dropped.
}

template <class Attempt>
void unless_refused(const Attempt& attempt) {
  try {
    attempt();
  } catch (const Damaged&) {
    return;
  } catch (const codec::Malformed&) {
    return;
  }
}

}  // namespace
}  // namespace larch::storage

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const std::string_view input(reinterpret_cast<const char*>(data), size);
  larch::storage::unless_refused([&] { larch::storage::replay(input); });
  larch::storage::unless_refused([&] { larch::storage::try_frames(input); });
  return 0;
}
