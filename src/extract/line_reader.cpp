#include "extract/line_reader.h"

#include <fmt/core.h>
#include <poll.h>
#include <unistd.h>

#include <system_error>
#include <utility>

#include "tree/status.h"

namespace larch::extract {

Source source_of(int descriptor) {
  return [descriptor](std::span<char> buffer) {
    ssize_t size = 0;
    // Any process that shares a pipe can make it non-blocking.
    for (pollfd input{descriptor, POLLIN};
         (size = read(descriptor, buffer.data(), buffer.size())) < 0 && errno == EAGAIN;)
      poll(&input, 1, -1);
    if (size < 0) throw std::system_error(errno, std::generic_category(), "can't read");
    return static_cast<size_t>(size);
  };
}

std::optional<std::string_view> LineReader::next() {
  constexpr size_t kChunkBytes = 64 << 10;
  size_t end = buffer_.find('\n', start_);
  while (end == std::string::npos && !ended_ && buffer_.size() - start_ <= kMaxLineBytes) {
    buffer_.erase(0, std::exchange(start_, 0));
    const size_t searched = buffer_.size();
    buffer_.resize(searched + kChunkBytes);
    buffer_.resize(searched + source_(std::span(buffer_).subspan(searched)));
    ended_ = buffer_.size() == searched;
    end = buffer_.find('\n', searched);
  }
  if (start_ == buffer_.size()) return {};
  const std::string_view line = std::string_view(buffer_).substr(start_, end - start_);
  if (line.size() > kMaxLineBytes) {
    throw Error(Status::limit, fmt::format("the line is longer than {} bytes", kMaxLineBytes));
  }
  unended_ = end == std::string::npos;
  start_ = std::min(start_ + line.size() + 1, buffer_.size());
  return line;
}

}  // namespace larch::extract
