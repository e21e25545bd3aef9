#include "server/rights/warden.h"

#include <fmt/core.h>

#include <algorithm>
#include <iterator>

#include "server/rights/reading.h"
#include "tree/transaction/guesses.h"
#include "tree/zwr.h"

namespace larch::server {
namespace {

// A client closes the gaps between many reads, so its spans may cover more than it may read. A conflict there
// would tell it of the write.
void narrow(const Rights& rights, ReadSpans& reads) try {
  ReadSpans::Unpacked unpacked = reads.unpack();
  for (DatedSpans* dated : {&unpacked.keys, &unpacked.occupied}) {
    const DatedSpans wide = std::exchange(*dated, {});
    for (size_t position = 0; position < wide.spans.size(); ++position) {
      std::ranges::move(rights.readable_parts(wide.spans[position]), std::back_inserter(dated->spans));
      dated->as_of.resize(dated->spans.size(), wide.as_of[position]);
    }
  }
  reads = ReadSpans::pack(reads.term, unpacked);
} catch (const Error&) {
  return;  // What is malformed fails by itself.
}

// The state machine knows nothing of rights, so it must not test a $QUERY that could pass their edge.
void narrow(const Rights& rights, Commit& commit) {
  for (const Condition& guess : commit.guesses) {
    const Key* fence = rights.fence_of(question_of(guess));
    if (fence == nullptr || guess.value.starts_with(fence->bytes)) continue;
    commit = {.refusal = Refusal{Refusal::Cause::written, guess.key}};
    return;
  }
  for (ReadSpans* spans : {&commit.reads, &commit.clock.unfreed, &commit.clock.unwritten})
    narrow(rights, *spans);
  try {
    const auto is_fenced = [&](const Read& read) { return rights.fence_of(read) != nullptr; };
    if (std::ranges::any_of(ReadList::unpack(commit.proof.reads, kMaxProofReads), is_fenced))
      commit.proof = {};
  } catch (const Error&) {
    commit.proof = {};
  }
}

// So that it holds back nobody, and learns of no lock, outside the rights.
void narrow(const Rights& rights, Claim& claim) {
  for (const auto& [spans, parts_of] : {std::pair(&claim.reads, &Rights::readable_parts),
                                        std::pair(&claim.writes, &Rights::writable_parts)}) {
    for (const Span& span : std::exchange(*spans, {})) {
      if (spans->size() < kMaxClaimedSpans)
        std::ranges::move((rights.*parts_of)(span), std::back_inserter(*spans));
    }
    spans->resize(std::min(spans->size(), kMaxClaimedSpans));
  }
  std::erase_if(claim.locks, [&](const ClaimedLock& lock) { return !rights.may_lock(lock.name); });
  std::erase_if(claim.forecasts, [&](const Forecast& forecast) { return !rights.may_write(forecast.key); });
}

// Those of a keeper, which are tested by their proof after a change of leader, must be as the leader's.
bool may_be_escrowed(const Rights& rights, const Command& command) {
  if (rights.refusal_of(command)) return false;
  const auto* commit = std::get_if<Commit>(&command);
  if (commit == nullptr) return true;
  Commit narrowed = *commit;
  narrow(rights, narrowed);
  return codec::encode(narrowed) == codec::encode(*commit);
}

}  // namespace

void Warden::screen(Instant now, Path path, wire::Message& message, LeaderTerm* leader) {
  const RightsPtr& rights = gatekeeper_.rights_of(path);
  if (const auto* reads = std::get_if<wire::Reads>(&message); reads != nullptr && !path.channel)
    record_extracts(now, path, *reads, leader);
  if (!rights) return;
  if (auto* escrowed = std::get_if<wire::Escrowed>(&message);
      escrowed != nullptr && leader != nullptr && !may_be_escrowed(*rights, escrowed->request.command))
    message = wire::Request(std::move(escrowed->request));

  if (auto* attach = std::get_if<wire::Attach>(&message)) {
    attach->rights = rights;
  } else if (auto* reads = std::get_if<wire::Reads>(&message)) {
    screen(now, path, rights, *reads, leader);
  } else if (auto* request = std::get_if<wire::Request>(&message); request != nullptr && leader != nullptr) {
    screen(now, path, *rights, *request, *leader);
  }
}

void Warden::screen(Instant now, Path path, const RightsPtr& rights, wire::Reads& reads, LeaderTerm* leader) {
  reads.rights = rights;
  // The server that the agent reaches makes the record. What an agent fetches by itself is nobody's attempt.
  const bool is_recorded = !path.channel && reads.route && !wire::is_for_lock(reads);
  for (Read& read : reads.reads) {
    if (auto* claim = std::get_if<Claim>(&read)) narrow(*rights, *claim);
    if (const auto refusal =
            is_recorded && !is_test_of_session(read) ? rights->refusal_of(read) : std::nullopt)
      record(now, path, *refusal, leader);
  }
}

void Warden::screen(Instant now, Path path, const Rights& rights, wire::Request& request,
                    LeaderTerm& leader) {
  Command& command = request.command;
  auto* commit = std::get_if<Commit>(&command);
  if (std::optional<Refusal> refusal = rights.refusal_of(command)) {
    // A repeat gets the reply that it had before.
    if (request.number > sessions_.used_by(request.session.id)) record(now, path, *refusal, &leader);
    refusal->was_deferred = std::holds_alternative<Batch>(command);
    command = Commit{.refusal = std::move(refusal)};
  } else if (commit != nullptr) {
    narrow(rights, *commit);
    if (format_ >= state::kFormat7 && commit->parts > 0 && is_valid(command))
      commit->forbidden = {rights.unwritable_parts(commit->cover)};
  }
}

// An extract is a walk, on a view, of a whole global or of them all. Later pages add no line.
void Warden::record_extracts(Instant now, Path path, const wire::Reads& reads, LeaderTerm* leader) {
  for (const Read& read : reads.reads) {
    const auto* page = std::get_if<Page>(&read);
    if (page == nullptr || !page->view || !page->after.empty()) continue;
    if (const RightsPtr& rights = gatekeeper_.rights_of(path); rights && !rights->may_read(page->root))
      continue;
    const std::string_view name = Scanner(page->root.bytes).word().substr(0, kMaxNameLength);
    const std::string what = name.empty()
                                 ? "the whole tree"
                                 : fmt::format("{}^{}", page->root.depth() > 0 ? "part of " : "", name);
    scribe_.record(now, path, state::Act::Kind::extract,
                   fmt::format("extract {}, in session {}", what, reads.session.id.value), leader);
  }
}

bool Warden::admits(Path path, const wire::Deposit& deposit) const {
  const RightsPtr& rights = gatekeeper_.rights_of(path);
  return !rights || may_be_escrowed(*rights, deposit.copy.request.command);
}

std::optional<Result> Warden::denial_of(Instant now, Path path, const std::vector<Key>& roots,
                                        LeaderTerm* leader) {
  const RightsPtr& rights = gatekeeper_.rights_of(path);
  if (!rights) return std::nullopt;
  for (const Key& root : roots.empty() ? std::vector<Key>(1) : roots) {
    if (const std::optional<Refusal> refusal = rights->refusal_of(Read(Data{root}))) {
      record(now, path, *refusal, leader);
      return denial(*refusal);
    }
  }
  return std::nullopt;
}

void Warden::record(Instant now, Path path, const Refusal& refusal, LeaderTerm* leader) {
  ++counters_.denials;
  scribe_.record(now, path, state::Act::Kind::refusal, "refused: " + attempt_of(refusal), leader);
}

}  // namespace larch::server
