#pragma once

#include <absl/functional/function_ref.h>

#include <array>
#include <cstdint>
#include <deque>
#include <optional>
#include <string>
#include <vector>

#include "wire/flat_spans.h"
#include "wire/write_set.h"

namespace larch::server {

// The latest writes, in which a leader looks for those that overlap what was read.
//
// Each write is chained to the one before it in each subtree that holds it, down to a fixed depth, and to the
// last one of its very key. So a search passes only the writes near its spans. A chain that nobody has added
// to says so for ever, however much has been forgotten.
class WriteWindow {
 public:
  static constexpr InputNumber kEnd{UINT64_MAX};

  struct Writer {
    SessionId session;
    RequestNumber number;
    bool operator==(const Writer&) const = default;
  };
  // What a write does to its span, once it is settled.
  enum class Effect : uint8_t {
    sure,
    unsure,     // It may have spared any part.
    elsewhere,  // The caller keeps a finer account.
    none,
  };
  struct Seen {
    InputNumber input;
    Writer writer;
    std::string_view begin;
    std::string_view end;
  };
  struct Finding {
    Refusal refusal;
    bool is_sure = false;  // Else a write may have been forgotten, or may have spared what was read.
    InputNumber input;
  };
  struct Findings {
    std::optional<Finding> settled;  // Beside a sure pending one, there may be one that was not found.
    std::optional<Finding> pending;
    bool is_told_elsewhere = false;  // Of some settled write that overlaps.
  };

  explicit WriteWindow(size_t most_writes);

  // Inputs' numbers must not fall.
  void add(InputNumber input, Writer writer, const Span& span, const WriteSet::Mark& mark,
           Effect effect = Effect::sure);
  void add(InputNumber input, Writer writer, const Span& span, bool may_remove,
           Effect effect = Effect::sure) {
    add(input, writer, span, {Lineage::of(span), may_remove}, effect);
  }
  void take_back(InputNumber input);  // It has turned out to write nothing.
  // Later writes are pending, and are never forgotten. Until this is called, all are settled.
  void settle_through(InputNumber input) { settled_ = input; }

  // Writes up to `checked` are passed over. So are the reader's own: if an earlier copy of its request has
  // applied then this one is a repeat, and if not then that wrote nothing.
  Findings check(const FlatReads& reads, Writer reader, InputNumber checked);
  // Visits each write after `needless` that overlaps the span, perhaps twice. `visit` may raise `needless`.
  // False if it has missed some, which are forgotten or lay beyond its steps.
  bool search(const Span& span, const InputNumber& needless, size_t& steps_left,
              absl::FunctionRef<void(const Seen&)> visit);

 private:
  static constexpr size_t kDepths = Lineage::kDepths;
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
    Effect effect = Effect::none;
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
  struct Level;
  using Slots = std::array<size_t, kLinks>;

  size_t slot(size_t table, uint32_t hash) const { return table * slots_ + (hash & (slots_ - 1)); }
  void begin_chunk();
  void link();
  const Chunk& chunk_of(Serial serial) const { return chunks_[(serial - first_) >> chunk_bits_]; }
  const Write& at(Serial serial) const {
    return chunk_of(serial).writes[(serial - first_) & (chunk_writes_ - 1)];
  }
  bool may_follow(Serial serial, InputNumber input) const;
  template <class Visit>
  bool follow(Serial last, size_t link, const InputNumber& since, size_t& steps_left,
              const Visit& visit) const;
  void add_chains(const FlatSpans& spans, InputNumber checked, std::vector<Chain>& chains) const;

  size_t most_writes_;
  size_t chunk_writes_;  // A power of two.
  int chunk_bits_;
  size_t slots_;
  std::vector<Head> last_;  // In each slot of each table.
  std::deque<Chunk> chunks_;
  std::vector<Slots> unlinked_;  // Of the last writes, which are all in the last chunk.
  size_t bytes_ = 0;
  Serial first_ = 1;
  Serial next_ = 1;
  InputNumber last_input_;
  InputNumber settled_ = kEnd;
  std::deque<InputNumber> forgotten_;  // The last input of each of the chunks before.
};

}  // namespace larch::server
