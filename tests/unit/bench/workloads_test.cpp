#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "bench/clinic/clinic.h"
#include "bench/micro.h"
#include "memory_target.h"

namespace larch::bench {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::IsEmpty;

class ClinicTest : public testing::Test {
 protected:
  void SetUp() override { load_clinic(target, options); }

  Report run_and_check() {
    Report report = run_clinic(target, options);
    check_clinic(target, report, options.allow_lost_sessions);
    return report;
  }
  std::vector<std::string> failures_of_check(Report report = {}) {
    check_clinic(target, report, false);
    return report.failures;
  }
  // Applies the first matching update that many times.
  void plant(int times, const std::function<bool(const Key&)>& matches) {
    target.times_applied = [=, planted = false](const Update& update) mutable {
      return matches(key_of(update)) && !std::exchange(planted, true) ? times : 1;
    };
  }

  MemoryTarget target;
  ClinicOptions options{.run = {.sessions = 200, .seconds = 0.5, .warm_up = 0, .threads = 1},
                        .rate = 40000,
                        .think = 0.02,
                        .patients = 200};
};

TEST_F(ClinicTest, ACorrectDatabasePassesInBothStylesOneAfterTheOther) {
  for (const Style style : {Style::serial, Style::pipelined}) {
    options.style = style;
    const Report report = run_and_check();
    EXPECT_THAT(report.failures, IsEmpty());
    EXPECT_GT(report.parts.at(0).saves, 0);
    EXPECT_GT(report[Wait::view].count(), 0);
    EXPECT_EQ(report[Wait::try_lock].count(),
              report[Wait::open].count() + report[Wait::contended_open].count());
  }
}

TEST_F(ClinicTest, ACorrectDatabasePassesInDrawnMixes) {
  options.run.seconds = 0.2;
  for (uint64_t seed = 1; seed <= 8; ++seed) {
    options.mix = ClinicMix::drawn_from(seed);
    load_clinic(target, options);
    const Report report = run_and_check();
    EXPECT_THAT(report.failures, IsEmpty()) << seed;
    EXPECT_GT(report.parts.at(0).saves, 0) << seed;
  }
}

TEST_F(ClinicTest, ALostAuditRowRecordOrKillIsCaught) {
  options.mix = {.layout = {3, true}, .tangled_saves = true, .header_saves = true, .audited_views = true};
  const std::vector<std::pair<std::function<bool(const Key&)>, std::string>> cases = {
      {[](const Key& key) { return key.name() == keys::kAudit; }, "audit rows"},
      {[](const Key& key) { return key.name() == keys::kFiles; }, "header disagrees"},
      {[](const Key& key) { return key.last_subscript() == "DRAFT"; }, "own kill"}};
  for (const auto& [matches, failure] : cases) {
    load_clinic(target, options);
    plant(0, matches);
    EXPECT_THAT(run_and_check().failures, Contains(HasSubstr(failure)));
  }
}

TEST(ClinicMixTest, BurstsHaveFourTimesTheMeanAndKeepIt) {
  const ClinicMix mix{.bursts = true};
  EXPECT_EQ(mix.arrival(4s + 400ms), 4s + 100ms);
  EXPECT_EQ(mix.arrival(1s), 250ms);
  EXPECT_NEAR(seconds_in(mix.arrival(2s - 1us)), 2, 1e-5);
}

TEST_F(ClinicTest, APartMayBeLoadedTwice) {
  ClinicOptions half = options;
  half.run.part = {.number = 1, .count = 2};
  load_clinic(target, half);
  EXPECT_THAT(failures_of_check(), IsEmpty());
}

TEST_F(ClinicTest, ADoubledDoseIsCaught) {
  plant(2, [](const Key& key) { return key.last_subscript() == "DOSE"; });
  EXPECT_THAT(run_and_check().failures, Contains(HasSubstr("dose")));
}

TEST_F(ClinicTest, ALostIndexEntryIsCaught) {
  plant(0, [](const Key& key) { return Key::of(keys::kOrders, "AD").contains(key); });
  EXPECT_THAT(run_and_check().failures, Contains(HasSubstr("lacks an index entry")));
}

TEST_F(ClinicTest, ALostMessageIsCaught) {
  plant(0, [](const Key& key) { return key.name() == keys::kQueue; });
  EXPECT_THAT(run_and_check().failures, Contains(HasSubstr("lost its message")));
}

TEST_F(ClinicTest, AnOrphanedIndexEntryIsCaught) {
  target.nodes[Key::of(keys::kOrders, "AP", 7, 99999).bytes] = "";
  EXPECT_THAT(failures_of_check(), Contains(HasSubstr("orphaned")));
}

TEST_F(ClinicTest, SavesThatVanishWholeAreCaught) {
  const MapReader::Map loaded = target.nodes;
  const Report report = run_clinic(target, options);
  target.nodes = loaded;
  EXPECT_THAT(failures_of_check(), IsEmpty());
  EXPECT_THAT(failures_of_check(report), Contains(HasSubstr("are not the 0 on file")));
}

TEST_F(ClinicTest, SavesDuringTheCheckAreNotTakenForLostOrders) {
  MapReader::Map other = target.nodes;
  ASSERT_GT(run_clinic(target, options).parts.at(0).saves, 0);
  std::swap(target.nodes, other);
  target.tamper = [&](const Read& read, Result& /*result*/) {
    const auto* page = std::get_if<Page>(&read);
    if (page != nullptr && page->root.name() == keys::kQueue) target.nodes = other;
  };
  EXPECT_THAT(failures_of_check(), testing::ElementsAre(HasSubstr("changed while it was checked")));
  EXPECT_THAT(failures_of_check(), IsEmpty());
}

TEST_F(ClinicTest, AStaleReadIsCaught) {
  target.tamper = [loaded = target.nodes, shown = target.nodes](const Read& read, Result& result) mutable {
    const auto* get = std::get_if<Get>(&read);
    if (get == nullptr || get->key.name() != keys::kCharts || !loaded.contains(get->key.bytes)) return;
    // Each value is shown once, or else writers' failed read-backs could fill the list of failures.
    const std::string current = result.value.value_or("");
    if (std::exchange(shown.at(get->key.bytes), current) == current) result.value = loaded.at(get->key.bytes);
  };
  EXPECT_THAT(run_clinic(target, options).failures, Contains(HasSubstr("stale or lost count of entries")));
}

TEST_F(ClinicTest, AStaleDoseIsCaught) {
  target.tamper = [loaded = target.nodes](const Read& read, Result& result) {
    const auto* get = std::get_if<Get>(&read);
    if (get != nullptr && get->key.last_subscript() == "DOSE") result.value = loaded.at(get->key.bytes);
  };
  EXPECT_THAT(run_clinic(target, options).failures, Contains(HasSubstr("stale or lost dose")));
}

TEST_F(ClinicTest, ASharedLockIsCaught) {
  options.patients = 3;
  load_clinic(target, options);
  target.locks_exclude = false;
  EXPECT_THAT(run_clinic(target, options).failures, Contains(HasSubstr("two sessions hold one lock")));
}

TEST_F(ClinicTest, ALockLeftBehindIsCaught) {
  net::Loop loop;
  const auto connection = target.connect(loop, 0);
  const auto forgetful = connection->open();
  forgetful->execute(Lock{{Key::of(keys::kCharts, 99999)}}, [](const Result&) {});
  EXPECT_THAT(run_clinic(target, options).failures, Contains(HasSubstr("left behind")));
}

TEST_F(ClinicTest, SavesBrokenByLostSessionsPassOnlyWhenAllowed) {
  target.loses_session = [writes = 0](const Command& command) mutable {
    return std::holds_alternative<Update>(command) && ++writes % 37 == 0;
  };
  options.allow_lost_sessions = true;
  const Report report = run_and_check();
  EXPECT_THAT(report.failures, IsEmpty());
  EXPECT_GT(report[Count::lost_sessions], 0);
  EXPECT_FALSE(failures_of_check(report).empty());
}

TEST_F(ClinicTest, OnlyDistinctPartsOfOneRunMerge) {
  std::vector<Report> parts;
  for (const int part : {0, 1}) {
    options.run.part = {part, 2};
    parts.push_back(report_from_json(to_json(run_clinic(target, options))));
  }
  EXPECT_THAT(failures_of_check(parts[1]), IsEmpty());
  EXPECT_THROW(parts[0].merge(parts[0]), std::runtime_error);
  EXPECT_THROW(parts[0].merge(parts[1]), std::runtime_error);  // They started at different times.

  const uint64_t views = parts[0][Wait::view].count() + parts[1][Wait::view].count();
  parts[0].settings = parts[1].settings;
  parts[0].merge(parts[1]);
  EXPECT_EQ(parts[0][Wait::view].count(), views);
  EXPECT_EQ(parts[0].parts.size(), 2);
}

TEST(MicroTest, AddsPassAndALostOneIsCaught) {
  MemoryTarget target;
  const MicroOptions options{Micro::add, {.sessions = 4, .seconds = 0.2, .warm_up = 0, .threads = 1}};
  EXPECT_THAT(run_micro(target, options).failures, IsEmpty());
  target.times_applied = [turn = 0](const Update&) mutable { return ++turn % 7 == 0 ? 0 : 1; };
  EXPECT_THAT(run_micro(target, options).failures, Contains(HasSubstr("header disagrees")));
}

TEST(MicroTest, EachWorkloadPassesOnACorrectDatabaseAndADoubledIncrementIsCaught) {
  MemoryTarget target;
  MicroOptions options{.run = {.sessions = 4, .seconds = 0.2, .warm_up = 0, .threads = 1}, .patients = 3};
  load_micro(target, options);
  for (const Micro kind : {Micro::get, Micro::set, Micro::lock, Micro::writes, Micro::mix}) {
    options.kind = kind;
    const Report report = run_micro(target, options);
    EXPECT_THAT(report.failures, IsEmpty());
    EXPECT_GT(report[Count::requests], 0);
  }
  target.times_applied = [](const Update&) { return 2; };
  EXPECT_THAT(run_micro(target, options).failures, Contains(HasSubstr("skipped")));
}

}  // namespace
}  // namespace larch::bench
