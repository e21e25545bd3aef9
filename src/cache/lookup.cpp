#include "cache/lookup.h"

#include <array>

#include "tree/reader.h"

namespace larch::cache {
namespace {

// Where the ranges run out it finds nothing and notes the miss, which makes the answer void.
class RangeReader final : public Reader {
 public:
  RangeReader(RangeFinder find, Span* touched) : find_(find), touched_(touched) {}

  std::optional<std::string> get(std::string_view key) override {
    const Range* range = enter({key});
    if (range == nullptr) return std::nullopt;
    touch(key);
    return std::optional<std::string>(range->get(key));
  }
  std::unique_ptr<Cursor> cursor(Span span) override;

  const Range* enter(Position position) {
    const Range* range = miss_ ? nullptr : find_(position);
    if (range == nullptr && !miss_) miss_ = {std::string(position.key), position.reverse};
    return range;
  }

  void touch(std::string_view key) {
    if (touched_ == nullptr) return;
    const bool first = touched_->empty();
    if (first || key < touched_->begin) touched_->begin = key;
    if (first || key >= touched_->end) touched_->end.assign(key).push_back('\0');
  }

  std::optional<Miss>& miss() { return miss_; }

 private:
  RangeFinder find_;
  Span* touched_;
  std::optional<Miss> miss_;
};

class RangeCursor final : public Cursor {
 public:
  RangeCursor(RangeReader& reader, Span span) : reader_(reader), span_(std::move(span)) {}
  ~RangeCursor() override {
    if (range_ != nullptr) reader_.touch(key_);
  }
  RangeCursor(const RangeCursor&) = delete;
  RangeCursor& operator=(const RangeCursor&) = delete;

  bool seek(std::string_view position) override {
    position = std::max<std::string_view>(position, span_.begin);
    leave_for(position);
    for (; position < span_.end; position = range_->span().end) {
      range_ = reader_.enter({position});
      if (range_ == nullptr) return false;
      index_ = range_->lower_bound(position);
      if (index_ < range_->size()) return land_going_forward();
    }
    return run_off(span_.end);
  }

  bool seek_before(std::string_view position) override {
    position = std::min<std::string_view>(position, span_.end);
    leave_for(position);
    for (; position > span_.begin; position = range_->span().begin) {
      range_ = reader_.enter({position, true});
      if (range_ == nullptr) return false;
      index_ = range_->lower_bound(position);
      if (index_-- > 0) return land_going_back();
    }
    return run_off(span_.begin);
  }

  bool next() override { return ++index_ < range_->size() ? land_going_forward() : seek(range_->span().end); }
  bool previous() override { return index_-- > 0 ? land_going_back() : seek_before(range_->span().begin); }
  std::string_view key() const override { return key_; }
  std::string_view value() const override { return range_->value(index_); }

 private:
  bool land_going_forward() {
    key_ = range_->key(index_);
    return key_ < span_.end || run_off(span_.end);
  }
  bool land_going_back() {
    key_ = range_->key(index_);
    return key_ >= span_.begin || run_off(span_.begin);
  }
  // Only the ends of each run of steps are noted, since the keys between lie within them.
  void leave_for(std::string_view position) {
    if (range_ != nullptr) reader_.touch(key_);
    reader_.touch(position);
  }
  bool run_off(std::string_view edge) {
    range_ = nullptr;
    reader_.touch(edge);
    return false;
  }

  RangeReader& reader_;
  const Span span_;
  const Range* range_ = nullptr;
  size_t index_ = 0;
  std::string_view key_;
};

std::unique_ptr<Cursor> RangeReader::cursor(Span span) {
  return std::make_unique<RangeCursor>(*this, std::move(span));
}

constexpr size_t kNearbyNodes = 16;  // A power of two.

// The position of the first node at or after the key.
size_t seek_near(const Range& range, size_t near, std::string_view key) {
  if (near < range.size()) {
    const int order = range.key(near).compare(key);
    if (order == 0 || (order > 0 && (near == 0 || range.key(near - 1) < key))) return near;
    if (order < 0 && (near + 1 == range.size() || range.key(near + 1) >= key)) return near + 1;
    // Another field of the record, or the next record.
    if (const size_t far = near + kNearbyNodes; order < 0 && far < range.size() && range.key(far) >= key) {
      for (size_t step = kNearbyNodes / 2; step > 0; step /= 2)
        near += range.key(near + step) < key ? step : 0;
      return near + 1;
    }
  }
  return range.lower_bound(key);
}

}  // namespace

std::string_view nearby_start(const Read& read) {
  if (const auto* get = std::get_if<Get>(&read)) return get->key.bytes;
  if (const auto* data = std::get_if<Data>(&read)) return data->key.bytes;
  if (const auto* order = std::get_if<Order>(&read); order != nullptr && !order->reverse)
    return order->key.bytes;
  if (const auto* query = std::get_if<Query>(&read); query != nullptr && !query->reverse)
    return query->key.bytes;
  return {};
}

bool look_up_nearby(const Range& range, const Read& read, size_t& place, Result& result) {
  const std::string_view key = nearby_start(read);
  if (!key.ends_with('\0') || key.size() >= kMaxKeyBytes) return false;
  const auto key_at = [&](size_t at) { return at < range.size() ? range.key(at) : std::string_view(); };
  place = seek_near(range, place, key);
  std::string_view found = key_at(place);
  // A stored node's key, or an ancestor's, needs no check.
  const bool exists = found.starts_with(key);
  if (!exists && !is_cacheable(read)) return false;
  const bool has_value = exists && found.size() == key.size();
  if (std::holds_alternative<Get>(read)) {
    if (has_value) result.value.emplace(range.value(place));
    return true;
  }
  if (const auto* order = std::get_if<Order>(&read)) {
    if (exists) {
      std::array<char, kMaxKeyBytes> end;  // NOLINT(cppcoreguidelines-pro-type-member-init)
      end[key.copy(end.data(), key.size()) - 1] = '\1';
      found = key_at(place = seek_near(range, place, {end.data(), key.size()}));
    }
    const std::string_view parent = order->key.parent_bytes();
    if (found.empty() || parent.empty()) return false;
    if (found.starts_with(parent)) result.key.bytes = found.substr(0, found.find('\0', parent.size()) + 1);
    return true;
  }
  if (has_value) found = key_at(++place);
  if (found.empty()) return false;  // The next node is in another range.
  if (std::holds_alternative<Data>(read)) {
    result.number = (has_value ? 1U : 0U) + (found.starts_with(key) ? 10U : 0U);
  } else if (found.starts_with(key.substr(0, key.find('\0') + 1))) {
    result.key.bytes = found;
    result.value.emplace(range.value(place));
  }
  return true;
}

std::variant<Result, Miss> look_up(RangeFinder find, const Read& read, Span* touched) {
  RangeReader reader(find, touched);
  std::variant<Result, Miss> outcome = evaluate(reader, read);
  if (std::optional<Miss>& miss = reader.miss()) outcome = std::move(*miss);
  return outcome;
}

bool is_cacheable(const Read& read) {
  if (!is_plain(read)) return false;
  if (const auto* page = std::get_if<Page>(&read); page != nullptr && page->view) return false;
  try {
    check(read);
    return true;
  } catch (const Error&) {
    return false;
  }
}

}  // namespace larch::cache
