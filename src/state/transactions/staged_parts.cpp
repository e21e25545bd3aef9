#include "state/transactions/staged_parts.h"

#include <fmt/core.h>

#include <algorithm>
#include <iterator>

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

}  // namespace

StagedParts::StagedParts(const Options& options, Ledger& ledger, const Rows& rows, Overlay& pending)
    : options_(options), ledger_(ledger), pending_(pending) {
  std::map<std::pair<SessionId, uint32_t>, Row> in_order;
  rows.for_each<RowKey, Row>(Table::staged_parts, [&](const RowKey& key, Row row) {
    in_order.emplace(std::pair(key.session, key.position), std::move(row));
  });
  for (auto& [key, row] : in_order) remember(key.first, std::move(row));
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
    staged_[session] = {hidden_root(fmt::format("{:x}.{:x}.{:x}", session.value, number.value, now.count())),
                        part.bytes_in_all};
    staged_[session].contents.sets = Writes{};
  } else if (find(session, part.position) == nullptr) {
    return lost();
  }
  Staged& staged = staged_.at(session);
  Row row{now, staged.hidden, staged.bytes_in_all, 0, part.updates.size()};
  for (const Update& update : part.updates) row.bytes += bytes_of(update);
  if (staged.bytes + row.bytes > staged.bytes_in_all || staged.updates + row.updates > kMaxCommitUpdates)
    return Result::failure(Status::limit,
                           "the transaction is larger than its first part said, or than the limit");

  const size_t written_before = pending_.bytes();
  for (Update& update : part.updates) {
    if (staged.contents.sets && std::holds_alternative<Set>(update))
      staged.contents.sets->add_node(Writes::Kind::set, key_of(update).bytes);
    stage(std::move(update), !staged.contents.merges.empty() || !row.roots.empty(), row);
    if (pending_.bytes() - written_before > options_.max_atomic_output)
      return Result::failure(Status::limit, "a part of the transaction writes too much");
  }
  ledger_.insert(Table::staged_parts, RowKey{session, part.position}, row);
  remember(session, std::move(row));
  return {};
}

void StagedParts::stage(Update&& update, bool follows_sets, Row& row) {
  const Key& key = key_of(update);
  Key hidden{row.hidden.bytes + key.bytes};
  if (auto* set = std::get_if<Set>(&update)) {
    if (row.roots.empty() || !widen(row.roots.back(), key)) row.roots.push_back(key);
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

void StagedParts::remember(SessionId session, Row&& row) {
  Staged& staged = staged_.try_emplace(session, Staged{row.hidden, row.bytes_in_all}).first->second;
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
  return std::ranges::all_of(staged.contents.others,
                             [&](const Update& update) { return is_within_one(cover, span_of(update)); });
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
  return std::nullopt;
}

void StagedParts::hand_over(SessionId session) {
  for (uint32_t position = 0; position < staged_.at(session).parts; ++position)
    ledger_.erase(Table::staged_parts, RowKey{session, position});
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
    const auto& [session, staged] = *next++;
    if (staged.added + kLongestPause <= now) drop(session);
  }
}

}  // namespace larch::state
