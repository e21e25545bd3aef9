#include "state/data/conditions.h"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

#include "tree/transaction/guesses.h"

namespace larch::state {

class MeteredReader::MeteredCursor final : public Cursor {
 public:
  MeteredCursor(MeteredReader& meter, std::unique_ptr<Cursor> base) : meter_(meter), base_(std::move(base)) {}

  bool seek(std::string_view position) override { return count(base_->seek(position)); }
  bool seek_before(std::string_view position) override { return count(base_->seek_before(position)); }
  bool next() override { return count(base_->next()); }
  bool previous() override { return count(base_->previous()); }
  std::string_view key() const override { return base_->key(); }
  std::string_view value() const override { return base_->value(); }

 private:
  bool count(bool found) {
    if (found) meter_.passed_ += value().size();
    meter_.check();
    return found;
  }

  MeteredReader& meter_;
  const std::unique_ptr<Cursor> base_;
};

std::optional<std::string> MeteredReader::get(std::string_view key) {
  std::optional<std::string> value = base_.get(key);
  if (value) got_ += value->size();
  check();
  return value;
}

void MeteredReader::check() const {
  if (got_ > most_.got || bytes() > most_.in_all)
    throw Error(Status::limit,
                fmt::format("{} read at most {} bytes", who_, std::min(most_.got, most_.in_all)));
  if (passed_ > most_.passed || bytes() > most_.before_retry)
    throw Error(Status::retry, "the leader has yet to weigh these costly conditions");
}

std::unique_ptr<Cursor> MeteredReader::cursor(Span span) {
  return std::make_unique<MeteredCursor>(*this, base_.cursor(std::move(span)));
}

bool holds(const Condition& condition, Reader& tree) {
  const std::string& key = condition.key.bytes;
  switch (condition.test) {
    case Test::equals:
      return tree.get(key) == condition.value;
    case Test::has_value:
      return tree.get(key).has_value();
    case Test::no_value:
      return !tree.get(key).has_value();
    case Test::exists:
      return tree.cursor(Span::subtree(condition.key))->seek(key);
    case Test::absent:
      return !tree.cursor(Span::subtree(condition.key))->seek(key);
    default:
      return is_met(condition, evaluate(tree, question_of(condition)));
  }
}

Result failed_condition(size_t position) {
  return {Status::condition_failed, fmt::format("condition {} does not hold", position), position};
}

}  // namespace larch::state
