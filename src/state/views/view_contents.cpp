#include "state/views/view_contents.h"

#include <utility>

namespace larch::state {

ViewContents::ViewContents(Store& store, const Overlay& pending, Running merges, Room room)
    : pinned_(store.pin(Grip::walk)),
      changed_(pending, *pinned_),
      merges_(std::move(merges)),
      merged_(changed_, merges_),
      room_(std::move(room)) {}

Result ViewContents::answer(const Page& page) {
  const MutexLock lock(mutex_);
  std::optional<Result> result = take_ahead();
  if (!result || !expected_ || *expected_ != page) result = evaluate(merged_, page);
  expected_.reset();
  if (result->flag) expected_.emplace(page).after = result->key;
  return *std::move(result);
}

void ViewContents::read_ahead() {
  const MutexLock lock(mutex_);
  if (!expected_ || ahead_ || *room_ <= 0) return;
  try {
    ahead_ = evaluate(merged_, *expected_);
    --*room_;
  } catch (const Error&) {
    expected_.reset();  // The walker's own request will meet the error.
  }
}

std::optional<Result> ViewContents::take_ahead() {
  if (ahead_) ++*room_;
  return std::exchange(ahead_, std::nullopt);
}

}  // namespace larch::state
