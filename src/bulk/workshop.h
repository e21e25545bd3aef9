#pragma once

#include "bulk/inputs.h"
#include "bulk/series.h"
#include "state/merges/key_extents.h"

namespace larch::bulk {

// In each pass, groups of neighbouring series become one, until only one is left.
struct Merging {
  std::vector<Series> merged;   // In this pass. They are older than those that wait.
  std::vector<Series> waiting;  // The oldest first.
  // So many of those are being merged. Their keys before `reached` are in `output`, and those tables may be
  // gone.
  size_t group = 0;
  std::string reached;
  Series output;
  LARCH_FIELDS(merged, waiting, group, reached, output)
};

// All that a load has achieved.
struct Stock {
  struct File {
    std::string version;
    std::optional<extract::Parser::Place> reached;
    bool is_read = false;
    std::vector<Series> series;  // The oldest first.
    LARCH_FIELDS(version, reached, is_read, series)
  };

  std::vector<File> files;
  std::optional<Merging> merging;  // It takes the files' series once all are read.
  state::ExtremeKeys extremes;
  LARCH_FIELDS(files, merging, extremes)
};

// The folder in which a load keeps its tables, and the record from which it can resume. For one thread.
class Workshop {
 public:
  // Keeps what an earlier load made of the same inputs, up to the first that has changed.
  Workshop(storage::Path folder, std::span<const Input> inputs, const Options& options);

  const SeriesWriter::Shape& shape() const { return shape_; }
  storage::Path path_of(const Table& table) const { return shape_.folder / table.name; }
  Stock& stock() { return stock_; }

  // The stock no longer needs the table. It is deleted once the record agrees.
  void retire(const Table& table) { retired_.push_back(table.name); }
  void save();
  void save_if_due();
  // After a failure, when no table is being written. It makes room first, and never throws.
  void save_if_possible();

 private:
  storage::Path record() const { return shape_.folder / "stock-2"; }
  void resume(std::span<const Input> inputs);
  std::vector<const Table*> needed_tables() const;
  void sweep() const;

  SeriesWriter::Shape shape_;
  const Duration between_saves_;
  Stock stock_;
  std::vector<std::string> retired_;
  Instant next_save_;
};

}  // namespace larch::bulk
