#include "sim/describe.h"

#include <cxxabi.h>
#include <fmt/core.h>

#include <cctype>
#include <cstdlib>
#include <memory>

#include "consensus/messages.h"

namespace larch::sim {
namespace {

// NOLINTBEGIN(misc-no-recursion): as deep as the records nest.
// Prints any record from its LARCH_FIELDS, so that new messages need nothing here.
class Printer {
 public:
  std::string take() { return std::move(text_); }

  template <class T>
  requires std::is_integral_v<T> || std::is_enum_v<T>
  void put(T number) { text_ += std::to_string(static_cast<int64_t>(number)); }
  template <class Tag>
  void put(Id<Tag> id) {
    put(static_cast<uint32_t>(id.value));
  }
  template <class Rep, class Period>
  void put(std::chrono::duration<Rep, Period> span) {
    text_ += fmt::format("{:.3f}ms", milliseconds_in(span));
  }
  void put(std::string_view bytes) {
    text_ += '"';
    for (const unsigned char byte : bytes) {
      text_ +=
          std::isprint(byte) != 0 ? std::string(1, static_cast<char>(byte)) : fmt::format("\\{:x}", byte);
    }
    text_ += '"';
  }
  void put(const Key& key) { put(key.bytes); }
  void put(const consensus::Payload& payload) { text_ += fmt::format("<{} bytes>", payload.size()); }
  void put(const wire::RaftFrame& frame) { put(codec::decode<consensus::Message>(frame.message)); }
  void put(const wire::Relayed& relayed) {
    if (!relayed.message.empty()) put(wire::decode(relayed.message));
  }
  template <class T>
  void put(const std::optional<T>& value) {
    value ? put(*value) : text_.push_back('-');
  }
  template <class T>
  void put(const std::vector<T>& values) {
    text_ += '[';
    for (const T& value : values) put(value);
    text_ += ']';
  }
  template <class... Ts>
  void put(const std::variant<Ts...>& value) {
    std::visit([this](const auto& held) { this->put_named(held); }, value);
  }
  template <codec::Record T>
  void put(const T& record) {
    text_ += '{';
    record.fields([&](const auto&... field) { ((this->put(field), text_ += ' '), ...); });
    if (text_.back() == ' ') text_.pop_back();
    text_ += '}';
  }

 private:
  template <class T>
  void put_named(const T& value) {
    const std::unique_ptr<char, decltype(&std::free)> demangled(
        abi::__cxa_demangle(typeid(T).name(), nullptr, nullptr, nullptr), &std::free);
    const std::string_view name = demangled.get();
    if (!name.ends_with('>')) text_.append(name.substr(name.rfind(':') + 1)).push_back(' ');
    put(value);
  }

  std::string text_;
};
// NOLINTEND(misc-no-recursion)

template <class T>
std::string printed(const T& value) {
  Printer printer;
  printer.put(value);
  return printer.take();
}

}  // namespace

std::string describe(const wire::Message& message) { return printed(message); }
std::string describe(const Command& command) { return printed(command); }
std::string describe(const Read& read) { return printed(read); }
std::string describe(const Result& result) { return std::string(name_of(result.status)) + printed(result); }

}  // namespace larch::sim
