#include "base/check.h"
#include "base/codec.h"
#include "wire/flow/multiplexer.h"

namespace larch::wire {
namespace {

// Whatever decodes must be safe to check, and survive a relay unchanged unless its kind is unknown.
void try_message(std::string_view bytes) {
  const Message message = decode(bytes);
  std::string frame;
  append_frame(frame, message);
  std::string_view cut_short = std::string_view(frame).substr(0, frame.size() - 1);
  LARCH_CHECK(!take_frame(cut_short));
  std::string_view whole = frame;
  const std::optional<Message> relayed = take_frame(whole);
  LARCH_CHECK(whole.empty() && relayed.has_value() != std::holds_alternative<Unknown>(message));
  if (relayed) LARCH_CHECK(encode(*relayed) == encode(message));

  if (const auto* request = std::get_if<Request>(&message)) {
    spans_written(request->command);
    check(request->command);
  } else if (const auto* reads = std::get_if<Reads>(&message)) {
    for (const Read& read : reads->reads) check(read);
  }
}

}  // namespace
}  // namespace larch::wire

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  std::string_view bytes(reinterpret_cast<const char*>(data), size);
  try {
    larch::wire::try_message(bytes);
  } catch (const larch::Error&) {  // Well formed, and refused.
  } catch (const larch::codec::Malformed&) {
    try {
      larch::wire::Multiplexer receiver;
      std::string acknowledgements;
      while (receiver.take({}, bytes, acknowledgements)) {
      }
    } catch (const larch::codec::Malformed&) {
    }
  }
  return 0;
}
