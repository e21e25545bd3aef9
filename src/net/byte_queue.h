#pragma once

#include <string>
#include <string_view>

namespace larch::net {

// Bytes appended at one end and taken from the other, each moved at most once on average.
class ByteQueue {
 public:
  std::string& tail() { return bytes_; }
  std::string_view view() const { return std::string_view(bytes_).substr(taken_); }
  size_t size() const { return bytes_.size() - taken_; }
  bool empty() const { return size() == 0; }

  void take(size_t count) {
    taken_ += count;
    if (taken_ < size()) return;
    bytes_.erase(0, taken_);
    taken_ = 0;
    if (bytes_.empty() && bytes_.capacity() > kIdleCapacity) bytes_.shrink_to_fit();
  }

  // Shows `parse` what is here followed by `more`, and keeps what it leaves. Usually that copies nothing.
  template <class Parse>
  void parse_with(std::string_view more, const Parse& parse) {
    if (empty()) {
      parse(more);
      bytes_ += more;
      return;
    }
    bytes_ += more;
    std::string_view rest = view();
    parse(rest);
    take(size() - rest.size());
  }

 private:
  static constexpr size_t kIdleCapacity = 256 << 10;

  std::string bytes_;
  size_t taken_ = 0;
};

}  // namespace larch::net
