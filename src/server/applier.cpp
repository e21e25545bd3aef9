#include "server/applier.h"

#include <xxhash.h>

#include <algorithm>
#include <array>
#include <utility>

#include "base/check.h"
#include "base/codec.h"
#include "base/planted.h"
#include "consensus/members/old_forcing.h"

namespace larch::server {

uint64_t history_of(const consensus::SnapshotPosition& position, const state::Standing& standing) {
  const consensus::Epoch epoch = position.membership.epochs.current();
  const std::array<uint64_t, 4> marks{standing.origin, epoch.number, epoch.term.value,
                                      static_cast<uint64_t>(epoch.time.count())};
  return XXH3_64bits(marks.data(), sizeof marks);
}

state::Entry contents_of(const consensus::Entry& entry) {
  auto contents = entry.payload.empty() ? state::Entry{.is_rafts = true}
                                        : codec::decode<state::Entry>(entry.payload.view());
  if (!entry.membership) return contents;
  state::Members note{.leaving = entry.membership->leaving ? entry.membership->leaving->id : ServerId{}};
  for (const consensus::Member& member : entry.membership->members) note.staying.push_back(member.id);
  contents.inputs.push_back({{}, state::Note{std::move(note)}});
  if (entry.membership->format > kBaseFormat)
    contents.inputs.push_back({{}, state::RaiseFormat{entry.membership->format}});
  return contents;
}

namespace {

// What 0.9.0 keeps at this place of a bookmark.
struct Skipped {
  LARCH_OPEN_FIELDS()
  bool operator==(const Skipped&) const = default;
};

// A store's bookmark. Others read it as a SnapshotPosition, and skip the rest.
struct Mark {
  consensus::SnapshotPosition& position;
  LogPoint place;  // From format 7 on.
  Skipped skipped{};
  LARCH_FIELDS(position.index, position.term, position.membership)
  LARCH_ADDED_FIELDS(skipped, place)
};
static_assert(sizeof(consensus::SnapshotPosition) ==
                  sizeof(consensus::EntryId) + sizeof(consensus::Membership),
              "a position's added fields must leave their first place to the bookmark's");

// A leader adds the other two at an entry's end.
bool has_number(const state::Input& input) {
  const auto* note = std::get_if<state::Note>(&input.what);
  return std::get_if<state::Stamp>(note) == nullptr && std::get_if<state::LongTerm>(note) == nullptr;
}

}  // namespace

Applier::Applier(state::Store& store, state::Machine& machine, const Options& options)
    : store_(store), machine_(machine), options_(options) {
  const state::Bookmark bookmark = store.bookmark();
  if (bookmark.consensus.empty()) return;
  Mark mark{position_};
  codec::Decoder(bookmark.consensus).get(mark);
  if (mark.place.term == position_.term) place_ = mark.place;
}

Applied Applier::apply(const std::vector<consensus::Entry>& entries) {
  size_t bytes = 0;
  for (const consensus::Entry& entry : entries) {
    LARCH_CHECK(entry.index == position_.index + 1);
    const bool starts_term = entry.term != position_.term;
    LARCH_CHECK(entry.term >= position_.term);
    const auto forced_at = forcing_begun_by(entry);
    if (starts_term) inherited_clear_caches_ = caches_clear_;
    position_.index = entry.index;
    position_.term = entry.term;
    if (entry.membership) position_.membership = *entry.membership;

    state::Entry decoded = contents_of(entry);
    if (!entry.payload.empty()) caches_clear_ = decoded.caches_clear;
    decoded.starts_term = starts_term;
    decoded.forced_at = forced_at;
    decoded.epoch = position_.membership.epochs.current().number;
    if (starts_term) place_ = {entry.term};
    decoded.follows = place_;
    if (place_ && !starts_term && !decoded.is_rafts)
      place_.input = place_.input + static_cast<uint64_t>(std::ranges::count_if(decoded.inputs, has_number));
    const Mark mark{position_, machine_.format() >= state::kFormat7 ? place_ : LogPoint{}};
    machine_.apply(std::move(decoded), {entry.index, codec::encode(mark)});
    bytes += weight_of(entry);
  }
  state::Outcome outcome = machine_.commit();
  // An older program finds the new format in the store and says so. In the log it finds only a bad entry.
  const uint32_t format_before = std::exchange(format_, outcome.format);
  LARCH_CHECK(format_ >= format_before);
  if (format_before != 0 && format_before != format_) store_.start_flush();
  // A restarted server must know whom to refuse before it has replayed its log.
  const size_t barred = outcome.standing->revoked.size() + position_.membership.passwords.all.size();
  if (std::exchange(barred_, barred) != barred) store_.start_flush();
  pace_flushes(entries.size(), bytes);
  LARCH_CHECK(durable_ <= position_.index);  // The log is dropped up to there.
  const uint64_t history = history_of(position_, *outcome.standing);
  return {position_.index, durable_, bytes, inherited_clear_caches_, std::move(outcome), place_, history};
}

bool Applier::flush() {
  if (planted(Bug::catch_up_unflushed)) return true;
  store_.start_flush();
  return store_.durable_index() >= position_.index;
}

std::optional<std::chrono::sys_seconds> Applier::forcing_begun_by(const consensus::Entry& entry) const {
  // A restore begins its epoch in the store, so any that an entry begins has cut sessions off from their
  // past.
  if (entry.membership && entry.membership->epochs != position_.membership.epochs)
    return std::chrono::sys_seconds(entry.membership->epochs.current().time);
  if (machine_.format() < state::kFormat6 && consensus::was_forced_between(position_.term, entry.term))
    return consensus::time_of_forced(entry.term);
  return std::nullopt;
}

void Applier::pace_flushes(size_t entries, size_t bytes) {
  unflushed_entries_ += entries;
  unflushed_bytes_ += bytes;
  if (unflushed_entries_ >= options_.flush_after_entries || unflushed_bytes_ >= options_.flush_after_bytes) {
    store_.start_flush();
    unflushed_entries_ = 0;
    unflushed_bytes_ = 0;
  }
  if (batches_++ % options_.batches_per_durable_check == 0) durable_ = store_.durable_index();
}

}  // namespace larch::server
