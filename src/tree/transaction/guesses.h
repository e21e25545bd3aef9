#pragma once

#include <optional>

#include "tree/operations.h"

// An answer that may be false is tested by a condition, which holds if the read still gives that answer.
namespace larch {

std::optional<Guess> guess_at(const Read& read);  // None for a page.
Read question_of(const Guess& guess);
const Key& subject_of(const Guess& guess);

std::optional<Condition> test_of(const Read& read, const Result& answer);  // None for a page.
// These take any condition of today's format.
Read question_of(const Condition& condition);
bool is_met(const Condition& condition, const Result& answer);
inline bool tests_one_value(Test test) { return test <= Test::no_value; }

void check_guess(const Condition& guess);  // As check(), but it may be any that test_of() gives.

}  // namespace larch
