// Makes each line of its input one run, and answers as teller.m does: rig_run_teller SOCKET
// A line has calls, each a verb, a reference such as Busy,7,1 and one more word.

#include <fmt/format.h>

#include <iostream>
#include <sstream>
#include <thread>

#include "support/whole_runs.h"

namespace larch {
namespace {

constexpr int64_t kBulk = 4200;  // As in teller.py.

Key key_in(const std::string& text) {
  std::istringstream parts(text);
  std::string part;
  std::getline(parts, part, ',');
  Key key = Key::of(part);
  while (std::getline(parts, part, ',')) key.append(part);
  return key;
}

std::string walk(Run& run, const Key& root) {
  std::vector<std::string> nodes;
  for (Result page{.flag = true}; page.flag;) {
    page = or_throw(run.read(Page{.root = root, .after = page.key}));
    for (const NodeView& node : page.nodes) {
      std::vector<std::string> words = Key{std::string(node.key)}.subscripts();
      words.emplace_back(node.value);
      nodes.push_back(fmt::format("[{}]", fmt::join(words.begin() + 1, words.end(), ",")));
    }
  }
  return fmt::format("[{}]", fmt::join(nodes, ","));
}

std::string answer(Run& run, const std::string& verb, const Key& key, const std::string& word) {
  const auto write = [&](Update update) {
    return or_throw(run.write(std::move(update))).value.value_or("null");
  };
  if (verb == "get" || verb == "probe") return or_throw(run.read(Get{key})).value.value_or("null");
  if (verb == "data") return std::to_string(or_throw(run.read(Data{key})).number);
  if (verb == "walk") return walk(run, key);
  if (verb == "increment") return write(Increment{key, word});
  if (verb == "order") {
    const Key next = or_throw(run.read(Order{key, word == "-1"})).key;
    return next.empty() ? "null" : next.last_subscript();
  }
  if (verb == "add") write(Increment{key, word});
  if (verb == "set") write(Set{key, word});
  if (verb == "kill") write(Kill{key});
  if (verb == "zkill") write(Zkill{key});
  if (verb == "merge") or_throw(run.merge({key, key_in(word)}));
  for (int64_t node = 1; verb == "fill" && node <= kBulk; ++node) write(Set{key.child(node), word});
  return "null";
}

bool try_step(Run& run, const std::string& line, std::vector<std::string>& answers) try {
  answers.clear();
  std::istringstream words(line);
  for (std::string verb, reference, word; words >> verb >> reference >> word;) {
    const Key key = key_in(reference);
    if (verb == "nap") {
      std::this_thread::sleep_for(std::chrono::duration<double>(std::stod(word)));
    } else if (verb == "clock") {
      std::ignore = run.take_reading(1s);  // It gives the commit a deadline, if it can have one.
    } else if (verb == "lock" || verb == "unlock") {
      if (!(verb == "lock" ? run.lock({{key}}) : run.unlock({{key}}))) return false;
    } else {
      answers.push_back(answer(run, verb, key, word));
    }
  }
  return true;
} catch (const Error&) {
  return false;
}

void serve(const char* socket) {
  WholeRuns runs(Client({.agents = {socket}}).open());
  for (std::string line; std::getline(std::cin, line); std::cout.flush()) {
    std::vector<std::string> answers;
    int tries = 0;
    const Result result = runs.make([&](Run& run) {
      ++tries;
      return try_step(run, line, answers);
    });
    if (!result.ok() &&
        (result.status != Status::conflict || runs.session().state() == SessionState::expired))
      throw Error(result.status, result.value.value_or(""));
    std::cout << (result.ok() ? fmt::format("[{},[{}]]\n", tries, fmt::join(answers, ",")) : "[0,null]\n");
  }
}

}  // namespace
}  // namespace larch

int main(int count, char** arguments) try {
  if (count != 2) return 2;
  larch::serve(arguments[1]);
} catch (const larch::Error& error) {
  std::cout << "%LARCH-E-EXPIRED, " << error.what() << '\n';
}
