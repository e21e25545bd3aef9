#include <algorithm>

#include "base/check.h"
#include "consensus/raft_impl.h"

// The way from the log to the store: committed entries, loads, compaction and snapshots.
namespace larch::consensus {
namespace {

constexpr unsigned kMostDoublings = 10;
constexpr Duration kBetweenKeptCommits = 100ms;

}  // namespace

std::vector<Entry> RaftImpl::take_committed(size_t max_bytes) {
  if (!delivers() || delivered_ >= commit_) return {};
  std::vector<Entry> entries = read(replay_, delivered_ + 1, commit_, max_bytes);
  LARCH_CHECK(entries.empty() ||
              (entries.front().index == delivered_ + 1 && entries.back().index <= commit_));
  delivered_ = delivered_ + entries.size();
  return entries;
}

// After a restart the store is as of its last flush. A replica may never hear a leader again, and can't elect
// one, so nothing else would tell it how much of its log to apply.
void RaftImpl::keep_commit() {
  if (commit_ <= writes_.state().committed.index || !due(commit_kept_at_ + kBetweenKeptCommits)) return;
  commit_kept_at_ = now_;
  writes_.keep_commit(log_.id_at(commit_));
}

// Entries from `first` on. If they are not at hand, returns none and has them loaded.
std::vector<Entry> RaftImpl::read(Backfill& backfill, Index first, Index limit, size_t bytes) {
  std::vector<Entry> entries;
  LARCH_CHECK(first > log_.start().index && first <= limit && limit <= log_.last().index);
  std::vector<Entry>& loaded = backfill.entries;
  const Index last = log_.run_end(first, limit, bytes);
  if (first >= log_.first_in_memory()) {
    loaded.clear();
    log_.copy(first, last, entries);
    return entries;
  }
  if (!loaded.empty() && loaded.front().index != first) loaded.clear();
  const auto end = std::ranges::upper_bound(loaded, last, {}, &Entry::index);
  entries.assign(std::make_move_iterator(loaded.begin()), std::make_move_iterator(end));
  loaded.erase(loaded.begin(), end);
  load(backfill, first + entries.size(), limit);
  return entries;
}

void RaftImpl::load(Backfill& backfill, Index first, Index limit) {
  limit = std::min(limit, log_.first_in_memory() - 1);
  if (first > limit || backfill.tag || !backfill.entries.empty()) return;
  backfill.tag = ++last_load_tag_;
  effects_.loads.push_back({backfill.tag, first, log_.run_end(first, limit, options_.append_bytes)});
}

void RaftImpl::on_loaded(LoadId tag, std::vector<Entry> entries) {
  Backfill* backfill = replay_.tag == tag ? &replay_ : nullptr;
  if (auto* leader = std::get_if<Leader>(&role_)) {
    for (auto& [id, progress] : leader->followers) {
      if (progress.backfill.tag == tag) backfill = &progress.backfill;
    }
  }
  if (backfill == nullptr) return;
  entries.erase(std::ranges::find_if(entries, [&](const Entry& entry) { return !log_.contains(entry.id()); }),
                entries.end());
  *backfill = {.entries = std::move(entries)};
}

void RaftImpl::on_store_durable(Index index, Index wanted) {
  if (!delivers()) return;
  index = std::min({index, delivered_, writes_.synced()});
  Index through = log_.keeping(short_of_space_ ? options_.append_bytes : options_.retained_bytes, index);
  if (wanted && !short_of_space_)
    through = std::min(
        through,
        std::max(wanted - 1, log_.keeping(std::min(options_.archive_bytes, room_for_held_log_), index)));
  // An arbiter lets commits leave every other store behind, and those could not copy this one.
  if (store_flawed_ && !short_of_space_)
    through = std::min(through, (leading() != nullptr ? held_by_stores(*leading()) : stored_).by_enough);
  if (const Leader* leader = leading()) {
    const Index held_from = log_.keeping(
        short_of_space_ ? options_.in_flight_bytes : std::min(options_.held_bytes, room_for_held_log_),
        index);
    for (const auto& [id, progress] : leader->followers) {
      if (progress.is_tiebreaker ||
          std::max(progress.last_reply, leader->elected) < now_ - options_.hold_grace)
        continue;
      const Index needs_after = progress.probing ? progress.next - 1 : progress.window_start;
      through = std::min(through, std::max(needs_after, held_from));
    }
  }
  if (through <= log_.start().index) return;
  LARCH_CHECK(through <= delivered_ && through <= writes_.synced());
  log_.discard_through(through);
  writes_.discard_through(log_.start());
}

StoreHealth RaftImpl::store_health() const {
  if (!delivers()) return StoreHealth::absent;
  return store_flawed_ ? StoreHealth::flawed : StoreHealth::sound;
}

bool RaftImpl::may_fetch(const Append& append) const {
  // A flawed store can't be copied, but its server's kept log can bring a sound one up to date.
  const bool is_of_use = append.store == StoreHealth::sound ||
                         (append.store == StoreHealth::flawed && delivered_ && !has_damaged_store());
  return is_of_use && fetch_ == Fetch::none && now_ >= fetch_again_at_;
}

// A copy can take hours. A flawed store goes on applying meanwhile, so that it can still take over.
void RaftImpl::start_fetch(ServerId from, Index at_least, bool ends_there) {
  LARCH_CHECK(fetch_ == Fetch::none);
  fetch_ = at_least > commit_ ? Fetch::in_place_of_delivery : Fetch::beside_delivery;
  effects_.fetch = FetchSnapshot{from, address_of(from), at_least, ends_there};
}

Index RaftImpl::stop_delivery() {
  LARCH_CHECK(fetch_ != Fetch::none);
  fetch_ = Fetch::in_place_of_delivery;
  return delivered_;
}

void RaftImpl::on_snapshot_installed(const SnapshotPosition& position) {
  LARCH_CHECK(fetch_ == Fetch::in_place_of_delivery && position.index >= delivered_);
  fetch_ = Fetch::none;
  failed_fetches_ = tries_to_reach_epoch_ = 0;
  store_lost_ = store_flawed_ = false;
  // A leader's host would never see the entries that the copy has passed.
  if (!std::holds_alternative<Follower>(role_)) step_down();
  adopt_store(position);
}

// Each try has the source flush its store, and a server that still applies is in no hurry.
void RaftImpl::on_snapshot_failed(Instant now) {
  fetch_ = Fetch::none;
  failed_fetches_ = store_flawed_ ? std::min(failed_fetches_ + 1, kMostDoublings) : 0;
  fetch_again_at_ = now + options_.election_timeout * (1U << failed_fetches_);
}

}  // namespace larch::consensus
