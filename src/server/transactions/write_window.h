#pragma once

#include <array>
#include <cstdint>
#include <deque>
#include <optional>
#include <string>
#include <vector>

#include "wire/commands.h"
#include "wire/flat_spans.h"

namespace larch::server {

// The latest writes, against which transactions' reads are checked.
//
// Each write is chained to the one before it in each subtree that holds it, down to a fixed depth, and to the
// last one of its very key. So a check passes only the writes near its reads. A chain that nobody has added
// to says so for ever, however much has been forgotten.
class WriteWindow {
 public:
  struct Writer {
    SessionId session;
    RequestNumber number;
    bool operator==(const Writer&) const = default;
  };
  struct Finding {
    Refusal refusal;
    bool is_sure = false;  // Else a write may have been forgotten, or may have spared what was read.
    InputNumber input;     // If it is.
  };

  explicit WriteWindow(size_t most_writes);

  // Inputs' numbers must not fall.
  void add(InputNumber input, Writer writer, const Span& span, bool may_remove, bool is_sure = true);
  void take_back(InputNumber input);  // It has turned out to write nothing.
  // Writes up to `checked` are passed over. So are the reader's own: if an earlier copy of its request has
  // applied then this one is a repeat, and if not then that wrote nothing.
  std::optional<Finding> check(const FlatReads& reads, Writer reader, InputNumber checked);

 private:
  static constexpr size_t kDepths = 4;  // A global, and three subscripts.
  // One for each depth; then one for single keys, and one for wider writes, by the deepest of those subtrees.
  static constexpr size_t kNodeTable = kDepths;
  static constexpr size_t kRangeTable = kDepths + 1;
  static constexpr size_t kLinks = kDepths + 1;  // A write is in only one of the last two.
  static constexpr size_t kEveryWrite = kLinks;  // In place of a link.

  using Serial = uint64_t;  // Counts writes, from 1.
  struct Write {
    InputNumber input;
    Writer writer;
    std::array<uint32_t, kLinks> back{};  // How many writes ago the one before was, or zero.
    uint32_t offset = 0;
    uint16_t begin_size = 0;
    uint16_t end_size = 0;
    bool may_remove = false;
    bool is_sure = false;
  };
  struct Chunk {
    std::vector<Write> writes;
    std::string bounds;
  };
  struct Chain {
    Serial last = 0;
    size_t link = 0;
    InputNumber since;
  };
  // The last write of a chain.
  struct Head {
    Serial serial = 0;
    InputNumber input;
  };
  struct Root;
  struct Level;
  using Slots = std::array<size_t, kLinks>;

  size_t slot(size_t table, const Root& root) const;
  void begin_chunk();
  void link();
  const Chunk& chunk_of(Serial serial) const { return chunks_[(serial - first_) / chunk_writes_]; }
  const Write& at(Serial serial) const { return chunk_of(serial).writes[(serial - first_) % chunk_writes_]; }
  bool may_follow(Serial serial, InputNumber input) const;
  void add_chains(const FlatSpans& spans, InputNumber checked, std::vector<Chain>& chains) const;

  size_t most_writes_;
  size_t chunk_writes_;
  size_t slots_;
  std::vector<Head> last_;  // In each slot of each table.
  std::deque<Chunk> chunks_;
  std::vector<Slots> unlinked_;  // Of the last writes, which are all in the last chunk.
  size_t bytes_ = 0;
  Serial first_ = 1;
  Serial next_ = 1;
  InputNumber last_input_;
  std::deque<InputNumber> forgotten_;  // The last input of each of the chunks before.
};

}  // namespace larch::server
