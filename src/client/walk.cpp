#include "client/walk.h"

#include <deque>
#include <utility>

#include "client/transaction/block.h"
#include "tree/transaction/reach.h"

namespace larch {

class AsyncWalk::Source {
 public:
  virtual ~Source() = default;
  virtual void take(Callback done) = 0;
  virtual bool leave_unseen(size_t /*count*/) { return true; }
  virtual void stop() = 0;
};

class AsyncWalk::FromView final : public Source, public std::enable_shared_from_this<FromView> {
 public:
  FromView(AsyncSession& session, Page pages) : session_(session), next_(std::move(pages)) {
    next_.view = {};
  }

  void start() { session_.read(next_, resume(&FromView::on_live_page)); }

  void take(Callback done) override {
    taker_ = std::move(done);
    if (busy_ && ready_.empty()) session_.begin_wait();
    progress();
  }

  void stop() override {
    taker_ = nullptr;
    finish({});
  }

 private:
  static constexpr size_t kPagesAhead = 4;

  Callback resume(void (FromView::*step)(Result)) {
    busy_ = true;
    return [self = shared_from_this(), step](Result result) {
      self->busy_ = false;
      ((*self).*step)(std::move(result));
      self->progress();
    };
  }

  void on_live_page(Result page) {
    if (finished_) return;
    if (page.ok() && page.flag) {
      session_.follow_up(Command(OpenView{}), Place::kept, resume(&FromView::on_view));
    } else {
      finish(std::move(page));
    }
  }

  void on_view(Result view) {
    if (view.ok()) next_.view = ViewId{view.number};
    if (finished_) {
      close_view();
    } else if (!view.ok()) {
      finish(std::move(view));
    }
  }

  void on_page(Result page) {
    // Nobody was waiting, so nobody's time has run out.
    is_stalled_ = page.status == Status::unavailable && !taker_;
    if (finished_ || is_stalled_) return;
    if (page.ok() && page.flag) {
      renew_view();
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

  void renew_view() {
    const Instant now = BootClock::now();
    if (now - renewed_ < RenewView::kEvery) return;
    renewed_ = now;
    session_.follow_up(Command(RenewView{next_.view}), Place::last, nullptr);
  }

  void close_view() {
    if (next_.view)
      session_.follow_up(Command(CloseView{std::exchange(next_.view, {})}), Place::last, nullptr);
  }

  void progress() {
    std::optional<Result> page;
    if (taker_ && !ready_.empty()) {
      page = std::move(ready_.front());
      ready_.pop_front();
    } else if (taker_ && finished_) {
      page = failure_;
    }
    if (!finished_ && !busy_ && ready_.size() < kPagesAhead && (!is_stalled_ || (taker_ && !page)))
      session_.follow_up(Read(next_), Place::last, resume(&FromView::on_page));
    if (page) std::exchange(taker_, nullptr)(std::move(*page));
  }

  AsyncSession& session_;
  Page next_;
  std::deque<Result> ready_;
  Result failure_;  // Or, if there was none, the empty last page.
  Callback taker_;
  Instant renewed_ = BootClock::now();
  bool busy_ = false;
  bool is_stalled_ = false;
  bool finished_ = false;
};

// The commit depends on every page, so they start small and none is read ahead: a loop may stop early.
class AsyncWalk::FromBlock final : public Source, public std::enable_shared_from_this<FromBlock> {
 public:
  FromBlock(std::shared_ptr<Block> block, Page pages)
      : block_(std::move(block)), walk_(block_->open_walk()), longest_(pages.limit), next_(std::move(pages)) {
    next_.view = {};
    next_.limit = std::min(longest_, kFirstPage);
  }

  void take(Callback done) override {
    try {
      leave_unseen(0);
    } catch (const Error& conflict) {
      return done(Result::failure(conflict.status(), conflict.what()));
    }
    keys_.clear();
    if (end_) return done(*end_);
    block_->read_page(walk_, next_, [self = shared_from_this(), done = std::move(done)](Result page) {
      if (self->stopped_) return;
      self->advance(page);
      done(std::move(page));
    });
  }

  bool leave_unseen(size_t count) override {
    if (count >= unseen_ || count > keys_.size()) return true;
    std::optional<Span> seen;
    if (count > 0) seen = seen_by(asked_, {.key = keys_[keys_.size() - count]}).keys;
    if (!block_->cut_page(walk_, std::move(seen))) return false;
    unseen_ = count;
    return true;
  }

  void stop() override {
    stopped_ = true;
    block_->close_walk(walk_);
  }

 private:
  static constexpr uint32_t kFirstPage = 16;

  void advance(const Result& page) {
    if (!page.ok() || !page.flag) end_ = page.ok() ? Result{} : page;
    for (const NodeView& node : page.nodes) keys_.push_back({std::string(node.key)});
    unseen_ = keys_.size() + 1;
    asked_ = next_;
    next_.after = page.key;
    next_.limit = std::min(longest_, next_.limit * 4);
  }

  const std::shared_ptr<Block> block_;
  const Block::WalkId walk_;
  const uint32_t longest_;
  Page next_;
  // Of the last page.
  Page asked_;
  std::vector<Key> keys_;
  size_t unseen_ = 0;

  std::optional<Result> end_;  // The failure, or an empty last page.
  bool stopped_ = false;
};

AsyncWalk::AsyncWalk(AsyncSession& session, Page pages) {
  const auto source = std::make_shared<FromView>(session, std::move(pages));
  source->start();
  source_ = source;
}

AsyncWalk::AsyncWalk(std::shared_ptr<Block> block, Page pages)
    : source_(std::make_shared<FromBlock>(std::move(block), std::move(pages))) {}

AsyncWalk::~AsyncWalk() { source_->stop(); }

bool AsyncWalk::leave_unseen(size_t count) { return source_->leave_unseen(count); }

void AsyncWalk::next(Callback done) {
  const std::shared_ptr<Source> source = source_;  // The callback may destroy this walk.
  source->take(std::move(done));
}

}  // namespace larch
