#include "gtm/library/package/package.h"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

namespace larch::gtm {
namespace {

constexpr size_t kMaxWalks = 64;

Error no_group() { return {Status::invalid, "a group starts with begin"}; }

}  // namespace

Package::Package(Process& process)
    : process_(process),
      dialect_(is_utf8_mode() ? Dialect::utf8_extract : Dialect::extract),
      group_(no_group()) {}

Key Package::parse(std::string_view text, Key (Scanner::*part)()) const {
  Scanner scanner(text, dialect_);
  Key key = (scanner.*part)();
  scanner.expect_end();
  if (std::ranges::count(elsewhere_, key.name()) != 0)
    throw Error(
        Status::invalid,
        fmt::format("^{} is not in Larch alone: the global directory sends it elsewhere", key.name()));
  return key;
}

void Package::check_outside_transaction() const {
  if (auto refusal = process_.refusal_in_transaction()) or_throw(std::move(*refusal));
}

void Package::begin() { group_ = Atomic{}; }

void Package::add_step(const std::function<void(Atomic&)>& add) try {
  auto* group = std::get_if<Atomic>(&group_);
  if (group == nullptr) return;
  add(*group);
  if (group->conditions.size() + group->updates.size() > kMaxAtomicSteps) check(*group);
} catch (const Error& error) {
  group_ = error;
}

bool Package::commit() {
  auto group = std::exchange(group_, no_group());
  sums_.clear();
  if (const auto* error = std::get_if<Error>(&group)) throw Error(*error);
  check_outside_transaction();
  Result result = process_.execute(std::get<Atomic>(std::move(group)));
  if (result.status == Status::condition_failed) return false;
  const Nodes sums = or_throw(std::move(result)).nodes;
  for (const NodeView& sum : sums) sums_.emplace_back(sum.value);
  return true;
}

std::string_view Package::sum(long position) const {
  if (position < 1 || position > std::ssize(sums_))
    throw Error(Status::invalid, fmt::format("the last group made {} increments", sums_.size()));
  return sums_[position - 1];
}

void Package::merge(std::string_view destination, std::string_view source) {
  check_outside_transaction();
  or_throw(process_.execute(Merge{node(destination), node(source)}));
}

bool Package::share(std::string_view name, Instant deadline) {
  check_outside_transaction();
  Result result =
      process_.lock({{parse(name, &Scanner::lock_name)}, LockMode::shared}, LockWait::until(deadline));
  return result.status != Status::lock_timeout && or_throw(std::move(result)).ok();
}

void Package::unshare(std::string_view name) {
  check_outside_transaction();
  or_throw(process_.execute(Unlock{{parse(name, &Scanner::lock_name)}, LockMode::shared}));
}

// The first page is read now, since that fixes the instant.
long Package::open_walk(std::string_view root) {
  check_outside_transaction();
  if (walks_.size() >= kMaxWalks)
    throw Error(Status::limit, fmt::format("a process may have {} walks open", kMaxWalks));
  OpenWalk& open =
      walks_.emplace(++last_walk_, OpenWalk{process_.session().walk({.root = node(root)})}).first->second;
  advance(last_walk_, open);
  return last_walk_;
}

// Sees that the walk is on a node, unless there are no more.
bool Package::advance(long walk, OpenWalk& open) {
  while (open.place == Nodes::end() && open.page.flag) {
    open.page = process_.read_page(open.walk);
    if (!open.page.ok()) or_throw(std::move(walks_.extract(walk).mapped().page));
    open.place = open.page.nodes.begin();
  }
  return open.place != Nodes::end();
}

void Package::on_transaction(bool is_restart) {
  for (auto& [number, open] : walks_)
    open.has_lost_place |= std::exchange(open.has_moved_in_transaction, false) && is_restart;
}

const Package::Found& Package::next(long walk) {
  const auto found = walks_.find(walk);
  if (found == walks_.end()) throw Error(Status::invalid, "that walk is not open");
  OpenWalk& open = found->second;
  if (open.has_lost_place) {
    walks_.erase(found);
    throw Error(Status::invalid, "a transaction that took a node of that walk has restarted");
  }
  open.has_moved_in_transaction = true;
  found_ = {};
  if (advance(walk, open)) {
    append_reference((*open.place).key, found_.reference, dialect_);
    found_.value = (*open.place).value;
    ++open.place;
  } else {
    walks_.erase(found);
  }
  return found_;
}

}  // namespace larch::gtm
