#include "bench/mumps/session.h"

#include <utility>

#include "base/overloaded.h"
#include "bench/terminal.h"
#include "tree/zwr.h"

namespace larch::bench::mumps {
namespace {

[[noreturn]] void unsupported() { throw std::runtime_error("an M terminal can't make this kind of call"); }

std::string line_for(const Update& update) {
  const std::string node = format_reference(key_of(update));
  if (const auto* set = std::get_if<Set>(&update)) return line_of("set", node, set->value);
  if (std::holds_alternative<Increment>(update)) return line_of("incr", node);
  if (std::holds_alternative<Kill>(update)) return line_of("kill", node);
  unsupported();
}

std::string line_for(const Lock& lock) {
  const std::string timeout = lock.timeout ? fmt::format(":{:.3f}", seconds_in(*lock.timeout)) : "";
  return line_of("lock", format_reference(lock.names.at(0)), timeout);
}

Result page_on(Screen screen) {
  Result page;
  while (!screen.done()) {
    page.key = parse_reference(screen.next());
    page.nodes.add({page.key.bytes, true, screen.next()});
  }
  page.flag = !page.nodes.empty();
  return page;
}

}  // namespace

std::string_view Screen::next() {
  if (done()) return {};
  const size_t end = std::min(text_.find('\t', at_), text_.size());
  const size_t start = std::exchange(at_, end + 1);
  return std::string_view(text_).substr(start, end - start);
}

void Session::run(std::string_view input, Callback done) {
  process_.ask(input, [done = std::move(done)](std::optional<std::string> line) {
    if (!line) return done(Result::failure(Status::outcome_unknown, "a `mumps` process has ended"));
    if (line->starts_with('+')) return done({.value = line->substr(1)});
    const bool expired = line->find("%LARCH-E-EXPIRED") != std::string::npos;
    done(Result::failure(expired ? Status::expired : Status::invalid, line->substr(line->empty() ? 0 : 1)));
  });
}

void Session::run(std::string_view input, std::function<Result(std::string)> convert, Callback done) {
  run(input, [convert = std::move(convert), done = std::move(done)](Result result) {
    done(result.ok() ? convert(result.value.value_or("")) : std::move(result));
  });
}

void Session::read(Read read, Callback done) {
  if (const auto* get = std::get_if<Get>(&read)) {
    const auto value = [](const std::string& screen) {
      return screen.empty() ? Result{} : Result{.value = screen.substr(1)};
    };
    run(line_of("get", format_reference(get->key)), value, std::move(done));
  } else if (const auto* data = std::get_if<Data>(&read)) {
    const auto number = [](const std::string& screen) {
      return Result{.number = static_cast<uint64_t>(leading_number(screen))};
    };
    run(line_of("data", format_reference(data->key)), number, std::move(done));
  } else if (const auto* order = std::get_if<Order>(&read)) {
    const auto sibling = [parent = order->key.parent()](const std::string& screen) {
      return Result{.key = screen.empty() ? Key() : parent.child(screen)};
    };
    run(line_of("order", format_reference(order->key), order->reverse ? -1 : 1), sibling, std::move(done));
  } else if (const auto* page = std::get_if<Page>(&read); page != nullptr && page->root.depth() == 0) {
    const auto nodes = [](std::string screen) { return page_on(Screen(std::move(screen))); };
    run(line_of("page", format_reference(page->after.empty() ? page->root : page->after)), nodes,
        std::move(done));
  } else {
    unsupported();
  }
}

void Session::execute(Command command, Callback done) {
  if (const auto* lock = std::get_if<Lock>(&command)) {
    const auto outcome = [](const std::string& screen) {
      return screen == "1" ? Result{} : Result::failure(Status::lock_timeout, "the lock is held");
    };
    return run(line_for(*lock), outcome, std::move(done));
  }
  const std::string input = std::visit(
      Overloaded{[](const Update& update) { return line_for(update); },
                 [](const Atomic& group) {
                   if (!group.conditions.empty()) unsupported();
                   std::string lines = line_of("batch", group.updates.size());
                   for (const Update& update : group.updates) lines += line_for(update);
                   return lines;
                 },
                 [](const Unlock& unlock) { return line_of("unlock", format_reference(unlock.names.at(0))); },
                 // Any call finds out whether the session has been lost. It closes when the process halts.
                 [](const CloseSession& /*close*/) { return line_of("data", "^ZBENCH"); },
                 [](const auto& /*any other*/) -> std::string { unsupported(); }},
      command);
  run(input, std::move(done));
}

}  // namespace larch::bench::mumps
