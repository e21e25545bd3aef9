#include "client/runs/new_records.h"

#include <algorithm>
#include <charconv>
#include <utility>

#include "tree/subscript.h"

namespace larch::client {
namespace {

// A shorter number could be anywhere by chance, so it counts only beside the node that gave it.
constexpr size_t kDigitsOfRareNumber = 3;
constexpr size_t kMostNumbers = 32;
constexpr uint64_t kMostUnstored = 64;
constexpr size_t kMostPlaces = 1024;
constexpr int kDistrustAfterMistake = 4;

std::string number_before(std::string_view encoded) {
  const std::string text = subscript::decode(encoded);
  uint64_t number = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), number);
  return error == std::errc() && end == text.data() + text.size() && number > 0 ? std::to_string(number - 1)
                                                                                : "";
}

bool has_number(std::string_view text, std::string_view number) {
  for (size_t at = text.find(number); at != std::string_view::npos; at = text.find(number, at + 1)) {
    const size_t end = at + number.size();
    if ((at == 0 || !is_digit(text[at - 1])) && (end == text.size() || !is_digit(text[end]))) return true;
  }
  return false;
}

// A counter is a sibling of its records, or else the root of their global.
std::string file_of(const Key& counter) {
  return counter.depth() == 0 ? counter.bytes : counter.parent().bytes;
}

}  // namespace

void NewRecords::remember(std::string_view key, std::string_view text, const Provenance& provenance) {
  if (text.size() > kLongestForecastValue) return;
  const size_t half = provenance.copy ? 1 : 0;
  Source& source = sources_.at((2 * remembered_.at(half)++ + half) % sources_.size());
  source.key = key;
  source.text = text;
  source.is_stored = provenance.as_of || provenance.is_guess;
  source.place_in_run = ++reads_in_run_;
}

// An earlier try may have found an older value. A forecast from that would doom the turns behind it.
std::optional<std::string_view> NewRecords::stored_in(const Key& key) const {
  const Source* latest = nullptr;
  for (const Source& source : sources_) {
    if (!source.is_stored || source.key != key.bytes) continue;
    if (latest == nullptr || source.place_in_run > latest->place_in_run) latest = &source;
  }
  return latest != nullptr ? std::optional<std::string_view>(latest->text) : std::nullopt;
}

void NewRecords::on_answer(const Read& read, const Result& answer) {
  if (const auto* get = std::get_if<Get>(&read); get != nullptr && answer.value) {
    remember(get->key.bytes, *answer.value, answer.provenance);
  } else if (const auto* order = std::get_if<Order>(&read); order != nullptr && order->reverse) {
    if (!answer.key.empty()) on_taken(answer.key);
  } else if (const auto* data = std::get_if<Data>(&read); data != nullptr && answer.number == 0) {
    if (last_absent_ != data->key) reads_before_absent_ = reads_in_run_;
    last_absent_ = data->key;
  }
}

void NewRecords::on_run_begun() {
  for (Source& source : sources_) source.place_in_run = 0;
  reads_in_run_ = reads_before_absent_ = 0;
  to_probe_ = its_header_ = {};
  added_.clear();
}

// This also finds those that the cache knew to be empty.
void NewRecords::on_set(const Key& key) {
  if (last_absent_.empty() || !last_absent_.contains(key)) return;
  const Key root = std::exchange(last_absent_, {});
  const size_t start = root.parent_bytes().size();
  const std::string before = number_before(root.bytes.substr(start, root.bytes.size() - start - 1));
  if (start == 0 || before.empty()) return;
  if (added_.size() < kMaxForecasts) added_.push_back(root);
  const auto is_later_header = [&](const Source& source) {
    return source.place_in_run > reads_before_absent_ && root.parent_bytes() == file_of({source.key});
  };
  const auto came_first = [&](const Source& source) {
    return source.place_in_run > 0 && source.place_in_run <= reads_before_absent_ &&
           has_number(source.text, before);
  };
  const auto* header = std::ranges::find_if(sources_, is_later_header);
  if (to_probe_.empty() && header != sources_.end() && std::ranges::none_of(sources_, came_first)) {
    to_probe_ = root;
    its_header_ = {header->key};
  }
  on_empty({root, true});
}

void NewRecords::on_lost(const Key& culprit, std::span<const Forecast> forecasts) {
  for (const Key& root : std::exchange(added_, {})) {
    const auto is_its_header = [&](const Forecast& each) { return file_of(each.key) == root.parent_bytes(); };
    if (root.contains(culprit) && its_header_.empty() && std::ranges::none_of(forecasts, is_its_header))
      to_probe_ = root;
  }
}

Key NewRecords::last_named_by(std::string_view header, Key last_stored) {
  uint64_t last = 0;
  const std::string text = last_stored.last_subscript();
  std::from_chars(text.data(), text.data() + text.size(), last);
  for (uint64_t ahead = kMostUnstored; ahead > 0; --ahead) {
    const std::string number = std::to_string(last + ahead);
    if (has_number(header, number)) return last_stored.parent().child(number);
  }
  return last_stored;
}

void NewRecords::on_taken(const Key& root) { remember(root.bytes, root.last_subscript(), {}); }

void NewRecords::on_sum(const Key& counter, std::string_view sum) {
  NewNumber number{.file = file_of(counter)};
  subscript::encode(sum, number.subscript);
  add_number(std::move(number));
}

std::optional<NewRecords::Candidate> NewRecords::candidate_in(std::string_view key) const {
  std::string_view rest = key;
  for (subscript::take(rest); !rest.empty();) {
    const std::string_view parent = key.substr(0, key.size() - rest.size());
    const std::string_view encoded = subscript::take(rest);
    const std::string before = number_before(encoded);
    if (before.empty()) continue;
    const std::string_view subtree = key.substr(0, key.size() - rest.size());
    const auto is_inside = [&](const Source& source) {
      return source.is_stored && source.key.starts_with(subtree);
    };
    if (std::ranges::any_of(sources_, is_inside)) continue;
    bool is_new = false;
    bool is_near = false;
    const auto note = [&](std::string_view file) {
      if (parent != file && before.size() < kDigitsOfRareNumber) return;
      is_new = true;
      is_near |= parent.starts_with(file);
    };
    for (const NewNumber& number : numbers_) {
      if (number.subscript == encoded) note(number.file);
    }
    for (const Source& source : sources_) {
      if (!has_number(source.text, before)) continue;
      note(file_of({source.key}));
    }
    if (!is_new) continue;
    Key root{std::string(subtree)};
    const bool is_likely = distrust_of(root, is_near) == 0;
    return Candidate{std::move(root), is_likely, is_near};
  }
  return std::nullopt;
}

int NewRecords::distrust_of(const Key& root, bool is_near) const {
  const auto found = distrust_.find({std::string(root.name()), root.depth()});
  if (found != distrust_.end()) return found->second;
  return is_near ? 0 : 1;
}

void NewRecords::set_distrust(const Key& root, int count) {
  if (distrust_.size() == kMostPlaces) distrust_.clear();
  distrust_[{std::string(root.name()), root.depth()}] = count;
}

void NewRecords::on_empty(const Candidate& candidate) {
  const Key& root = candidate.root;
  if (!candidate.is_likely) set_distrust(root, distrust_of(root, candidate.is_near) - 1);
  std::string file = root.parent().bytes;
  std::string encoded = root.bytes.substr(file.size(), root.bytes.size() - file.size() - 1);
  add_number({std::move(encoded), std::move(file)});
}

void NewRecords::add_number(NewNumber number) {
  std::erase_if(numbers_, [&](const NewNumber& each) {
    return each.subscript == number.subscript && each.file == number.file;
  });
  if (numbers_.size() == kMostNumbers) numbers_.erase(numbers_.begin());
  numbers_.push_back(std::move(number));
}

void NewRecords::on_mistake(const Key& root) { set_distrust(root, kDistrustAfterMistake); }

bool NewRecords::has_new_number(std::string_view key) const {
  std::string_view rest = key;
  for (subscript::take(rest); !rest.empty();) {
    const std::string_view parent = key.substr(0, key.size() - rest.size());
    const std::string_view encoded = subscript::take(rest);
    for (const NewNumber& number : numbers_) {
      if (number.subscript == encoded &&
          (parent.starts_with(number.file) || subscript::decode(encoded).size() >= kDigitsOfRareNumber))
        return true;
    }
  }
  return false;
}

void NewRecords::forget_numbers() {
  numbers_.clear();
  forget_values();
}

void NewRecords::forget_values() {
  for (Source& source : sources_) {
    source.text.clear();
    source.is_stored = false;
  }
}

}  // namespace larch::client
