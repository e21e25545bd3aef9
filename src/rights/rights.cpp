#include "rights/rights.h"

#include <fmt/format.h>
#include <xxhash.h>

#include <algorithm>
#include <utility>

#include "base/overloaded.h"
#include "base/parts.h"
#include "tree/job_locks.h"
#include "tree/move_position.h"
#include "tree/transaction/guesses.h"
#include "tree/zwr.h"

namespace larch {
namespace {

using Cause = Refusal::Cause;

std::vector<Key> roots_in(Scanner& scanner) {
  std::vector<Key> roots;
  do {
    const Key root = scanner.lock_name();
    root.name().starts_with(kLocalLockMark) ? check_lock_name(root) : check_node(root.bytes);
    roots.push_back(root == Key::of(local_lock_name("all")) ? Key{} : root);
  } while (scanner.skip(','));
  return roots;
}

void add(std::vector<Key>& roots, std::vector<Key> more) {
  more.insert(more.end(), roots.begin(), roots.end());
  std::ranges::sort(more);
  roots.clear();
  for (Key& root : more) {
    if (roots.empty() || !roots.back().contains(root)) roots.push_back(std::move(root));
  }
}

std::vector<Key> shared_by(const std::vector<Key>& some, const std::vector<Key>& others) {
  std::vector<Key> shared;
  for (const Key& one : some) {
    for (const Key& other : others) {
      if (one.contains(other) || other.contains(one)) shared.push_back(std::max(one, other));
    }
  }
  return shared;
}

std::string text_for(std::vector<Key> readable, const std::vector<Key>& writable) {
  std::erase_if(readable, [&](const Key& root) { return std::ranges::binary_search(writable, root); });
  std::vector<std::string> clauses;
  const auto add_clause = [&](std::string clause, const std::vector<Key>& roots) {
    for (char separator = ' '; const Key& root : roots) {
      clause += std::exchange(separator, ',');
      root.empty() ? void(clause += "all") : append_reference(root.bytes, clause, Dialect::utf8_extract);
    }
    if (!roots.empty()) clauses.push_back(std::move(clause));
  };
  add_clause("read", readable);
  add_clause("write", writable);
  return clauses.empty() ? "nothing" : fmt::to_string(fmt::join(clauses, "; "));
}

// It keeps only the global's name, which is all that its message has.
Refusal refused(Cause cause, const Key& key) {
  return {cause, {std::string(key.name().substr(0, kMaxNameLength + 1))}};
}

// A proof that is malformed reads nothing, since its commit fails as `invalid`.
std::vector<Read> reads_in(const Proof& proof) try {
  return ReadList::unpack(proof.list(), kMaxProofReads);
} catch (const Error&) {
  return {};
}

}  // namespace

RightsPtr Rights::parse(std::string_view text) {
  if (text.empty()) return nullptr;
  if (text.size() > kLongestText)
    throw Error(Status::limit, fmt::format("a certificate's rights take at most {} bytes", kLongestText));
  const auto rights = std::make_shared<Rights>();
  rights->text_ = text;
  if (text == "watch" || text == "backup") {
    rights->duty_ = text == "watch" ? Duty::watch : Duty::backup;
    return rights;
  }
  Scanner scanner(text);
  do {
    scanner.skip(' ');
    const std::string_view verb = scanner.word();
    if (verb != "read" && verb != "write") scanner.fail("expected read or write");
    scanner.expect(' ');
    const std::vector<Key> roots = roots_in(scanner);
    add(rights->readable_, roots);
    if (verb == "write") add(rights->writable_, roots);
  } while (scanner.skip(';'));
  scanner.expect_end();
  return rights;
}

RightsPtr Rights::of(std::string_view text) try { return parse(text); } catch (const Error&) {
  const auto nothing = std::make_shared<Rights>();
  nothing->text_ = "nothing";
  return nothing;
}

std::string Rights::common_to(std::string_view one, std::string_view other) {
  const RightsPtr first = of(one);
  const RightsPtr second = of(other);
  if (!first || !second) return text_of(first ? first : second);
  if (first->duty_ != Duty::none && second->duty_ != Duty::none)
    return (first->duty_ < second->duty_ ? first : second)->text_;
  return text_for(shared_by(first->readable_, second->readable_),
                  shared_by(first->writable_, second->writable_));
}

std::string Rights::printable() const {
  const bool is_ascii = std::ranges::all_of(text_, [](unsigned char byte) { return byte < 128; });
  return is_ascii ? text_ : text_for(readable_, writable_);
}

std::string without_subscripts(std::string_view text) {
  std::string bare;
  int depth = 0;
  bool is_quoted = false;
  for (const char letter : text) {
    if (depth == 0) bare += letter == '(' ? "(...)" : std::string(1, letter);
    if (depth > 0 && letter == '"') is_quoted = !is_quoted;
    if (!is_quoted && letter == '(') ++depth;
    if (!is_quoted && letter == ')' && depth > 0) --depth;
  }
  return bare;
}

RightsMark mark_of(const RightsPtr& rights) {
  if (!rights) return kNoLimit;
  return std::max(XXH32(rights->text().data(), rights->text().size(), 0), kSeveralRights + 1);
}

const Key* Rights::root_of(const Roots& roots, std::string_view key) {
  const auto later = std::ranges::partition_point(roots, [&](const Key& root) { return root.bytes <= key; });
  return later != roots.begin() && key.starts_with(std::prev(later)->bytes) ? &*std::prev(later) : nullptr;
}

std::vector<Span> Rights::parts_within(const Roots& roots, const Span& span) {
  std::vector<Span> parts;
  const auto is_before = [&](const Key& root) { return Span::subtree(root).end <= span.begin; };
  // The whole tree has the names of local locks too.
  if (!roots.empty() && roots.front().empty()) return {span};
  for (auto root = std::ranges::partition_point(roots, is_before); root != roots.end(); ++root) {
    const Span subtree = Span::subtree(*root);
    Span part{std::max(span.begin, subtree.begin), std::min(span.end, subtree.end)};
    if (part.empty()) break;
    parts.push_back(std::move(part));
  }
  return parts;
}

std::vector<Span> Rights::unwritable_parts(const std::vector<Span>& spans) const {
  std::vector<Span> parts;
  for (Span rest : spans) {
    for (Span& writable : writable_parts(rest)) {
      if (rest.begin < writable.begin) parts.push_back({rest.begin, std::move(writable.begin)});
      rest.begin = std::move(writable.end);
    }
    if (!rest.empty()) parts.push_back(std::move(rest));
  }
  return parts;
}

bool Rights::may_lock(const Key& name) const { return may_write(name) || is_job_lock(name); }

std::optional<Refusal> Rights::refusal_of(const Read& read) const {
  using Found = std::optional<Refusal>;
  const auto needs = [this](const Key& root, const Key& named) {
    return may_read(root) ? Found() : refused(Cause::may_not_read, named);
  };
  const Overloaded plain{[&](const Order& order) { return needs(order.key.parent(), order.key); },
                         [&](const auto& other) { return needs(other.key, other.key); }};
  return std::visit(
      Overloaded{[&](const Page& page) { return needs(page.root, page.root); },
                 [](const Claim& /*each question is judged by itself*/) { return Found(); },
                 [&](const Get& get) { return get.key == kPositionNode ? Found() : plain(get); },
                 [&](const Guess& guess) { return std::visit(plain, guess.read); },
                 [&](const auto& other) { return plain(other); }},
      read);
}

std::optional<Refusal> Rights::refusal_of(const Command& command, std::span<const Key> kept) const {
  static_assert(std::variant_size_v<Command> == 19, "a new command needs no rights unless this looks at it");
  std::optional<Refusal> first;
  const auto require = [&](bool holds, Cause cause, const Key& key) {
    if (!holds && !first) first = refused(cause, key);
  };
  const auto require_read = [&](const Read& read) {
    if (!first) first = refusal_of(read);
  };
  for_each_part<Update>(command, [&](const Update& update) {
    require(may_write(key_of(update)), Cause::may_not_write, key_of(update));
  });
  for_each_part<Merge>(command, [&](const Merge& merge) {
    require(may_write(merge.destination), Cause::may_not_write, merge.destination);
    require(may_read(merge.source), Cause::may_not_read, merge.source);
  });
  if (const auto* order = std::get_if<SignalJob>(&command))
    require(may_write(job_lock(order->job)), Cause::may_not_write, job_lock(order->job));
  if (std::holds_alternative<ListJobs>(command)) require_read(Data{job_lock(kFirstJob).parent()});
  size_t job_locks = 0;
  for_each_part<Lock>(command, [&](const Lock& lock) {
    for (const Key& name : lock.names)
      require(may_write(name) || std::ranges::binary_search(kept, name) ||
                  (is_job_lock(name) && ++job_locks <= kMostJobLocks),
              Cause::may_not_lock, name);
  });
  for_each_part<Condition>(command, [&](const Condition& test) { require_read(question_of(test)); });
  if (const auto* commit = std::get_if<Commit>(&command)) {
    std::ranges::for_each(reads_in(commit->proof), require_read);
    // A span may cross what no part writes, so the rest of each is judged as it applies: see `forbidden`.
    for (const Span& span : commit->cover)
      require(may_write({span.begin}), Cause::may_not_write, {span.begin});
  }
  return first;
}

const Key* Rights::fence_of(const Read& read) const {
  const Key* root = nullptr;
  for_each_part<Query>(read, [&](const Query& query) { root = root_of(readable_, query.key.bytes); });
  return root != nullptr && root->depth() > 0 ? root : nullptr;
}

}  // namespace larch
