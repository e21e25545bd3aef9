#include "base/check.h"
#include "extract/parser.h"

namespace larch::extract {
namespace {

Source source_of(std::string_view text) {
  return [text](std::span<char> buffer) mutable {
    const size_t size = text.copy(buffer.data(), buffer.size());
    text.remove_prefix(size);
    return size;
  };
}

// Whatever loads must be storable, and must come back the same from our own extract of it.
void try_file(std::string_view file) {
  Parser parser(source_of(file));
  while (const auto node = parser.next()) {
    for (const Dialect dialect : {Dialect::extract, Dialect::utf8_extract}) {
      std::string line;
      append_zwr_line({node->key.bytes, true, node->value}, line, dialect);
      [&]() noexcept {
        check(*node);
        const Set again = Parser(source_of(line), {dialect}).next().value();
        LARCH_CHECK(again.key == node->key && again.value == node->value);
      }();
    }
  }
}

void try_reference(std::string_view text) {
  const Key key = parse_lock_name(text);
  [&]() noexcept { LARCH_CHECK(parse_lock_name(format_reference(key)) == key); }();
}

// A key that passes its check is the only one that its text gives.
void try_key(std::string_view bytes) {
  const Key key{std::string(bytes)};
  const std::string text = format_reference(key);
  check_lock_name(key);
  [&]() noexcept { LARCH_CHECK(parse_lock_name(text) == key); }();
}

void try_increment(std::string_view text) {
  const size_t half = text.size() / 2;
  const auto sum = updated_value(Increment{{}, std::string(text.substr(half))}, text.substr(0, half));
  LARCH_CHECK(format_literal(sum.value()) == sum);
}

}  // namespace
}  // namespace larch::extract

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace larch::extract;
  for (const auto attempt : {try_file, try_reference, try_key, try_increment}) {
    try {
      attempt({reinterpret_cast<const char*>(data), size});
    } catch (const larch::Error&) {  // Refused, as most inputs should be.
    }
  }
  return 0;
}
