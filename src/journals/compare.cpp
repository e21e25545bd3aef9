#include "journals/compare.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <xxhash.h>

#include <unordered_map>

namespace larch::journals {
namespace {

constexpr size_t kThreads = 8;
constexpr uint64_t kNodesPerCount = 4096;
constexpr uint64_t kBytesPerHash = 48;

uint64_t hash_of(std::string_view bytes, uint64_t seed = 0) {
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed);
}

void for_each_node(const std::string& path, const extract::Hints& hints,
                   const std::function<void(const Set&)>& visit) {
  const net::Descriptor file(path == "-" ? dup(STDIN_FILENO) : open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file) throw std::system_error(errno, std::generic_category(), path);
  extract::Parser parser(extract::source_of(file.get()), hints);
  try {
    while (const std::optional<Set> node = parser.next()) visit(*node);
  } catch (const Error& error) {
    throw Error(error.status(), fmt::format("{}: line {}: {}", path, parser.line_number(), error.what()));
  }
}

void add(std::string_view key, std::string_view value, Digest& digest, std::atomic<uint64_t>& nodes) {
  digest.sum += hash_of(value, hash_of(key));
  if (++digest.nodes % kNodesPerCount == 0) nodes += kNodesPerCount;
}

Digests sum_over(const std::vector<std::string>& items,
                 const std::function<void(const std::string&, Digests&)>& digest) {
  std::atomic<size_t> next = 0;
  const auto work = [&] {
    Digests own;
    for (size_t item = 0; (item = next++) < items.size();) digest(items[item], own);
    return own;
  };
  std::vector<std::future<Digests>> parts(std::min(kThreads, items.size()));
  for (auto& part : parts) part = std::async(std::launch::async, work);
  Digests all;
  for (auto& part : parts) {
    for (const auto& [name, own] : part.get()) {
      all[name].nodes += own.nodes;
      all[name].sum += own.sum;
      all[name].runs += own.runs;
    }
  }
  return all;
}

}  // namespace

Digests digests_of_files(const std::vector<std::string>& paths, const extract::Hints& hints,
                         std::atomic<uint64_t>& nodes) {
  return sum_over(paths, [&](const std::string& path, Digests& digests) {
    auto global = digests.end();
    Key last;
    for_each_node(path, hints, [&](const Set& node) {
      const bool is_another = global == digests.end() || global->first != node.key.name();
      if (is_another) global = digests.try_emplace(std::string(node.key.name())).first;
      if (is_another || node.key <= last) ++global->second.runs;
      last = node.key;
      add(node.key.bytes, node.value, global->second, nodes);
    });
  });
}

Digests without_repeats(const std::vector<std::string>& paths, const extract::Hints& hints,
                        const Digests& globals, uint64_t memory_bytes) {
  uint64_t lines = 0;
  for (const auto& [name, digest] : globals) lines += digest.nodes;
  const uint64_t passes = (lines * kBytesPerHash + memory_bytes - 1) / memory_bytes;
  Digests digests;
  for (uint64_t pass = 0; pass < passes; ++pass) {
    std::unordered_map<uint64_t, uint64_t> counted;  // By the key's hash.
    for (const std::string& path : paths) {
      for_each_node(path, hints, [&](const Set& node) {
        const uint64_t key = hash_of(node.key.bytes);
        if (key % passes != pass || !globals.contains(node.key.name())) return;
        Digest& digest = digests[std::string(node.key.name())];
        if (!counted.contains(key)) ++digest.nodes;
        const uint64_t hash = hash_of(node.value, key);
        digest.sum += hash - std::exchange(counted[key], hash);
      });
    }
  }
  return digests;
}

Digests digests_of_cluster(const std::function<Session()>& open_session, std::atomic<uint64_t>& nodes) {
  std::vector<std::string> names;
  for (const NodeView& global : open_session().walk({.scope = Scope::children, .values = false}))
    names.emplace_back(Key{std::string(global.key)}.name());
  return sum_over(names, [&](const std::string& name, Digests& digests) {
    Digest& digest = digests[name];
    for (const NodeView& node : open_session().walk({.root = Key::of(name)}))
      add(node.key, node.value, digest, nodes);
  });
}

}  // namespace larch::journals
