// Edits charts in the style that its argument names until its input ends, and prints each order that it
// saved.
#include <poll.h>

#include <iostream>

#include "client/client.h"

int main(int /*count*/, char** arguments) {
  using namespace larch;
  const std::string style = arguments[1];
  Session session = Client().open();
  pollfd input{.fd = 0, .events = POLLIN};
  for (int turn = 0; ::poll(&input, 1, 0) == 0; ++turn) {
    const Key chart = Key::of("PAT", turn % 3);
    const std::string label = "cpp " + style + " " + std::to_string(turn);
    std::string order;
    const auto edit = [&](Session& db) {
      const ScopedLock lock = db.scoped_lock({chart});
      const int orders = std::stoi(db.get(chart).value_or("0"));
      order = db.increment(Key::of("ORD"));
      db.atomic({.updates = {Set{Key::of("ORD", order), label}, Set{chart.child(order), ""}}});
      db.set(chart, std::to_string(orders + 1));
    };
    style == "block" ? session.transact(edit) : style == "deferred" ? session.deferred(edit) : edit(session);
    std::cout << order << ' ' << label << '\n' << std::flush;
  }
}
