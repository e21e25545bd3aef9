#include "bench/clinic/header_file.h"

namespace larch::bench {

Task<> HeaderFiles::add(Terminal& terminal, int64_t file, std::string record) {
  const Key root = Key::of(global_, file);
  const Key header = root.child(0);
  co_await terminal.lock(header);
  const int64_t known = counts_.at(file);
  const int64_t count = number_in(co_await terminal.get(header));
  expect(count >= known, "stale read under a lock", header);
  const Result last = co_await terminal.previous(root.child("A"));
  const int64_t newest = last.key.empty() ? 0 : leading_number(last.key.last_subscript());
  expect(newest == count || (adds_may_break_ && newest > count), "a header disagrees with its file", header);
  const Result next = co_await terminal.data(root.child(newest + 1));
  expect(next.number == 0, "a record is beyond its file's last", header);
  co_await terminal.set(root.child(newest + 1, 0), std::move(record));
  co_await terminal.set(header, std::to_string(newest + 1));
  terminal.once_acknowledged([this, file, newest] { counts_.learn(file, newest + 1); });
  co_await terminal.unlock(header);
}

}  // namespace larch::bench
