#include "driver.h"

namespace larch::state {
namespace {

TEST(ViewMemory, TheOldestOfTheLargestCopiesGoOnceTheyPassTheRoomForThem) {
  Driver driver;
  driver.memory().set_room_for_views(8 << 20);
  Client client = driver.open();
  const auto open_behind = [&](size_t bytes) {
    const Outcome& outcome =
        driver.apply({{kAttachment, client.request(Set{Key::of("NOTE"), std::string(bytes, 'n')}, 1)},
                      {kAttachment, client.request(OpenView{}, 2)}});
    client.answered = client.answered + 2;
    return ViewId{std::get<wire::Reply>(outcome.outgoing.at(1).message).result.number};
  };
  const auto status_of = [&](ViewId view) {
    return driver.machine().read(client.id(), Page{.view = view}).status;
  };

  const ViewId small = open_behind(10);
  std::vector<ViewId> large(20);
  for (ViewId& view : large) view = open_behind(1'000'000);
  EXPECT_EQ(status_of(small), Status::ok);
  for (size_t at = 0; at < large.size(); ++at)
    EXPECT_EQ(status_of(large[at]), at < large.size() - 8 ? Status::view_lost : Status::ok) << at;

  for (const ViewId view : large) driver.call(client, CloseView{view});
  large.resize(8);
  for (ViewId& view : large) view = open_behind(1'000'000);
  EXPECT_EQ(status_of(large.front()), Status::ok);
}

}  // namespace
}  // namespace larch::state
