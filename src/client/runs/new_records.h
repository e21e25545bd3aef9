#pragma once

#include <array>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "tree/operations.h"

namespace larch::client {

// Tells a record that a program is about to add from an old one that merely isn't cached. A new record's
// number is one more than a number that the program has just read, as from its file's header.
class NewRecords {
 public:
  struct Candidate {
    Key root;                // The key as far as that number.
    bool is_likely = false;  // That nothing is there.
    bool is_near = false;    // The number came from the same file.
  };

  void on_answer(const Read& read, const Result& answer);           // For every read, so it only copies.
  std::optional<std::string_view> stored_in(const Key& key) const;  // If one of the last reads found that.
  void on_run_begun();
  void on_set(const Key& key);
  void on_lost(const Key& culprit, std::span<const Forecast> forecasts);
  // The first record added whose number was read before the run, or from no header. Each try will probe on
  // from there.
  const Key& first_to_probe() const { return to_probe_; }
  const Key& its_header() const { return its_header_; }
  // A header that was foreseen names records that have yet to be written.
  static Key last_named_by(std::string_view header, Key last_stored);
  void on_sum(const Key& counter, std::string_view sum);
  std::optional<Candidate> candidate_in(std::string_view key) const;
  void on_empty(const Candidate& candidate);  // As assumed, or as found.
  void on_taken(const Key& root);             // The program may go on to the next number.
  void on_mistake(const Key& root);
  bool has_new_number(std::string_view key) const;  // One whose record on_empty() has seen.
  void forget_values();
  void forget_numbers();  // And those values.

 private:
  struct Source {
    std::string key;
    std::string text;
    bool is_stored = false;
    size_t place_in_run = 0;  // Zero, if it came before.
  };
  struct NewNumber {
    std::string subscript;  // Encoded.
    std::string file;
  };

  void remember(std::string_view key, std::string_view text, const Provenance& provenance);
  void add_number(NewNumber number);
  void set_distrust(const Key& root, int count);
  int distrust_of(const Key& root, bool is_near) const;

  // Half are for cached answers, since a dictionary's would soon push a header out.
  std::array<Source, 16> sources_;
  std::array<size_t, 2> remembered_{};
  std::vector<NewNumber> numbers_;
  Key last_absent_;
  std::vector<Key> added_;  // The first few records of this try.
  size_t reads_in_run_ = 0;
  size_t reads_before_absent_ = 0;
  Key to_probe_;
  Key its_header_;
  std::map<std::pair<std::string, size_t>, int> distrust_;  // By global and depth.
};

}  // namespace larch::client
