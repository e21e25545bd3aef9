#include "state/transactions/staged_parts.h"

#include <fmt/core.h>

#include <algorithm>
#include <iterator>

#include "base/check.h"
#include "base/planted.h"
#include "state/merges/merged_reader.h"

namespace larch::state {
namespace {

constexpr size_t kBytesBesideContents = 16 << 20;  // For the memory that many short updates take.
constexpr ClusterTime kLongestPause = 60s;

// Shortens `root` to an ancestor of both. False if they are in different globals.
bool widen(Key& root, const Key& key) {
  const size_t last = std::string_view(root.bytes).substr(0, shared_bytes(root.bytes, key.bytes)).rfind('\0');
  if (last != std::string_view::npos) root.bytes.resize(last + 1);
  return last != std::string_view::npos;
}

void add_root(std::vector<Key>& roots, const Key& key) {
  if (roots.empty() || !widen(roots.back(), key)) roots.push_back(key);
}

std::vector<Touch> touches_of_values(std::vector<Key> keys) {
  std::vector<Touch> touches;
  touches.reserve(keys.size());
  for (Key& key : keys) touches.push_back({Touch::Of::value, std::move(key)});
  return touches;
}

}  // namespace

StagedParts::StagedParts(const Options& options, Ledger& ledger, const Rows& rows, Overlay& pending,
                         const Merges& merges)
    : options_(options), ledger_(ledger), pending_(pending), merges_(merges) {
  std::map<std::pair<SessionId, uint32_t>, Row> in_order;
  rows.for_each<RowKey, Row>(Table::staged_parts, [&](const RowKey& key, Row row) {
    in_order.emplace(std::pair(key.session, key.position), std::move(row));
  });
  for (auto& [key, row] : in_order) remember(key.first, std::move(row));
  for (auto& [session, staged] : staged_) {
    for (Update& update : staged.contents.rows.load(rows)) sort_in(staged.contents, std::move(update));
    staged.contents.blind.load_progress(rows);
    staged.turn = rows.find<Turn>(Table::commit_turns, session);
  }
}

StagedParts::Staged& StagedParts::begin(SessionId session, const Key& hidden, size_t bytes_in_all) {
  Contents contents{.blind = {options_, ledger_, pending_, hidden}, .rows = {hidden}};
  return staged_.try_emplace(session, Staged{hidden, bytes_in_all, std::move(contents)}).first->second;
}

Result StagedParts::lost() {
  return Result::failure(Status::unavailable,
                         "a part of the transaction was refused, or came too late; it did not apply");
}

Result StagedParts::add(SessionId session, RequestNumber number, CommitPart&& part, ClusterTime now) {
  if (part.position == 0) {
    drop(session);
    if (!has_room_for(part.bytes_in_all))
      return Result::failure(Status::retry, "other large transactions come first");
    // A restored cluster may use a session's id again, while a merge from before still runs.
    const Key hidden = hidden_root(fmt::format("{:x}.{:x}.{:x}", session.value, number.value, now.count()));
    begin(session, hidden, part.bytes_in_all).contents.sets = Writes{};
  } else if (find(session, part.position) == nullptr || staged_.at(session).turn) {
    return lost();
  }
  Staged& staged = staged_.at(session);
  Row row{now, staged.hidden, staged.bytes_in_all, 0, part.updates.size()};
  for (const Update& update : part.updates) row.bytes += bytes_of(update);
  if (staged.bytes + row.bytes > staged.bytes_in_all || staged.updates + row.updates > kMaxCommitUpdates)
    return Result::failure(Status::limit,
                           "the transaction is larger than its first part said, or than the limit");

  const size_t written_before = pending_.bytes();
  const bool is_by_kind = ledger_.format() >= kFormat7 && staged.contents.others.empty();
  const bool was_worked_ahead = staged.contents.blind.are_worked_ahead();
  for (Update& update : part.updates) {
    // An increment or an edit after a kill is staged as a set.
    if (staged.contents.sets && !removes(update))
      staged.contents.sets->add_node(Writes::Kind::set, key_of(update).bytes);
    is_by_kind ? stage_by_kind(staged, std::move(update), row) : stage(staged, std::move(update), row);
    if (pending_.bytes() - written_before > options_.max_atomic_output)
      return Result::failure(Status::limit, "a part of the transaction writes too much");
  }
  if (is_by_kind) {
    const std::vector<Update> added = std::exchange(row.others, {});
    staged.contents.rows.add(ledger_, added);
    if (staged.contents.blind.are_worked_ahead()) work_ahead(staged, added, !was_worked_ahead, row);
  }
  ledger_.insert(Table::staged_parts, RowKey{session, part.position}, row);
  remember(session, std::move(row));
  return {};
}

void StagedParts::stage(const Staged& earlier, Update&& update, Row& row) {
  const bool follows_sets = !earlier.contents.merges.empty() || !row.roots.empty();
  const Key& key = key_of(update);
  Key hidden{row.hidden.bytes + key.bytes};
  if (auto* set = std::get_if<Set>(&update)) {
    add_root(row.roots, key);
    return pending_.put(std::move(hidden.bytes), std::move(set->value));
  }
  if (follows_sets && std::holds_alternative<Kill>(update)) {
    pending_.clear(Span::subtree(hidden));
  } else if (const auto staged = follows_sets ? pending_.get(hidden.bytes) : std::nullopt) {
    pending_.put(std::move(hidden.bytes), updated_value(update, staged));
    if (!removes(update)) return;
  }
  row.others.push_back(std::move(update));
}

// Leaves in `row.others` what it has sorted in.
void StagedParts::stage_by_kind(Staged& staged, Update&& update, Row& row) {
  Contents& contents = staged.contents;
  LARCH_CHECK(contents.others.empty() && ledger_.format() >= kFormat7);
  const size_t others_before = row.others.size();
  const Key& key = key_of(update);
  const bool is_blind = contents.blind.by_node().contains(key.bytes);
  if (is_blind && needs_old_value(update)) {
    row.others.push_back(std::move(update));
  } else if (needs_old_value(update) && contents.kills->around(key.bytes)) {
    if (auto value = updated_value(update, pending_.get(row.hidden.bytes + key.bytes)))
      stage(staged, Set{key, *std::move(value)}, row);
  } else {
    if (is_blind && !removes(update)) row.others.emplace_back(Set{key});
    stage(staged, std::move(update), row);
  }
  if (row.others.size() > others_before) sort_in(contents, row.others.back());
}

// A set only ends its node's blind updates.
void StagedParts::sort_in(Contents& contents, Update update) {
  if (needs_old_value(update)) return contents.blind.add(std::move(update));
  contents.blind.forget(span_of(update));
  if (removes(update)) contents.kills->add(update);
}

void StagedParts::work_ahead(Staged& staged, const std::vector<Update>& added, bool is_first, Row& row) {
  BlindUpdates& blind = staged.contents.blind;
  std::string_view first = "\xff";
  std::string_view last;
  size_t count = 0;
  const auto include = [&](const Key& key) {
    ++count;
    add_root(row.roots, key);
    first = std::min<std::string_view>(first, key.bytes);
    last = std::max<std::string_view>(last, key.bytes);
  };
  if (is_first) {
    for (const auto& [key, node] : blind.by_node()) include(key_of(node.updates.front()));
  } else {
    for (const Update& update : added) {
      if (needs_old_value(update)) include(key_of(update));
    }
  }
  if (last.empty()) return;
  blind.outdate({std::string(first), std::string(last) + '\0'});
  // Twice a part's, to catch up. Clients send updates by key, so the last node may have more to come.
  const Budget step = options_.commit_step;
  try_to_work_out(staged, {2 * std::min(count, step.nodes), 2 * step.bytes}, last);
}

// Only the commit fails, since the node may yet change.
bool StagedParts::try_to_work_out(Staged& staged, Budget budget, std::string_view end) try {
  work_out(staged, budget, end);
  return true;
} catch (const Error&) {
  return false;
}

void StagedParts::work_out(Staged& staged, Budget budget, std::string_view end) {
  const Running running = merges_.running();
  MergedReader tree(pending_, running);
  staged.contents.blind.work_out(tree, budget, end);
}

bool StagedParts::work_out_rest(SessionId session) {
  if (would_hold_up_another(session)) return false;
  Staged& staged = staged_.at(session);
  work_out(staged, {options_.commit_step.nodes, options_.max_atomic_output});
  return staged.contents.blind.are_current();
}

Nodes StagedParts::sums_worked_ahead(SessionId session) {
  BlindUpdates& blind = staged_.at(session).contents.blind;
  if (!blind.are_worked_ahead()) return {};
  const Running running = merges_.running();
  MergedReader tree(pending_, running);
  return blind.sums(tree);
}

void StagedParts::put_off(SessionId session, ClusterTime now) {
  const auto found = staged_.find(session);
  if (found == staged_.end() || ledger_.format() < kFormat7) return;
  uint64_t last = 0;
  for (const auto& [other, staged] : staged_) last = std::max(last, staged.turn ? staged.turn->ticket : 0);
  std::optional<Turn>& turn = found->second.turn;
  turn = Turn{turn ? turn->ticket : last + 1, now + MergeQueue::kLife};
  ledger_.put(Table::commit_turns, session, *turn);
}

const std::pair<const SessionId, StagedParts::Staged>* StagedParts::next_to_step() const {
  const std::pair<const SessionId, Staged>* next = nullptr;
  uint64_t least = UINT64_MAX;
  for (const auto& each : staged_) {
    const std::optional<Turn>& turn = each.second.turn;
    if (!turn || turn->is_stuck || turn->ticket > least || each.second.contents.blind.are_current()) continue;
    next = &each;
    least = turn->ticket;
  }
  return next;
}

void StagedParts::step() {
  if (!needs_steps()) return;
  const SessionId session = next_to_step()->first;
  Staged& staged = staged_.at(session);
  if (try_to_work_out(staged, options_.commit_step)) return;
  staged.turn.value().is_stuck = true;
  ledger_.put(Table::commit_turns, session, *staged.turn);
}

bool StagedParts::watches_writes() const {
  return std::ranges::any_of(staged_,
                             [](const auto& each) { return each.second.contents.blind.are_worked_ahead(); });
}

// Only for commits that were put off before the writer's own, so no two wait for each other.
bool StagedParts::holds_back(SessionId writer, const std::vector<Span>& spans) const {
  const auto own = staged_.find(writer);
  const uint64_t ticket = own != staged_.end() ? ticket_of(own->second) : UINT64_MAX;
  const size_t most = options_.most_nodes_outdated;
  return std::ranges::any_of(staged_, [&](const auto& each) {
    const Staged& staged = each.second;
    return is_guarded(staged) && staged.turn->ticket < ticket &&
           staged.contents.blind.count_in(spans, most + 1) > most;
  });
}

std::vector<Span> StagedParts::guarded_spans() const {
  std::vector<Span> spans;
  for (const auto& [session, staged] : staged_) {
    const BlindUpdates::ByNode& nodes = staged.contents.blind.by_node();
    if (is_guarded(staged) && !nodes.empty())
      spans.push_back({nodes.begin()->first, nodes.rbegin()->first + '\0'});
  }
  return spans;
}

void StagedParts::on_written(const std::vector<Span>& spans) {
  if (planted(Bug::keep_outdated_sums)) return;
  for (auto& [session, staged] : staged_) {
    BlindUpdates& blind = staged.contents.blind;
    bool has_outdated = false;
    for (const Span& span : spans) has_outdated |= blind.outdate(span);
    if (!has_outdated) continue;
    // Once the commit has come, each write makes up for what it outdates, so every step brings it nearer.
    const Budget step = options_.commit_step;
    if (!staged.turn) {
      blind.join_if_scattered();
    } else if (blind.first_outdated(step.nodes / 2 + 1).size() > step.nodes / 2) {
      try_to_work_out(staged, {blind.count_in(spans, step.nodes), step.bytes});
    }
  }
}

bool StagedParts::would_hold_up_another(SessionId session) const {
  const Staged& own = staged_.at(session);
  const StagedMerges& merges = own.contents.merges;
  return std::ranges::any_of(staged_, [&](const auto& each) {
    const Contents& other = each.second.contents;
    const bool purges = other.kills->size() > options_.commit_step.nodes;
    if (ticket_of(each.second) >= ticket_of(own)) return false;
    return merges.size() > options_.max_large_merges || std::ranges::any_of(merges, [&](const auto& merge) {
             const Span span = Span::subtree(merge.second.destination);
             const auto rival = other.merges.find(merge.first);
             return (rival != other.merges.end() && overlaps_subtree(span, rival->second.destination)) ||
                    (purges && !other.kills->within(span, 1).empty());
           });
  });
}

std::vector<Touch> StagedParts::touches_of_commit(SessionId session) const {
  const auto found = staged_.find(session);
  if (found == staged_.end()) return {};
  const Contents& contents = found->second.contents;
  std::vector<Touch> touches = touches_of_values(contents.blind.first_outdated(options_.commit_step.nodes));
  std::ranges::move(touches_of(Atomic{.updates = contents.group(options_.commit_step.nodes)}),
                    std::back_inserter(touches));
  return touches;
}

std::vector<Touch> StagedParts::touches_of_step() const {
  if (!needs_steps()) return {};
  return touches_of_values(next_to_step()->second.contents.blind.first_outdated(options_.commit_step.nodes));
}

std::vector<Update> StagedParts::Contents::group(size_t most_kills) const {
  std::vector<Update> updates = others;
  std::ranges::move(kills->within(Span::subtree({}), most_kills), std::back_inserter(updates));
  if (blind.are_worked_ahead()) return updates;
  for (const auto& [key, node] : blind.by_node())
    std::ranges::copy(node.updates, std::back_inserter(updates));
  return updates;
}

void StagedParts::remember(SessionId session, Row&& row) {
  Staged& staged = begin(session, row.hidden, row.bytes_in_all);
  staged.bytes += row.bytes;
  staged.updates += row.updates;
  ++staged.parts;
  staged.added = row.added;
  std::ranges::move(row.others, std::back_inserter(staged.contents.others));
  for (const Key& root : row.roots) {
    Merge& merge = staged.contents.merges.try_emplace(std::string(root.name()), Merge{root}).first->second;
    widen(merge.destination, root);
    merge.source = {staged.hidden.bytes + merge.destination.bytes};
  }
}

size_t StagedParts::percent_full() const {
  size_t bytes = 0;
  for (const auto& [session, staged] : staged_) bytes += staged.bytes_in_all;
  return 100 * bytes / std::max<size_t>(options_.max_staged_bytes, 1);
}

bool StagedParts::has_room_for(size_t bytes) const {
  for (const auto& [session, staged] : staged_) bytes += staged.bytes_in_all + kBytesBesideContents;
  return staged_.empty() || bytes <= options_.max_staged_bytes;
}

StagedParts::Contents* StagedParts::find(SessionId session, uint32_t parts) {
  const auto found = staged_.find(session);
  return found != staged_.end() && found->second.parts == parts ? &found->second.contents : nullptr;
}

bool StagedParts::is_covered(SessionId session, const std::vector<Span>& cover) const {
  const Staged& staged = staged_.at(session);
  const std::string& prefix = staged.hidden.bytes;
  const auto cursor = pending_.cursor(Span::subtree(staged.hidden));
  for (bool found = cursor->seek(prefix); found;) {
    const std::string_view key = cursor->key().substr(prefix.size());
    const auto around =
        std::ranges::partition_point(cover, [&](const Span& span) { return span.end <= key; });
    if (around == cover.end() || !around->contains(key)) return false;
    found = cursor->seek(prefix + around->end);
  }
  for (size_t gap = 0; gap <= cover.size(); ++gap) {
    if (staged.contents.first_sorted_in(
            {gap > 0 ? cover[gap - 1].end : "", gap < cover.size() ? cover[gap].begin : "\xff"}))
      return false;
  }
  return std::ranges::all_of(staged.contents.others,
                             [&](const Update& update) { return is_within_one(cover, span_of(update)); });
}

std::optional<Key> StagedParts::Contents::first_sorted_in(const Span& span) const {
  if (const std::vector<Update> kill = kills->within(span, 1); !kill.empty()) return key_of(kill.front());
  const auto node = blind.by_node().lower_bound(span.begin);
  if (node == blind.by_node().end() || node->first >= span.end) return std::nullopt;
  return Key{node->first};
}

std::optional<Key> StagedParts::first_within(SessionId session, const std::vector<Span>& spans) const {
  if (spans.empty()) return std::nullopt;
  const Staged& staged = staged_.at(session);
  const std::string& prefix = staged.hidden.bytes;
  const auto cursor = pending_.cursor(Span::subtree(staged.hidden));
  for (const Span& span : spans) {
    if (!cursor->seek(prefix + span.begin)) break;
    if (const std::string_view key = cursor->key().substr(prefix.size()); span.contains(key))
      return Key{std::string(key)};
  }
  for (const Update& update : staged.contents.others) {
    if (overlaps_any(spans, span_of(update))) return key_of(update);
  }
  for (const Span& span : spans) {
    if (std::optional<Key> key = staged.contents.first_sorted_in(span)) return key;
  }
  return std::nullopt;
}

void StagedParts::hand_over(SessionId session) {
  Staged& staged = staged_.at(session);
  for (uint32_t position = 0; position < staged.parts; ++position)
    ledger_.erase(Table::staged_parts, RowKey{session, position});
  staged.contents.rows.erase(ledger_);
  staged.contents.blind.erase_progress();
  if (staged.turn) ledger_.erase(Table::commit_turns, session);
  staged_.erase(session);
}

void StagedParts::drop(SessionId session) {
  const auto found = staged_.find(session);
  if (found == staged_.end()) return;
  pending_.clear(Span::subtree(found->second.hidden));
  hand_over(session);
}

void StagedParts::drop_stalled(ClusterTime now) {
  for (auto next = staged_.begin(); next != staged_.end();) {
    auto& [session, staged] = *next++;
    if (staged.turn && staged.turn->deadline <= now) {
      staged.turn.reset();
      ledger_.erase(Table::commit_turns, session);
    }
    if (!staged.turn && staged.added + kLongestPause <= now) drop(session);
  }
}

}  // namespace larch::state
