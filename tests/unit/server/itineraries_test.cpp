#include "server/reads/itineraries.h"

#include <gtest/gtest.h>

namespace larch::server {
namespace {

class KeptItineraries : public testing::Test {
 protected:
  static fill::Stop stop(int number) { return {Span::subtree(Key::of("TABLE", number))}; }
  void add_twice(const fill::Itinerary& itinerary) {
    kept.add(itinerary);
    kept.add(itinerary);
  }
  size_t foretold() { return kept.after(missed, nullptr).size(); }

  const Key missed = Key::of("FILE", 0);
  Itineraries kept;
};

TEST_F(KeptItineraries, OneNeverAgreesWithItself) {
  kept.add({{missed, missed}, {stop(1), stop(2)}});
  EXPECT_EQ(foretold(), 0);
  kept.add({{missed}, {stop(2), stop(3)}});
  ASSERT_EQ(foretold(), 1);
  EXPECT_EQ(kept.after(missed, nullptr).front().span, stop(2).span);
}

TEST_F(KeptItineraries, NothingIsToldOfWhatFollowsAHiddenRecord) {
  add_twice({{missed}, {stop(1)}});
  EXPECT_EQ(kept.after(missed, Rights::parse("read ^FILE,^TABLE")).size(), 1);
  EXPECT_TRUE(kept.after(missed, Rights::parse("read ^TABLE")).empty());
}

TEST_F(KeptItineraries, MalformedOnesAreIgnored) {
  add_twice({{missed}, {stop(2), stop(1)}});
  add_twice({{missed}, {stop(1), stop(1)}});
  add_twice({{missed}, {fill::Stop{}}});
  add_twice({{missed}, {{{stop(1).span.begin, Key::of("ZOO").bytes}}}});
  add_twice({{missed}, {{{stop(1).span.begin, stop(1).span.begin + std::string(7000, 'x')}}}});
  fill::Itinerary lengthy{{missed}};
  for (int number = 0; number <= int{fill::kMaxStops}; ++number) lengthy.stops.push_back(stop(number));
  add_twice(lengthy);
  EXPECT_EQ(foretold(), 0);
}

TEST_F(KeptItineraries, OneThatIsUsedOutlastsAnyNumberOfCharts) {
  add_twice({{missed}, {stop(1)}});
  for (int patient = 0; patient < 100'000; ++patient) {
    kept.add({{Key::of("PAT", patient)}, {stop(2)}});
    if (patient % 500 == 0) {
      ASSERT_EQ(foretold(), 1) << patient;
    }
  }
}

}  // namespace
}  // namespace larch::server
