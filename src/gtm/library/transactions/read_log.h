#pragma once

#include <absl/functional/function_ref.h>

#include <string>
#include <unordered_map>

#include "tree/operations.h"

namespace larch::gtm {

// The answers that one try has had, so that they can be compared by value.
class ReadLog {
 public:
  void add(const Read& read, const Result& answer);
  // False if they were too many to keep, or one read has had two answers.
  bool is_whole() const { return is_whole_; }
  bool all_agree(absl::FunctionRef<Result(const Read&)> read_again) const;

 private:
  std::unordered_map<std::string, std::string> answers_;  // Both encoded.
  size_t bytes_ = 0;
  bool is_whole_ = true;
};

}  // namespace larch::gtm
