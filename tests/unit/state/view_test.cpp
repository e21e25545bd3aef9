#include "driver.h"

namespace larch::state {
namespace {

Result read_view(Driver& driver, const Client& client, const Result& opened) {
  return driver.machine().read(client.id(), Page{.view = {opened.number}});
}

TEST(Views, OneShowsItsOwnPlaceInAPipeline) {
  Driver driver;
  const Client client = driver.open();
  const Key key = Key::of("A");
  const Outcome& outcome = driver.apply({{kAttachment, client.request(Set{key, "before"}, 1)},
                                         {kAttachment, client.request(OpenView{}, 2)},
                                         {kAttachment, client.request(Set{key, "after"}, 3)}});
  const Result page = read_view(driver, client, std::get<wire::Reply>(outcome.outgoing.at(1).message).result);
  EXPECT_EQ((*page.nodes.begin()).value, "before");
}

TEST(Views, APageReadAheadAnswersOnlyTheRequestThatItWasReadFor) {
  Driver driver;
  Client client = driver.open();
  for (int number = 1; number <= 4; ++number) driver.call(client, Set{Key::of("A", number), "old"});
  const ViewId view{driver.call(client, OpenView{}).number};
  driver.call(client, Kill{Key::of("A")});
  const auto next = [&](const Key& after, bool reverse = false) {
    Result page = driver.machine().read(client.id(),
                                        Page{.after = after, .reverse = reverse, .limit = 1, .view = view});
    driver.machine().read_ahead(client.id(), view);
    return page;
  };
  EXPECT_EQ(next({}).key, Key::of("A", 1));
  EXPECT_EQ(next(Key::of("A", 1)).key, Key::of("A", 2));
  EXPECT_EQ(next(Key::of("A", 1)).key, Key::of("A", 2));
  EXPECT_EQ(next(Key::of("A", 2), /*reverse=*/true).key, Key::of("A", 1));
  EXPECT_EQ(next(Key::of("A", 2)).key, Key::of("A", 3));
  driver.call(client, CloseView{view});
  EXPECT_EQ(next(Key::of("A", 3)).status, Status::view_lost);
}

TEST(Views, OneBelongsToItsSessionAndEndsWithIt) {
  Driver driver;
  Client owner = driver.open();
  Client other = driver.open();
  const Result view = driver.call(owner, OpenView{});
  EXPECT_EQ(read_view(driver, other, view).status, Status::view_lost);
  driver.call(other, CloseView{{view.number}});
  EXPECT_EQ(read_view(driver, owner, view).status, Status::ok);
  driver.pass(kSessionLease);
  EXPECT_EQ(read_view(driver, owner, view).status, Status::view_lost);
  EXPECT_EQ(driver.outcome().counts.views, 0U);
}

TEST(Views, TheyAreBoundedInNumberAndAge) {
  Options options;
  options.max_views_before_format_4 = 3;
  options.max_session_views = 2;
  options.max_view_age = 2s;
  Driver driver(options);
  Client greedy = driver.open();
  Client other = driver.open();
  const Result oldest = driver.call(greedy, OpenView{});
  driver.pass(1s);
  EXPECT_EQ(driver.status(greedy, OpenView{}), Status::ok);
  EXPECT_EQ(driver.status(greedy, OpenView{}), Status::limit);
  EXPECT_EQ(driver.status(other, OpenView{}), Status::ok);
  EXPECT_EQ(driver.status(other, OpenView{}), Status::limit);
  driver.pass(1s);
  EXPECT_EQ(read_view(driver, greedy, oldest).status, Status::view_lost);
  EXPECT_EQ(driver.status(other, OpenView{}), Status::ok);
}

TEST(Views, OneLivesForAsLongAsItsOwnerRenewsIt) {
  Driver driver({.max_view_age = 2s});
  driver.apply({{kAttachment, RaiseFormat{kFormat6}}});
  Client owner = driver.open();
  Client other = driver.open();
  const Result renewed = driver.call(owner, OpenView{});
  const Result idle = driver.call(owner, OpenView{});
  for (int second = 0; second < 5; ++second) {
    driver.pass(1s);
    ASSERT_EQ(driver.status(owner, RenewView{{renewed.number}}), Status::ok);
    driver.call(other, RenewView{{idle.number}});
  }
  EXPECT_EQ(read_view(driver, owner, renewed).status, Status::ok);
  EXPECT_EQ(read_view(driver, owner, idle).status, Status::view_lost);
  driver.pass(2s);
  EXPECT_EQ(read_view(driver, owner, renewed).status, Status::view_lost);
}

TEST(ViewRoom, AFirstViewWaitsForItAndASecondNeedNot) {
  Driver driver({.max_views = 1});
  driver.apply({{kAttachment, RaiseFormat{kFormat4}}});
  Client walker = driver.open();
  Client next = driver.open();
  ASSERT_EQ(driver.status(walker, OpenView{}), Status::ok);
  EXPECT_EQ(driver.status(next, OpenView{}), Status::retry);
  EXPECT_EQ(driver.status(walker, OpenView{}), Status::ok);
  driver.call(walker, CloseSession{});
  EXPECT_EQ(driver.status(next, OpenView{}), Status::ok);
}

}  // namespace
}  // namespace larch::state
