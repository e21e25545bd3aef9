#include "state/machine.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "base/overloaded.h"
#include "base/planted.h"
#include "state/data/live_tree.h"
#include "state/executor.h"
#include "state/listings.h"
#include "state/locks/lock_table.h"
#include "state/locks/referee.h"
#include "state/locks/successions.h"
#include "state/lost_numbers.h"
#include "state/preview.h"
#include "state/tables.h"
#include "state/views/verify_marks.h"

namespace larch::state {
namespace {

constexpr Duration kTickWhileFreeing = 4ms;

class ScoutingReader final : public Reader {
 public:
  explicit ScoutingReader(Store& store) : store_(store) {}
  std::optional<std::string> get(std::string_view key) override { return store_.get(key); }
  std::unique_ptr<Cursor> cursor(Span span) override { return store_.scout(std::move(span)); }

 private:
  Store& store_;
};

// The live tree, by the cursors of a given reader of its store.
class TreeOver final : public Reader {
 public:
  TreeOver(LiveTree& live, Reader& store, size_t most_kills_passed = SIZE_MAX)
      : live_(live), store_(store), most_kills_passed_(most_kills_passed) {}
  std::optional<std::string> get(std::string_view key) override { return live_.get(key); }
  std::unique_ptr<Cursor> cursor(Span span) override {
    return live_.cursor(std::move(span), store_, most_kills_passed_);
  }

 private:
  LiveTree& live_;
  Reader& store_;
  size_t most_kills_passed_;
};

size_t most_of(Machine::Kills passed, const Options& options) {
  constexpr size_t kFew = 256;
  return passed == Machine::Kills::any ? SIZE_MAX : std::min(kFew, options.most_kills_passed);
}

WallTime sure_date_of(const Entry& entry) {
  if (entry.inputs.empty()) return {};
  const auto* stamp = std::get_if<Stamp>(std::get_if<Note>(&entry.inputs.back().what));
  return stamp != nullptr && stamp->doubt == WallTime{} ? stamp->time : WallTime{};
}

bool opens_view(const Input& input) {
  const auto* request = std::get_if<wire::Request>(&input.what);
  return request != nullptr && std::holds_alternative<OpenView>(request->command);
}

// If its caller was told anything, the log has it ahead of the change. Else it will be sent again, and judged
// anew.
bool was_kept_under_old_rights(const Input& input, const Notebook& notebook) {
  const auto* request = input.attachment ? nullptr : std::get_if<wire::Request>(&input.what);
  return request != nullptr && request->number && input.rights_changes < notebook.standing()->rights_changes;
}

std::vector<Touch> hidden_touches_of(Tables& tables, const Input& input) {
  if (std::holds_alternative<CommitStep>(input.what)) {
    std::vector<Touch> touches = touches_of(Atomic{.updates = tables.merges.purges().next_step()});
    std::ranges::move(tables.parts.touches_of_step(), std::back_inserter(touches));
    return touches;
  }
  const wire::Request* request = request_in(input);
  const auto* commit = request == nullptr ? nullptr : std::get_if<Commit>(&request->command);
  if (commit == nullptr || commit->parts == 0) return {};
  return tables.parts.touches_of_commit(request->session.id);
}

void add_deadlines(const Tables& tables, const LockCounts& locks, Outcome& outcome) {
  if (locks.has_work_left) outcome.next_timeout = kTickWhileFreeing;
  // A session that waits has a lease.
  const std::optional<ClusterTime> lapse = tables.sessions.next_lapse();
  if (!lapse) return;
  outcome.next_lapse = *lapse - tables.now;
  const Duration due = std::min(*lapse, locks.next_deadline.value_or(*lapse)) - tables.now;
  outcome.next_timeout = due > 0s ? std::min(due, outcome.next_timeout.value_or(due)) : kTickWhileFreeing;
}

Counts counts_of(const Tables& tables, const LockCounts& locks) {
  LockTable* table = tables.locks->table();
  return {.sessions = tables.sessions.live_count(),
          .locks = locks.holds,
          .freed_locks = locks.ended_holds,
          .waits = locks.waits,
          .doubted_waits = table != nullptr ? table->waits().doubted().size() : 0,
          .views = tables.views.size(),
          .expiries = tables.sessions.expiries(),
          .oldest_lock = tables.now - locks.oldest_hold.value_or(tables.now),
          .percent_full = {.sessions = 100 * tables.sessions.live_count() / tables.options.max_sessions,
                           .locks = locks.percent_full,
                           .views = 100 * tables.views.size() / tables.options.max_views,
                           .merges = tables.merges.percent_full(),
                           .parts = tables.parts.percent_full()}};
}

}  // namespace

class Machine::Parts {
 public:
  Parts(Store& store, const Options& options)
      : tables(store, options, Rows(store, options.newest_format)),
        executor(tables),
        live(store, tables.merges.running()),
        newest_visible(store.bookmark().index) {}

  void write_pending() {
    if (!unwritten) return;
    tables.sessions.save();
    tables.locks->save();
    std::optional<Running> running = tables.merges.save();
    tables.ledger.put(Table::clock, OnlyRow{}, tables.now);
    Changes changes = tables.tree.pending().take();
    tables.ledger.write_into(changes);
    changes.bookmark = std::move(*unwritten);
    unwritten.reset();
    if (keep_changes) keep_changes(tables.tree.recorder().take());
    newest_visible = changes.bookmark.index;
    live.write(std::move(changes), std::move(running));
  }

  void add_news_of_waits(Outcome& outcome) {
    LockTable* locks = tables.locks->table();
    if (locks == nullptr) return;
    outcome.successions = take_successions(tables, *locks);
    outcome.berths = locks->take_new_berths();
    outcome.rulings = referee.look(locks->waits(), locks->holds(), tables.now);
    if (const auto next = referee.next_look(locks->waits())) outcome.next_look = *next - tables.now;
  }

  Tables tables;
  Executor executor;
  LiveTree live;
  std::atomic<Index> newest_visible;
  VerifyMarks marks;
  Referee referee;
  std::function<void(feed::Batch&&)> keep_changes;
  std::optional<Bookmark> unwritten;  // Of the last entry, until the store has it.
};

Machine::Machine(Store& store, const Options& options, OnHiddenReads on_hidden_reads)
    : parts_(std::make_unique<Parts>(store, options)), on_hidden_reads_(std::move(on_hidden_reads)) {}

Machine::~Machine() = default;

void Machine::apply(Entry&& entry, const Bookmark& bookmark) {
  Tables& tables = parts_->tables;
  Executor& executor = parts_->executor;
  // A view keeps a copy of the pending changes, so there should be few.
  if (std::any_of(entry.inputs.begin(), entry.inputs.end(), opens_view)) parts_->write_pending();

  tables.sessions.expect(entry);
  date_numbers(tables, entry);
  if (entry.starts_term && tables.ledger.format() >= kFormatWithHandovers) tables.locks->begin_term();
  if (entry.starts_term && tables.ledger.format() >= kFormat8) tables.sessions.begin_term(tables.now);
  executor.begin_entry(entry.elapsed);
  parts_->marks.drop_old(tables.now);
  const WallTime date = sure_date_of(entry);
  std::vector<VerifyToken> marks;
  Recorder& recorder = tables.tree.recorder();
  recorder.begin_entry(entry, bookmark.index, tables.ledger.format());
  for (Input& input : entry.inputs) {
    const auto position = static_cast<size_t>(&input - entry.inputs.data());
    recorder.begin_input(entry, position);
    const wire::Request* asked = request_in(input);
    if (const Session* session = asked == nullptr ? nullptr : tables.sessions.find(asked->session.id)) {
      recorder.set_author(session->id, session->identity.owner);
      const InputNumber number = entry.follows.input + (entry.starts_term ? 0 : position + 1);
      tables.tree.writes().set_author({{entry.follows.term, number}, session->id, asked->number});
    }
    if (was_kept_under_old_rights(input, tables.notebook)) continue;
    // Only now, since the last part may be in this entry too.
    if (std::vector<Touch> touches = hidden_touches_of(tables, input); on_hidden_reads_ && !touches.empty())
      on_hidden_reads_(bookmark.index, std::move(touches));
    std::visit(Overloaded{[&](wire::Request& request) {
                            executor.handle(input.attachment, std::move(request), {},
                                            {.is_deposit = !input.attachment});
                          },
                          [&](wire::Ping& ping) { executor.handle(input.attachment, ping, date); },
                          [&](wire::Open& open) { executor.handle(input.attachment, open, date); },
                          [&](wire::Cancel& cancel) { executor.handle(cancel); },
                          [&](EndSession& end) {
                            Session* session = tables.sessions.find(end.session);
                            if (session != nullptr) tables.sessions.refuse_renewals(*session);
                          },
                          [&](MarkForVerify& mark) { marks.push_back(mark.token); },
                          [&](NoRoom& refused) { executor.handle(input.attachment, std::move(refused)); },
                          [&](Note& note) { tables.notebook.apply(note); },
                          [&](MergeStep& /*step*/) { tables.merges.step(tables.now); },
                          [&](CommitStep& /*step*/) {
                            tables.merges.purges().step();
                            tables.parts.step();
                          },
                          [&](RaiseFormat& raise) { executor.handle(raise); },
                          [&](Ruling& ruling) { executor.handle(ruling); },
                          [&](ReturnWaits& order) { executor.handle(order); },
                          [&](Advised& advised) {
                            executor.handle(input.attachment, std::move(advised.request), {}, advised.advice);
                          },
                          [&](Fenced& fenced) { executor.handle(input.attachment, std::move(fenced)); }},
               input.what);
    recorder.end_input();
  }
  // After the inputs, which are acknowledged writes that the keepers had.
  if (entry.forced_at) {
    if (format() == kFormat7) tables.sessions.note_last_calls(bookmark.index);
    skip_lost_numbers(tables, *entry.forced_at);
    executor.handle(RaiseFormat{kFormat5});  // The forced store may be older, but no older program forced so.
    executor.doom_all();
  }
  recorder.end_entry();
  parts_->unwritten = bookmark;

  if (!marks.empty() || tables.tree.pending().bytes() >= tables.options.max_pending_bytes) {
    parts_->write_pending();
  }
  for (const VerifyToken token : marks) parts_->marks.add(token, tables.store, tables.now);
}

Outcome Machine::commit() {
  parts_->write_pending();
  Outcome outcome = parts_->executor.take_outcome();
  outcome.writes = std::exchange(parts_->tables.tree.writes(), {});
  outcome.large_replies = parts_->tables.sessions.take_large_replies();
  const LockCounts locks = parts_->tables.locks->counts();
  add_deadlines(parts_->tables, locks, outcome);
  outcome.merging = parts_->tables.merges.spans_needing_steps();
  std::ranges::move(parts_->tables.parts.guarded_spans(), std::back_inserter(outcome.merging));
  outcome.needs_commit_steps = !parts_->tables.merges.purges().empty() || parts_->tables.parts.needs_steps();
  outcome.fronts = parts_->tables.merges.fronts();
  outcome.merges_hurried = parts_->tables.merges.is_hurried();
  parts_->add_news_of_waits(outcome);
  outcome.last_fence = parts_->tables.locks->last_fence();
  outcome.format = format();
  outcome.standing = standing();
  outcome.counts = counts_of(parts_->tables, locks);
  return outcome;
}

void Machine::record_changes(std::function<void(feed::Batch&&)> keep) {
  parts_->keep_changes = std::move(keep);
  parts_->tables.tree.recorder().turn_on();
}

std::optional<Result> Machine::preview(const wire::Request& request) {
  return state::preview(parts_->tables, request);
}

std::vector<TakenLock> Machine::find_taken(SessionId session, const std::vector<ClaimedLock>& locks) const {
  return state::find_taken(parts_->tables, session, locks);
}

uint32_t Machine::format() const { return parts_->tables.ledger.format(); }

std::vector<OpenSession> Machine::open_sessions() const {
  std::vector<OpenSession> all;
  for (const auto& [id, session] : parts_->tables.sessions.live()) {
    if (session->is_served()) all.push_back(session->summary());
  }
  return all;
}

std::vector<SessionInfo> Machine::sessions(SessionId after, size_t most) const {
  return list_sessions(parts_->tables, after, most);
}

LockPage Machine::locks(const Key& root, const Key& after, size_t most) const {
  return list_locks(parts_->tables, root, after, most);
}

std::vector<LockInfo> Machine::oldest_locks(size_t most) const {
  return list_oldest_locks(parts_->tables, most);
}

std::function<std::string()> Machine::take_digest_job(VerifyToken token, std::stop_token stop) {
  return parts_->marks.take_digest_job(token, std::move(stop));
}

void Machine::check_invariants() const {
  const Tables& tables = parts_->tables;
  tables.sessions.check_invariants();
  tables.locks->check_invariants();
  tables.merges.check_invariants();
  LARCH_CHECK(tables.shares.total(Stock::sessions) == tables.sessions.live_count() &&
              tables.shares.total(Stock::views) == tables.views.size());
  size_t holds = 0;
  size_t waits = 0;
  for (const auto& [id, session] : tables.sessions.live()) {
    LARCH_CHECK(session->progress.deadline > tables.now ||
                tables.sessions.expiries() >= tables.options.expiries_per_entry);
    LARCH_CHECK(session->progress.waiting.has_value() == tables.locks->is_waiting(id));
    LARCH_CHECK(!session->is_silent() || session->progress.phase != Phase::open ||
                (tables.locks->hold_count_of(id) <= 1 && !session->progress.waiting) ||
                planted(Bug::reprieve_holder));
    holds += tables.locks->hold_count_of(id);
    if (session->progress.waiting) ++waits;
  }
  // So no ended session has any.
  LARCH_CHECK(holds == tables.locks->counts().holds && waits == tables.locks->counts().waits);
}

Result Machine::read(SessionId session, const Read& read, Kills passed) const {
  try {
    check(read);
    if (const auto* page = std::get_if<Page>(&read); page != nullptr && page->view) {
      const std::shared_ptr<ViewContents> view = parts_->tables.views.find(session, page->view);
      if (!view)
        return Result::failure(Status::view_lost,
                               "the view was closed, too old, or lost in a restart or for want of memory");
      return view->answer(*page);
    }
    TreeOver tree(parts_->live, parts_->tables.store, most_of(passed, parts_->tables.options));
    return evaluate(tree, read);
  } catch (const Error& error) {
    return Result::failure(error.status(), error.what());
  }
}

std::shared_ptr<const Standing> Machine::standing() const { return parts_->tables.notebook.standing(); }

std::vector<Act> Machine::acts() const { return parts_->tables.notebook.acts(); }

Index Machine::newest_visible() const { return parts_->newest_visible; }

void Machine::read_ahead(SessionId session, ViewId view) const {
  if (const auto contents = parts_->tables.views.find(session, view)) contents->read_ahead();
}

void Machine::read_tree(const std::function<void(Reader&)>& scan, Kills passed) const {
  TreeOver tree(parts_->live, parts_->tables.store, most_of(passed, parts_->tables.options));
  scan(tree);
}

Report Machine::scout(const Errand& errand, size_t steps) const {
  ScoutingReader store(parts_->tables.store);
  TreeOver tree(parts_->live, store);
  TreeOver tested(parts_->live, store, parts_->tables.options.most_kills_passed);
  return state::scout({store, tree, tested, parts_->live.merges(), parts_->tables.merges.reach_of(steps)},
                      errand, parts_->tables.options);
}

std::string Machine::scout(const Span& span, size_t steps) const {
  ScoutingReader store(parts_->tables.store);
  TreeOver tree(parts_->live, store);
  return state::scout(tree, span, parts_->tables.merges.reach_of(steps));
}

void Machine::warm(const Touch& touch) const {
  state::warm(parts_->tables.store, touch, parts_->tables.options);
}

}  // namespace larch::state
