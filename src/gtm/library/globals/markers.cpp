#include "gtm/library/globals/markers.h"

#include <fmt/core.h>

#include "tree/subscript.h"
#include "tree/zwr.h"

namespace larch::gtm {
namespace {

// Of a key's first three subscripts, the first that looked like a $JOB ended the root.
constexpr size_t kJobDepth = 3;
// A whole number of eight digits is this exponent, and then at most four pairs of them.
constexpr char kEightDigits = '\xc6';

bool looks_like_job(std::string_view subscript) {
  return subscript.starts_with(kEightDigits) && subscript.size() <= 5;
}

}  // namespace

Error Markers::out_of_reach(std::string_view root) {
  const Key key{std::string(root)};
  return {Status::invalid,
          fmt::format("job {} of Larch 0.8.0 kept this part of ^{} in its own memory. If that job has ended, "
                      "KILL the whole part",
                      key.last_subscript(), key.name())};
}

Key Markers::marker_of(std::string_view root) { return Key{std::string(root)}.child("%LarchPrivate"); }

// Any global may have them, since each site chose its own.
std::string_view Markers::root_of(std::string_view key) {
  if (key.find(kEightDigits) == std::string_view::npos) return {};
  std::string_view rest = key;
  subscript::take(rest);
  for (size_t depth = 0; depth < kJobDepth && !rest.empty(); ++depth) {
    const std::string_view next = subscript::take(rest);
    if (!looks_like_job(next)) continue;
    if (own_job_.empty()) subscript::encode(process_.interpreter().job().string(), own_job_);
    return next == own_job_ ? std::string_view() : key.substr(0, key.size() - rest.size());
  }
  return {};
}

std::optional<std::string> Markers::read(std::string_view root) try {
  if (root.empty()) return std::nullopt;
  const Get get{marker_of(root)};
  // The agent's rights may begin below the root.
  if (get.key.bytes.size() >= kMaxKeyBytes || process_.foresees_refusal(Read(get))) return std::nullopt;
  return get_(get).value;
} catch (const Error& error) {
  if (error.status() != Status::denied) throw;
  return std::nullopt;  // They have just changed.
}

void Markers::check(std::string_view root) {
  if (read(root)) throw out_of_reach(root);
}

void Markers::check_above(std::string_view node) {
  const std::string_view root = root_of(node);
  if (!root.empty() && root != node && marker_of(root).bytes != node) check(root);
}

bool Markers::is_marker(std::string_view key) {
  const std::string_view root = root_of(key);
  return !root.empty() && root != key && marker_of(root).bytes == key;
}

Key Markers::first_hidden(std::string_view root, std::string_view value) {
  Key first;
  try {
    first = parse_reference(value);
    check_node(first.bytes);
  } catch (const Error&) {
    throw out_of_reach(root);
  }
  // A marker that was copied names a node of its source.
  if (first.bytes == root || !first.bytes.starts_with(root)) throw out_of_reach(root);
  return first;
}

}  // namespace larch::gtm
