#include "client/runs/memo.h"

#include "base/check.h"
#include "base/planted.h"
#include "cache/lookup.h"

namespace larch::client {
namespace {

constexpr size_t kMostRemembered = 2048;
constexpr size_t kMostText = 64 << 10;
constexpr size_t kLongestRemembered = 2048;

struct Question {
  std::string_view key;  // Empty unless only writes to its global can change the answer.
  uint8_t kind = 0;

  explicit Question(const Read& read) : key(cache::nearby_start(read)), kind(read.index()) {
    if (std::holds_alternative<Order>(read) && key.find('\0') + 1 == key.size()) key = {};
  }
  size_t hash() const { return std::hash<std::string_view>()(key) + kind; }
};

uint8_t hash_of_global(std::string_view key) {
  unsigned hash = 0;
  for (const char letter : key.substr(0, key.find('\0'))) hash = hash * 31 + static_cast<uint8_t>(letter);
  return static_cast<uint8_t>(hash);
}

}  // namespace

std::optional<Memo::Answer> Memo::find(const Read& read) const {
  const Question question(read);
  const uint16_t number = by_hash_[question.hash() % by_hash_.size()];
  if (number == 0) return std::nullopt;
  const Entry& entry = entries_[number - 1];
  const char* text = &text_[entry.start];
  if (number <= last_void_[entry.global] || entry.kind != question.kind ||
      std::string_view(text, entry.question_size) != question.key)
    return std::nullopt;
  Answer answer{.key = {text + entry.question_size, entry.key_size}, .number = entry.number};
  if (entry.has_value) answer.value.emplace(answer.key.end(), entry.value_size);
  return answer;
}

void Memo::add(const Read& read, const Result& answer) {
  const Question question(read);
  const std::string_view value = answer.value ? std::string_view(*answer.value) : "";
  const size_t size = question.key.size() + answer.key.bytes.size() + value.size();
  if (question.key.empty() || size > kLongestRemembered) return;
  LARCH_CHECK(answer.ok() && answer.nodes.empty() && answer.number <= UINT8_MAX);
  if (entries_.size() == kMostRemembered || text_.size() + size > kMostText) clear();
  entries_.push_back({static_cast<uint32_t>(text_.size()), static_cast<uint16_t>(question.key.size()),
                      static_cast<uint16_t>(answer.key.bytes.size()), static_cast<uint16_t>(value.size()),
                      answer.value.has_value(), static_cast<uint8_t>(answer.number), question.kind,
                      hash_of_global(question.key)});
  text_.append(question.key).append(answer.key.bytes).append(value);
  by_hash_[question.hash() % by_hash_.size()] = static_cast<uint16_t>(entries_.size());
}

void Memo::on_write(const Key& key) {
  if (!planted(Bug::memo_outlives_write))
    last_void_[hash_of_global(key.bytes)] = static_cast<uint16_t>(entries_.size());
}

void Memo::clear() {
  if (entries_.empty()) return;
  entries_.clear();
  text_.clear();
  by_hash_ = {};
  last_void_ = {};
}

}  // namespace larch::client
