#include "state/views/verify_marks.h"

#include <fmt/core.h>

#include <xxhash.h>

#include <algorithm>
#include <future>

#include "base/threads/cores.h"
#include "base/threads/workers.h"
#include "state/ledger.h"
#include "state/merges/merged_reader.h"

namespace larch::state {
namespace {

constexpr size_t kMaxMarks = 4;
constexpr ClusterTime kMarkLife = 10min;
constexpr int kNiceness = 19;

// A sum of each node's hash, so that replicas may cut their stores in different places.
class Digest {
 public:
  void add(bool is_node, std::string_view key, std::string_view value) {
    bytes_.assign(key).append(value);
    const XXH128_hash_t hash =
        XXH3_128bits_withSeed(bytes_.data(), bytes_.size(), 2 * key.size() + (is_node ? 1 : 0));
    high_ += hash.high64;
    low_ += hash.low64;
  }
  void add(Cursor& cursor, const Span& span, const std::stop_token& stop) {
    for (bool found = cursor.seek(span.begin); found && cursor.key() < span.end; found = cursor.next()) {
      if (stop.stop_requested()) throw Error(Status::cancelled, "the digest was given up");
      add(true, cursor.key(), cursor.value());
    }
  }
  void add(const Digest& part) {
    high_ += part.high_;
    low_ += part.low_;
  }
  std::string text() const { return fmt::format("{:016x}{:016x}", high_, low_); }

 private:
  uint64_t high_ = 0;
  uint64_t low_ = 0;
  std::string bytes_;
};

Digest digest_of_tree(Reader& store, const std::vector<std::string>& landmarks, const std::stop_token& stop) {
  const std::vector<Span> ranges = ranges_of(Span::subtree({}), landmarks);
  std::atomic<size_t> next = 0;
  const auto work = [&](std::unique_ptr<Cursor> cursor) {
    Digest part;
    for (size_t at = next++; at < ranges.size(); at = next++) part.add(*cursor, ranges[at], stop);
    return part;
  };
  const size_t threads = std::min({ranges.size(), usable_cores() / 2, kLanesOfScan});
  if (threads <= 1) return work(store.cursor(Span::subtree({})));

  const auto work_meekly = [&](std::unique_ptr<Cursor> cursor) {
    adopt_thread({.name = "digester", .niceness = kNiceness});
    return work(std::move(cursor));
  };
  std::vector<std::future<Digest>> parts(threads);
  for (auto& part : parts)
    part = std::async(std::launch::async, work_meekly, store.cursor(Span::subtree({})));
  Digest sum;
  for (auto& part : parts) sum.add(part.get());
  return sum;
}

}  // namespace

std::string digest_of(Reader& store, const std::stop_token& stop, const std::vector<std::string>& landmarks) {
  Digest digest = digest_of_tree(store, landmarks, stop);
  const Rows rows(store, UINT32_MAX);  // They are only bytes here.
  for (const auto& [key, value] : rows.all()) digest.add(false, key, value);
  for (const Span& span : {all_marks(), all_hidden()}) digest.add(*store.cursor(span), span, stop);
  return digest.text();
}

void VerifyMarks::add(VerifyToken token, Store& store, ClusterTime now) {
  if (find(token) != marks_.end()) return;
  if (marks_.size() == kMaxMarks) marks_.pop_front();
  marks_.push_back({token, now, &store, store.pin(Grip::whole_scan)});
}

void VerifyMarks::drop_old(ClusterTime now) {
  while (!marks_.empty() && now - marks_.front().made >= kMarkLife) marks_.pop_front();
}

std::function<std::string()> VerifyMarks::take_digest_job(VerifyToken token, std::stop_token stop) {
  const auto mark = find(token);
  if (mark == marks_.end()) return {};
  mark->pinned->cursor({});  // The job may be a while in beginning, and a tight disk takes back unread views.
  auto job = [mark = *mark, stop = std::move(stop)] {
    return digest_of(*mark.pinned, stop, mark.store->landmarks());
  };
  marks_.erase(mark);
  return job;
}

std::deque<VerifyMarks::Mark>::iterator VerifyMarks::find(VerifyToken token) {
  return std::find_if(marks_.begin(), marks_.end(), [&](const Mark& mark) { return mark.token == token; });
}

}  // namespace larch::state
