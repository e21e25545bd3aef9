#include <fmt/core.h>

#include "sim/scenarios/scenario.h"

namespace larch::sim {
namespace {

constexpr Duration kClientDelay = 700us;  // And up to twice that.

// Sessions add records to one file as FileMan does, under the lock on its header.
class HeaderLock : public Scenario {
 protected:
  struct Style {
    size_t agents = 3;
    size_t sessions = 3;
    // Also reads the header beforehand, locks the new record inside the header's lock, and fills it in after.
    bool as_fileman = false;
    size_t viewers = 0;     // They read the header and the first records without the lock, again and again.
    int deferred_sets = 0;  // If any, they take the place of the record's one, and nothing is awaited.
  };

  void start_adding(const Style& style) {
    sim::Setup setup = quiet();
    setup.agents = style.agents;
    setup.weather.latency = kClientDelay;
    setup.checks_tables = false;
    begin(setup);
    as_fileman_ = style.as_fileman;
    deferred_sets_ = style.deferred_sets;
    Caller& first = open(0);
    call(first, Update(Set{file.child("B", "index"), ""}));
    time_a_trip(first);
    for (size_t session = 0; session < style.sessions; ++session) add(open(session % style.agents));
    for (size_t viewer = 0; viewer < style.viewers; ++viewer) view(world().add_client(viewer % style.agents));
    const auto warm = static_cast<int64_t>(2 * style.sessions + 20);
    ASSERT_TRUE(run_until([&] { return added_ >= warm; }, 1min));
  }

  double trips_in_a_turn() {
    constexpr int64_t kTurns = 100;
    const Time began = now();
    const int64_t goal = added_ + kTurns;
    misses_ = 0;
    EXPECT_TRUE(run_until([&] { return added_ >= goal; }, 1min));
    const double trips = seconds_in(now() - began) / kTurns / seconds_in(trip_);
    fmt::print("{:.2f} trips of {:.2f} ms in a turn, and {} reads waited\n", trips, milliseconds_in(trip_),
               misses_);
    stopping_ = true;
    run(5s);
    return trips;
  }

  const Key file = Key::of("F", 1);
  const Key header = file.child(0);
  int64_t misses_ = 0;  // Under the lock.

 private:
  using Task = std::function<void()>;

  // One awaited set is the measure.
  void time_a_trip(Caller& caller) {
    constexpr int kSets = 100;
    const auto set_many = [&] {
      int left = kSets;
      Task next = [&] {
        if (left-- > 0) write(caller, Update(Set{Key::of("TRIP", left), ""}), next);
      };
      const Time began = now();
      next();
      run_until([&] { return left < 0; }, 10s);
      return (now() - began) / kSets;
    };
    set_many();
    trip_ = set_many();
  }

  // NOLINTBEGIN(misc-no-recursion): each add starts the next from a callback.
  static void write(Caller& caller, const Command& command, Task then) {
    caller.execute(command, [then = std::move(then)](const Result& result) {
      EXPECT_TRUE(result.ok());
      then();
    });
  }
  void read_inside(Caller& caller, const Read& read, Callback then) {
    caller.read(read, [this, asked = now(), then = std::move(then)](Result result) {
      misses_ += now() - asked >= 2 * kClientDelay ? 1 : 0;
      then(std::move(result));
    });
  }

  void view(ClientProcess& process, Caller* caller = nullptr, int64_t record = 0) {
    if (stopping_) return;
    if (caller == nullptr) caller = &process.open_caller();
    caller->read(
        Data{file.child(record)}, [this, &process, caller, record](const Result& /*checked by the caller*/) {
          process.after(record == 19 ? 20ms : 10us,
                        [this, &process, caller, record] { view(process, caller, (record + 1) % 20); });
        });
  }

  void add(Caller& caller) {
    if (stopping_) return;
    const Task lock = [this, &caller] {
      write(caller, Lock{{header}}, [this, &caller] { read_file(caller); });
    };
    as_fileman_ ? caller.read(Get{header}, [lock](const Result& /*unused*/) { lock(); }) : lock();
  }
  void read_file(Caller& caller) {
    read_inside(caller, Get{header}, [this, &caller](const Result& count) {
      const int64_t next = std::stoll(count.value.value_or("0")) + 1;
      EXPECT_EQ(next, added_ + 1);
      read_inside(caller, Order{file.child("A"), true}, [this, &caller, next](const Result& last) {
        EXPECT_TRUE(next == 1 || last.key == file.child(next - 1));
        read_inside(caller, Data{file.child(next)}, [this, &caller, next](const Result& data) {
          EXPECT_EQ(data.number, 0U);
          const Task store = [this, &caller, next] { store_record(caller, next); };
          as_fileman_ ? write(caller, Lock{{file.child(next)}}, store) : store();
        });
      });
    });
  }
  void store_record(Caller& caller, int64_t number) {
    if (deferred_sets_ > 0) return defer_record(caller, number);
    write(caller, Update(Set{file.child(number, 0), "record"}), [this, &caller, number] {
      write(caller, Update(Set{header, std::to_string(number)}), [this, &caller, number] {
        added_ = number;
        write(caller, Unlock{{header}}, [this, &caller, number] { finish_record(caller, number); });
      });
    });
  }
  void defer_record(Caller& caller, int64_t number) {
    const Callback accepted = [](const Result& result) { EXPECT_TRUE(result.ok()); };
    for (int field = 0; field < deferred_sets_; ++field)
      caller.defer(Update(Set{file.child(number, field), "field"}), accepted);
    caller.defer(Update(Set{header, std::to_string(number)}), accepted);
    added_ = number;
    caller.defer(Unlock{{header}}, accepted);
    caller.barrier([this, &caller](const Result& /*checked by the caller*/) { add(caller); });
  }
  void finish_record(Caller& caller, int64_t number) {
    if (!as_fileman_) return add(caller);
    write(caller, Update(Set{file.child(number, 1), "field"}), [this, &caller, number] {
      write(caller, Update(Set{file.child("B", "name", number), ""}), [this, &caller, number] {
        write(caller, Unlock{{file.child(number)}}, [this, &caller] { add(caller); });
      });
    });
  }
  // NOLINTEND(misc-no-recursion)

  bool as_fileman_ = false;
  int deferred_sets_ = 0;
  bool stopping_ = false;
  int64_t added_ = 0;
  Duration trip_{};
};
INSTANTIATE_TEST_SUITE_P(Seeds, HeaderLock, one_seed());

// The simulator's time is exact, so these count trips.
TEST_P(HeaderLock, ATurnCostsItsTwoSetsAndLittleMoreThanATripWithThreeWaiters) {
  start_adding({.agents = 4, .sessions = 4});
  EXPECT_LT(trips_in_a_turn(), 3.5);
  EXPECT_EQ(misses_, 0);
}

TEST_P(HeaderLock, SoItDoesWith300) {
  start_adding({.agents = 100, .sessions = 301});
  EXPECT_LT(trips_in_a_turn(), 3.5);
  EXPECT_EQ(misses_, 0);
}

TEST_P(HeaderLock, NeitherUnlockedReadersNorAnInnerLockSlowItWith40Sessions) {
  start_adding({.agents = 40, .sessions = 40, .as_fileman = true});
  EXPECT_LT(trips_in_a_turn(), 5);
}

TEST_P(HeaderLock, NorWith300) {
  start_adding({.agents = 100, .sessions = 300, .as_fileman = true});
  EXPECT_LT(trips_in_a_turn(), 5);
}

TEST_P(HeaderLock, ViewersOfTheFileCostItsHoldersNoRecall) {
  start_adding({.agents = 10, .sessions = 4, .viewers = 10});
  EXPECT_LT(trips_in_a_turn(), 3.5);
}

TEST_P(HeaderLock, WithDeferredWritesATurnCostsTwoTripsHoweverManyThereAre) {
  start_adding({.agents = 4, .sessions = 4, .deferred_sets = 25});
  EXPECT_LT(trips_in_a_turn(), 2.5);
  EXPECT_EQ(misses_, 0);
}

TEST_P(HeaderLock, AndWith300Waiters) {
  start_adding({.agents = 100, .sessions = 301, .deferred_sets = 2});
  EXPECT_LT(trips_in_a_turn(), 2.5);
  EXPECT_EQ(misses_, 0);
}

}  // namespace
}  // namespace larch::sim
