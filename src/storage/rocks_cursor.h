#pragma once

#include <memory>

#include "storage/engine.h"
#include "tree/reader.h"

namespace larch::storage {

// Moves a view's iterator within a span. RocksDB gives up after a short run of deleted keys, and the seeker
// then carries on from there, or from the far side of a known gap.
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

  bool met_deleted_run() const { return met_deleted_run_; }

 private:
  bool finish_forward();
  bool finish_backward();
  std::optional<std::string> where_it_gave_up();
  bool start_forward(std::string_view position);
  bool start_backward(std::string_view position);

  Engine& engine_;
  rocksdb::Iterator& iterator_;
  const Gaps& gaps_;
  const Span span_;
  const Purpose purpose_;
  std::string origin_;  // What the move looks for is at or after this; or, going backward, before it.
  bool met_deleted_run_ = false;
  bool survey_asked_ = false;
};

// A cursor on the database as it is now.
std::unique_ptr<Cursor> live_cursor(Engine& engine, Span span);

// The database as it is now, held by iterators. A lasting snapshot would keep killed keys in later
// compactions' output, where every seek across them would crawl.
std::shared_ptr<Reader> pinned_reader(std::shared_ptr<Engine> engine);

}  // namespace larch::storage
