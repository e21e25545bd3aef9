#include "rows.h"

namespace larch_fdw {
namespace {

constexpr size_t kRootsAhead = 32;
// Most pairs from two long lists name nothing, so beyond this a cursor skips along the later list.
constexpr size_t kMostCombinations = 1024;

bool is_single(const larch::Span& span) {
  return span.begin.back() == '\0' && span == larch::Span::subtree({span.begin});
}

}  // namespace

// Text begins with the last byte, and numbers with lower ones.
larch::Span all_numbers() { return {std::string(larch::subscript::kEmpty), "\xff"}; }
larch::Span all_subscripts() { return {all_numbers().begin, std::string(larch::kMaxKeyBytes, '\xff')}; }

larch::Span only(std::string_view subscript) { return larch::Span::subtree(larch::Key().append(subscript)); }

Choice common_to(const Choice& one, const Choice& other) {
  Choice common;
  for (auto left = one.begin(), right = other.begin(); left != one.end() && right != other.end();) {
    if (left->overlaps(*right))
      common.push_back({std::max(left->begin, right->begin), std::min(left->end, right->end)});
    ++(left->end < right->end ? left : right);
  }
  return common;
}

Rows::Rows(Instant& instant, std::string_view global, std::vector<Choice> levels,
           const std::vector<Source>& sources, Traffic& traffic)
    : instant_(instant),
      global_(larch::Key::of(global)),
      levels_(std::move(levels)),
      sources_(sources),
      traffic_(traffic),
      has_more_roots_(std::ranges::none_of(levels_, &Choice::empty)),
      subscripts_(levels_.size()),
      values_(sources.size()) {
  FDW_CHECK(std::ranges::is_sorted(sources));
  size_t roots = 1;
  for (const Choice& choice : levels_) {
    if (!std::ranges::all_of(choice, is_single)) break;
    if (roots > 1 && choice.size() > 1 && roots * choice.size() > kMostCombinations) break;
    roots *= choice.size();
    next_root_.push_back(0);
  }
}

void Rows::open_cursors() {
  const size_t depth = next_root_.size();
  while (has_more_roots_ && cursors_.size() < kRootsAhead) {
    larch::Key root = global_;
    for (size_t level = 0; level < depth; ++level) root.bytes += levels_[level][next_root_[level]].begin;
    has_more_roots_ = false;
    for (size_t level = depth; level-- > 0 && !has_more_roots_;) {
      next_root_[level] = (next_root_[level] + 1) % levels_[level].size();
      has_more_roots_ = next_root_[level] != 0;
    }
    if (root.bytes.size() >= larch::kMaxKeyBytes) continue;  // No node has so long a key.
    larch::Span bounds = larch::Span::subtree(root);
    if (depth < levels_.size()) {
      const Choice& choice = levels_[depth];
      bounds.end = root.bytes + choice.back().end;
      if (choice.front().begin != larch::subscript::kEmpty) bounds.begin += choice.front().begin;
    }
    cursors_.emplace_back(instant_, std::move(root), std::move(bounds), !sources_.empty(), traffic_);
  }
}

const larch::NodeView* Rows::seek_past(std::string_view key) {
  target_ = key;
  target_.back() = '\1';
  return cursors_.front().seek(target_);
}

// Whether the node is in a row. If not, it moves on to where one may be.
bool Rows::finds_row() {
  const std::string_view key = node_->key;
  size_t parent = global_.bytes.size();
  for (const Choice& choice : levels_) {
    const std::string_view rest = key.substr(parent);
    const auto span =
        std::ranges::partition_point(choice, [&](const larch::Span& each) { return each.end <= rest; });
    if (rest.empty()) {
      node_ = cursors_.front().next();
    } else if (span == choice.end()) {
      node_ = seek_past(key.substr(0, parent));
    } else if (rest < span->begin) {
      node_ = cursors_.front().seek(target_.assign(key, 0, parent).append(span->begin));
    } else {
      parent += rest.find('\0') + 1;
      continue;
    }
    return false;
  }
  FDW_CHECK(key > key_.bytes && (key_.empty() || !key.starts_with(key_.bytes)));
  key_.bytes.assign(key, 0, parent);
  std::string_view rest = std::string_view(key_.bytes).substr(global_.bytes.size());
  for (std::string_view& subscript : subscripts_) subscript = larch::subscript::take(rest);
  return true;
}

void Rows::gather_lines(std::string& text) {
  static const larch::Span zero = only("0");
  const std::string lines = target_;
  node_ = cursors_.front().seek(target_.append(zero.end));
  for (bool is_first = true; node_ != nullptr && node_->key.starts_with(lines);
       node_ = cursors_.front().next()) {
    std::string_view rest = node_->key.substr(lines.size());
    if (larch::subscript::take(rest).starts_with('\xff') || rest != zero.begin) continue;
    if (!std::exchange(is_first, false)) text += '\n';
    text += node_->value;
  }
}

void Rows::gather() {
  for (size_t index = 0; index < sources_.size(); ++index) {
    values_[index].clear();
    if (node_ == nullptr || !node_->key.starts_with(key_.bytes)) continue;
    const Source& source = sources_[index];
    if (source.is_lines || node_->key.substr(key_.bytes.size()) != source.below) {
      node_ = cursors_.front().seek(target_.assign(key_.bytes).append(source.below));
      if (node_ != nullptr && source.is_lines) gather_lines(values_[index]);
      if (node_ == nullptr || source.is_lines || node_->key != target_) continue;
    }
    values_[index] = node_->value;
  }
}

bool Rows::next() {
  if (node_ != nullptr) node_ = seek_past(key_.bytes);
  for (;;) {
    while (node_ != nullptr) {
      if (!finds_row()) continue;
      gather();
      return true;
    }
    if (std::exchange(has_begun_, true) && !cursors_.empty()) cursors_.pop_front();
    open_cursors();
    if (cursors_.empty()) return false;
    node_ = cursors_.front().first();
  }
}

}  // namespace larch_fdw
