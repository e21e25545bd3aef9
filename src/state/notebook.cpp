#include "state/notebook.h"

#include <algorithm>

#include "base/check.h"
#include "base/overloaded.h"
#include "state/entry.h"

namespace larch::state {
namespace {

constexpr size_t kKeptActs = 10'000;
constexpr size_t kRecentActs = 64;

void add_recent(const Act& act, std::vector<Act>& recent) {
  if (recent.size() == kRecentActs) recent.erase(recent.begin());
  recent.push_back(act);
}

}  // namespace

Archived Standing::laggard() const {
  Archived least;
  for (const auto& [id, archived] : archives) {
    if (!least.through || archived.through < least.through) least = archived;
  }
  return least;
}

bool Standing::has_room_for(uint64_t archive) const {
  return archives.size() < kMaxArchives || archives.contains(archive);
}

Notebook::Notebook(Ledger& ledger, const Rows& rows) : ledger_(ledger) {
  Standing standing{.origin = rows.only<uint64_t>(Table::origin)};
  rows.for_each<std::string, bool>(Table::revoked,
                                   [&](std::string name, bool) { standing.revoked.insert(std::move(name)); });
  rows.for_each<ServerId, bool>(Table::removed_servers,
                                [&](ServerId id, bool) { standing.removed.insert(id); });
  rows.for_each<uint64_t, Archived>(
      Table::archives, [&](uint64_t id, Archived archived) { standing.archives[id] = archived; });
  rows.for_each<uint64_t, Act>(Table::acts,
                               [&](uint64_t number, Act act) { acts_[number] = std::move(act); });
  for (const auto& [number, act] : acts_) {
    add_recent(act, standing.recent_acts);
    numbers_[act.kind].push_back(number);
  }
  const auto rights = std::make_shared<RightsByName>();
  rows.for_each<std::string, std::string>(Table::rights, [&](std::string name, std::string text) {
    rights->emplace(std::move(name), std::move(text));
  });
  standing.rights = rights;
  standing.rights_changes = rows.only<uint64_t>(Table::rights_changes);
  standing.backed_up = rows.only<WallTime>(Table::last_backup);
  standing_ = std::make_shared<Standing>(std::move(standing));
}

void Notebook::apply(const Note& note) {
  std::visit(Overloaded{[](const Stamp& /*stamp*/) {}, [](const LongTerm& /*term*/) {},
                        [this](const auto& change) {
                          const auto changed = std::make_shared<Standing>(*standing_);
                          this->apply(change, *changed);
                          standing_ = changed;
                        }},
             note);
}

std::vector<Act> Notebook::acts() const {
  std::vector<Act> all;
  all.reserve(acts_.size());
  for (const auto& [number, act] : acts_) all.push_back(act);
  return all;
}

void Notebook::apply(const Act& act, Standing& standing) {
  if (std::ranges::count(standing.recent_acts, act) > 0) return;
  add_recent(act, standing.recent_acts);
  const uint64_t number = acts_.empty() ? 1 : acts_.rbegin()->first + 1;
  ledger_.insert(Table::acts, number, acts_[number] = act);
  std::deque<uint64_t>& of_kind = numbers_[act.kind];
  of_kind.push_back(number);
  if (of_kind.size() <= kKeptActs) return;
  LARCH_CHECK(acts_.contains(of_kind.front()));
  ledger_.erase(Table::acts, acts_.extract(of_kind.front()).key());
  of_kind.pop_front();
}

void Notebook::apply(const SetRights& change, Standing& standing) {
  const auto rights = std::make_shared<RightsByName>(*standing.rights);
  ledger_.put(Table::rights_changes, OnlyRow{}, ++standing.rights_changes);
  ledger_.put(Table::rights, change.certificate, (*rights)[change.certificate] = change.rights);
  standing.rights = rights;
}

void Notebook::apply(const BackedUp& backup, Standing& standing) {
  ledger_.put(Table::last_backup, OnlyRow{}, standing.backed_up = backup.time);
}

void Notebook::apply(const Revoke& revoke, Standing& standing) {
  // So that no deposit from before it is replayed.
  if (ledger_.format() >= kFormat7) ledger_.put(Table::rights_changes, OnlyRow{}, ++standing.rights_changes);
  if (standing.revoked.insert(revoke.certificate).second)
    ledger_.insert(Table::revoked, revoke.certificate, true);
}

void Notebook::apply(const Members& members, Standing& standing) {
  if (ledger_.format() < kFormat4) return;
  for (const ServerId id : members.staying) {
    if (standing.removed.erase(id) > 0) ledger_.erase(Table::removed_servers, id);
  }
  if (members.leaving && standing.removed.insert(members.leaving).second)
    ledger_.insert(Table::removed_servers, members.leaving, true);
}

void Notebook::apply(const Archived& archived, Standing& standing) {
  if (!standing.has_room_for(archived.archive)) return;
  ledger_.put(Table::archives, archived.archive, standing.archives[archived.archive] = archived);
}

void Notebook::apply(const ForgetArchives& /*forget*/, Standing& standing) {
  for (const auto& [id, archived] : standing.archives) ledger_.erase(Table::archives, id);
  standing.archives.clear();
}

void Notebook::apply(const RetireArchives& retire, Standing& standing) {
  for (const uint64_t id : retire.archives) {
    if (standing.archives.erase(id) > 0) ledger_.erase(Table::archives, id);
  }
}

}  // namespace larch::state
