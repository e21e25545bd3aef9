#include "gateway/common/bytes.h"
#include "gateway/omi/protocol.h"

namespace larch::omi {
namespace {

using gateway::ByteWriter;

std::string message(Tag tag, uint8_t failure, uint16_t modifier, std::string_view fields) {
  constexpr uint16_t kStatusUnchanged = 0;
  return ByteWriter()
      .number<uint32_t>(1 + kHeaderBytes + fields.size())
      .number<uint8_t>(kHeaderBytes)
      .number<uint16_t>(failure == 0 ? 0 : 1)
      .number<uint8_t>(failure)
      .number<uint16_t>(modifier)
      .number<uint16_t>(kStatusUnchanged)
      .number<uint16_t>(tag.sequence)
      .number<uint16_t>(tag.request)
      .raw(fields)
      .finish();
}

std::string_view within(size_t limit, std::string_view text,
                        Failure otherwise = Failure::reference_too_long) {
  if (text.size() > limit) throw Refusal(otherwise);
  return text;
}

void add_name(ByteWriter& out, const Key& key) { out.counted<uint8_t>("^" + std::string(key.name())); }

std::string reference_to(const Key& key, std::string_view environment, const Limits& limits) {
  if (key.empty()) return {};
  ByteWriter out;
  add_name(out.counted<uint16_t>(environment), key);
  for (const std::string& subscript : key.subscripts())
    out.counted<uint8_t>(within(limits.subscript, subscript));
  return out.finish();
}

}  // namespace

std::string connect_fields(const Connect& connect) {
  constexpr uint16_t kRequestsOutstanding = 1;
  constexpr uint8_t kExtensions = 0;
  return ByteWriter()
      .number<uint8_t>(1)
      .number<uint8_t>(connect.minor_version)
      .number<uint16_t>(connect.agreed.value)
      .number<uint16_t>(connect.agreed.subscript)
      .number<uint16_t>(connect.agreed.reference)
      .number<uint16_t>(connect.agreed.message)
      .number<uint16_t>(kRequestsOutstanding)
      .number<uint8_t>(connect.eight_bit)
      .number<uint8_t>(connect.translation)
      .counted<uint8_t>("Larch " LARCH_VERSION)
      .counted<uint8_t>("larch")
      .counted<uint8_t>("")  // The server's password.
      .number<uint8_t>(kExtensions)
      .finish();
}

std::string read_fields(const Read& read, std::string_view environment, const Result& result,
                        const Limits& limits) {
  ByteWriter out;
  const bool is_get = std::holds_alternative<Get>(read);
  if (is_get) {
    out.number<uint8_t>(result.value ? 1 : 0);
    out.counted<uint16_t>(within(limits.value, result.value.value_or(""), Failure::value_too_long));
  } else if (std::holds_alternative<Data>(read)) {
    out.number<uint8_t>(result.number);
  } else if (std::holds_alternative<Query>(read)) {
    out.counted<uint16_t>(within(limits.reference, reference_to(result.key, environment, limits)));
  } else if (result.key.empty()) {
    out.counted<uint8_t>("");
  } else if (result.key.depth() == 0) {
    add_name(out, result.key);
  } else {
    out.counted<uint8_t>(within(limits.subscript, result.key.last_subscript()));
  }
  std::string fields = out.finish();
  within(limits.message - 1 - kHeaderBytes, fields,
         is_get ? Failure::value_too_long : Failure::reference_too_long);
  return fields;
}

std::string sum_fields(std::string_view sum) { return ByteWriter().counted<uint16_t>(sum).finish(); }

std::string lock_fields(bool granted) { return ByteWriter().number<uint8_t>(granted ? 1 : 0).finish(); }

std::string success(Tag tag, std::string_view fields) { return message(tag, 0, 0, fields); }

std::string failure(Tag tag, Failure failure, uint16_t modifier) {
  return message(tag, static_cast<uint8_t>(failure), modifier, {});
}

}  // namespace larch::omi
