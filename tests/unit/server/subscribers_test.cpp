#include "server/news/subscribers.h"

#include <gtest/gtest.h>

#include "unit/scripted_transport.h"

namespace larch::server {
namespace {

class SubscribersTest : public testing::Test {
 protected:
  Subscriber& holder_of(const Span& span) {
    Subscriber& added = subscribers.add(transport.accept(), {1}, nullptr);
    subscribers.hold(added, {1}, span);
    return added;
  }
  void set(const Key& key, const std::string& value) {
    BackIssues::Batch batch{.place = {{1}, ++last_input}};
    batch.writes.set_author({batch.place});
    batch.writes.add_result(key.bytes, value);
    subscribers.deliver(batch, false);
  }
  // As its agent would get it.
  static wire::News take_news(Subscriber& subscriber) {
    subscriber.next_bytes = 0;
    return std::get<wire::News>(wire::decode(wire::encode(std::exchange(subscriber.next, {}))));
  }
  static std::string values_in(const wire::News& news) {
    std::string values;
    for (const Update& update : news.updates) values += std::get<Set>(update).value;
    return values;
  }

  const Key chart = Key::of("PAT", 7);
  ScriptedTransport transport;
  Options options;
  Counters counters;
  Subscribers subscribers{transport, options, counters};
  InputNumber last_input;
};

TEST_F(SubscribersTest, ASharedSpanOutlastsEachHolderButTheLast) {
  for (const Span& span : {Span::subtree(chart), Span{Key::of("PAT", 5).bytes, Key::of("PAT", 9).bytes}}) {
    Subscriber& first = holder_of(span);
    Subscriber& second = holder_of(span);
    set(chart.child(0), "a");
    subscribers.release(first, {1});
    set(chart.child(1), "b");
    subscribers.release(second, {1});
    set(chart.child(2), "c");
    EXPECT_EQ(values_in(take_news(first)), "a");
    EXPECT_EQ(values_in(take_news(second)), "ab");
    EXPECT_EQ(subscribers.ranges(), 0);
  }
}

TEST_F(SubscribersTest, OneThatHoldsASpanTwiceIsToldOnceAndLosesBoth) {
  Subscriber& holder = holder_of(Span::subtree(chart));
  subscribers.hold(holder, {2}, Span::subtree(chart));
  set(chart, "a");
  set(chart, std::string(state::Writes::kLongestResult + 1, 'b'));
  const wire::News news = take_news(holder);
  EXPECT_EQ(values_in(news), "a");
  EXPECT_EQ(news.dropped, (std::vector<wire::RangeId>{{1}, {2}}));
}

TEST_F(SubscribersTest, OnlyAnAgentThatIsBehindLosesWhatIsWritten) {
  Subscriber& congested = holder_of(Span::subtree(chart));
  Subscriber& nearly_full = holder_of(Span::subtree(chart));
  Subscriber& sound = holder_of(Span::subtree(chart));
  transport.congested.insert(congested.connection);
  transport.clogged[nearly_full.connection] = options.max_news_backlog - 1;
  for (const char* value : {"a", "b"}) set(chart, value);
  EXPECT_TRUE(congested.ranges.empty() && nearly_full.ranges.empty());
  EXPECT_EQ(values_in(take_news(congested)), "");
  EXPECT_EQ(values_in(take_news(nearly_full)), "a");
  EXPECT_EQ(values_in(take_news(sound)), "ab");
}

}  // namespace
}  // namespace larch::server
