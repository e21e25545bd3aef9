#include "wire/unpack_ahead.h"

#include "tree/reader.h"
#include "wire/flat_spans.h"
#include "wire/write_set.h"

namespace larch::wire {
namespace {

// A few bytes may unpack to megabytes, and the queues count only the few.
constexpr size_t kMostGrowth = 16;

void unpack_claim(Reads& reads) {
  reads.reaches = reaches_of_claim(reads);
  if (!reads.reaches) return;
  size_t bytes = 0;
  for (const Span& reach : *reads.reaches) bytes += reach.begin.size() + reach.end.size();
  if (bytes > kMostGrowth * std::get<Claim>(reads.reads.front()).questions.size()) reads.reaches.reset();
}

void unpack(Message& message) {
  if (auto* reads = std::get_if<Reads>(&message)) return unpack_claim(*reads);
  auto* escrowed = std::get_if<Escrowed>(&message);
  Request* request = escrowed != nullptr ? &escrowed->request : std::get_if<Request>(&message);
  auto* commit = request != nullptr ? std::get_if<Commit>(&request->command) : nullptr;
  if (commit == nullptr) return;
  commit->write_set = std::make_shared<WriteSet>(WriteSet::of(request->command));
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
  if (relayed == nullptr) return unpack(message);
  if (relayed->message.empty()) return;
  try {
    unpack(relayed->unpacked.emplace<Message>(decode(relayed->message)));
  } catch (const codec::Malformed&) {  // NOLINT(bugprone-empty-catch): take_message() will meet it again.
  }
}

std::optional<std::vector<Span>> reaches_of_claim(const Reads& reads) try {
  const auto* claim = reads.reads.empty() ? nullptr : std::get_if<Claim>(&reads.reads.front());
  if (claim == nullptr) return std::nullopt;
  check(reads.reads.front());
  std::vector<Span> reaches;
  for (const Read& question : ReadList::unpack(claim->questions, kMaxClaimedReads))
    reaches.push_back(reach_of(question));
  return reaches;
} catch (const Error&) {
  return std::nullopt;
}

Message take_message(Relayed& relayed) {
  auto* unpacked = std::any_cast<Message>(&relayed.unpacked);
  return unpacked != nullptr ? std::move(*unpacked) : decode(relayed.message);
}

}  // namespace larch::wire
