#include "recovery/log/access_record.h"

#include <fmt/format.h>
#include <openssl/sha.h>

#include <algorithm>
#include <unordered_set>

#include "admin/times.h"
#include "base/check.h"
#include "base/log.h"
#include "base/parts.h"
#include "base/random.h"

namespace larch::recovery {
namespace {

using state::WallTime;

constexpr WallTime kUpkeepPeriod = 1h;
constexpr WallTime kOldestVisit = 365 * 24h;  // A client may send any age.

std::string digest_of(std::string_view bytes) {
  std::array<unsigned char, SHA256_DIGEST_LENGTH> digest{};
  LARCH_CHECK(SHA256(reinterpret_cast<const unsigned char*>(bytes.data()), bytes.size(), digest.data()) !=
              nullptr);
  return {digest.begin(), digest.end()};
}

std::string digest_of(const consensus::Entry& link) { return digest_of(link.payload.view()); }

std::string seal_of(Index link, const std::string& digest) {
  const std::span bytes(reinterpret_cast<const unsigned char*>(digest.data()), digest.size());
  return fmt::format("{}-{:02x}", link.value, fmt::join(bytes, ""));
}

consensus::Entry stored_link(const storage::Path& folder, Index number) {
  std::optional<DatedEntry> stored = LogReader(folder, number).next();
  if (!stored) throw storage::Damaged(fmt::format("{} has a file beyond its head", folder.string()));
  return std::move(stored->entry);
}

AccessLink link_in(const consensus::Entry& stored) {
  return codec::decode<AccessLink>(stored.payload.view());
}

// The first link of the last file that began before that time, or else of the oldest.
Index start_for(const storage::Path& folder, WallTime time, Index last) {
  const std::vector<Index> firsts = first_entries_of_files(folder);
  if (firsts.empty()) throw storage::Damaged(fmt::format("{} has lost its files", folder.string()));
  return *std::prev(std::partition_point(firsts.begin() + 1, firsts.end(), [&](Index first) {
    return first <= last && link_in(stored_link(folder, first)).time < time;
  }));
}

// Throws codec::Malformed or Error.
Access access_in(const std::string& encoded, WallTime logged) {
  auto visit = codec::decode<usage::Visit>(encoded);
  for (const usage::Touch& touch : visit.touches) {
    check_node(touch.first.bytes);
    if (!touch.last.empty()) check_node(touch.last.bytes);
  }
  // It may have waited on its way, for an agent or a leader that was away.
  const auto take_time = [&](WallTime& claimed, Duration& age) {
    const WallTime sent = claimed == 0us ? logged : std::clamp(claimed, logged - kOldestVisit, logged);
    claimed = {};
    return sent - std::clamp(std::chrono::floor<WallTime>(std::exchange(age, {})), WallTime{}, kOldestVisit);
  };
  return {take_time(visit.sent_from, visit.began_ago), take_time(visit.sent_by, visit.ended_ago),
          std::move(visit)};
}

// Any client can give a note any session and number, so only one that says the same is a repeat.
std::string digest_of(usage::Visit visit) {
  std::ranges::sort(visit.touches);
  return digest_of(codec::encode(visit));
}

}  // namespace

AccessWriter::AccessWriter(storage::Path folder, bool is_wanted, std::optional<std::chrono::days> keep,
                           uint64_t segment_bytes)
    : folder_(std::move(folder)), keep_(keep), segment_bytes_(segment_bytes) {
  if (is_wanted || exists(folder_)) open();
}

void AccessWriter::open() try {
  const Index last = writer_.emplace(folder_, segment_bytes_).head().last.index;
  next_.previous = codec::encode(random_number());
  if (!last) return;
  const consensus::Entry stored = stored_link(folder_, last);
  next_ = link_in(stored);
  next_.previous = digest_of(stored);
} catch (const storage::Damaged& damage) {
  throw storage::Damaged(fmt::format("the record of access can't go on: {}. Rename it {}.old, and keep it",
                                     damage.what(), folder_.string()));
}

void AccessWriter::take(Index entry, WallTime time, const state::Entry& contents) {
  if (entry <= next_.last_entry) return;
  for_each_part<wire::Visits>(contents, [&](const wire::Visits& visits) {
    for (const std::string& encoded : visits.encoded) {
      try {
        const Access access = access_in(encoded, time);
        codec::Encoder(taken_).put(access);
        earliest_taken_ = std::min(earliest_taken_, access.from);
      } catch (const std::runtime_error&) {
        log::warning("entry {} has a client's notes of charts that can't be read", entry.value);
      }
    }
  });
}

void AccessWriter::append(Index first, Index last, WallTime time) {
  LARCH_CHECK(first <= last && (last > next_.last_entry || taken_.empty()));
  if (last <= next_.last_entry || (!writer_ && taken_.empty())) return;
  if (!writer_) open();
  next_.first_entry = std::max(first, next_.last_entry + 1);
  next_.last_entry = last;
  next_.time = time;
  if (!taken_.empty())
    next_.longest_delay =
        std::max(next_.longest_delay, time - std::exchange(earliest_taken_, WallTime::max()));
  next_.accesses = std::exchange(taken_, {});
  const Index number = writer_->head().last.index + 1;
  LARCH_CHECK(next_.kept_from <= number);
  const consensus::Entry link{.index = number, .payload = consensus::Payload(codec::encode(next_))};
  writer_->append({{next_.time, link}});
  next_.previous = digest_of(link);
  see_to_upkeep();
}

// A file is deleted only once a link has said that it may be.
void AccessWriter::see_to_upkeep() try {
  if (std::exchange(must_drop_, false)) drop_log_before(folder_, next_.kept_from);
  if (next_.time < upkeep_at_) return;
  upkeep_at_ = next_.time + kUpkeepPeriod;
  const Index last = writer_->head().last.index;
  log::info("the record of access has the seal {}", seal_of(last, next_.previous));
  if (!keep_) return;
  const WallTime now = std::min(next_.time, admin::wall_time());  // So one wrong clock deletes nothing.
  next_.kept_from = std::max(next_.kept_from, start_for(folder_, now - *keep_, last));
  must_drop_ = true;
} catch (const storage::Damaged& damage) {
  log::error("nothing is deleted from the record of access: {}", damage.what());
}

namespace {

// Through the link `last`, which is `newest`.
AccessSummary read_links(const storage::Path& folder, Index first, Index last, const AccessLink& newest,
                         const AccessQuestion& question, const std::function<void(const Access&)>& visit,
                         WallTime& reached) {
  AccessSummary summary{.ends = newest.time};
  LogReader reader(folder, first);
  std::unordered_set<std::string> visited;
  const auto is_asked = [&](WallTime from, WallTime to) {
    return to >= question.since.value_or(to) && from <= question.until.value_or(from);
  };
  AccessLink before;
  std::string digest;
  Index number;
  while (number < last && (!question.until || before.time - newest.longest_delay <= *question.until)) {
    const consensus::Entry stored = reader.next().value().entry;
    number = stored.index;
    AccessLink link = link_in(stored);
    if (!digest.empty() && link.previous != digest)
      throw storage::Damaged(fmt::format("link {}, of {}, does not follow from the one before", number.value,
                                         admin::format_time(link.time)));
    if (!digest.empty() && link.first_entry != before.last_entry + 1 &&
        is_asked(before.time - newest.longest_delay, link.time)) {
      ++summary.gaps;
      log::warning("the record of access has a gap after {}, which ends by {}",
                   admin::format_time(before.time), admin::format_time(link.time));
    }
    digest = digest_of(stored);
    for (const std::string& seal : question.seals) {
      if (seal.starts_with(std::to_string(number.value) + '-') && seal == seal_of(number, digest))
        summary.seals_found.push_back(seal);
    }
    for (codec::Decoder accesses(link.accesses); !accesses.done();) {
      const auto access = accesses.next<Access>();
      if (is_asked(access.from, access.to) && (!question.concerns || question.concerns(access)) &&
          visited.insert(digest_of(access.noted)).second)
        visit(access);
    }
    reached = link.time;
    before = std::move(link);
  }
  summary.seal = seal_of(number, digest);
  return summary;
}

// None if it can't be read.
std::optional<std::pair<Index, AccessLink>> end_of(const storage::Path& folder) try {
  const Index last = read_log_head(folder).last.index;
  return std::pair(last, last ? link_in(stored_link(folder, last)) : AccessLink{});
} catch (const storage::Damaged&) {
  return std::nullopt;
}

}  // namespace

AccessSummary read_accesses(const storage::Path& folder, const AccessQuestion& question,
                            const std::function<void(const Access&)>& visit) {
  WallTime reached{};
  try {
    const auto end = end_of(folder);
    if (end && !end->first) return {};
    const Index oldest = first_archived(folder);
    if (!end) {
      // Only the end knows how late a note can be, so this reads on until it meets the damage.
      read_links(folder, oldest, {UINT64_MAX}, {.longest_delay = 2 * kOldestVisit}, question, visit, reached);
      throw storage::Damaged(fmt::format("the end of {} can't be read", folder.string()));
    }
    const auto& [last, newest] = *end;
    if (oldest > newest.kept_from)
      throw storage::Damaged(fmt::format("links {} to {} were deleted before their time",
                                         newest.kept_from.value, oldest.value - 1));
    const WallTime begins = link_in(stored_link(folder, oldest)).time;
    const Index first = question.since ? start_for(folder, *question.since, last) : oldest;
    AccessSummary summary = read_links(folder, first, last, newest, question, visit, reached);
    summary.begins = begins;
    return summary;
  } catch (const storage::Damaged& damage) {
    throw storage::Damaged(fmt::format("the record of access is damaged{}: {}",
                                       reached == 0us ? "" : " after " + admin::format_time(reached),
                                       damage.what()));
  }
}

}  // namespace larch::recovery
