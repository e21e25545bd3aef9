#include "agent/cache/pointer_rules.h"

#include <algorithm>
#include <charconv>

#include "base/check.h"
#include "base/substring.h"
#include "tree/subscript.h"

namespace larch::agent {
namespace {

constexpr size_t kMostPointersInRange = 8;
constexpr size_t kMostNodesParsed = 64;  // A short number is part of many others.
constexpr size_t kLongestCount = 6;      // Digits.
constexpr size_t kExamples = 3;
constexpr uint32_t kMostFailures = 9;
constexpr uint32_t kFreeFailures = 3;
constexpr size_t kMostTargets = 1024;
constexpr size_t kMostLearnt = 512;

constexpr int kFirstRuleCredit = 32;
constexpr int kMostRuleCredit = 1024;
constexpr int kMostRuleDebt = 64;
constexpr int kNeedWorth = 4;
constexpr uint32_t kFirstMost = 8;
constexpr uint32_t kFirstHeadBytes = 2 << 10;
constexpr uint32_t kGreatestHeadBytes = 256 << 10;
constexpr uint32_t kGreatestMost = 64;
constexpr uint32_t kUsesBeforeTrimming = 64;

size_t parts_in(std::string_view key) { return std::ranges::count(key, '\0'); }

// A list whose entries count from one has every small number, and names nothing by them.
bool is_numbering(const SortedNodes& nodes, const Key& entry) {
  const std::string name = entry.last_subscript();
  int64_t number = 0;
  const char* const end = name.data() + name.size();
  if (name.size() > kLongestCount || std::from_chars(name.data(), end, number).ptr != end || number <= 0)
    return false;
  const auto has_entry = [&](int64_t other) {
    const Key sibling = entry.parent().child(other);
    const size_t at = nodes.lower_bound(sibling.bytes);
    return at < nodes.size() && nodes.key(at).starts_with(sibling.bytes);
  };
  return has_entry(1) && has_entry(number == 1 ? 2 : number - 1);
}

// Any subscript on which its examples differ is free.
void widen(fill::Rule& rule, std::string_view example) {
  LARCH_CHECK(rule.parts.size() == parts_in(example));
  for (std::string& part : rule.parts) {
    if (subscript::take(example) != part) part.clear();
  }
}

}  // namespace

void find_pointers_in_key(std::string_view key, const std::string& name, std::vector<Pointer>& found) {
  std::string_view rest = key;
  for (subscript::take(rest); !rest.empty();) {
    const std::string text = subscript::decode(subscript::take(rest));
    const std::string_view pointer = key.substr(0, key.size() - rest.size());
    const auto slot = text == name ? fill::Slot{} : fill::Slot::of(name, text);
    const auto is_known = [&](const Pointer& other) { return !other.in_value && other.key == pointer; };
    if (slot && std::ranges::none_of(found, is_known)) found.push_back({std::string(pointer), false, *slot});
  }
}

void find_pointers(const SortedNodes& nodes, std::string_view packed, const Key& record,
                   const std::string& name, std::vector<Pointer>& found) {
  const std::string encoded = Key::of("", name).bytes;
  if (name.empty() || (!has_substring(packed, encoded) && !has_substring(packed, name))) return;
  const size_t most = found.size() + kMostPointersInRange;
  for (size_t at = 0, parsed = 0; at < nodes.size() && found.size() < most && parsed < kMostNodesParsed;
       ++at) {
    const std::string_view key = nodes.key(at);
    if (key.starts_with(record.bytes)) continue;
    if (has_substring(key, encoded) || has_substring(key, name)) {
      ++parsed;
      const auto first = static_cast<ptrdiff_t>(found.size());
      find_pointers_in_key(key, name, found);
      const auto counts = [&](const Pointer& pointer) { return is_numbering(nodes, Key{pointer.key}); };
      found.erase(std::remove_if(found.begin() + first, found.end(), counts), found.end());
    }
    if (const auto slot = fill::Slot::of(name, nodes.value(at)))
      found.push_back({std::string(key), true, *slot});
  }
}

bool PointerRules::is_worth_a_search(uint64_t file) {
  if (targets_.size() == kMostTargets && !targets_.contains(file)) targets_.clear();
  uint32_t& left = targets_[file].misses_to_ignore;
  return std::exchange(left, std::max(left, 1U) - 1) == 0;
}

std::vector<PointerRules::Reason> PointerRules::on_miss(const Key& record, uint64_t file,
                                                        std::vector<Pointer> pointers) {
  if (rules_.size() == kMostLearnt) {
    const auto worth = [](const auto& each) { return std::ranges::max(each.second.credit); };
    rules_.erase(std::ranges::min_element(rules_, {}, worth));
  }
  Target& target = targets_[file];
  std::vector<Reason> reasons;
  bool has_learnt = false;
  for (const Pointer& pointer : pointers) {
    Learnt* known = rule_like(pointer, file);
    if (known != nullptr && !known->rule.match(pointer.key).empty()) {
      if (std::ranges::count(reasons, known, &Reason::learnt) == 0) reasons.push_back({known, pointer.key});
    } else if (const Pointer* earlier = has_learnt ? nullptr : example_like(pointer, record, target)) {
      has_learnt = true;
      Learnt& learnt = known != nullptr ? *known : add(pointer, record, file);
      widen(learnt.rule, pointer.key);
      widen(learnt.rule, earlier->key);
      reasons.push_back({&learnt, pointer.key, earlier->key});
    }
  }
  target.failures = reasons.empty() ? std::min(target.failures + 1, kMostFailures) : 0;
  if (target.failures > kFreeFailures) target.misses_to_ignore = 1U << (target.failures - kFreeFailures);
  if (pointers.empty()) return reasons;
  if (target.examples.size() == kExamples) target.examples.pop_back();
  target.examples.push_front({record, std::move(pointers)});
  return reasons;
}

PointerRules::Learnt* PointerRules::rule_like(const Pointer& pointer, uint64_t file) {
  for (auto& [id, learnt] : rules_) {
    const fill::Rule& rule = learnt.rule;
    if (learnt.file == file && rule.in_value == pointer.in_value && rule.slot == pointer.slot &&
        rule.affixes == pointer.affixes && rule.parts.size() == parts_in(pointer.key) &&
        learnt.source_file == file_of(pointer)) {
      return &learnt;
    }
  }
  return nullptr;
}

// One loop of a program could have read both. Of several, it is the one whose key ends most like this one's.
const Pointer* PointerRules::example_like(const Pointer& pointer, const Key& record,
                                          const Target& target) const {
  const auto likeness = [&](const Pointer& other) {
    return std::mismatch(other.key.rbegin(), other.key.rend(), pointer.key.rbegin(), pointer.key.rend())
               .first -
           other.key.rbegin();
  };
  for (const Example& example : target.examples) {
    const Pointer* best = nullptr;
    for (const Pointer& other : example.pointers) {
      const bool is_like = other.in_value == pointer.in_value && other.slot == pointer.slot &&
                           other.affixes == pointer.affixes && parts_in(other.key) == parts_in(pointer.key) &&
                           file_of(other) == file_of(pointer);
      if (is_like && (best == nullptr || likeness(other) > likeness(*best))) best = &other;
    }
    if (best != nullptr && example.record != record) return best;
  }
  return nullptr;
}

PointerRules::Learnt& PointerRules::add(const Pointer& pointer, const Key& record, uint64_t file) {
  const FillPolicy::Place source = policy_.place_of(pointer.key);
  fill::Rule rule{++last_id_, {},    pointer.in_value, pointer.slot,   record.parent(),
                  kFirstMost, false, pointer.affixes,  kFirstHeadBytes};
  for (std::string_view rest = pointer.key; !rest.empty();) rule.parts.emplace_back(subscript::take(rest));
  // Both examples may be from one chart. But a name in that place is more likely an index's.
  if (source.depth + 1 < rule.parts.size()) {
    std::string& own = rule.parts[source.depth + 1];
    if (Number::canonical(subscript::decode(own))) own.clear();
  }
  return rules_[last_id_] = {std::move(rule), source.file, file, {kFirstRuleCredit, kFirstRuleCredit}};
}

PointerRules::Learnt* PointerRules::find(uint32_t id) {
  const auto found = rules_.find(id);
  return found == rules_.end() ? nullptr : &found->second;
}

void PointerRules::charge(const fill::Origin& origin, int records) {
  if (Learnt* learnt = find(origin.rule)) {
    int& credit = learnt->credit.at(origin.step != 0 ? 1 : 0);
    credit = std::clamp(credit - records, -kMostRuleDebt, kMostRuleCredit);
  }
}

// A view reads a chart's five newest orders, however many it has.
void PointerRules::on_needed(const fill::Origin& origin) {
  charge(origin, -kNeedWorth);
  Learnt* learnt = find(origin.rule);
  if (learnt == nullptr || origin.rank >= kGreatestMost) return;
  uint32_t& most = learnt->rule.most;
  if (origin.rank >= most) most = std::min(2 * origin.rank, kGreatestMost);
  learnt->deepest = std::max(learnt->deepest, origin.rank);
  if (++learnt->uses % kUsesBeforeTrimming == 0) most = std::exchange(learnt->deepest, 0) + 1;
}

void PointerRules::on_head_outgrown(const fill::Origin& origin) {
  if (Learnt* learnt = find(origin.rule); learnt != nullptr && origin.head_bytes < kGreatestHeadBytes)
    learnt->rule.head_bytes = std::clamp(4 * origin.head_bytes, learnt->rule.head_bytes, kGreatestHeadBytes);
}

bool PointerRules::is_head_outgrown(const fill::Origin& origin) const {
  const auto found = origin.head_bytes == 0 ? rules_.end() : rules_.find(origin.rule);
  return found != rules_.end() && found->second.rule.head_bytes > origin.head_bytes;
}

int PointerRules::allowance(const Learnt& learnt, bool in_walk) const {
  return policy_.is_in_debt(learnt.file) ? 0 : std::max(learnt.credit.at(in_walk ? 1 : 0), 0);
}

std::vector<fill::Rule> PointerRules::reachable_from(std::vector<Key> files, bool in_walk,
                                                     bool even_resting) const {
  std::vector<fill::Rule> rules;
  for (size_t next = 0; next < files.size(); ++next) {
    for (const auto& [id, learnt] : rules_) {
      if (rules.size() == fill::kMaxRules) return rules;
      if (learnt.rule.span_under(files[next]).empty() || (allowance(learnt, in_walk) == 0 && !even_resting) ||
          std::ranges::count(rules, id, &fill::Rule::id) > 0) {
        continue;
      }
      fill::Rule& rule = rules.emplace_back(learnt.rule);
      if (!even_resting) rule.most = std::min<uint32_t>(rule.most, allowance(learnt, in_walk));
      if (!in_walk) rule.head_bytes = 0;
      if (std::ranges::count(files, rule.file) == 0) files.push_back(rule.file);
    }
  }
  return rules;
}

}  // namespace larch::agent
