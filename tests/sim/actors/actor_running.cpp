#include <csignal>

#include "sim/actors/actor.h"

namespace larch::sim {
namespace {

constexpr size_t kDeepest = 3;

}  // namespace

// NOLINTBEGIN(misc-no-recursion): at most kDeepest.
Mumps::Program Actor::draw_lines(std::vector<Lock>& locked, size_t depth) {
  std::vector<Mumps::Program> lines;
  for (uint64_t count = random_.between(1, depth == 0 ? 12 : 6); count > 0; --count)
    lines.push_back(depth < kDeepest && random_.one_in(5) ? draw_block_of_lines(locked, depth + 1)
                                                          : draw_line(locked));
  return [lines](Mumps& m) {
    for (const Mumps::Program& line : lines) line(m);
  };
}

Mumps::Program Actor::draw_block_of_lines(std::vector<Lock>& locked, size_t depth) {
  const Mumps::Program body = draw_lines(locked, depth);
  switch (random_.below(8)) {
    case 0:
      return [body, handler = draw_line(locked)](Mumps& m) {
        try {
          body(m);
        } catch (const Mumps::Trap&) {
          handler(m);
        }
      };
    case 1:
      return [body, key = draw_key(), read = draw_read()](Mumps& m) {
        m.ask(read);
        if (m.has(key)) body(m);
        m.ask(read);
      };
    case 2:
      return [body, lock = draw_lock(), key = draw_key(), value = draw_value()](Mumps& m) {
        if (!m.lock(lock.names, lock.timeout)) return;
        m.set(key, value);
        body(m);
        m.unlock(lock.names);
      };
    default:
      break;
  }
  const auto restarts = random_.one_of({Mumps::Restarts::never, Mumps::Restarts::as_needed});
  return [body, restarts, commits = !random_.one_in(5),
          restarts_once = random_.one_in(10) && depth == 1](Mumps& m) {
    bool owes_restart = restarts_once;
    m.transaction(restarts, [&] {
      body(m);
      if (std::exchange(owes_restart, false)) m.restart();
      return commits;
    });
  };
}
// NOLINTEND(misc-no-recursion)

Mumps::Program Actor::draw_line(std::vector<Lock>& locked) {
  switch (random_.below(23)) {
    case 0:
    case 1:
    case 2:
      return [lock = locked.emplace_back(draw_lock())](Mumps& m) { m.lock(lock.names, lock.timeout); };
    case 3:
    case 4:
      if (locked.empty() || random_.one_in(6)) return &Mumps::unlock_all;
      return [names = random_.one_of(locked).names](Mumps& m) { m.unlock(names); };
    case 5:
    case 6:
      return [update = draw_update()](Mumps& m) { m.update(update); };
    case 7:
      return [from = draw_key(), to = draw_key(), value = draw_value()](Mumps& m) {
        m.set(to, value + m.get(from).substr(0, 8));
      };
    case 8:
      if (random_.one_in(2)) return [merge = draw_merge()](Mumps& m) { m.merge(merge); };
      return [key = draw_key()](Mumps& m) { m.update(Increment{key}); };
    case 9:
    case 10:
      return [resolution = random_.one_of<Duration>({1us, 50ms, 1s})](Mumps& m) { m.clock(resolution); };
    case 11:
      return [span = random_.spread(100us, 80ms)](Mumps& m) { m.compute(span); };
    case 12:
      return [key = draw_key(),
              device = random_.one_in(4) ? Mumps::Device::opened : Mumps::Device::principal](Mumps& m) {
        m.print(m.get(key) + ";", device);
      };
    case 13:
      if (random_.one_in(4)) return &Mumps::raise;
      return [span = random_.spread(100us, 80ms)](Mumps& m) { m.hang(span); };
    case 14:
    case 15:
      if (random_.one_in(8)) return [](Mumps& m) { m.kill(Key::of("R")); };
      return [](Mumps& m) { add_record(m, Key::of("R")); };
    case 16:
    case 17:
      return [key = draw_key(), value = draw_value(), way = random_.below(4)](Mumps& m) {
        const Key own = Key::of(key.depth() == 1 ? key.name() : "TMP").child(m.job());
        m.print(m.get(own) + ";");
        if (way == 0) return m.kill(own);
        way == 1 ? void(m.update(Increment{own.child(1)})) : m.set(own, value.substr(0, 8));
      };
    default:
      return [read = draw_read()](Mumps& m) { m.ask(read); };
  }
}

// It reads the same few nodes after one input or another, so its copies have time to fall behind.
Mumps::Program Actor::draw_review() {
  const std::vector<Read> reads{draw_read(), Get{draw_key()}, draw_read()};
  std::vector<Mumps::Program> lines;
  for (uint64_t count = random_.between(4, 16); count > 0; --count) {
    const Duration span = random_.spread(100us, 150ms);
    const Mumps::Program look = [read = random_.one_of(reads)](Mumps& m) { m.ask(read); };
    const Mumps::Program both = [=, other = random_.one_of(reads)](Mumps& m) {
      look(m);
      m.ask(other);
    };
    const auto restarts = random_.one_of({Mumps::Restarts::never, Mumps::Restarts::as_needed});
    const Mumps::Program input = random_.one_of<Mumps::Program>({&Mumps::link, [](Mumps& m) { m.clock(); }});
    lines.push_back(random_.one_of<Mumps::Program>(
        {[=](Mumps& m) { m.hang(span); }, [=](Mumps& m) { m.compute(span / 4); }, &Mumps::link,
         [](Mumps& m) { m.clock(1s); }, [](Mumps& m) { m.print("line;"); },
         [update = draw_update()](Mumps& m) { m.update(update); }, &Mumps::unlock_all,
         [=, lock = draw_lock()](Mumps& m) {
           if (!m.lock(lock.names, lock.timeout)) return;
           both(m);
           m.unlock(lock.names);
         },
         [=, commits = random_.one_in(2)](Mumps& m) {
           m.transaction(restarts, [&] {
             both(m);
             return commits;
           });
         },
         [=, lock = draw_lock(), waits = random_.one_in(2), commits = !random_.one_in(4)](Mumps& m) {
           m.transaction(restarts, [&] {
             both(m);
             const bool has_lock = m.lock(lock.names, waits ? lock.timeout : 0ms);
             if (has_lock) input(m);
             if (!commits) look(m);
             if (has_lock) m.unlock(lock.names);
             return commits;
           });
         },
         [=, way = random_.below(3)](Mumps& m) {
           const Key requests = Key::of("R", "asked");
           if (way == 0) return m.set(requests.child(std::stoll("0" + m.get(requests)), "reply"), "done");
           const Key request = requests.child(std::stoll(m.update(Increment{requests}).value.value()));
           m.transaction(restarts, [&] { return !m.has(request); });
           m.compute(span / 4);
           input(m);
           way == 1 ? m.kill(request) : void(m.get(request.child("reply")));
         }}));
    lines.push_back(random_.one_in(2) ? look : both);
  }
  return [lines](Mumps& m) {
    for (const Mumps::Program& line : lines) line(m);
  };
}

void Actor::run_program() {
  if (!mumps_ || mumps_->state() == SessionState::expired || mumps_->state() == SessionState::closed) {
    mumps_ = std::make_unique<Mumps>(
        timeline_, history_, process_, core_,
        Mumps::Options{.runs = !random_.one_in(8),
                       .lie_odds = random_.one_of<uint64_t>({0, 0, 10}),
                       .reopens = history_.diaries().size() % 2 == 0,
                       .failing_flush = history_.diaries().size() % 3 == 0 ? 2U : 0U});
  }
  std::vector<Lock> locked;
  const Mumps::Program body = random_.one_in(4) ? draw_review() : draw_lines(locked, 0);
  const Callback done = counted([this](const Result& result) {
    if (!result.ok()) mumps_.reset();
  });
  mumps_->start(
      [body, prints = random_.one_in(2), halts = random_.one_in(50)](Mumps& m) {
        try {
          body(m);
          if (prints) m.print("done;");
        } catch (const Mumps::Trap&) {
          m.print("failed;");
        }
        halts ? m.halt() : m.unlock_all();
      },
      done);
  if (!random_.one_in(6)) return;
  process_.after(random_.spread(100us, 100ms), [this, signal = random_.one_of({SIGUSR1, SIGINT})] {
    if (mumps_) mumps_->signal(signal);
  });
}

}  // namespace larch::sim
