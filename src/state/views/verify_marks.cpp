#include "state/views/verify_marks.h"

#include <fmt/core.h>

#define XXH_STATIC_LINKING_ONLY
#include <xxhash.h>

#include <algorithm>

#include "state/ledger.h"
#include "state/merges/merged_reader.h"

namespace larch::state {
namespace {

constexpr size_t kMaxMarks = 4;
constexpr ClusterTime kMarkLife = 10min;

}  // namespace

std::string digest_of(Reader& store, const std::stop_token& stop) {
  XXH3_state_t hash{};
  XXH3_128bits_reset(&hash);
  std::string encoded;
  const auto add = [&](bool is_node, std::string_view key, std::string_view value) {
    if (stop.stop_requested()) throw Error(Status::cancelled, "the digest was given up");
    encoded.clear();
    codec::Encoder(encoded).put(NodeView{key, is_node, value});
    XXH3_128bits_update(&hash, encoded.data(), encoded.size());
  };
  const Rows rows(store);
  for (const auto& [key, value] : rows.all()) add(false, key, value);
  for (const Span& span : {all_marks(), all_hidden(), Span::subtree({})}) {
    const auto cursor = store.cursor(span);
    for (bool found = cursor->seek(span.begin); found; found = cursor->next()) {
      add(true, cursor->key(), cursor->value());
    }
  }
  const XXH128_hash_t sum = XXH3_128bits_digest(&hash);
  return fmt::format("{:016x}{:016x}", sum.high64, sum.low64);
}

void VerifyMarks::add(VerifyToken token, Store& store, ClusterTime now) {
  if (find(token) != marks_.end()) return;
  if (marks_.size() == kMaxMarks) marks_.pop_front();
  marks_.push_back({token, now, store.pin(Grip::whole_scan)});
}

void VerifyMarks::drop_old(ClusterTime now) {
  while (!marks_.empty() && now - marks_.front().made >= kMarkLife) marks_.pop_front();
}

std::function<std::string()> VerifyMarks::take_digest_job(VerifyToken token, std::stop_token stop) {
  const auto mark = find(token);
  if (mark == marks_.end()) return {};
  mark->pinned->cursor({});  // The job may be a while in beginning, and a tight disk takes back unread views.
  auto job = [pinned = mark->pinned, stop = std::move(stop)] { return digest_of(*pinned, stop); };
  marks_.erase(mark);
  return job;
}

std::deque<VerifyMarks::Mark>::iterator VerifyMarks::find(VerifyToken token) {
  return std::find_if(marks_.begin(), marks_.end(), [&](const Mark& mark) { return mark.token == token; });
}

}  // namespace larch::state
