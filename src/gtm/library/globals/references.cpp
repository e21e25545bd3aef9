#include "gtm/library/globals/references.h"

#include "base/check.h"
#include "gtm/library/globals/globals.h"
#include "gtm/library/globals/regions.h"
#include "gtm/library/globals/splices.h"

namespace larch::gtm {
namespace {

const Interpreter* interpreter = nullptr;
Globals* globals = nullptr;

// The engine keeps its strings in a pool of its own, to which joining one to nothing copies it.
void give_text(std::string_view text, Value* value) {
  Value source = Value::of(text);
  interpreter->original<void(int, Value*, ...)>(Operation::concatenate)(2, value, &source);
}

void give_key(std::string_view key) {
  KeyBuffer& buffer = interpreter->found_key();
  LARCH_CHECK(key.size() < buffer.bytes.size());
  buffer.size = key.copy(buffer.bytes.data(), key.size());
  buffer.bytes[key.size()] = '\0';
  buffer.last_subscript = interpreter->key().last_subscript;
}

void set_spliced(std::string_view node, const Splice& splice, const Value& value) {
  for (;; splice.make()) {
    std::optional<std::string_view> newer;
    or_raise([&] { newer = globals->replace(node, splice.old_value().string(), value.string()); });
    if (!newer) return;
    give_text(*newer, &splice.old_value());
  }
}

void serve(Access access, Value* value) {
  const KeyBuffer& key = interpreter->key();
  // A transaction checks its get anyway.
  if (const std::optional<Splice> splice = take_splice(value); splice && access == Access::set &&
                                                               globals->has_just_got(key.view()) &&
                                                               interpreter->transaction_level() == 0)
    return set_spliced(key.view(), *splice, *value);
  const Reference reference{access, key.view(), key.last_subscript};
  Answer answer;
  or_raise([&] {
    const bool has_argument = access == Access::set || access == Access::increment;
    answer = globals->serve(reference, has_argument ? std::string_view(value->text, value->size) : "");
  });
  if (!answer.key.empty()) give_key(answer.key);
  switch (access) {
    case Access::data:
      *value = Value::of(answer.number);
      return;
    case Access::order:
    case Access::previous:
    case Access::reverse_query:
      *value = Value::of(answer.key.empty() ? 0 : 1);
      return;
    case Access::get:
    case Access::query:
    case Access::increment:
      value->kinds = 0;  // Undefined.
      if (answer.value) give_text(*answer.value, value);
      return;
    case Access::set:
    case Access::kill:
    case Access::zkill:
      return;
  }
}

}  // namespace

void intercept_references(Process& process, Transactions& transactions) {
  interpreter = &process.interpreter();
  globals = new Globals(transactions);
  intercept_regions(process, transactions, serve);
  intercept_splices(*interpreter);
}

}  // namespace larch::gtm
