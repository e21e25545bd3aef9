#include "gateway/omi/port/suspects.h"

#include <gtest/gtest.h>

#include <string_view>

#include "support/known_issue.h"

namespace larch::omi {
namespace {

using enum Liveness;
using Suspects = std::vector<const Suspect*>;

constexpr Instant kStart = Instant() + 1000s;
constexpr LastRequest kRequest{.came = kStart + 2505ms, .newest_process = 1050};

// A letter for each second's glance: it has `w`orked since the last, `o`pened a file or only `s`lept, or is
// s`t`opped.
Suspect watched(uint32_t id, std::string_view life, Instant started = kStart, uint32_t inner_id = 0) {
  Suspect suspect(id, inner_id != 0 ? inner_id : id, started, started + 10ms);
  Duration work = 1ms;
  size_t files = 3;
  Instant now = started + 10ms;
  for (const char state : life) {
    work += state == 's' || suspect.is_stopped() ? 0ms : 1ms;
    files += state == 'o' ? 1 : 0;
    suspect.on_glance({now, now, state == 't', work, files});
    now += 1s;
  }
  return suspect;
}

// The answer is the same whether or not their files can be listed.
Liveness among(const Suspect& one, const Suspect& other, uint32_t named = 0) {
  const Suspects both{&one, &other};
  EXPECT_EQ(judge(both, {}, named, kRequest), judge({}, both, named, kRequest));
  return judge(both, {}, named, kRequest);
}

TEST(Suspects, OneThatSleptThroughTheLastRequestIsNotTheProgram) {
  EXPECT_EQ(among(watched(1010, "wwwwtt"), watched(1011, "wsssww")), stopped);
  EXPECT_EQ(among(watched(1010, "wwwwss"), watched(1011, "wssswt")), runs);
}

TEST(Suspects, NorIsOneThatWasStoppedBeforeIt) {
  EXPECT_EQ(among(watched(1010, "www"), watched(1011, "wtt")), runs);
}

TEST(Suspects, NorOneThatStartedAfterItEvenInTheSameTick) {
  EXPECT_EQ(among(watched(1010, "wwwwss"), watched(1051, "tt", kStart + 2500ms)), runs);
  EXPECT_EQ(among(watched(1010, "wwwwss"), watched(1050, "tt", kStart + 2500ms)), unknown);
}

TEST(Suspects, OnlyTheClientIdTellsApartTwoThatWereBothAtWork) {
  const Suspect running = watched(1010, "wwwwss");
  const Suspect frozen = watched(1011, "wwwwtt", kStart, 700);
  EXPECT_EQ(among(running, frozen), unknown);
  EXPECT_EQ(among(running, frozen, 1010), runs);
  EXPECT_EQ(among(running, frozen, 1011), stopped);
  EXPECT_EQ(among(running, frozen, 700), stopped);
}

TEST(Suspects, OrElseTheReadingOfAReply) {
  const Suspect running = watched(1010, "wwwwss");
  const Suspect frozen = watched(1011, "wwwwtt");
  const Suspect child = watched(1040, "wwtt", kStart + 2400ms);
  const auto verdict = [&](const Suspect& other, uint32_t reader) {
    return judge({}, Suspects{&running, &other}, 0, kRequest, {{reader}, kStart + 2300ms, 1030});
  };
  EXPECT_EQ(verdict(frozen, 1010), runs);
  EXPECT_EQ(verdict(frozen, 1011), stopped);
  EXPECT_EQ(verdict(frozen, 1012), unknown);
  EXPECT_EQ(verdict(child, 1010), unknown);
  Suspect newcomer = child;
  newcomer.descend_from(running);
  EXPECT_EQ(verdict(newcomer, 1010), unknown);
  newcomer.descend_from(frozen);
  EXPECT_EQ(verdict(newcomer, 1010), runs);
  EXPECT_EQ(verdict(newcomer, 1040), stopped);
}

// The agent would see just the same if the program were the one that is stopped.
TEST(Suspects, AnIdleProgramThatNamesNoProcessIsToldFromANeighbourThatAlwaysRan) {
  const Suspect idle = watched(1010, "wwwwss");
  const Suspect neighbour = watched(1011, "wwwwtt");
  const Readers both{{1010, 1011}, kStart + 2300ms, 1030};
  expect_broken(judge({}, Suspects{&idle, &neighbour}, 0, kRequest, both) == runs);
}

TEST(Suspects, ATieGoesToTheOneThatOpenedAFileAsTheConnectionWasMade) {
  LastRequest request = kRequest;
  request.connected = kStart + 1500ms;
  const auto verdict = [&](const Suspect& one, const Suspect& other) {
    return judge({}, Suspects{&one, &other}, 0, request);
  };
  const Suspect program = watched(1010, "wwwwowss", kStart - 2s);
  EXPECT_EQ(verdict(program, watched(1011, "wwwwwwwt", kStart - 2s)), runs);
  EXPECT_EQ(verdict(watched(1010, "wwwwowst", kStart - 2s), watched(1011, "wwwwwwww", kStart - 2s)), stopped);

  const auto stopped_child_of = [](const Suspect& parent) {
    Suspect child(1020, 1020, kStart + 2100ms, kStart + 2110ms);
    child.descend_from(parent);
    child.on_glance({kStart + 3s, kStart + 3s, true, 1ms, 4});
    return child;
  };
  EXPECT_EQ(verdict(program, stopped_child_of(watched(1011, "wwwssw", kStart - 2s))), runs);
  EXPECT_EQ(verdict(program, stopped_child_of(program)), unknown);
}

TEST(Suspects, AClientIdMayBeANeighboursByChance) {
  const Suspect idle = watched(400, "ssssss");
  const Suspect init = watched(1, "wwwwww");
  const Suspect frozen = watched(1011, "wwwwtt");
  EXPECT_EQ(judge({}, Suspects{&idle, &frozen}, 400, kRequest), stopped);
  EXPECT_EQ(judge({}, Suspects{&init, &frozen}, 1, kRequest), unknown);
}

}  // namespace
}  // namespace larch::omi
