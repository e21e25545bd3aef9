#include "tree/number.h"

#include "tree/operations.h"
#include "unit/tree/generators.h"
#include "unit/tree/model.h"

namespace larch {
namespace {

std::string any_number() {
  std::string text = any_text();
  while (!model::is_number(text)) text = text.empty() ? "0" : text.substr(0, text.size() - 1);
  return text;
}

std::string sum_or_limit(std::string_view a, std::string_view b) {
  std::string sum;
  const Status status = status_of([&] { sum = (Number::read(a) + Number::read(b)).text(); });
  return status == Status::ok ? sum : std::string(name_of(status));
}

TEST(Number, OnlyCanonicalTextIsANumber) {
  for_all([] {
    const std::string text = any_text();
    const auto number = Number::canonical(text);
    RC_ASSERT(number.has_value() == model::is_number(text));
    if (number) RC_ASSERT(number->text() == text);
  });
}

TEST(Number, ASumIsExactOrAnError) {
  for_all([] {
    const std::string a = any_number();
    const std::string b = any_number();
    const std::string exact = model::sum(a, b);
    RC_ASSERT(sum_or_limit(a, b) == (model::is_number(exact) ? exact : "limit"));
  });
}

TEST(Number, ACounterFailsWhereMWouldStandStill) {
  EXPECT_EQ(sum_or_limit("999999999999999999", "1"), "1000000000000000000");
  EXPECT_EQ(sum_or_limit("1E18", "1"), "limit");
  EXPECT_EQ(sum_or_limit("1E18", "-1"), "999999999999999999");
  EXPECT_EQ(sum_or_limit("9E46", "1E46"), "limit");
  EXPECT_EQ(sum_or_limit("1.1E-43", "-1E-43"), "limit");
}

std::string incremented(std::string_view old, const char* amount) {
  std::string sum;
  const Status status = status_of([&] { sum = updated_value(Increment{{}, amount}, old).value_or(""); });
  return status == Status::ok ? sum : std::string(name_of(status));
}

TEST(Number, AnIncrementDropsFractionsAsMDoes) {
  EXPECT_EQ(incremented("9.99999999999999999", "3.33333333333333333"), "13.3333333333333333");
  EXPECT_EQ(incremented("13.3333333333333333", "-3.33333333333333333"), "10");
  EXPECT_EQ(incremented(".1234567890123456789999", "0"), ".123456789012345678");
  EXPECT_EQ(incremented("1", "-2.0000000000000000009"), "-1");
  EXPECT_EQ(incremented(".5", "1E18"), "1000000000000000000");
  EXPECT_EQ(incremented("1E-50", "1"), "1");
  EXPECT_EQ(incremented("1.1E-43", "-1E-43"), "0");
}

TEST(Number, AnIncrementNeverLosesAWholeDigitOrStandsStill) {
  EXPECT_EQ(incremented("1E18", "-1"), "999999999999999999");
  const std::vector<std::pair<const char*, const char*>> refused = {{"1E18", "1"},
                                                                    {"1E18", "15"},
                                                                    {"7", "1E30"},
                                                                    {"999999999999999999", "2"},
                                                                    {"1E17", ".5"},
                                                                    {"1", "1E-18"},
                                                                    {"0", "1E-44"},
                                                                    {"1000000000000000001", "1"},
                                                                    {"9E46", "1E46"},
                                                                    {"0", "1E47"},
                                                                    {"0", "1.000000000000000001E18"}};
  for (const auto& [old, amount] : refused) EXPECT_EQ(incremented(old, amount), "limit") << old << amount;
}

TEST(Number, TextIsReadAsMReadsIt) {
  const std::map<std::string, std::string> expected = {
      {"", "0"},        {" 5", "0"},       {"-0", "0"},
      {"5 mg", "5"},    {"-+-5", "5"},     {"0040", "40"},
      {"2E2", "200"},   {"2e2", "2"},      {"2E", "2"},
      {"2E-", "2"},     {"25E-3", ".025"}, {"4.E+1", "40"},
      {"1.5.5", "1.5"}, {"-.250", "-.25"}, {"0E99999999999999999999", "0"}};
  for (const auto& [text, number] : expected) EXPECT_EQ(Number::read(text).text(), number) << text;
}

TEST(Number, NoDigitIsDroppedInReading) {
  for (const char* text : {"1000000000000000001", "1E47", "1E-44", "1E99999999999999999999"}) {
    EXPECT_EQ(sum_or_limit(text, "0"), "limit") << text;
  }
}

}  // namespace
}  // namespace larch
