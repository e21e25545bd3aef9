#include "tree/map_reader.h"

#include <algorithm>

namespace larch {
namespace {

class MapCursor : public Cursor {
 public:
  MapCursor(const MapReader::Map& map, Span span) : map_(map), span_(std::move(span)) {}

  bool seek(std::string_view position) override {
    at_ = map_.lower_bound(std::max<std::string_view>(position, span_.begin));
    return inside();
  }
  bool seek_before(std::string_view position) override {
    at_ = map_.lower_bound(std::min<std::string_view>(position, span_.end));
    return previous();
  }
  bool next() override {
    ++at_;
    return inside();
  }
  bool previous() override {
    at_ = at_ == map_.begin() ? map_.end() : std::prev(at_);
    return inside();
  }
  std::string_view key() const override { return at_->first; }
  std::string_view value() const override { return at_->second; }

 private:
  bool inside() const { return at_ != map_.end() && span_.contains(at_->first); }

  const MapReader::Map& map_;
  Span span_;
  MapReader::Map::const_iterator at_;
};

}  // namespace

std::optional<std::string> MapReader::get(std::string_view key) {
  const auto found = map_.find(key);
  return found == map_.end() ? std::nullopt : std::optional(found->second);
}

std::unique_ptr<Cursor> MapReader::cursor(Span span) {
  return std::make_unique<MapCursor>(map_, std::move(span));
}

}  // namespace larch
