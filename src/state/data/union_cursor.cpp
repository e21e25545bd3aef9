#include "state/data/union_cursor.h"

#include <string>
#include <utility>

namespace larch::state {
namespace {

class UnionCursor final : public Cursor {
 public:
  UnionCursor(std::unique_ptr<Cursor> top, std::unique_ptr<Cursor> bottom)
      : top_(std::move(top)), bottom_(std::move(bottom)) {}

  bool seek(std::string_view position) override {
    const std::string copy(position);  // It may be our own key(), which the first seek ends.
    forward_ = true;
    top_found_ = top_->seek(copy);
    bottom_found_ = bottom_->seek(copy);
    return choose();
  }
  bool seek_before(std::string_view position) override {
    const std::string copy(position);
    forward_ = false;
    top_found_ = top_->seek_before(copy);
    bottom_found_ = bottom_->seek_before(copy);
    return choose();
  }
  bool next() override { return forward_ ? step(&Cursor::next) : seek(std::string(key()) + '\0'); }
  bool previous() override { return forward_ ? seek_before(key()) : step(&Cursor::previous); }
  std::string_view key() const override { return current().key(); }
  std::string_view value() const override { return current().value(); }

 private:
  const Cursor& current() const { return on_top_ ? *top_ : *bottom_; }

  bool step(bool (Cursor::*move)()) {
    if (on_top_) top_found_ = (*top_.*move)();
    if (on_bottom_) bottom_found_ = (*bottom_.*move)();
    return choose();
  }

  bool choose() {
    on_top_ = top_found_;
    on_bottom_ = bottom_found_;
    if (top_found_ && bottom_found_) {
      const int order = top_->key().compare(bottom_->key());
      on_top_ = forward_ ? order <= 0 : order >= 0;
      on_bottom_ = order == 0 || !on_top_;
    }
    return on_top_ || on_bottom_;
  }

  std::unique_ptr<Cursor> top_;
  std::unique_ptr<Cursor> bottom_;
  bool forward_ = true;
  bool top_found_ = false;
  bool bottom_found_ = false;
  bool on_top_ = false;
  bool on_bottom_ = false;
};

}  // namespace

std::unique_ptr<Cursor> union_of(std::unique_ptr<Cursor> top, std::unique_ptr<Cursor> bottom) {
  return std::make_unique<UnionCursor>(std::move(top), std::move(bottom));
}

}  // namespace larch::state
