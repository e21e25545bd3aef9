#include "storage/rocks/rocks_cursor.h"

#include <algorithm>
#include <mutex>
#include <utility>

#include "base/check.h"
#include "storage/files/give_way.h"
#include "storage/files/scan_pace.h"

namespace larch::storage {
namespace {

using Ground = Trails::Ground;

bool is_worth_a_jump(const Trails::Stretch& stretch, bool ends_search) {
  return stretch.ground == Ground::deleted || (stretch.ground == Ground::bare && ends_search);
}

Span within_all_keys(Span span) {
  static const Span kAll = all_keys();
  if (span.begin < kAll.begin) span.begin = kAll.begin;
  if (span.end < span.begin) span.end = span.begin;
  return span;
}

class PinnedReader final : public Reader,
                           private Pins::Pin,
                           public std::enable_shared_from_this<PinnedReader> {
 public:
  PinnedReader(std::shared_ptr<Engine> engine, state::Grip grip)
      : engine_(std::move(engine)),
        grip_(grip),
        lanes_(grip == state::Grip::whole_scan ? state::kLanesOfScan : kLanes) {
    std::vector<View> views = engine_->views_of_one_instant(lanes_.size());
    for (size_t lane = 0; lane < lanes_.size(); ++lane) lanes_.at(lane).view = std::move(views[lane]);
    engine_->pins().add(*this, grip);
  }
  PinnedReader(const PinnedReader&) = delete;
  PinnedReader& operator=(const PinnedReader&) = delete;
  ~PinnedReader() override { engine_->pins().remove(*this); }

  std::optional<std::string> get(std::string_view key) override {
    const auto node = cursor(Span::node({std::string(key)}));
    return node->seek(key) ? std::optional<std::string>(node->value()) : std::nullopt;
  }
  std::unique_ptr<Cursor> cursor(Span span) override {
    Lane& lane = lanes_.at(cursors_made_++ % lanes_.size());
    const std::unique_lock lock = lane.hold();
    return std::make_unique<SharingCursor>(shared_from_this(), lane, within_all_keys(std::move(span)));
  }

 private:
  // A walk over a merge in progress has a cursor on each side of it. Sharing one iterator, they would seek at
  // every step.
  static constexpr size_t kLanes = 3;
  static constexpr uint64_t kBytesPerPause = 64 << 10;

  bool has_been_read() const override { return cursors_made_ > 0; }
  void revoke() override {
    for (Lane& lane : lanes_) {
      const std::lock_guard lock(lane.mutex);
      lane.view.iterator.reset();
    }
  }

  struct Lane {
    std::unique_lock<std::mutex> hold() {
      std::unique_lock lock(mutex);
      if (!view.iterator)
        throw Error(Status::view_lost, "open views held too much memory or disk, and this was the oldest");
      return lock;
    }

    View view;
    std::mutex mutex;  // Guards the iterator and `moves`.
    uint64_t moves = 0;
  };

  // Cursors may have to take turns with an iterator, so each keeps a copy of its node.
  class SharingCursor final : public Cursor {
   public:
    SharingCursor(std::shared_ptr<PinnedReader> pin, Lane& lane, Span span)
        : pin_(std::move(pin)), lane_(lane), seeker_(*pin_->engine_, lane.view, std::move(span)) {}
    SharingCursor(const SharingCursor&) = delete;
    SharingCursor& operator=(const SharingCursor&) = delete;
    // An iterator keeps a block of every level, outside the cache, unless it stands past the last key.
    ~SharingCursor() override {
      const std::lock_guard lock(lane_.mutex);
      if (!lane_.view.iterator || last_move_ == 0 || last_move_ != lane_.moves) return;
      ++lane_.moves;
      lane_.view.iterator->Seek(all_keys().end);
    }

    bool seek(std::string_view position) override {
      return move([&](bool /*in_place*/) { return seeker_.seek(position); });
    }
    bool seek_before(std::string_view position) override {
      return move([&](bool /*in_place*/) { return seeker_.seek_before(position); });
    }
    bool next() override {
      return move([&](bool in_place) { return in_place ? seeker_.next() : seeker_.seek(key_ + '\0'); });
    }
    bool previous() override {
      return move([&](bool in_place) { return in_place ? seeker_.previous() : seeker_.seek_before(key_); });
    }
    std::string_view key() const override { return key_; }
    std::string_view value() const override { return value_; }

   private:
    void keep_pace() {
      unpaced_bytes_ += (key_.size() + value_.size()) / 2;  // About what it took on the disk.
      if (unpaced_bytes_ >= kBytesPerPause) ScanPace::wait_after(std::exchange(unpaced_bytes_, 0));
    }

    template <class Step>
    bool move(const Step& step) {
      give_way_.after_step();
      if (pin_->grip_ == state::Grip::whole_scan) keep_pace();
      const std::unique_lock lock = lane_.hold();
      const bool in_place = last_move_ == lane_.moves;
      last_move_ = ++lane_.moves;
      if (!step(in_place)) return false;
      key_ = seeker_.key();
      value_ = seeker_.value();
      return true;
    }

    const std::shared_ptr<PinnedReader> pin_;
    Lane& lane_;
    Seeker seeker_;
    GiveWay give_way_;
    uint64_t unpaced_bytes_ = 0;
    uint64_t last_move_ = 0;
    std::string key_;
    std::string value_;
  };

  const std::shared_ptr<Engine> engine_;
  const state::Grip grip_;
  std::vector<Lane> lanes_;
  std::atomic<size_t> cursors_made_ = 0;
};

class ScoutingCursor final : public Cursor {
 public:
  // It gives up early, so as to notice short runs too.
  ScoutingCursor(Engine& engine, Span span)
      : span_(within_all_keys(std::move(span))),
        watch_(engine.trails(), span_),
        cursor_(engine, span_, kSkipsToPassOneKey) {}

  bool seek(std::string_view position) override {
    from_ = std::max<std::string_view>(position, span_.begin);
    return went_forward(cursor_.seek(from_));
  }
  bool seek_before(std::string_view position) override {
    from_ = std::min<std::string_view>(position, span_.end);
    return went_backward(cursor_.seek_before(from_));
  }
  bool next() override {
    from_.assign(key()).push_back('\0');
    return went_forward(cursor_.next());
  }
  bool previous() override {
    from_ = key();
    return went_backward(cursor_.previous());
  }
  std::string_view key() const override { return cursor_.key(); }
  std::string_view value() const override { return cursor_.value(); }

 private:
  bool crossed_a_run() {
    const uint64_t met = cursor_.seeker().deleted_runs_met();
    return std::exchange(runs_met_, met) != met;
  }
  // To learn that a span has ended, a cursor unpacks what lies beyond it, which may be a long value.
  bool went_forward(bool found) {
    const Ground ground = crossed_a_run() ? Ground::deleted : Ground::bare;
    if (ground == Ground::deleted || !found)
      watch_.found_empty({from_, found ? std::string(key()) : span_.end}, ground);
    return found;
  }
  bool went_backward(bool found) {
    if (crossed_a_run())
      watch_.found_empty({found ? std::string(key()) + '\0' : span_.begin, from_}, Ground::deleted);
    return found;
  }

  const Span span_;
  Trails::Watch watch_;  // From before the cursor's view.
  LiveCursor cursor_;
  std::string from_;
  uint64_t runs_met_ = 0;
};

}  // namespace

Seeker::Seeker(Engine& engine, const View& view, Span span, Purpose purpose)
    : engine_(engine),
      iterator_(*view.iterator),
      gaps_(*view.gaps),
      span_(std::move(span)),
      purpose_(purpose),
      trails_edition_(view.trails_edition) {}

bool Seeker::seek(std::string_view position) {
  return start_forward(std::max<std::string_view>(position, span_.begin)) && finish_forward();
}

bool Seeker::seek_before(std::string_view position) {
  return start_backward(std::min<std::string_view>(position, span_.end)) && finish_backward();
}

bool Seeker::enter(Span span) {
  span_ = within_all_keys(std::move(span));
  if (at_first_from_origin_ && origin_ <= span_.begin && span_.begin <= key()) return key() < span_.end;
  return seek(span_.begin);
}

bool Seeker::next() {
  origin_.assign(key()).push_back('\0');
  if (trails_edition_ != 0 && !untrodden_.contains(origin_) && jump_forward())
    return start_forward(origin_) && finish_forward();
  iterator_.Next();
  return finish_forward();
}

bool Seeker::previous() {
  origin_.assign(key());
  if (trails_edition_ != 0 && !is_untrodden_behind() && jump_backward())
    return start_backward(origin_) && finish_backward();
  iterator_.Prev();
  return finish_backward();
}

// Each moves the origin across the run of deleted keys in front of it, if one is known.
bool Seeker::jump_forward() {
  if (const Span* gap = gaps_.at(origin_)) return jump_to({Ground::deleted, gap->end});
  if (trails_edition_ == 0 || untrodden_.contains(origin_) || origin_ >= span_.end) return false;
  Trails::Stretch stretch = engine_.trails().ahead_of(origin_, trails_edition_);
  if (is_worth_a_jump(stretch, stretch.edge >= span_.end)) return jump_to(std::move(stretch));
  untrodden_ = {origin_, std::move(stretch.edge)};
  return false;
}

bool Seeker::jump_backward() {
  if (const Span* gap = gaps_.before(origin_)) return jump_to({Ground::deleted, gap->begin});
  if (trails_edition_ == 0 || is_untrodden_behind() || origin_ <= span_.begin) return false;
  Trails::Stretch stretch = engine_.trails().behind(origin_, trails_edition_);
  if (is_worth_a_jump(stretch, stretch.edge <= span_.begin)) return jump_to(std::move(stretch));
  untrodden_ = {std::move(stretch.edge), origin_};
  return false;
}

bool Seeker::jump_to(Trails::Stretch&& run) {
  LARCH_CHECK(run.edge != origin_);
  origin_ = std::move(run.edge);
  if (run.ground == Ground::deleted) ++deleted_runs_met_;
  return true;
}

bool Seeker::start_forward(std::string_view position) {
  at_first_from_origin_ = false;
  origin_.assign(position);
  while (jump_forward()) continue;
  if (origin_ >= span_.end) return false;
  iterator_.Seek(origin_);
  return true;
}

bool Seeker::start_backward(std::string_view position) {
  at_first_from_origin_ = false;
  origin_.assign(position);
  while (jump_backward()) continue;
  if (origin_ <= span_.begin) return false;
  // A gap begins just after a live key. Asking for that key itself steps over no deleted one.
  const bool follows_a_key = origin_.back() == '\0';
  iterator_.SeekForPrev({origin_.data(), origin_.size() - (follows_a_key ? 1 : 0)});
  if (iterator_.Valid() && key() == origin_) iterator_.Prev();
  return true;
}

bool Seeker::finish_forward() {
  at_first_from_origin_ = false;
  while (!iterator_.Valid()) {
    const std::optional<std::string> reached = where_it_gave_up();
    if (!reached || !start_forward(std::max(*reached, origin_))) return false;
  }
  LARCH_CHECK(key() >= origin_);
  at_first_from_origin_ = true;
  return key() < span_.end;
}

bool Seeker::finish_backward() {
  at_first_from_origin_ = false;
  while (!iterator_.Valid()) {
    const std::optional<std::string> reached = where_it_gave_up();
    if (!reached || !start_backward(std::min(*reached + '\0', origin_))) return false;
  }
  return key() >= span_.begin;
}

// The key that it reached may itself be live. Empty if the iterator came to its end instead.
std::optional<std::string> Seeker::where_it_gave_up() {
  const rocksdb::Status status = iterator_.status();
  if (!status.IsIncomplete()) {
    engine_.check(status);
    return std::nullopt;
  }
  if (purpose_ == Purpose::survey && engine_.closing()) return std::nullopt;
  std::string reached;
  engine_.check(iterator_.GetProperty("rocksdb.iterator.internal-key", &reached));
  ++deleted_runs_met_;
  if (purpose_ == Purpose::read && !survey_asked_ && gaps_.at(reached) == nullptr) {
    survey_asked_ = true;
    engine_.survey_later(reached);
  }
  skips_left_ -= std::min(skips_left_, engine_.most_skips());
  return skips_left_ > 0 ? std::optional(std::move(reached)) : std::nullopt;
}

LiveCursor::LiveCursor(Engine& engine, Span span, uint64_t most_skips)
    : span_(within_all_keys(std::move(span))),
      begin_(span_.begin),
      end_(span_.end),
      view_(engine.view(bounded(most_skips))),
      seeker_(engine, view_, span_) {}

rocksdb::ReadOptions LiveCursor::bounded(uint64_t most_skips) const {
  rocksdb::ReadOptions options;
  options.max_skippable_internal_keys = most_skips;
  options.iterate_lower_bound = &begin_;
  options.iterate_upper_bound = &end_;
  return options;
}

std::unique_ptr<Cursor> scouting_cursor(Engine& engine, Span span) {
  return std::make_unique<ScoutingCursor>(engine, std::move(span));
}

std::optional<Span> gap_around(Engine& engine, const std::string& position) {
  const View now = engine.view({});
  Seeker seeker(engine, now, all_keys(), Seeker::Purpose::survey);
  Span empty = all_keys();
  if (seeker.seek(position)) empty.end = seeker.key();
  if (seeker.seek_before(position)) empty.begin = std::string(seeker.key()) + '\0';
  return seeker.deleted_runs_met() > 0 && !engine.closing() ? std::optional(empty) : std::nullopt;
}

std::shared_ptr<Reader> pinned_reader(std::shared_ptr<Engine> engine, state::Grip grip) {
  return std::make_shared<PinnedReader>(std::move(engine), grip);
}

}  // namespace larch::storage
