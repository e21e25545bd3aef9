#include "storage/hot_copy.h"

namespace larch::storage {
namespace {

constexpr size_t kSpareShare = 4;  // A buffer has this fraction more room than its nodes need.

}  // namespace

std::shared_ptr<HotCopy> HotCopy::read(Reader& store, std::string_view root, size_t most_bytes,
                                       uint32_t stamp) {
  auto copy = std::make_shared<HotCopy>();
  copy->stamp_ = stamp;
  copy->root_ = root;
  const std::unique_ptr<Cursor> cursor = store.cursor(Span::subtree(Key{copy->root_}));
  for (bool found = cursor->seek(root); found; found = cursor->next()) {
    if (copy->buffer_.size() + cursor->value().size() > most_bytes) return nullptr;
    copy->starts_.emplace_back();
    copy->append({cursor->key(), true, cursor->value()}, copy->starts_.size() - 1);
  }
  copy->repack(0);
  return copy;
}

std::shared_ptr<HotCopy> HotCopy::clone() const {
  auto copy = std::make_shared<HotCopy>();
  copy->stamp_ = stamp_;
  copy->root_ = root_;
  copy->buffer_.reserve(buffer_.capacity());
  copy->buffer_.append(buffer_);
  copy->starts_ = starts_;
  return copy;
}

size_t HotCopy::bytes() const {
  return sizeof *this + root_.capacity() + buffer_.capacity() + starts_.capacity() * sizeof(uint32_t);
}

void HotCopy::clear(const Span& span) {
  const auto at = [this](std::string_view key) {
    return starts_.begin() + static_cast<ptrdiff_t>(nodes().lower_bound(key));
  };
  starts_.erase(at(span.begin), at(span.end));
}

void HotCopy::put(std::string_view key, const std::optional<std::string>& value) {
  const size_t position = nodes().lower_bound(key);
  const auto start = starts_.begin() + static_cast<ptrdiff_t>(position);
  const bool exists = position < starts_.size() && nodes().key(position) == key;
  if (!value) {
    if (exists) starts_.erase(start);
    return;
  }
  const NodeView node{key, true, *value};
  if (const size_t size = codec::size_of(node); buffer_.size() + size > buffer_.capacity()) repack(size);
  if (!exists) starts_.emplace(start);
  append(node, position);
}

void HotCopy::append(const NodeView& node, size_t position) {
  starts_[position] = static_cast<uint32_t>(buffer_.size());
  codec::Encoder(buffer_).put(node);
}

// Leaves out the nodes that were replaced or removed.
void HotCopy::repack(size_t more_bytes) {
  size_t size = more_bytes;
  for (size_t position = 0; position < starts_.size(); ++position) size += nodes().encoded(position).size();
  std::string packed;
  packed.reserve(size + size / kSpareShare);
  for (size_t position = 0; position < starts_.size(); ++position) {
    const std::string_view node = nodes().encoded(position);
    starts_[position] = static_cast<uint32_t>(packed.size());
    packed.append(node);
  }
  buffer_.swap(packed);
}

}  // namespace larch::storage
