#include "server/transactions/recent_values.h"

namespace larch::server {
namespace {

constexpr size_t kSlots = 1 << 14;
// An ancestor may have been killed since. So right guesses can be refused for this long.
constexpr Duration kMemory = 250ms;

size_t hash_of(std::string_view bytes) { return std::hash<std::string_view>()(bytes); }

}  // namespace

void RecentValues::on_logged(Instant now, InputNumber input, const wire::Request& request) {
  const auto* commit = std::get_if<Commit>(&request.command);
  if (commit != nullptr && !commit->guesses.empty()) slots_.resize(kSlots);
  if (slots_.empty()) return;
  for (const Update& update : updates_of(request.command)) {
    const size_t key_hash = hash_of(key_of(update).bytes);
    Slot& slot = slots_[key_hash % kSlots];
    if (const auto* set = std::get_if<Set>(&update);
        set != nullptr && (commit != nullptr || slot.key_hash == key_hash)) {
      slot = {key_hash, hash_of(set->value), request.session.id, input, now + kMemory};
    } else if (slot.key_hash == key_hash) {
      slot = {};
    }
  }
}

const Condition* RecentValues::first_wrong(Instant now, SessionId session,
                                           const std::vector<Condition>& guesses) const {
  if (slots_.empty()) return nullptr;
  for (const Condition& guess : guesses) {
    if (guess.test != Test::equals) continue;
    const size_t key_hash = hash_of(guess.key.bytes);
    const Slot& slot = slots_[key_hash % kSlots];
    if (slot.key_hash == key_hash && slot.writer != session && now < slot.until &&
        slot.value_hash != hash_of(guess.value) &&
        failed_.at(slot.input.value % failed_.size()) != slot.input)
      return &guess;
  }
  return nullptr;
}

}  // namespace larch::server
