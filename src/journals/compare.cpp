#include "journals/compare.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <xxhash.h>

namespace larch::journals {
namespace {

constexpr size_t kThreads = 8;
constexpr uint64_t kNodesPerCount = 4096;

void add(std::string_view key, std::string_view value, Digest& digest, std::atomic<uint64_t>& nodes) {
  digest.sum += XXH3_64bits_withSeed(value.data(), value.size(), XXH3_64bits(key.data(), key.size()));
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
    }
  }
  return all;
}

}  // namespace

Digests digests_of_files(const std::vector<std::string>& paths, const extract::Hints& hints,
                         std::atomic<uint64_t>& nodes) {
  return sum_over(paths, [&](const std::string& path, Digests& digests) {
    const net::Descriptor file(path == "-" ? dup(STDIN_FILENO) : open(path.c_str(), O_RDONLY | O_CLOEXEC));
    if (!file) throw std::system_error(errno, std::generic_category(), path);
    extract::Parser parser(extract::source_of(file.get()), hints);
    try {
      auto global = digests.end();
      while (const std::optional<Set> node = parser.next()) {
        if (global == digests.end() || global->first != node->key.name())
          global = digests.try_emplace(std::string(node->key.name())).first;
        add(node->key.bytes, node->value, global->second, nodes);
      }
    } catch (const Error& error) {
      throw Error(error.status(), fmt::format("{}: line {}: {}", path, parser.line_number(), error.what()));
    }
  });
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
