#include "client/reads/read_set.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <unordered_set>

#include "base/check.h"
#include "base/planted.h"
#include "tree/transaction/guesses.h"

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

bool is_among(const std::vector<ClaimedLock>& locks, const Key& name, LockMode mode) {
  return std::ranges::any_of(locks, [&](const ClaimedLock& lock) {
    return lock.is_shared == (mode == LockMode::shared) && lock.name == name;
  });
}

}  // namespace

void ReadSet::add(const Read& read, const Result& answer) {
  const Provenance& provenance = answer.provenance;
  ++try_.count;
  const uint32_t copy = provenance.is_guess ? 0 : number_of(provenance.copy);
  try_.is_last_from_copy = copy != 0;
  if (try_.first_reads.size() < kMaxProofReads && try_.first_reads.packed().size() <= kMaxProofBytes) {
    try_.first_reads.add(read);
    try_.their_copies.push_back(static_cast<uint16_t>(copy));
    try_.answer_bytes += Proof::bytes_of(answer);
    if (try_.answer_bytes <= kMaxProvenBytes) try_.hash = Proof::hash_after(try_.hash, answer);
  }
  if (provenance.is_guess) return add_guess(read, answer);
  try_.rights = mark_of_both(try_.rights, provenance.rights);
  const Term term = provenance.as_of.term;
  std::vector<Term>& terms = try_.terms;
  if (terms.empty() || (term > terms.back() && terms.size() < ReadSpans::kMostTerms)) terms.push_back(term);
  try_.lacks_term |= !term || !std::ranges::binary_search(terms, term);
  if (copy != 0) ++try_.from_copies;
  // Only a lease shows that an answer was true when it was given.
  const bool follows_claim =
      term == try_.claimed.term && (!provenance.floor || planted(Bug::date_early_read_by_claim));
  const InputNumber as_of =
      date_of(follows_claim ? std::max(provenance.as_of, try_.claimed) : provenance.as_of);
  const auto* page = std::get_if<Page>(&read);
  Seen seen = seen_by(read, answer);
  if (page == nullptr || !walk_) {
    try_.keys.add(std::move(seen.keys), as_of, copy);
    try_.occupied.add(std::move(seen.occupied), as_of, copy);
    return;
  }
  WalkedPage& walked = try_.pages[*walk_];
  walked.whole.push_back({std::move(seen), as_of, copy});
  for (Seen& piece : seen_in_page(*page, answer)) walked.pieces.push_back({std::move(piece), as_of, copy});
}

InputNumber ReadSet::date_of(LogPoint place) const {
  const auto term = std::ranges::find(try_.terms, place.term);
  if (term == try_.terms.end()) return {};
  return ReadSpans::date_of(static_cast<size_t>(term - try_.terms.begin()), place.input);
}

void ReadSet::add(const WalkedPage& page, bool in_pieces, DatedReads& keys, DatedReads& occupied) {
  const auto cut = [&](const Span& span) {
    return page.seen ? Span{std::max(span.begin, page.seen->begin), std::min(span.end, page.seen->end)}
                     : span;
  };
  for (const Dated& each : in_pieces ? page.pieces : page.whole) {
    keys.add(cut(each.seen.keys), each.as_of, each.copy);
    occupied.add(cut(each.seen.occupied), each.as_of, each.copy);
  }
}

void ReadSet::add_pages(bool in_pieces, DatedReads& keys, DatedReads& occupied) const {
  for (const WalkedPage& page : try_.ended_pages) add(page, in_pieces, keys, occupied);
  for (const auto& [walk, page] : try_.pages) add(page, in_pieces, keys, occupied);
}

// If there are too many, the pieces of pages are joined before any other gap counts as read.
ReadSpans::Unpacked ReadSet::spans(const std::vector<InputNumber>& now_as_of) const {
  const auto within = [](SpanBudget most, const DatedReads& keys, const DatedReads& occupied) {
    return ReadSpans::Unpacked{keys.within(most), occupied.innermost_within(most)};
  };
  if (try_.pages.empty() && try_.ended_pages.empty()) return within(kMostReadSpans, try_.keys, try_.occupied);
  const auto with_pages = [&](bool in_pieces, SpanBudget most) {
    DatedReads keys = try_.keys;
    DatedReads occupied = try_.occupied;
    add_pages(in_pieces, keys, occupied);
    keys.refresh(now_as_of);
    occupied.refresh(now_as_of);
    return within(most, keys, occupied);
  };
  const auto count = [](const ReadSpans::Unpacked& all) {
    return all.keys.spans.size() + all.occupied.spans.size();
  };
  ReadSpans::Unpacked fine = with_pages(true, kMostReadSpans);
  if (count(fine) == count(with_pages(true, {SIZE_MAX, SIZE_MAX}))) return fine;
  return with_pages(false, kMostReadSpans);
}

Result ReadSet::for_walk(uint64_t walk, absl::FunctionRef<Result()> read) {
  walk_ = walk;
  const absl::Cleanup end = [this] { walk_.reset(); };
  return read();
}

void ReadSet::cut_page(uint64_t walk, std::optional<Span> seen) {
  if (const auto page = try_.pages.find(walk); page != try_.pages.end()) page->second.seen = std::move(seen);
}

bool ReadSet::has_unseen_rest() const {
  return std::ranges::any_of(
      try_.pages, [](const auto& each) { return each.second.seen && !each.second.is_rest_outdated; });
}

void ReadSet::outdate_unseen_rests() {
  for (auto& [walk, page] : try_.pages) page.is_rest_outdated = page.seen.has_value();
}

bool ReadSet::is_rest_outdated(uint64_t walk) const {
  const auto page = try_.pages.find(walk);
  return page != try_.pages.end() && page->second.is_rest_outdated;
}

void ReadSet::end_page(uint64_t walk) {
  const auto entry = try_.pages.extract(walk);
  if (!entry) return;
  WalkedPage& page = entry.mapped();
  const bool is_whole = page.pieces.size() == page.whole.size();
  if (const std::optional<Span>& seen = page.seen)
    std::erase_if(page.pieces, [&](const Dated& piece) {
      return !piece.seen.keys.overlaps(*seen) && !piece.seen.occupied.overlaps(*seen);
    });
  if (is_whole || try_.ended_pieces > kMostReadSpans.count) return add(page, false, try_.keys, try_.occupied);
  try_.ended_pieces += page.pieces.size();
  try_.ended_pages.push_back(std::move(page));
}

void ReadSet::add_guess(const Read& read, const Result& answer) {
  std::optional<Condition> test = test_of(read, answer);
  try_.has_guessed_page |= !test;
  const auto is_same = [&](const Condition& each) {
    return each.test == test->test && each.key == test->key && each.value == test->value;
  };
  if (!test || std::ranges::any_of(try_.guesses, is_same)) return;
  try_.guesses.push_back(*std::move(test));
  try_.seen_by_guesses.push_back(seen_by(read, answer));
  // Asking again would take time, and a second answer could only differ if the try is lost.
  try_.guessed.emplace(codec::encode(read), answer);
}

void ReadSet::on_lock(const Lock& lock) {
  for (const Key& name : lock.names) {
    if (try_.locks.size() < kMaxLockNames && !is_among(try_.locks, name, lock.mode))
      try_.locks.push_back({name, lock.mode == LockMode::shared, lock.timeout != 0ms});
  }
}

bool ReadSet::has_claimed(const Lock& lock) const {
  return try_.claimed && !found_taken(lock) && std::ranges::all_of(lock.names, [&](const Key& name) {
           return is_among(claim_.locks, name, lock.mode);
         });
}

bool ReadSet::found_taken(const Lock& lock) const {
  return std::ranges::find_first_of(try_.taken, lock.names) != try_.taken.end();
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
  if (try_.brought.empty() && try_.guessed.empty()) return nullptr;
  question_.clear();
  codec::Encoder(question_).put(read);
  for (const auto* answers : {&try_.brought, &try_.guessed}) {
    if (const auto found = answers->find(question_); found != answers->end()) return &found->second;
  }
  return nullptr;
}

bool ReadSet::are_in_force(Restamp restamp) const {
  return std::ranges::all_of(try_.copies, [&](const CopyId& copy) { return !!restamp({.copy = copy}); });
}

bool ReadSet::copies_hold(Restamp restamp) const {
  LARCH_CHECK(try_.from_copies <= try_.count);
  return try_.from_copies == try_.count && are_in_force(restamp);
}

bool ReadSet::copies_hold_before_last(Restamp restamp) const {
  return try_.from_copies + (try_.is_last_from_copy ? 0 : 1) == try_.count && are_in_force(restamp);
}

void ReadSet::describe_whole_pages(Commit& commit, Restamp restamp) {
  std::map<uint64_t, std::optional<Span>> cuts;
  for (auto& [walk, page] : try_.pages) {
    if (!page.is_rest_outdated) cuts[walk] = std::exchange(page.seen, {});
  }
  describe(commit, restamp);
  for (auto& [walk, seen] : cuts) cut_page(walk, std::move(seen));
}

void ReadSet::describe(Commit& commit, Restamp restamp) {
  std::vector<InputNumber> now_as_of(1);
  for (const CopyId& copy : try_.copies) now_as_of.push_back(date_of(restamp({.copy = copy})));
  try_.keys.refresh(now_as_of);
  try_.occupied.refresh(now_as_of);
  const size_t terms = try_.lacks_term ? 0 : try_.terms.size();
  commit.reads = ReadSpans::pack(terms == 1 ? try_.terms.front() : Term{}, spans(now_as_of));
  if (terms > 1) commit.reads.terms = {try_.terms};
  commit.guesses = try_.guesses;
  commit.rights = {try_.rights};
  const ReadList& reads = try_.first_reads;
  const bool is_provable = !commit.reads.empty() && reads.size() == try_.count &&
                           reads.packed().size() <= kMaxProofBytes && try_.answer_bytes <= kMaxProvenBytes;
  commit.proof = is_provable ? Proof::of(reads, try_.hash) : Proof{};
}

Claim ReadSet::next_try(std::span<const Update> updates, Duration took, std::optional<Restamp> restamp) {
  add_pages(false, try_.keys, try_.occupied);
  std::vector<Span> writes;
  for (const Update& update : updates) writes.push_back(span_of(update));
  widen(claim_.writes, std::move(writes));

  const bool is_narrow = restamp && lost_tries_ + 1 < kLostTriesBeforeLongestClaim;
  std::vector<bool> is_cached(1);
  for (const CopyId& copy : try_.copies) is_cached.push_back(is_narrow && (*restamp)({.copy = copy}));
  std::vector<Span> reads;
  const auto add = [&](const Span& span, uint32_t copy) {
    if (!span.empty() && (!is_cached[copy] || overlaps_any(claim_.writes, span))) reads.push_back(span);
  };
  try_.keys.for_each(add);
  try_.occupied.for_each([&](const Span& span, uint32_t copy) {
    // It would be a whole file, in which only a kill could matter.
    if (!is_narrow) add(span, copy);
  });
  for (const Seen& seen : try_.seen_by_guesses) {
    add(seen.keys, 0);
    if (!is_narrow) add(seen.occupied, 0);
  }
  for (const Read& read : try_.more_questions) {
    if (std::holds_alternative<Get>(read)) add(reach_of(read), 0);
  }
  widen(claim_.reads, std::move(reads));

  claim_.questions = questions_for(claim_.writes, is_cached);
  try_.locks.resize(std::min(try_.locks.size(), kMaxClaimedLocks));
  if (!try_.locks.empty()) claim_.locks = std::move(try_.locks);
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
  try_ = {.locks = std::move(try_.locks)};
  return claim_;
}

// Guesses come first, and then what it both reads and writes, since no cache holds a busy node.
std::string ReadSet::questions_for(const std::vector<Span>& writes,
                                   const std::vector<bool>& is_cached) const {
  std::vector<Read> reads;
  for (const Condition& guess : try_.guesses) reads.push_back(question_of(guess));
  std::vector<Read> others;
  LARCH_CHECK(try_.their_copies.size() == try_.first_reads.size());
  auto copy = try_.their_copies.begin();
  for (Read& read : ReadList::unpack(try_.first_reads.packed(), kMaxProofReads)) {
    if (overlaps_any(writes, reach_of(read))) {
      reads.push_back(std::move(read));
    } else if (!is_cached[*copy]) {
      others.push_back(std::move(read));
    }
    ++copy;
  }
  std::ranges::copy(try_.more_questions, std::back_inserter(others));
  std::ranges::move(others, std::back_inserter(reads));
  ReadList questions;
  std::unordered_set<std::string> asked;
  for (const Read& read : reads) {
    if (questions.size() == kMaxClaimedReads) break;
    if (!std::holds_alternative<Page>(read) && asked.insert(codec::encode(read)).second) questions.add(read);
  }
  return questions.packed();
}

void ReadSet::start_over() {
  try_ = {.claimed = try_.claimed, .taken = std::move(try_.taken), .brought = std::move(try_.brought)};
}

wire::Claimed ReadSet::on_claimed(const Result& answer) {
  if (!answer.ok() || !answer.value) return {};
  try_.claimed = answer.provenance.as_of;
  auto claimed = codec::decode<wire::Claimed>(*answer.value);
  const std::vector<Read> questions = ReadList::unpack(claim_.questions, kMaxClaimedReads);
  for (uint32_t position = 0; position < std::min(questions.size(), claimed.answers.size()); ++position) {
    Result& result = claimed.answers[position];
    result.provenance = {.as_of = answer.provenance.as_of,
                         .is_guess = std::ranges::count(claimed.uncommitted, position) > 0};
    result.provenance.rights = answer.provenance.rights;
    if (result.ok()) try_.brought.emplace(codec::encode(questions[position]), std::move(result));
  }
  try_.taken = claimed.taken;
  claimed.answers.clear();
  return claimed;
}

}  // namespace larch::client
