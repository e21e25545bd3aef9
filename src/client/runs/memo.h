#pragma once

#include <array>
#include <optional>
#include <string>
#include <vector>

#include "tree/operations.h"

namespace larch::client {

// Some answers that a try has had. Its commit checks each once, so a repeat needs neither a search nor a
// note. An answer is dropped when the try writes anywhere in its global.
class Memo {
 public:
  // Its text lasts until the memo next changes.
  struct Answer {
    std::string_view key;  // That an Order or a Query found.
    std::optional<std::string_view> value;
    uint8_t number = 0;  // Of a Data.
  };

  std::optional<Answer> find(const Read& read) const;
  void add(const Read& read, const Result& answer);
  void on_write(const Key& key);
  void clear();

 private:
  struct Entry {
    uint32_t start = 0;  // In `text_`: the question's key, the answer's, and its value.
    uint16_t question_size = 0;
    uint16_t key_size = 0;
    uint16_t value_size = 0;
    bool has_value = false;
    uint8_t number = 0;
    uint8_t kind = 0;
    uint8_t global = 0;
  };

  std::vector<Entry> entries_;
  std::string text_;
  // These number the entries from 1.
  std::array<uint16_t, 2048> by_hash_{};
  std::array<uint16_t, 256> last_void_{};  // By a hash of the global's name.
};

}  // namespace larch::client
