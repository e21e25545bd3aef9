#include "wire/unpack_ahead.h"

#include "wire/flat_spans.h"
#include "wire/write_set.h"

namespace larch::wire {
namespace {

void unpack_commit(Message& message) {
  auto* escrowed = std::get_if<Escrowed>(&message);
  Request* request = escrowed != nullptr ? &escrowed->request : std::get_if<Request>(&message);
  auto* commit = request != nullptr ? std::get_if<Commit>(&request->command) : nullptr;
  if (commit == nullptr) return;
  commit->write_set = std::make_shared<WriteSet>(WriteSet::of(request->command));
  // A few bytes may unpack to megabytes, and the queues count only the few.
  constexpr size_t kMostGrowth = 16;
  if (commit->reads.empty() || !commit->reads.finer.value.empty()) return;
  try {
    auto flat = std::make_shared<FlatReads>(FlatReads::of(commit->reads));
    if (flat->keys.bytes() + flat->occupied.bytes() <= kMostGrowth * commit->reads.packed.size())
      commit->reads.flat = std::move(flat);
  } catch (const Error&) {  // NOLINT(bugprone-empty-catch): the leader will meet it again.
  }
}

}  // namespace

void unpack_ahead(Message& message) {
  auto* relayed = std::get_if<Relayed>(&message);
  if (relayed == nullptr) return unpack_commit(message);
  if (relayed->message.empty()) return;
  try {
    unpack_commit(relayed->unpacked.emplace<Message>(decode(relayed->message)));
  } catch (const codec::Malformed&) {  // NOLINT(bugprone-empty-catch): take_message() will meet it again.
  }
}

Message take_message(Relayed& relayed) {
  auto* unpacked = std::any_cast<Message>(&relayed.unpacked);
  return unpacked != nullptr ? std::move(*unpacked) : decode(relayed.message);
}

}  // namespace larch::wire
