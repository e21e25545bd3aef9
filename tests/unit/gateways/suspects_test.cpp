#include "gateway/omi/port/suspects.h"

#include <gtest/gtest.h>

#include <string_view>

namespace larch::omi {
namespace {

using enum Liveness;
using Suspects = std::vector<const Suspect*>;

constexpr Instant kStart = Instant() + 1000s;
constexpr LastRequest kRequest{.came = kStart + 2505ms, .newest_process = 1050};

// A letter for each second's glance: it has `w`orked since the last, has only `s`lept, or is s`t`opped.
Suspect watched(uint32_t id, std::string_view life, Instant started = kStart, uint32_t inner_id = 0) {
  Suspect suspect(id, inner_id != 0 ? inner_id : id, started, started + 10ms);
  uint64_t switches = 1;
  Instant now = started + 10ms;
  for (const char state : life) {
    switches += state == 'w' || (state == 't' && !suspect.is_stopped()) ? 1 : 0;
    suspect.on_glance({now, now, state == 't', switches});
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

TEST(Suspects, AClientIdMayBeANeighboursByChance) {
  const Suspect idle = watched(400, "ssssss");
  const Suspect init = watched(1, "wwwwww");
  const Suspect frozen = watched(1011, "wwwwtt");
  EXPECT_EQ(judge({}, Suspects{&idle, &frozen}, 400, kRequest), stopped);
  EXPECT_EQ(judge({}, Suspects{&init, &frozen}, 1, kRequest), unknown);
}

}  // namespace
}  // namespace larch::omi
