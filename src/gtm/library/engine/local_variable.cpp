#include "gtm/library/engine/local_variable.h"

#include <algorithm>
#include <cstdlib>

#include "gtm/library/engine/routine_name.h"
#include "tree/number.h"

namespace larch::gtm {
namespace {

std::string spelling_of(const Value& number) {
  constexpr int kBias = 80;
  constexpr uint64_t kNineDigits = 1'000'000'000;
  const int64_t thousandths = static_cast<int32_t>(number.high_digits());
  const std::optional<Number> exact =
      (number.kinds & Value::kThousandths) != 0
          ? Number::make(thousandths < 0, std::abs(thousandths), -3)
          : Number::make((number.exponent & 0x80) != 0,
                         number.high_digits() * kNineDigits + static_cast<uint32_t>(number.digits),
                         (number.exponent & 0x7f) - kBias);
  return exact ? exact->text() : "";
}

}  // namespace

bool LocalVariable::has_changed(const SymbolTable& table, bool looks_again) {
  if (table != searched_ || (symbol_ != nullptr ? !is_named(*symbol_) : looks_again)) {
    searched_ = table;
    symbol_ = std::find_if(table.begin, table.end, [this](const Symbol& each) { return is_named(each); });
    if (symbol_ == table.end) symbol_ = nullptr;
  }
  // A deleted entry has -1.
  if (symbol_ == nullptr || reinterpret_cast<intptr_t>(symbol_->value) <= 0) return false;
  const Value& value = *symbol_->value;
  if ((value.kinds & Value::kOnlyText) != 0) {
    if (value.string() == text_) return false;
    number_.reset();
    text_ = value.string();
    return true;
  }
  const std::array<uint64_t, 2> bits{value.digits, uint64_t{value.kinds} << 16 | value.exponent};
  if (!value.is_number() || std::exchange(number_, bits) == bits) return false;
  const std::string before = std::exchange(text_, spelling_of(value));
  return text_ != before;
}

bool is_table_with(uintptr_t address, std::string_view name, int number) {
  constexpr size_t kMostSymbols = 1024;
  const auto copy = [](const void* from, void* into, size_t size) {
    return copy_from(reinterpret_cast<uintptr_t>(from), into, size);
  };
  std::array<uintptr_t, 2> ends{};
  if (!copy_from(address, ends.data(), sizeof ends)) return false;
  const size_t bytes = ends[1] - ends[0];
  if (bytes > kMostSymbols * sizeof(Symbol) || bytes % sizeof(Symbol) != 0) return false;
  std::vector<Symbol> symbols(bytes / sizeof(Symbol));
  return copy_from(ends[0], symbols.data(), bytes) && std::ranges::any_of(symbols, [&](const Symbol& symbol) {
           std::string text(name.size(), '\0');
           Value value{};
           return symbol.size == name.size() && copy(symbol.name, text.data(), text.size()) && text == name &&
                  copy(symbol.value, &value, sizeof value) && value.number() == number;
         });
}

}  // namespace larch::gtm
