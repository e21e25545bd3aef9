// Applies any entries that decode, restarts now and then, and checks the machine's invariants.

#include <optional>

#include "state/machine.h"
#include "support/memory_store.h"

// The machine stops at one, on purpose.
static bool is_of_a_later_format(const larch::state::Input& input) {
  const auto* raise = std::get_if<larch::state::RaiseFormat>(&input.what);
  return raise != nullptr && raise->to > larch::state::kNewestFormat;
}

// NOLINTNEXTLINE(readability-identifier-naming): libFuzzer's name.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  namespace state = larch::state;
  const state::Options options{.small_merge = {2, 100}, .merge_step = {1, 100}, .fold_after_records = 2};
  state::MemoryStore store;
  std::optional<state::Machine> machine(std::in_place, store, options);
  larch::Index index;

  // Sessions whose secrets are easy to guess.
  state::Entry entry;
  for (uint64_t nonce = 0; nonce < 3; ++nonce) entry.inputs.push_back({{}, larch::wire::Open{{}, nonce}});

  larch::codec::Decoder decoder({reinterpret_cast<const char*>(data), size});
  while (true) {
    const bool restart = entry.caches_clear;
    for (const state::Touch& touch : touches_of(entry)) machine->warm(touch);
    machine->apply(std::move(entry), {++index});
    machine->commit();
    if (restart) machine.emplace(store, options);
    machine->check_invariants();
    try {
      entry = decoder.next<state::Entry>();
      entry.starts_term = decoder.next<bool>();
      std::erase_if(entry.inputs, is_of_a_later_format);
    } catch (const larch::codec::Malformed&) {
      return 0;
    }
  }
}
