#include "client/transaction/transaction.h"

#include <fmt/core.h>

#include <utility>

#include "base/check.h"
#include "base/planted.h"
#include "client/transaction/overlay.h"
#include "tree/transaction/guesses.h"

namespace larch {
namespace {

using client::Overlay;
using client::Writes;

// Ends a call with a failure that an Error can't carry.
struct Failure : std::exception {
  explicit Failure(Result failed) : result(std::move(failed)) {}
  Result result;
};

template <class Work>
Result result_of(const Work& work) {
  try {
    return work();
  } catch (Failure& failure) {
    return std::move(failure.result);
  } catch (const Error& error) {
    return Result::failure(error.status(), error.what());
  }
}

Result too_large(size_t limit, const char* unit) {
  return {.status = Status::limit,
          .value = fmt::format("a transaction holds at most {} {}", limit, unit),
          .flag = true};
}

std::optional<Result> lack_of_room(const Writes& writes, const Update& update) {
  if (writes.count() >= kMaxCommitUpdates) return too_large(kMaxCommitUpdates, "updates");
  if (writes.bytes() + Writes::bytes_for(update) > kMaxCommitBytes)
    return too_large(kMaxCommitBytes, "bytes of keys and values");
  return std::nullopt;
}

void record(Update update, Writes& writes) {
  if (needs_old_value(update)) {
    const Key& key = key_of(update);
    const bool is_blind = writes.needs_stored_value(key.bytes);
    const auto none = [] { return Writes::Value(); };
    Writes::Value value = updated_value(update, is_blind ? none() : writes.value(key.bytes, none));
    if (!value) return;  // It replaces no piece.
    if (!is_blind) update = Set{key, std::move(*value)};
  }
  if (std::optional<Result> refusal = lack_of_room(writes, update)) throw Failure(std::move(*refusal));
  writes.add(update);
}

}  // namespace

template <class Work>
Result Transaction::with_overlay(Writes& writes, Database database, const Work& work) {
  const auto stored = [&](const Read& read) {
    const Result* brought = reads_.brought(read);
    Result answer = brought != nullptr ? *brought : database(read);
    if (!answer.ok()) throw Failure(std::move(answer));
    reads_.add(read, answer);
    return answer;
  };
  Overlay overlay(writes, writes_, stored);
  return result_of([&] { return work(overlay); });
}

Result Transaction::read(const Read& read, Database database, Edge edge) {
  const auto* query = std::get_if<Query>(&read);
  if (query == nullptr) return this->read(read, database);
  return with_overlay(writes_, database, [&](Overlay& overlay) { return overlay.answer(*query, edge); });
}

Result Transaction::read_as_of(Snapshot& snapshot, const Read& read, Database database) {
  if (const auto* page = std::get_if<Page>(&read); (page != nullptr && page->view) || !is_plain(read))
    return Result::failure(Status::invalid, "a transaction reads only live nodes");
  Result result = with_overlay(snapshot, database, [&](Overlay& overlay) { return overlay.answer(read); });
  // Blind updates that have been worked out become a set, or each read would work through them all again.
  const auto* get = std::get_if<Get>(&read);
  if (get != nullptr && result.ok() && snapshot.is_blind(get->key.bytes)) {
    const Update known = Set{get->key, result.value.value()};
    if (!lack_of_room(snapshot, known)) snapshot.add(known);
  }
  return result;
}

Result Transaction::write(Update update, Database database) {
  return with_overlay(writes_, database, [&](Overlay& overlay) -> Result {
    check(update);
    auto* increment = std::get_if<Increment>(&update);
    if (increment == nullptr) {
      record(std::move(update), writes_);
      return {};
    }
    std::string sum = updated_value(update, overlay.value(increment->key)).value();
    record(Set{std::move(increment->key), sum}, writes_);
    return {.value = std::move(sum)};
  });
}

Result Transaction::add(Increment increment) {
  return result_of([&] {
    Update update = std::move(increment);
    check(update);
    record(std::move(update), writes_);
    return Result();
  });
}

Nodes Transaction::with_keys(Nodes sums) const {
  auto sum = sums.begin();
  if (sum == Nodes::end() || !(*sum).key.empty()) return sums;
  Nodes named;
  for (const Update& update : writes_.updates()) {
    if (!std::holds_alternative<Increment>(update) || sum == Nodes::end()) continue;
    named.add({key_of(update).bytes, true, (*sum).value});
    ++sum;
  }
  return named;
}

Result Transaction::merge(const Merge& merge, Database database) {
  MergeProgress progress;
  return this->merge(merge, database, progress);
}

Result Transaction::merge(const Merge& merge, Database database, MergeProgress& progress) {
  Writes& draft = progress.draft ? *progress.draft : progress.draft.emplace(writes_);
  return with_overlay(draft, database, [&](Overlay& overlay) {
    check(merge);
    for (bool more = merge.source != merge.destination; more;) {
      Result page = overlay.answer(Read(Page{.root = merge.source, .after = progress.after}));
      for (const NodeView& node : page.nodes) {
        Key key = merge.destination;
        key.bytes.append(node.key.substr(merge.source.bytes.size()));
        check_node(key.bytes);
        record(Set{std::move(key), std::string(node.value)}, draft);
      }
      more = page.flag;
      progress.after = std::move(page.key);
    }
    writes_ = draft;
    return Result();
  });
}

Result Transaction::expect(Condition condition) {
  return result_of([&] {
    if (expected_.size() >= kMaxAtomicSteps) throw Failure(too_large(kMaxAtomicSteps, "conditions"));
    check(condition);
    expected_.push_back(std::move(condition));
    return Result();
  });
}

Result Transaction::lock_at_commit(Lock lock) {
  return result_of([&] {
    check(Command(lock));
    if (locks_.size() + lock.names.size() > kMaxClaimedLocks)
      throw Failure(too_large(kMaxClaimedLocks, "locks for its commit"));
    on_lock(lock);
    for (Key& name : lock.names) locks_.emplace_back(BriefLock{{{std::move(name)}, lock.mode}});
    return Result();
  });
}

bool Transaction::bears_on(const Condition& condition) const {
  const std::string& key = condition.key.bytes;
  return tests_one_value(condition.test) ? writes_.owns(key) || writes_.hides(key) : writes_.touches(key);
}

void Transaction::begin_level() { levels_.push_back({writes_, expected_.size()}); }

void Transaction::commit_level() {
  LARCH_CHECK(!levels_.empty());
  levels_.pop_back();
}

void Transaction::roll_back(size_t level) {
  LARCH_CHECK(level <= levels_.size());
  if (level == levels_.size()) return;
  writes_ = std::move(levels_[level].writes);
  expected_.resize(levels_[level].expectations);
  levels_.resize(level);
}

bool Transaction::has_only_read() const { return !has_writes() && expected_.empty() && locks_.empty(); }

bool Transaction::reads_hold(bool is_at_floor, Restamp restamp) const {
  if (reads_.empty()) return true;
  return is_at_floor &&
         (reads_.copies_hold(restamp) || (planted(Bug::early_reads_outlast_copies) && reads_.are_plain()));
}

bool Transaction::stands_here(bool is_at_floor, Restamp restamp) const {
  return has_only_read() && reads_hold(is_at_floor, restamp);
}

std::vector<Command> Transaction::commit_requests(bool is_at_floor, Restamp restamp) {
  if (stands_here(is_at_floor, restamp)) return {};
  return requests_for({expected_, writes_.updates()}, restamp);
}

std::vector<Command> Transaction::check_requests(bool is_at_floor, Restamp restamp, Turn turn) {
  if (locks_.empty() && reads_hold(is_at_floor, restamp)) return {};
  return requests_for({.keeps_turn = {turn == Turn::kept}}, restamp);
}

std::vector<Command> Transaction::requests_for(Commit commit, Restamp restamp) {
  commit.locks.insert(commit.locks.end(), locks_.begin(), locks_.end());
  reads_.describe(commit, restamp);
  return in_parts(std::move(commit));
}

Claim Transaction::restart(Duration took, std::optional<Restamp> restamp) {
  expected_.clear();
  locks_.clear();
  levels_.clear();
  return reads_.next_try(std::exchange(writes_, {}).updates(), took, restamp);
}

void Transaction::start_over() {
  expected_.clear();
  levels_.clear();
  locks_.clear();
  writes_ = {};
  reads_.start_over();
}

}  // namespace larch
