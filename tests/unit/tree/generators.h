#pragma once

#include <gtest/gtest.h>
#include <rapidcheck.h>

#include <string>

#include "tree/status.h"

namespace larch {

// A failure prints the seed, and RC_PARAMS=seed=N runs it again.
template <class Property>
void for_all(const Property& property) {
  rc::detail::TestParams params = rc::detail::configuration().testParams;
  params.maxSuccess = 1000;
  const rc::detail::TestResult result =
      rc::detail::checkTestable(property, rc::detail::TestMetadata{}, params);
  if (result.is<rc::detail::SuccessResult>()) return;
  std::ostringstream report;
  rc::detail::printResultMessage(result, report);
  ADD_FAILURE() << "seed " << params.seed << ": " << report.str();
}

inline int between(int least, int most) { return *rc::gen::resize(100, rc::gen::inRange(least, most + 1)); }

inline std::string text_of(std::string_view alphabet, int longest) {
  std::string text;
  for (int size = between(0, longest); size > 0; --size) {
    text += alphabet[static_cast<size_t>(between(0, static_cast<int>(alphabet.size()) - 1))];
  }
  return text;
}

// Text at the edges of what is a number, or bytes at the edges of what needs escaping.
inline std::string any_text() {
  using namespace std::string_view_literals;
  if (between(0, 3) == 0) return text_of("\0\1\2\t\n\r \"a~\x7f\x9f\xa0\xfe\xff_$^,)10.-E+"sv, 6);
  const std::string zeros(static_cast<size_t>(between(0, 2) == 0 ? between(0, 47) : 0), '0');
  const std::string sign = text_of("-", 1);
  const std::string digits = text_of("0159", between(0, 1) == 0 ? 3 : 19);
  switch (between(0, 2)) {
    case 0:
      return sign + digits + zeros;
    case 1:
      return sign + "." + zeros + digits;
    default:
      return sign + text_of("019", 9) + "." + digits;
  }
}

template <class Action>
Status status_of(const Action& action) {
  try {
    action();
    return Status::ok;
  } catch (const Error& error) {
    return error.status();
  }
}

}  // namespace larch
