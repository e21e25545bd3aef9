#include "state/views/views.h"

#include <fmt/core.h>

#include <bit>
#include <iterator>

#include "base/check.h"
#include "state/entry.h"

namespace larch::state {
namespace {

int rank_of(size_t copied_bytes) { return -static_cast<int>(std::bit_width(copied_bytes)); }

}  // namespace

Views::Views(const Options& options, Ledger& ledger, Shares& shares, const Rows& rows,
             const feed::Position& position)
    : options_(options),
      ledger_(ledger),
      shares_(shares),
      position_(position),
      last_id_(rows.only<ViewId>(Table::view_counter)) {
  rows.for_each<ViewId, View>(Table::views, [this](ViewId id, View view) {
    views_[id] = view;
    by_age_.emplace(view.renewed, id);
    by_session_.emplace(view.session, id);
    shares_.take(view.session, Stock::views, 1);
  });
}

Result Views::open(SessionId session, ClusterTime now, Store& store, const Overlay& pending,
                   const Running& merges) {
  const auto own =
      std::distance(by_session_.lower_bound({session, {}}), by_session_.lower_bound({session + 1, {}}));
  const bool may_wait = ledger_.format() >= kFormat4;
  const size_t most = may_wait ? 2 * options_.max_views : options_.max_views_before_format_4;
  const bool has_little = shares_.may_use_reserve(shares_.certificate_of(session), Stock::views, 1, most);
  // One that holds a view must not wait for another, or all of them might.
  if (may_wait && own == 0 && views_.size() >= options_.max_views && !has_little) {
    return Result::failure(Status::retry, "too many views are open");
  }
  const size_t most_own = (ledger_.format() >= kFormat7 ? 2 : 1) * options_.max_session_views;
  if (static_cast<size_t>(own) >= most_own || (views_.size() >= most && !has_little)) {
    return Result::failure(
        Status::limit, fmt::format("at most {} views may be open, and {} in one session", most, most_own));
  }
  const ViewId id = ++last_id_;
  LARCH_CHECK(!views_.contains(id));
  views_[id] = {session, now};
  by_age_.emplace(now, id);
  by_session_.emplace(session, id);
  shares_.take(session, Stock::views, 1);
  ledger_.put(Table::view_counter, OnlyRow{}, id);
  ledger_.insert(Table::views, id, views_[id]);

  auto contents = std::make_shared<ViewContents>(store, pending, merges, room_);
  const size_t copied = contents->copied_bytes();
  copied_bytes_ += copied;
  while (copied_bytes_ > store.room_for_views() && !copies_.empty()) {
    const ViewId lost = copies_.begin()->second;
    drop_contents({views_.at(lost).session, lost});
  }
  if (copied > 0) copies_.emplace(rank_of(copied), id);
  const MutexLock lock(mutex_);
  readers_[{session, id}] = std::move(contents);
  return {.value = ledger_.format() >= kFormat6 ? std::optional(text_of(position_)) : std::nullopt,
          .number = id.value};
}

void Views::renew(SessionId session, ViewId view, ClusterTime now) {
  if (!by_session_.contains({session, view})) return;
  View& row = views_.at(view);
  by_age_.erase({std::exchange(row.renewed, now), view});
  by_age_.emplace(now, view);
  ledger_.put(Table::views, view, row);
}

void Views::close(SessionId session, ViewId view) {
  if (by_session_.erase({session, view}) == 0) return;
  by_age_.erase({views_.at(view).renewed, view});
  views_.erase(view);
  shares_.give_back(session, Stock::views, 1);
  ledger_.erase(Table::views, view);
  LARCH_CHECK(views_.size() == by_age_.size() && views_.size() == by_session_.size());
  drop_contents({session, view});
}

void Views::drop_contents(const Name& name) {
  decltype(readers_)::node_type reader;  // Outlives the lock, since letting go of a pin can be slow.
  const MutexLock lock(mutex_);
  reader = readers_.extract(name);
  if (!reader) return;
  const size_t copied = reader.mapped()->copied_bytes();
  LARCH_CHECK(copied_bytes_ >= copied);
  copied_bytes_ -= copied;
  copies_.erase({rank_of(copied), name.second});
}

void Views::close_all(SessionId session) {
  for (auto at = by_session_.lower_bound({session, {}}); at != by_session_.end() && at->first == session;) {
    close(session, (at++)->second);
  }
}

void Views::close_old(ClusterTime now) {
  while (!by_age_.empty() && now - by_age_.begin()->first >= options_.max_view_age) {
    const ViewId oldest = by_age_.begin()->second;
    close(views_.at(oldest).session, oldest);
  }
}

std::shared_ptr<ViewContents> Views::find(SessionId session, ViewId view) const {
  const MutexLock lock(mutex_);
  const auto found = readers_.find({session, view});
  return found == readers_.end() ? nullptr : found->second;
}

}  // namespace larch::state
