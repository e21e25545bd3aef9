#include "client/walk.h"

#include <deque>
#include <utility>

namespace larch {

class AsyncWalk::State : public std::enable_shared_from_this<State> {
 public:
  State(AsyncSession& session, Page pages) : session_(session), next_(std::move(pages)) { next_.view = {}; }

  void start() { ask(next_, &State::on_live_page); }

  void take(Callback done) {
    taker_ = std::move(done);
    progress();
  }

  void stop() {
    taker_ = nullptr;
    finish({});
  }

 private:
  static constexpr size_t kPagesAhead = 4;

  Callback resume(void (State::*step)(Result)) {
    busy_ = true;
    return [self = shared_from_this(), step](Result result) {
      self->busy_ = false;
      ((*self).*step)(std::move(result));
      self->progress();
    };
  }
  void ask(const Page& page, void (State::*step)(Result)) { session_.read(page, resume(step)); }

  void on_live_page(Result page) {
    if (finished_) return;
    if (page.ok() && page.flag) {
      open_view();
    } else {
      finish(std::move(page));
    }
  }

  void open_view() { session_.execute(OpenView{}, resume(&State::on_view)); }

  // A step that is `aborted` was only queued behind a lock call of the walker's, so it is made again.
  void on_view(Result view) {
    if (view.ok()) next_.view = ViewId{view.number};
    if (finished_) {
      close_view();
    } else if (view.status == Status::aborted) {
      open_view();
    } else if (!view.ok()) {
      finish(std::move(view));
    }
  }

  void on_page(Result page) {
    if (finished_ || page.status == Status::aborted) return;
    if (page.ok() && page.flag) {
      next_.after = page.key;
      ready_.push_back(std::move(page));
    } else {
      finish(std::move(page));
    }
  }

  void finish(Result last) {
    finished_ = true;
    if (!last.ok()) failure_ = last;
    ready_.push_back(std::move(last));
    close_view();
  }

  void close_view() {
    if (next_.view) session_.execute(CloseView{std::exchange(next_.view, {})}, nullptr);
  }

  void progress() {
    std::optional<Result> page;
    if (taker_ && !ready_.empty()) {
      page = std::move(ready_.front());
      ready_.pop_front();
    } else if (taker_ && finished_) {
      page = failure_;
    }
    if (!finished_ && !busy_ && ready_.size() < kPagesAhead) ask(next_, &State::on_page);
    if (page) std::exchange(taker_, nullptr)(std::move(*page));
  }

  AsyncSession& session_;
  Page next_;
  std::deque<Result> ready_;
  Result failure_;  // Or, if there was none, the empty last page.
  Callback taker_;
  bool busy_ = false;
  bool finished_ = false;
};

AsyncWalk::AsyncWalk(AsyncSession& session, Page pages)
    : state_(std::make_shared<State>(session, std::move(pages))) {
  state_->start();
}

AsyncWalk::~AsyncWalk() { state_->stop(); }

void AsyncWalk::next(Callback done) {
  const std::shared_ptr<State> state = state_;  // The callback may destroy this walk.
  state->take(std::move(done));
}

}  // namespace larch
