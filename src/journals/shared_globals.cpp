#include "journals/shared_globals.h"

#include <fmt/core.h>

#include "tree/zwr.h"

namespace larch::journals {
namespace {

// A key in another collation may be no reference of ours.
std::string text_of_node(const std::string& key) try {
  check_node(key);
  return format_reference({key});
} catch (const Error&) {
  return "a node of ^" + std::string(Key{key}.name());
}

}  // namespace

SharedGlobals::SharedGlobals(const std::vector<std::string>& databases, const Globals& left_out) {
  if (databases.size() < 2) return;
  for (const std::string& path : databases) {
    for (const auto& [name, global] : files_.emplace_back(path).globals())
      trees_[name].push_back({&files_.back(), global.root});
  }
  std::erase_if(trees_, [&](const auto& global) {
    return global.second.size() < 2 || global.first == kGlobalOfTriggers || left_out.contains(global.first);
  });
}

std::string SharedGlobals::names() const {
  std::string names;
  for (const auto& [name, trees] : trees_) names += (names.empty() ? "^" : ", ^") + name;
  return names;
}

std::string SharedGlobals::losses_in(Session& session) const {
  std::string losses;
  for (const auto& [name, trees] : trees_) losses += loss_in(session, name, trees);
  return losses;
}

std::string SharedGlobals::loss_in(Session& session, const std::string& name,
                                   const std::vector<Tree>& trees) {
  // Each stays at the first of its nodes that the walk doesn't give.
  std::list<std::pair<const Blocks*, Blocks::Cursor>> unmatched;
  for (const auto& [file, root] : trees) {
    if (!unmatched.emplace_back(file, Blocks::Cursor(*file, root)).second.next()) unmatched.pop_back();
  }
  for (const NodeView& node : session.walk({.root = Key::of(name)})) {
    unmatched.remove_if([&](auto& each) {
      Blocks::Cursor& theirs = each.second;
      return theirs.key() == node.key && theirs.value().value_or(node.value) == node.value && !theirs.next();
    });
  }
  std::string losses;
  for (const auto& [file, theirs] : unmatched) {
    losses += fmt::format("{} has {}, which the cluster lacks, or has with another value. ", file->path(),
                          text_of_node(theirs.key()));
  }
  return losses;
}

}  // namespace larch::journals
