#include "client/session/marker_search.h"

#include "base/overloaded.h"
#include "tree/markers.h"

namespace larch::client {
namespace {

std::string_view subject_of(const Read& read) {
  return std::visit(Overloaded{[](const Order& order) { return order.key.parent_bytes(); },
                               [](const Page& page) { return std::string_view(page.root.bytes); },
                               [](const Claim&) { return std::string_view(); },
                               [](const Guess&) { return std::string_view(); },
                               [](const auto& other) { return std::string_view(other.key.bytes); }},
                    read);
}

// Whether the answer might be another if that root's nodes were stored.
bool is_in_doubt(const Read& read, const Result& answer, std::string_view root) {
  const bool is_below = subject_of(read) != root;
  if (std::holds_alternative<Get>(read)) return is_below && !answer.value;
  if (std::holds_alternative<Data>(read)) return is_below && answer.number == 0;
  if (!std::holds_alternative<Page>(read))
    return !answer.key.bytes.starts_with(root) || markers::root_marked_by(answer.key.bytes) == root;
  if (is_below) return answer.nodes.empty();
  bool has_marker = false;
  for (const NodeView& node : answer.nodes) has_marker |= markers::root_marked_by(node.key) == root;
  return has_marker;
}

std::vector<std::string_view> roots_in_doubt(const Read& read, const Result& answer) {
  // Only in 0.8.0's default scratch globals, or every id of eight digits would pay for good.
  using namespace std::string_view_literals;
  const std::string_view subject = subject_of(read);
  if (!subject.starts_with("TMP\0"sv) && !subject.starts_with("UTILITY\0"sv)) return {};
  std::vector<std::string_view> roots = markers::roots_of(subject);
  if (roots.empty() || !answer.ok() || !markers::root_marked_by(subject).empty()) return {};
  std::erase_if(roots, [&](std::string_view root) { return !is_in_doubt(read, answer, root); });
  return roots;
}

}  // namespace

bool MarkerSearch::is_needed(const Read& read, const Result& answer) {
  return !roots_in_doubt(read, answer).empty();
}

bool MarkerSearch::follow(Read& read, std::optional<Result>& answer) {
  if (!answer) return false;
  if (is_over_) return answer->ok() && *answer != first_answer_.front();
  if (questions_.empty()) {
    for (const std::string_view root : roots_in_doubt(read, *answer))
      questions_.emplace_back(Get{markers::marker_of(root)});
    if (questions_.empty()) return false;
    first_answer_.push_back(*answer);
    questions_.insert(questions_.begin(), std::move(read));
  } else if (answer->ok() && answer->value) {
    const Error error = markers::out_of_reach(markers::root_marked_by(subject_of(read)));
    answer = Result::failure(error.status(), error.what());
    return false;
  } else if (!answer->ok() && answer->status != Status::denied) {  // Rights may begin below the root.
    return false;
  }
  read = std::move(questions_.back());
  questions_.pop_back();
  is_over_ = questions_.empty();
  answer.reset();
  return false;
}

}  // namespace larch::client
