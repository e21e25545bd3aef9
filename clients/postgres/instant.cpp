#include "instant.h"

namespace larch_fdw {
namespace {

constexpr std::chrono::milliseconds kBetweenInterrupts{20};

// Never destroyed, since a fatal error ends the process from the middle of any call.
struct Backend {
  std::map<Server, larch::Session> sessions;
  std::shared_ptr<Instants> of_transaction;
  // Two snapshots may have the same contents. Each is registered, so that no other gets its address.
  std::map<Snapshot, std::shared_ptr<Instants>> by_snapshot;
};

Backend& backend();

void release_snapshots(bool only_unused) {
  auto& all = backend().by_snapshot;
  for (auto next = all.begin(); next != all.end();) {
    Snapshot snapshot = (next++)->first;
    if (only_unused && (snapshot->regd_count > 1 || snapshot->active_count > 0)) continue;
    all.erase(snapshot);
    postgres([&] { UnregisterSnapshotFromOwner(snapshot, TopTransactionResourceOwner); });
  }
}

void on_transaction_event(XactEvent event, void* /*none*/) {
  if (event == XACT_EVENT_PRE_COMMIT || event == XACT_EVENT_PRE_PREPARE)
    entry([] { release_snapshots(/*only_unused=*/false); });
  if (event != XACT_EVENT_COMMIT && event != XACT_EVENT_ABORT && event != XACT_EVENT_PREPARE) return;
  backend().by_snapshot.clear();  // An abort unregisters them by itself.
  backend().of_transaction.reset();
}

Backend& backend() {
  static Backend* const kept = [] {
    postgres([] {
      RegisterXactCallback(on_transaction_event, nullptr);
      on_proc_exit([](int /*status*/, Datum /*none*/) { backend().sessions.clear(); }, 0);
    });
    return new Backend;
  }();
  return *kept;
}

larch::Session session_on(const Server& server) {
  auto& sessions = backend().sessions;
  if (const auto found = sessions.find(server); found != sessions.end()) return found->second;
  larch::Client client({.agents = larch::sockets_in(server.agents)});
  return sessions.emplace(server, client.start_session({.give_up_after = server.timeout})).first->second;
}

std::shared_ptr<Instants> instants_of(Snapshot snapshot, const std::shared_ptr<Instants>& if_new) {
  Backend& own = backend();
  if (const auto found = own.by_snapshot.find(snapshot); found != own.by_snapshot.end()) return found->second;
  release_snapshots(/*only_unused=*/true);
  FDW_CHECK(snapshot != nullptr && snapshot->copied);
  postgres([&] { RegisterSnapshotOnOwner(snapshot, TopTransactionResourceOwner); });
  return own.by_snapshot[snapshot] = if_new ? if_new : std::make_shared<Instants>();
}

// The statement in which the library was loaded, and which so began before the hooks.
struct FirstStatement {
  FirstStatement() { current = this; }
  ~FirstStatement() { current = nullptr; }
  FirstStatement(const FirstStatement&) = delete;
  FirstStatement& operator=(const FirstStatement&) = delete;

  static inline const FirstStatement* current = nullptr;
  Portal portal = ActivePortal;
  std::shared_ptr<Instants> instants = std::make_shared<Instants>();
};

Snapshot of_outermost_query = nullptr;
ExecutorRun_hook_type next_run = nullptr;
ExecutorFinish_hook_type next_finish = nullptr;

// `work` must have nothing to destroy.
template <class Work>
void as_part_of(const QueryDesc* query, const Work& work) {
  if (of_outermost_query != nullptr) return work();
  of_outermost_query = query->estate->es_snapshot;
  PG_TRY();
  work();
  PG_FINALLY();
  of_outermost_query = nullptr;
  PG_END_TRY();
}

}  // namespace

void hook_executor() {
  next_run = ExecutorRun_hook != nullptr ? ExecutorRun_hook : standard_ExecutorRun;
  next_finish = ExecutorFinish_hook != nullptr ? ExecutorFinish_hook : standard_ExecutorFinish;
  ExecutorRun_hook = [](QueryDesc* query, ScanDirection direction, uint64 count, bool once) {
    as_part_of(query, [&] { next_run(query, direction, count, once); });
  };
  ExecutorFinish_hook = [](QueryDesc* query) { as_part_of(query, [&] { next_finish(query); }); };
  // Each statement of a script has its own instant.
  if (ActivePortal == nullptr || ActivePortal->commandTag == CMDTAG_DO ||
      ActivePortal->commandTag == CMDTAG_CALL)
    return;
  MemoryContext before = MemoryContextSwitchTo(ActivePortal->portalContext);
  entry([] { make_in_context<FirstStatement>(); });
  MemoryContextSwitchTo(before);
}

larch::Result await(larch::Ticket& ticket) {
  for (;;) {
    check_for_interrupts();
    if (auto result = ticket.take(kBetweenInterrupts)) return larch::or_throw(std::move(*result));
  }
}

Instant::~Instant() {
  try {
    if (view_) session_->start(larch::CloseView{view_});
  } catch (const larch::Error&) {
    backend().sessions.erase(server_);  // A session's end closes its views.
  }
}

void Instant::open() {
  // A session that has lain idle may have expired in an outage, unknown to this process.
  for (bool may_retry = backend().sessions.contains(server_); !view_; may_retry = false) {
    try {
      session_ = session_on(server_);
      larch::Ticket opening = session_->start(larch::OpenView{});
      view_ = larch::ViewId{await(opening).number};
    } catch (const larch::Error& error) {
      backend().sessions.erase(server_);
      const bool has_ended =
          error.status() == larch::Status::expired || error.status() == larch::Status::unknown_session;
      if (!has_ended || !may_retry) throw;
    } catch (const PostgresError&) {
      backend().sessions.erase(server_);  // The view may yet open, and only the session's end would close it.
      throw;
    }
  }
  renewed_ = larch::BootClock::now();
}

larch::Ticket Instant::request(larch::Page page) {
  if (!view_) open();
  if (const auto now = larch::BootClock::now(); now - renewed_ >= larch::RenewView::kEvery) {
    renewed_ = now;
    session_->start(larch::RenewView{view_});  // If one fails, the next will do.
  }
  FDW_CHECK(view_ && !page.view);
  page.view = view_;
  return session_->start(larch::Read(std::move(page)));
}

std::shared_ptr<Instants> Instants::of(Snapshot snapshot) {
  if (IsParallelWorker()) {
    throw Failure{ERRCODE_INVALID_TRANSACTION_STATE,
                  "a parallel worker can't share its query's view of Larch",
                  "Mark the function that reads the foreign table as PARALLEL RESTRICTED."};
  }
  Backend& own = backend();
  if (IsolationUsesXactSnapshot())
    return own.of_transaction ? own.of_transaction : own.of_transaction = std::make_shared<Instants>();
  std::shared_ptr<Instants> outer;
  if (const FirstStatement* first = FirstStatement::current;
      first != nullptr && first->portal->status == PORTAL_ACTIVE) {
    outer = first->instants;
  } else if (of_outermost_query != nullptr) {
    outer = instants_of(of_outermost_query, nullptr);
  }
  // A cursor that a function returns is later the outermost query, under its own snapshot.
  const std::shared_ptr<Instants> its_own = instants_of(snapshot, outer);
  return outer ? outer : its_own;
}

}  // namespace larch_fdw
