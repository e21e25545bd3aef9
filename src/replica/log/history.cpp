#include "replica/log/history.h"

#include <fmt/core.h>

#include <map>
#include <set>

#include "base/log.h"
#include "base/overloaded.h"
#include "base/parts.h"
#include "replica/log/replay.h"
#include "tree/zwr.h"

namespace larch::replica {
namespace {

bool is_related(const Key& one, const Key& other) { return one.contains(other) || other.contains(one); }

std::string describe(const Update& update) {
  const std::string node = format_reference(key_of(update));
  return std::visit(
      Overloaded{[&](const Set& set) { return fmt::format("set {}={}", node, format_literal(set.value)); },
                 [&](const SetPiece& set) {
                   return fmt::format("set $piece({},{},{},{})={}", node, format_literal(set.delimiter),
                                      set.first, set.last, format_literal(set.value));
                 },
                 [&](const SetExtract& set) {
                   return fmt::format("set $extract({},{},{})={}", node, set.first, set.last,
                                      format_literal(set.value));
                 },
                 [&](const Increment& add) {
                   return fmt::format("$increment({},{})", node, format_literal(add.by));
                 },
                 [&](const Kill& /*kill*/) { return "kill " + node; },
                 [&](const Zkill& /*kill*/) { return "zkill " + node; }},
      update);
}

// A request that has not been carried out may be malformed, so its keys are only compared until then.
template <class Visit>
void for_each_related_write(const Command& command, const Key& root, const Visit& visit) {
  for_each_part<Update>(command, [&](const Update& update) {
    if (is_related(key_of(update), root)) visit([&] { return describe(update); });
  });
  for_each_part<Merge>(command, [&](const Merge& merge) {
    if (!is_related(merge.destination, root)) return;
    visit([&] {
      return fmt::format("merge {}={}", format_reference(merge.destination), format_reference(merge.source));
    });
  });
}

// A large transaction's updates change nothing until its commit, so they are listed with that.
class PendingParts {
 public:
  PendingParts(Key root, const std::map<SessionId, std::vector<Update>>& staged) : root_(std::move(root)) {
    for (const auto& [session, updates] : staged) keep(session, updates);
  }
  bool concern(const wire::Request& request) const { return kept_.contains(request.session.id); }

  // For a request that was carried out.
  Command changes_by(const wire::Request& request) {
    const SessionId session = request.session.id;
    const auto* part = std::get_if<CommitPart>(&request.command);
    if (part != nullptr && part->position == 0) kept_.erase(session);
    if (part != nullptr) {
      keep(session, part->updates);
      return Atomic{};
    }
    auto kept = kept_.extract(session);
    const auto* commit = std::get_if<Commit>(&request.command);
    if (!kept || commit == nullptr || commit->parts == 0) return request.command;
    return Atomic{.updates = std::move(kept.mapped())};
  }

 private:
  void keep(SessionId session, const std::vector<Update>& updates) {
    for (const Update& update : updates) {
      if (is_related(key_of(update), root_)) kept_[session].push_back(update);
    }
  }

  const Key root_;
  std::map<SessionId, std::vector<Update>> kept_;
};

using RequestName = std::pair<SessionId, RequestNumber>;

// The state machine's replies say which requests took effect: not a repeat, nor one that was refused or
// failed.
std::set<RequestName> carried_out(const state::Outcome& outcome) {
  std::set<RequestName> done;
  for (const state::Outgoing& outgoing : outcome.outgoing) {
    const auto* reply = std::get_if<wire::Reply>(&outgoing.message);
    if (reply != nullptr && !reply->repeat && reply->result.ok()) done.emplace(reply->session, reply->number);
  }
  return done;
}

}  // namespace

void list_changes(const Archive& archive, const Point& point, const Key& root, const storage::Path& scratch,
                  const std::function<void(const Change&)>& visit) {
  ScratchStore store(archive, point.backup, scratch);
  Replay replay(store.store());
  LogReader log = replay.log_after(archive, point.backup);
  PendingParts parts(root, replay.machine().staged_updates());
  for (Index index = point.backup.listing.index + 1; index <= point.last; ++index) {
    DatedEntry dated = log.next().value();
    dated.entry = point.cut(std::move(dated.entry));
    const state::Entry contents = server::contents_of(dated.entry);
    bool is_of_interest = false;
    for_each_part<wire::Request>(contents, [&](const wire::Request& request) {
      for_each_related_write(request.command, root, [&](const auto& /*words*/) { is_of_interest = true; });
      is_of_interest = is_of_interest || parts.concern(request);
    });
    if (is_of_interest) replay.finish();
    replay.add(dated.entry);
    if (!is_of_interest) continue;

    std::set<RequestName> done = carried_out(replay.finish());
    const std::vector<DatedRun> runs = runs_of(contents, dated.time);
    for (size_t position = 0; position < contents.inputs.size(); ++position) {
      const state::Stamp& when = std::ranges::upper_bound(runs, position, {}, &DatedRun::end)->stamp;
      for_each_part<wire::Request>(contents.inputs[position], [&](const wire::Request& request) {
        const SessionId session = request.session.id;
        if (done.erase({session, request.number}) == 0) return;
        for_each_related_write(parts.changes_by(request), root, [&](const auto& words) {
          visit({when, index, session, replay.machine().owner_of(session), words()});
        });
      });
    }
  }
}

void list_acts(const storage::Path& folder, Index first,
               const std::function<void(const state::Act&)>& visit) {
  std::set<state::Act> seen;
  const std::vector<Gap> gaps = gaps_in(folder);
  std::optional<LogReader> reader(std::in_place, folder, first);
  while (const std::optional<DatedEntry> dated = reader->next()) {
    if (const auto gap = std::ranges::find(gaps, dated->entry.index, &Gap::after); gap != gaps.end()) {
      log::warning("the archive has a gap between entries {} and {}", gap->after.value, gap->resumes.value);
      reader.emplace(folder, gap->resumes);
    }
    const state::Entry contents = server::contents_of(dated->entry);
    for_each_part<state::Act>(contents, [&](const state::Act& act) {
      if (seen.insert(act).second) visit(act);
    });
  }
}

}  // namespace larch::replica
