#include "server/reads/footprint.h"

#include <algorithm>
#include <utility>

#include "tree/spans.h"

namespace larch::server {
namespace {

class TracingCursor final : public Cursor {
 public:
  TracingCursor(Reader& tree, Span bounds, std::vector<Span>& trace)
      : bounds_(std::move(bounds)), cursor_(tree.cursor(bounds_)), trace_(trace) {}

  bool seek(std::string_view position) override {
    start_at(position);
    return went_forward(cursor_->seek(position));
  }
  bool seek_before(std::string_view position) override {
    start_at(position);
    return went_back(cursor_->seek_before(position));
  }
  bool next() override { return went_forward(cursor_->next()); }
  bool previous() override { return went_back(cursor_->previous()); }
  std::string_view key() const override { return cursor_->key(); }
  std::string_view value() const override { return cursor_->value(); }

 private:
  void start_at(std::string_view position) {
    const std::string start(
        std::min<std::string_view>(std::max<std::string_view>(position, bounds_.begin), bounds_.end));
    run_ = trace_.size();
    trace_.push_back({start, start});
  }
  bool went_forward(bool found) {
    std::string& end = trace_[run_].end;
    end = std::max(end, found ? std::string(key()) + '\0' : bounds_.end);
    return found;
  }
  bool went_back(bool found) {
    std::string& begin = trace_[run_].begin;
    begin = std::min(begin, found ? std::string(key()) : bounds_.begin);
    return found;
  }

  const Span bounds_;
  const std::unique_ptr<Cursor> cursor_;
  std::vector<Span>& trace_;
  size_t run_ = 0;  // The span of the steps since the last seek.
};

}  // namespace

std::optional<std::string> Footprint::get(std::string_view key) {
  spans_.push_back(Span::node({std::string(key)}));
  return tree_.get(key);
}

std::unique_ptr<Cursor> Footprint::cursor(Span span) {
  return std::make_unique<TracingCursor>(tree_, std::move(span), spans_);
}

std::vector<Span> Footprint::take() {
  std::erase_if(spans_, [](const Span& span) { return span.empty(); });
  return united(std::exchange(spans_, {}));
}

}  // namespace larch::server
