#include "gtm/library/locks/lock_names.h"

#include <algorithm>
#include <map>
#include <tuple>

#include "base/check.h"
#include "gtm/library/engine/signals.h"
#include "tree/key.h"

namespace larch::gtm {
namespace {

// After their count come the two parts of an extended reference, or one null, and then the name's parts.
using NameLock = void(int count, ...);
using Arguments = std::array<Value*, 2 * kMaxSubscripts>;

void call_with(NameLock* name_lock, int count, const Arguments& arguments) {
  std::apply([&](auto... each) { name_lock(count, each...); }, arguments);
}

}  // namespace

// The engine goes first, as it spells out the parts that are numbers.
void LockNames::take(Call& call) {
  Arguments values{};
  const int count = call.argument<int>(0);
  LARCH_CHECK(count <= std::ssize(values));
  for (int index = 0; index < count; ++index) values[index] = call.argument<Value*>(index + 1);
  call_with(reinterpret_cast<NameLock*>(call.target), count, values);
  call.skip();
  const SignalsPostponed postponed;
  Name& name = names_.emplace_back();
  if (values[0] != nullptr)
    name.directory = {std::string(values[0]->string()), std::string(values[1]->string())};
  for (int index = name.directory ? 2 : 1; index < count; ++index)
    name.parts.emplace_back(values[index]->string());
}

void LockNames::give_again(const Interpreter& interpreter) const {
  interpreter.original<void()>(Operation::begin_locks)();
  for (const Name& name : names_) {
    std::array<Value, Arguments().size()> values{};
    Arguments arguments{};
    int count = name.directory ? 0 : 1;
    const auto add = [&](const std::string& text) {
      values[count] = Value::of(text);
      arguments[count] = &values[count];
      ++count;
    };
    if (name.directory) std::ranges::for_each(*name.directory, add);
    std::ranges::for_each(name.parts, add);
    call_with(interpreter.original<NameLock>(Operation::name_lock), count, arguments);
  }
}

bool LockNames::repeats_one_over(size_t most) const {
  std::map<std::vector<std::string>, size_t> counts;
  return names_.size() > most &&
         std::ranges::any_of(names_, [&](const Name& name) { return ++counts[name.parts] > most; });
}

}  // namespace larch::gtm
