#include "tree/reach.h"

#include "tree/range_condition.h"

namespace larch {
namespace {

// An empty tree that notes where it was asked to look.
class Probe final : public Reader {
 public:
  std::optional<std::string> get(std::string_view key) override {
    asked = Span::node({std::string(key)});
    return std::nullopt;
  }
  std::unique_ptr<Cursor> cursor(Span span) override {
    asked = std::move(span);
    return std::make_unique<Nothing>();
  }

  Span asked;

 private:
  struct Nothing final : Cursor {
    bool seek(std::string_view /*position*/) override { return false; }
    bool seek_before(std::string_view /*position*/) override { return false; }
    bool next() override { return false; }
    bool previous() override { return false; }
    std::string_view key() const override { return {}; }
    std::string_view value() const override { return {}; }
  };
};

}  // namespace

Span span_within_reach(const Read& read) {
  if (const auto* page = std::get_if<Page>(&read); page != nullptr && page->view) return {};
  try {
    check(read);
  } catch (const Error&) {
    return {};
  }
  Probe probe;
  evaluate(probe, read);
  return std::move(probe.asked);
}

Span span_of(const Condition& condition) {
  if (condition.test == Test::exists || condition.test == Test::absent)
    return span_within_reach(Data{condition.key});
  if (condition.test != Test::same_answer) return span_within_reach(Get{condition.key});
  try {
    return span_within_reach(RangeCondition::of(condition).read);
  } catch (const Error&) {
    return {};
  }
}

}  // namespace larch
