#include "client/reads/read_set.h"

#include <algorithm>
#include <unordered_set>

#include "tree/reach.h"

namespace larch::client {
namespace {

constexpr size_t kMostCopies = 4096;
constexpr SpanBudget kMostClaimed{kMaxClaimedSpans, 32 << 10};
// Until the fourth try a claim is short, since its holder may well take another path, or stop to think.
constexpr size_t kLostTriesBeforeLongestClaim = 3;
constexpr Duration kShortestClaim = 100ms;

void widen(std::vector<Span>& claimed, std::vector<Span> more) {
  claimed.insert(claimed.end(), std::make_move_iterator(more.begin()), std::make_move_iterator(more.end()));
  claimed = coarsened(united(std::move(claimed)), kMostClaimed);
}

}  // namespace

void ReadSet::add(const Read& read, const Result& answer) {
  const Provenance& provenance = answer.provenance;
  if (try_.count++ == 0) try_.term = provenance.as_of.term;
  try_.spans_terms |= provenance.as_of.term != try_.term;
  if (try_.first_reads.size() < kMaxProofReads && try_.first_reads.packed().size() <= kMaxProofBytes) {
    try_.first_reads.add(read);
    try_.answer_bytes += Proof::bytes_of(answer);
    if (try_.answer_bytes <= kMaxProvenBytes) try_.hash = Proof::hash_after(try_.hash, answer);
  }
  if (provenance.is_guess) {
    const Key& key = std::get<Get>(read).key;
    if (std::ranges::find(try_.guesses, key, &Condition::key) == try_.guesses.end())
      try_.guesses.push_back({key, answer.value ? Test::equals : Test::no_value, answer.value.value_or("")});
    return;
  }
  const uint32_t copy = number_of(provenance.copy);
  if (copy != 0) ++try_.from_copies;
  const InputNumber as_of = provenance.as_of.term == try_.claimed.term
                                ? std::max(provenance.as_of.input, try_.claimed.input)
                                : provenance.as_of.input;
  Seen seen = seen_by(read, answer);
  try_.keys.add(std::move(seen.keys), as_of, copy);
  try_.occupied.add(std::move(seen.occupied), as_of, copy);
}

// A copy may get several numbers, which costs less than a map.
uint32_t ReadSet::number_of(const CopyId& copy) {
  std::vector<CopyId>& copies = try_.copies;
  if (!copy) return 0;
  uint16_t& number = try_.number_by_slot.at(copy.slot % try_.number_by_slot.size());
  if (number != 0 && copies[number - 1] == copy) return number;
  if (copies.size() == kMostCopies) return 0;
  copies.push_back(copy);
  return number = static_cast<uint16_t>(copies.size());
}

const Result* ReadSet::brought(const Read& read) const {
  if (try_.brought.empty()) return nullptr;
  const auto found = try_.brought.find(codec::encode(read));
  return found == try_.brought.end() ? nullptr : &found->second;
}

bool ReadSet::holds_here(Restamp restamp) const {
  // A claim's answers may be older than a write that this session has been told of since.
  if (try_.count <= 1 && try_.brought.empty()) return true;
  return try_.from_copies == try_.count &&
         std::ranges::all_of(try_.copies, [&](const CopyId& copy) { return !!restamp({.copy = copy}); });
}

void ReadSet::describe(Commit& commit, Restamp restamp) {
  std::vector<InputNumber> now_as_of(1);
  for (const CopyId& copy : try_.copies) now_as_of.push_back(restamp({.copy = copy}).input);
  try_.keys.refresh(now_as_of);
  try_.occupied.refresh(now_as_of);
  commit.reads = ReadSpans::pack(try_.spans_terms ? Term{} : try_.term,
                                 {try_.keys.within(kMostReadSpans), try_.occupied.within(kMostReadSpans)});
  commit.guesses = try_.guesses;
  const ReadList& reads = try_.first_reads;
  const bool is_provable = !commit.reads.empty() && reads.size() == try_.count &&
                           reads.packed().size() <= kMaxProofBytes && try_.answer_bytes <= kMaxProvenBytes;
  commit.proof = is_provable ? Proof{reads.packed(), try_.hash} : Proof{};
}

Claim ReadSet::next_try(std::span<const Update> updates, Duration took) {
  std::vector<Span> reads = try_.keys.within(kMostClaimed).spans;
  for (Span& span : try_.occupied.within(kMostClaimed).spans) reads.push_back(std::move(span));
  for (const Condition& guess : try_.guesses) reads.push_back(Span::node(guess.key));
  widen(claim_.reads, std::move(reads));
  std::vector<Span> writes;
  for (const Update& update : updates) writes.push_back(span_of(update));
  widen(claim_.writes, std::move(writes));

  claim_.questions = questions_for(claim_.writes);
  claim_.hold =
      ++lost_tries_ >= kLostTriesBeforeLongestClaim
          ? kLongestClaim
          : std::min(kLongestClaim, kShortestClaim + 2 * std::clamp<Duration>(took, 0ms, kLongestClaim));
  // A guess may be wrong, and the fourth try must not fail.
  claim_.takes_uncommitted = lost_tries_ < kLostTriesBeforeLongestClaim;
  try_ = {};
  return claim_;
}

std::optional<Claim> ReadSet::claim_again() {
  if (!empty()) return std::nullopt;
  try_ = {};
  return claim_;
}

// What it both reads and writes comes first, since no cache holds a busy node.
std::string ReadSet::questions_for(const std::vector<Span>& writes) const {
  std::vector<Read> reads = ReadList::unpack(try_.first_reads.packed(), kMaxProofReads);
  std::stable_partition(reads.begin(), reads.end(),
                        [&](const Read& read) { return overlaps_any(writes, reach_of(read)); });
  ReadList questions;
  std::unordered_set<std::string> asked;
  for (const Read& read : reads) {
    if (questions.size() == kMaxClaimedReads) break;
    if (!std::holds_alternative<Page>(read) && asked.insert(codec::encode(read)).second) questions.add(read);
  }
  return questions.packed();
}

void ReadSet::on_claimed(const Result& answer) {
  if (!answer.ok() || !answer.value) return;
  try_.claimed = answer.provenance.as_of;
  auto claimed = codec::decode<wire::Claimed>(*answer.value);
  const std::vector<Read> questions = ReadList::unpack(claim_.questions, kMaxClaimedReads);
  for (uint32_t position = 0; position < std::min(questions.size(), claimed.answers.size()); ++position) {
    Result& result = claimed.answers[position];
    result.provenance = {.as_of = answer.provenance.as_of,
                         .is_guess = std::ranges::count(claimed.uncommitted, position) > 0};
    if (result.ok()) try_.brought.emplace(codec::encode(questions[position]), std::move(result));
  }
}

}  // namespace larch::client
