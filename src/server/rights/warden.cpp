#include "server/rights/warden.h"

#include <xxhash.h>

#include <algorithm>
#include <iterator>
#include <set>

#include "base/parts.h"
#include "server/rights/reading.h"
#include "tree/transaction/guesses.h"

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
  ReadSpans narrowed = ReadSpans::pack(reads.term, unpacked);
  narrowed.terms = std::move(reads.terms);
  reads = std::move(narrowed);
} catch (const Error&) {
  return;  // What is malformed fails by itself.
}

// The state machine knows nothing of rights, so it must be told where they end a $QUERY, or not test it.
// Returns whether the commit is as it was.
bool narrow(const Rights& rights, Commit& commit, uint32_t format) {
  for (const Condition& guess : commit.guesses) {
    const Key* fence = rights.fence_of(question_of(guess));
    if (fence == nullptr || guess.value.starts_with(fence->bytes)) continue;
    commit = {.refusal = Refusal{Refusal::Cause::written, guess.key}};
    return false;
  }
  for (const Span& name : commit.still_busy.value) {
    if (name.is_sound() && rights.readable_parts(name) == std::vector{name}) continue;
    commit = {.refusal = Refusal{Refusal::Cause::too_old}};
    return false;
  }
  const std::string before = codec::encode(commit.reads);
  narrow(rights, commit.reads);
  const bool is_same = codec::encode(commit.reads) == before;
  try {
    std::set<Key> fences;
    for (const Read& read : ReadList::unpack(commit.proof.list(), kMaxProofReads)) {
      if (const Key* fence = rights.fence_of(read)) fences.insert(*fence);
    }
    if (fences.empty()) return is_same;
    commit.proof.fences.value.assign(fences.begin(), fences.end());
    if (format >= state::kFormat7) return false;
  } catch (const Error&) {  // A malformed proof goes too.
  }
  commit.proof = {};
  return false;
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
  // With no date the answer is no, and the check then goes through the log, which narrows it.
  const auto is_readable = [&](const Span& span) { return rights.readable_parts(span) == std::vector{span}; };
  if (!std::ranges::all_of(claim.unwritten, is_readable)) claim.since = {};
  std::erase_if(claim.locks, [&](const ClaimedLock& lock) { return !rights.may_lock(lock.name); });
  std::erase_if(claim.forecasts, [&](const Forecast& forecast) { return !rights.may_write(forecast.key); });
}

// A client grants a lock below one that it holds by itself, and sends it with the outer one's unlock. To keep
// a lock needs no right. In order.
std::vector<Key> forbidden_locks_that_stay(const Rights& rights, const Command& command) {
  std::set<std::string_view> freed;
  for_each_part<Unlock>(command, [&](const Unlock& unlock) {
    if (unlock.mode != LockMode::exclusive) return;
    for (const Key& name : unlock.names) freed.insert(name.bytes);
  });
  std::vector<Key> kept;
  for_each_part<Lock>(command, [&](const Lock& lock) {
    for (const Key& name : lock.names) {
      const auto is_its_cover = [&](std::string_view outer) {
        return freed.contains(outer) && (outer != name.bytes || lock.mode == LockMode::shared);
      };
      if (!rights.may_lock(name) && any_on_path_to(name, is_its_cover)) kept.push_back(name);
    }
  });
  std::ranges::sort(kept);
  return kept;
}

// Rights shape answers, and what is checked of them. So reads hold only under the rights that they were made
// with. This takes the mark out.
bool was_read_under_others(const RightsPtr& rights, Command& command) {
  auto* commit = std::get_if<Commit>(&command);
  const RightsMark mark = commit != nullptr ? std::exchange(commit->rights, {}).value : 0;
  return mark != 0 && mark != mark_of(rights);
}

}  // namespace

void Warden::screen(Instant now, Path path, wire::Message& message, LeaderTerm* leader) {
  const RightsPtr& rights = gatekeeper_.rights_of(path);
  auto* escrowed = std::get_if<wire::Escrowed>(&message);
  if (auto* request = escrowed != nullptr ? &escrowed->request : std::get_if<wire::Request>(&message)) {
    if (leader != nullptr && !screen(now, path, rights, *request, *leader) && escrowed != nullptr)
      message = wire::Request(std::move(*request));
  } else if (auto* attach = std::get_if<wire::Attach>(&message)) {
    attach->rights = rights;
  } else if (auto* open = std::get_if<wire::Open>(&message)) {
    open->owner.certificate = {certificate_of(path)};
  } else if (auto* ping = std::get_if<wire::Ping>(&message)) {
    ping->certificate = {certificate_of(path)};
  } else if (auto* reads = std::get_if<wire::Reads>(&message)) {
    reads->came_by = {path.connection.value, path.channel.value};
    if (rights) screen(now, path, rights, *reads, leader);
  }
}

void Warden::screen(Instant now, Path path, const RightsPtr& rights, wire::Reads& reads, LeaderTerm* leader) {
  reads.rights = rights;
  // The server that the agent reaches makes the record. What an agent fetches by itself is nobody's attempt.
  const bool is_recorded = !path.channel && reads.route && !wire::is_for_lock(reads);
  for (Read& read : reads.reads) {
    if (auto* claim = std::get_if<Claim>(&read)) narrow(*rights, *claim);
    if (const auto refusal = is_recorded ? rights->refusal_of(read) : std::nullopt)
      record(now, path, *refusal, leader);
  }
}

bool Warden::screen(Instant now, Path path, const RightsPtr& rights, wire::Request& request,
                    LeaderTerm& leader) {
  Command& command = request.command;
  // Only the state machine can tell that the session holds their cover, and only from format 7 on.
  std::vector<Key> kept;
  if (rights && format_ >= state::kFormat7) kept = forbidden_locks_that_stay(*rights, command);
  if (std::optional<Refusal> refusal = rights ? rights->refusal_of(command, kept) : std::nullopt) {
    // A repeat gets the reply that it had before.
    if (request.number > sessions_.used_by(request.session.id)) record(now, path, *refusal, &leader);
    refusal->was_deferred = std::holds_alternative<Batch>(command);
    command = Commit{.refusal = std::move(refusal)};
    return false;
  }
  if (const auto* order = std::get_if<SignalJob>(&command); order != nullptr && format_ >= state::kFormat9)
    scribe_.record(now, path, state::Act::Kind::signal, describe_signal(*order), &leader);
  if (was_read_under_others(rights, command)) {
    command = Commit{.refusal = Refusal{Refusal::Cause::written}};
    return false;
  }
  auto* commit = std::get_if<Commit>(&command);
  if (!rights || commit == nullptr) return true;
  const bool is_as_it_came = narrow(*rights, *commit, format_) && kept.empty();
  if (!kept.empty()) commit->covered_locks = {std::move(kept)};
  if (format_ >= state::kFormat7 && commit->parts > 0 && is_valid(command))
    commit->forbidden = {rights->unwritable_parts(commit->cover)};
  return is_as_it_came;
}

// It is tested by its proof after a change of leader, so it must be as the leader's copy is.
bool Warden::admits(Path path, wire::Deposit& deposit) const {
  const RightsPtr& rights = gatekeeper_.rights_of(path);
  Command& command = deposit.copy.request.command;
  if (was_read_under_others(rights, command)) return false;
  auto* commit = std::get_if<Commit>(&command);
  return !rights ||
         (!rights->refusal_of(command) && (commit == nullptr || narrow(*rights, *commit, format_)));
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

wire::CertificateHash Warden::certificate_of(Path path) const {
  if (format_ < state::kFormat9) return 0;
  const std::string name = gatekeeper_.certificate_of(path);
  return XXH3_64bits(name.data(), name.size());
}

void Warden::record(Instant now, Path path, const Refusal& refusal, LeaderTerm* leader) {
  ++counters_.denials;
  scribe_.record(now, path, state::Act::Kind::refusal, "refused: " + attempt_of(refusal), leader);
}

}  // namespace larch::server
