#include "workload.h"

#include <fmt/core.h>

#include <thread>

namespace rig {

using fmt::format;
using std::chrono::milliseconds;

std::string Workload::one_of(std::initializer_list<std::string> choices) {
  return std::data(choices)[between(0, static_cast<int>(choices.size()) - 1)];
}

Cell Workload::cell(const CellKind& kind) { return kind.at(record_.now(), between(0, kind.at_once - 1)); }

std::string Workload::path(int least_depth, int most_depth) {
  std::string path;
  for (int depth = between(least_depth, most_depth); depth > 0; --depth) path += format("/{}", between(1, 3));
  return path.empty() ? "/" : path;
}

std::string Workload::value() { return format("v{:x}", random_() >> 40); }

std::string Workload::read() {
  const std::string way = one_of({"on", "back"});
  return one_of(
      {"get " + path(1, 2), "get " + path(1, 1) + "/9", "data " + path(0, 2),
       format("order {} {}", path(1, 2), way), format("order {}/0 {}", path(1, 1), way),
       format("query {} {}", path(1, 2), way), format("page / {} subtree 100", way),
       format("page {} {} {} {}", path(0, 1), way, one_of({"children", "subtree"}), between(1, 5))});
}

std::string Workload::walk() {
  return format("walk {} {} {} {}", path(0, 1), one_of({"on", "back"}), one_of({"children", "subtree"}),
                between(1, 6));
}

// The subscript 9 is kept for counters.
std::string Workload::update() {
  const std::string set = format("set {} {}", path(1, 2), value());
  const std::string increment = format("incr {}/9 {}", path(1, 1), between(1, 99));
  return one_of({set, set, set, increment, increment,
                 format("piece {} {} {}", path(1, 2), value(), between(1, 3)),
                 format("extract {} x {}", path(1, 2), between(1, 9)),
                 one_of({"kill ", "zkill "}) + path(one_in(20) ? 0 : 1, 2)});
}

std::string Workload::atomic() {
  std::string text = "atomic";
  for (int count = between(0, 2); count > 0; --count) {
    text += format(";if {} {}", path(1, 2), one_of({"has_value", "no_value", "exists", "absent"}));
  }
  for (int count = between(1, 4); count > 0; --count) text += ";" + update();
  return one_in(10) ? text + ";overflow /8" : text;
}

// Its reply is large, so a session that goes on to only read must confirm it by a message of its own.
std::string Workload::many_increments() {
  std::string text = "atomic";
  for (int count = 0; count < 24; ++count) text += format(";incr {}/9 1", path(1, 1));
  return text;
}

std::string Workload::write() {
  const int from = between(1, 3);
  const std::string merge = format("merge /{} /{}", (from + between(0, 1)) % 3 + 1, from);
  return one_in(3) ? one_of({atomic(), atomic(), merge}) : update();
}

// With a gap, they take several batches.
std::vector<Outcome> Workload::defer(RecordedSession& session, const std::vector<Step>& steps) {
  return session.run_deferred(steps, std::chrono::microseconds(one_in(3) ? between(0, 1500) : 0));
}

void Workload::use_hot_cell(RecordedSession& session) {
  const Cell hot = cell(kHot);
  if (one_in(15)) {
    session.run_one({hot, walk()});
  } else if (one_in(8)) {
    std::vector<Step> steps(between(1, 6));
    for (Step& step : steps) step = {hot, one_in(10) ? write() : update()};
    defer(session, steps);
  } else if (one_in(10)) {
    const std::string node = path(1, 2);
    const std::string seen = session.run_one({hot, "get " + node}).answer;
    if (seen.size() < 2) return;
    session.run_one({hot, format("atomic;if {0} equals {1};set {0} {2}", node, seen.substr(1), value())});
  } else {
    std::vector<Step> steps(one_in(2) ? 1 : between(2, 8));
    for (Step& step : steps) step = {one_in(8) ? cell(kHot) : hot, one_in(2) ? read() : write()};
    session.run(steps);
  }
}

void Workload::use_big_cell(RecordedSession& session) {
  const Cell big = cell(kBig);
  const int from = between(1, 2);
  const auto leaf = [&] { return format("/{}/{}", between(1, 2), one_of({"1", "600", "1100", "1400"})); };
  const std::string merge = format("merge /{} /{}", 3 - from, from);
  const std::string change =
      one_of({format("atomic;fill /{} {} {}", from, value(), between(1100, 1500)), merge, merge,
              format("kill /{}", from), format("atomic;fill /{} {} 1400", from, value()),
              format("set {} {}", leaf(), value())});
  session.run({{big, change},
               {big, "get " + leaf()},
               {big, format("query {} back", leaf())},
               {big, format("{} {} {}", one_of({"set", "zkill"}), leaf(), value())}});
  if (one_in(2)) session.run_one({big, format("walk {} {} subtree 700", path(0, 1), one_of({"on", "back"}))});
}

void Workload::read_in_a_row(RecordedSession& session, Cell cell) {
  for (int count = between(4, 16); count > 0 && session.run_one({cell, read()}).ok();) --count;
}

// A session that gives up sooner than the cluster commits never hears that it worked. At the end its close
// shows that instead, since that ends the session however late.
void Workload::unlock_all(RecordedSession& session) {
  while (!session.ended() && !session.run_one({kLocks, "unlock_all"}).ok() && !stopping_) continue;
}

// The library counts the child by itself, and has the cluster take it over when the parent goes.
void Workload::outlive_cover(RecordedSession& session) {
  const std::string parent = "exclusive " + path(1, 2);
  const std::string child = parent + path(1, 1);
  if (!session.run_one({kLocks, format("lock {} 40", parent)}).ok()) return;
  const Step uncover{kLocks, "unlock " + parent};
  bool freed = session.run_one({kLocks, format("lock {} 40", child)}).ok() &&
               (one_in(2) ? session.run({uncover}) : defer(session, {uncover})).front().ok();
  std::this_thread::sleep_for(milliseconds(between(0, 10)));
  freed = freed && session.run_one({kLocks, "unlock " + child}).ok();
  if (!freed) unlock_all(session);
}

void Workload::use_locks(RecordedSession& session) {
  if (one_in(10)) return outlive_cover(session);
  const std::string name = path(one_in(30) ? 0 : 1, 3);
  const std::string mode = one_in(3) ? "shared" : "exclusive";
  const std::string names = format("{} {}{}", mode, name, one_in(4) ? "," + path(2, 3) : "");
  const std::string timeout = one_of({"0", "5", "40", "300", "ever"});
  const larch::Timeout cancel_after =
      timeout == "ever" || one_in(8) ? larch::Timeout(between(0, 400)) : std::nullopt;
  const Step lock{kLocks, format("lock {} {}", names, timeout)};
  const Step work{cell(kGuarded), mode == "shared" ? "get " + name : format("incr {} 1", name)};
  const Step unlock{kLocks, "unlock " + names};

  bool freed = false;
  if (one_in(3)) {
    const std::vector<Outcome> outcomes = session.run({lock, work, unlock}, cancel_after);
    freed = !outcomes.front().ok() || outcomes.back().ok();
  } else {
    if (!session.run({lock}, cancel_after).front().ok()) return;
    // Often a name already held, to raise its count. Else it may close a ring.
    const std::string more = one_in(2) ? names : "exclusive " + path(2, 3);
    freed = !one_in(3) || !session.run_one({kLocks, "lock " + more + " 100"}).ok() ||
            session.run_one({kLocks, "unlock " + more}).ok();
    std::this_thread::sleep_for(milliseconds(between(0, one_in(30) ? 300 : 10)));
    if (name.size() > 4 && one_in(400)) {
      session.abandon();
      return;
    }
    session.run_one(work);
    freed = freed && !one_in(30) && session.run_one(unlock).ok();
  }
  if (!freed) unlock_all(session);
}

// Some write without the lock, to cross the range that travels with another's lock call.
void Workload::edit_chart(RecordedSession& session) {
  const Cell chart = cell(kChart);
  if (one_in(6)) {
    session.run_one({chart, write()});
    return;
  }
  if (!session.run_one({chart, format("lock exclusive / {}", one_of({"0", "300"}))}).ok()) return;
  read_in_a_row(session, chart);
  const Step unlock{chart, "unlock exclusive /"};
  const std::vector<Outcome> outcomes = one_in(3)
                                            ? defer(session, {{chart, update()}, {chart, update()}, unlock})
                                            : session.run({{chart, write()}, unlock});
  if (!outcomes.back().ok()) unlock_all(session);
}

std::string Workload::read_of(const std::string& node) {
  return one_in(4) ? one_of({"get /1", "data " + node, "page / on subtree 100"}) : "get " + node;
}

std::string Workload::write_of(const std::string& node) {
  const std::string set = format("set {} {}", node, value());
  return one_in(4) ? one_of({"incr /1/9 1", "kill " + node, "set /1 " + value(), "atomic;incr /1/9 1;" + set})
                   : set;
}

void Workload::queue_for_hot_lock(RecordedSession& session) {
  const Cell hot = cell(kQueued);
  const std::string node = one_in(8) ? "/1" : "/";
  const bool shared = one_in(6);
  const std::string name = format("{} {}", shared ? "shared" : "exclusive", node);
  const std::string timeout = one_of({"ever", "ever", "3000", "300", "5", "0"});
  const larch::Timeout cancel_after(one_in(10) ? between(0, 20) : between(500, 4000));
  const Step lock{hot, format("lock {} {}", name, timeout)};
  const Step read{hot, read_of(node)};
  const Step work{hot, shared ? read_of(node) : write_of(node)};
  const Step unlock{hot, "unlock " + name};

  bool freed = false;
  if (one_in(8)) {
    const std::vector<Outcome> outcomes = session.run({lock, read, work, unlock}, cancel_after);
    freed = !outcomes.front().ok() || outcomes.back().ok();
  } else if (!shared && node == "/" && hot.number % 3 != 1 && one_in(4)) {
    if (!session.run({lock}, cancel_after).front().ok()) return;
    freed = defer(session, {read, work, read, {hot, write_of(node)}, read, unlock}).back().ok();
  } else {
    if (!session.run({lock}, cancel_after).front().ok()) return;
    session.run_one(read);
    if (one_in(8)) {  // Time for a write without the lock to land between two reads.
      std::this_thread::sleep_for(milliseconds(between(0, 5)));
      session.run_one(read);
    }
    const bool pipelined = one_in(2);
    if (!pipelined) session.run_one(work);
    const std::vector<Step> last = pipelined ? std::vector{work, unlock} : std::vector{unlock};
    freed = (!shared && one_in(3) ? defer(session, last) : session.run(last)).back().ok();
  }
  if (!freed) unlock_all(session);
  if (one_in(4)) session.run_one(read);
}

// Of every three cells, one is left to the lockers, and one is only read.
void Workload::meddle(RecordedSession& session) {
  const Cell hot = cell(kQueued);
  for (int count = hot.number % 3 == 0 ? 0 : between(1, 4); count > 0; --count) {
    session.run_one({hot, hot.number % 3 == 1 && one_in(3) ? write_of("/") : read_of("/")});
  }
}

void Workload::act(Role role, RecordedSession& session) {
  if (role == Role::queuer) {
    queue_for_hot_lock(session);
  } else if (role == Role::meddler) {
    meddle(session);
  } else if (role == Role::locker) {
    use_locks(session);
    if (one_in(2) && !session.ended()) edit_chart(session);
  } else if (role == Role::reader) {
    if (one_in(200)) session.run_one({cell(kHot), many_increments()});
    read_in_a_row(session, cell(one_in(5) ? kHot : kCached));
  } else if (one_in(150)) {
    use_big_cell(session);
  } else if (one_in(60)) {
    const Cell cached = cell(kCached);
    session.run({{cached, write()}, {cached, read()}});
  } else if (one_in(10)) {
    read_in_a_row(session, cell(kCached));
  } else {
    use_hot_cell(session);
  }
}

void Workload::nap(RecordedSession& session, const std::function<std::chrono::microseconds()>& time_left) {
  if (time_left().count() == 0 || session.ended()) return;
  const Cell idle = cell(kIdle);
  read_in_a_row(session, idle);
  std::this_thread::sleep_for(time_left());
  read_in_a_row(session, idle);
  if (!session.ended()) session.run_one({cell(kIdle), update()});
}

void sweep(const Record& record, RecordedSession& session, int seconds) {
  const int64_t now = record.now();
  for (const CellKind& kind : {kHot, kCached, kBig, kGuarded, kChart, kQueued, kIdle}) {
    const int64_t last = kind.at(now, kind.at_once - 1).number;
    for (Cell cell = kind.at(now - seconds * 1'000'000LL, 0); cell.number <= last; ++cell.number) {
      while (!session.run_one({cell, "walk / on subtree 10000"}).ok() && !session.ended()) continue;
    }
  }
  session.run_one({kLocks, "lock exclusive / 30000"});
}

}  // namespace rig
