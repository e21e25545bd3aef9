#include "gtm/library/transactions/read_log.h"

#include <algorithm>

namespace larch::gtm {
namespace {

constexpr size_t kMostBytes = 64 << 20;
constexpr size_t kBytesOfEntry = 96;

}  // namespace

void ReadLog::add(const Read& read, const Result& answer) {
  if (!is_whole_) return;
  const std::string encoded = codec::encode(answer);
  const auto [entry, is_new] = answers_.try_emplace(codec::encode(read), encoded);
  if (is_new) bytes_ += kBytesOfEntry + entry->first.size() + encoded.size();
  is_whole_ = entry->second == encoded && bytes_ <= kMostBytes;
  if (!is_whole_) answers_ = {};
}

bool ReadLog::all_agree(absl::FunctionRef<Result(const Read&)> read_again) const {
  return is_whole_ && std::ranges::all_of(answers_, [&](const auto& entry) {
           return codec::encode(read_again(codec::decode<Read>(entry.first))) == entry.second;
         });
}

}  // namespace larch::gtm
