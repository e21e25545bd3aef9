#pragma once

#include <memory>

#include "storage/rocks/engine.h"
#include "tree/reader.h"

namespace larch::storage {

// Moves a view's iterator within a span. RocksDB gives up after a short run of deleted keys, and the seeker
// then carries on from there, or from the far side of a known gap or trail.
class Seeker final : public Cursor {
 public:
  enum class Purpose { read, survey };

  Seeker(Engine& engine, const View& view, Span span, Purpose purpose = Purpose::read);

  bool seek(std::string_view position) override;
  bool seek_before(std::string_view position) override;
  bool next() override;
  bool previous() override;
  std::string_view key() const override { return iterator_.key().ToStringView(); }
  std::string_view value() const override { return iterator_.value().ToStringView(); }

  // Takes another span, and moves to its first key. That needs no seek if the last move stopped there.
  bool enter(Span span);
  // After a move forward, the length of the value that it stopped at, even if that lies beyond the span.
  size_t bytes_in_front() const { return at_first_from_origin_ ? value().size() : 0; }
  uint64_t deleted_runs_met() const { return deleted_runs_met_; }  // A long one may count many times.
  // From now on, moves find nothing once they have stepped over about this many deleted keys in all.
  void limit_skips(uint64_t most) { skips_left_ = most; }
  uint64_t skips_left() const { return skips_left_; }

 private:
  bool finish_forward();
  bool finish_backward();
  std::optional<std::string> where_it_gave_up();
  bool jump_forward();
  bool jump_backward();
  bool jump_to(Trails::Stretch&& run);
  bool is_untrodden_behind() const { return untrodden_.begin < origin_ && origin_ <= untrodden_.end; }
  bool start_forward(std::string_view position);
  bool start_backward(std::string_view position);

  Engine& engine_;
  rocksdb::Iterator& iterator_;
  const Gaps& gaps_;
  Span span_;
  const Purpose purpose_;
  const uint64_t trails_edition_;
  Span untrodden_;      // No trail lies here. To ask takes a lock that all threads share.
  std::string origin_;  // What the move looks for is at or after this; or, going backward, before it.
  bool at_first_from_origin_ = false;
  uint64_t deleted_runs_met_ = 0;
  bool survey_asked_ = false;
  uint64_t skips_left_ = UINT64_MAX;
};

// A cursor on the database as it is now.
class LiveCursor final : public Cursor {
 public:
  LiveCursor(Engine& engine, Span span, uint64_t most_skips = 0);  // By default, the engine's.

  bool seek(std::string_view position) override { return seeker_.seek(position); }
  bool seek_before(std::string_view position) override { return seeker_.seek_before(position); }
  bool next() override { return seeker_.next(); }
  bool previous() override { return seeker_.previous(); }
  std::string_view key() const override { return seeker_.key(); }
  std::string_view value() const override { return seeker_.value(); }

  // Its spans must lie within the one that this was made with.
  Seeker& seeker() { return seeker_; }

 private:
  rocksdb::ReadOptions bounded(uint64_t most_skips) const;

  const Span span_;
  const rocksdb::Slice begin_;
  const rocksdb::Slice end_;
  const View view_;
  Seeker seeker_;
};

// A cursor on the database as it is now, which adds the runs of deleted keys that it crosses to the trails.
std::unique_ptr<Cursor> scouting_cursor(Engine& engine, Span span);

// For a Surveyor. None once the engine is closing.
std::optional<Span> gap_around(Engine& engine, const std::string& position);

// The database as it is now, held by iterators. A lasting snapshot would keep killed keys in later
// compactions' output, where every seek across them would crawl.
std::shared_ptr<Reader> pinned_reader(std::shared_ptr<Engine> engine, state::Grip grip);

}  // namespace larch::storage
