#include "state/transactions/staged_parts.h"

#include <algorithm>
#include <iterator>

namespace larch::state {
namespace {

constexpr size_t kBytesBesideContents = 16 << 20;  // For the memory that many short updates take.
constexpr ClusterTime kLongestPause = 60s;

size_t bytes_in(const CommitPart& part) {
  size_t bytes = 0;
  for (const Update& update : part.updates) bytes += bytes_of(update);
  return bytes;
}

}  // namespace

StagedParts::StagedParts(const Options& options, Ledger& ledger, const Rows& rows)
    : options_(options), ledger_(ledger) {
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

Result StagedParts::add(SessionId session, CommitPart&& part, ClusterTime now) {
  if (part.position == 0) {
    drop(session);
    if (!has_room_for(part.bytes_in_all))
      return Result::failure(Status::retry, "other large transactions come first");
  } else if (find(session, part.position) == nullptr) {
    return lost();
  }
  const Staged first{part.bytes_in_all};
  const Staged& staged = part.position == 0 ? first : staged_.at(session);
  if (staged.bytes + bytes_in(part) > staged.bytes_in_all ||
      staged.updates.size() + part.updates.size() > kMaxCommitUpdates)
    return Result::failure(Status::limit,
                           "the transaction is larger than its first part said, or than the limit");
  Row row{now, std::move(part)};
  ledger_.insert(Table::staged_parts, RowKey{session, row.part.position}, row);
  remember(session, std::move(row));
  return {};
}

void StagedParts::remember(SessionId session, Row&& row) {
  Staged& staged = staged_.try_emplace(session, Staged{row.part.bytes_in_all}).first->second;
  staged.bytes += bytes_in(row.part);
  ++staged.parts;
  staged.added = row.added;
  std::ranges::move(row.part.updates, std::back_inserter(staged.updates));
}

bool StagedParts::has_room_for(size_t bytes) const {
  for (const auto& [session, staged] : staged_) bytes += staged.bytes_in_all + kBytesBesideContents;
  return staged_.empty() || bytes <= options_.max_staged_bytes;
}

std::vector<Update>* StagedParts::find(SessionId session, uint32_t parts) {
  const auto found = staged_.find(session);
  return found != staged_.end() && found->second.parts == parts ? &found->second.updates : nullptr;
}

void StagedParts::drop(SessionId session) {
  const auto dropped = staged_.extract(session);
  for (uint32_t position = 0; dropped && position < dropped.mapped().parts; ++position)
    ledger_.erase(Table::staged_parts, RowKey{session, position});
}

void StagedParts::drop_stalled(ClusterTime now) {
  for (auto next = staged_.begin(); next != staged_.end();) {
    const auto& [session, staged] = *next++;
    if (staged.added + kLongestPause <= now) drop(session);
  }
}

std::map<SessionId, std::vector<Update>> StagedParts::all() const {
  std::map<SessionId, std::vector<Update>> updates;
  for (const auto& [session, staged] : staged_) updates[session] = staged.updates;
  return updates;
}

}  // namespace larch::state
