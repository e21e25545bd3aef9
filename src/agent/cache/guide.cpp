#include "agent/cache/guide.h"

#include <algorithm>

#include "base/check.h"

namespace larch::agent {
namespace {

constexpr size_t kMostSessions = 4096;
constexpr Duration kLongestPause = 60s;
constexpr Duration kLongestPauseInWalk = 2s;
constexpr size_t kReadsKept = 40;
constexpr size_t kStepsKept = 16;

// These bound the work of one miss.
constexpr size_t kNearReads =
    3;  // These are searched whatever their size, and so many beyond a likely pointer.
constexpr size_t kMostBytesSearched = 96 << 10;
constexpr size_t kMostPointers = 32;
constexpr size_t kMostRangesScanned = 16;
constexpr size_t kMostGathered = 64;
constexpr size_t kMostStepsSearched = 64;
constexpr uint32_t kMostRanked = 64;

constexpr size_t kMostWalks = 8;
constexpr size_t kFirstLead = 8;
constexpr size_t kLeadPerRead = 3;
constexpr size_t kFarthestAhead = 512;
constexpr size_t kLeadsInFetch = 32;  // Several fetches can use several of a server's threads.
constexpr size_t kBytesInFetch = 16 << 10;
// Between two misses of a walk. If more pointers lie there, wide fills are serving the reader well.
constexpr size_t kMostPointersPassed = 64;
constexpr size_t kMostPointersSkipped = 4;
constexpr size_t kMostHandedOver = 24;
constexpr int kCreditToHandOver = 256;   // What it keeps pays for the next fetches.
constexpr size_t kHandedOverForOne = 4;  // They cost as much as one unread record.
// A reader who has skipped nothing for so many steps will read the next ones too, and so needs no credit.
constexpr int kKeen = 8;
constexpr int kCostOfSkip = 4;
constexpr int kMostLean = 3;

std::string beyond(const std::string& pointer, const fill::Rule& rule) {
  return rule.in_value ? pointer + '\0' : Span::subtree({pointer}).end;
}

}  // namespace

void Guide::on_read(Instant now, SessionId id, std::string_view record, cache::Position reached, bool steps) {
  if (now > swept_at_ + kLongestPause) {
    swept_at_ = now;
    absl::erase_if(sessions_, [&](const auto& each) { return now > each.second.read_at + kLongestPause; });
  }
  if (sessions_.size() == kMostSessions && !sessions_.contains(id)) sessions_.clear();
  Session& session = sessions_[id];
  if (now > std::exchange(session.read_at, now) + kLongestPauseInWalk) session.walks.clear();
  std::deque<Seen>& seen = steps ? session.stepped : session.read;
  if (!seen.empty() && seen.front().record == record && seen.front().reached == reached.key) return;
  if (seen.size() == (steps ? kStepsKept : kReadsKept)) seen.pop_back();
  seen.push_front({std::string(record), std::string(reached.key), reached.reverse});
}

void Guide::on_first_read(SessionId id, Holding& brought) {
  LARCH_CHECK(brought.origin.has_value());
  rules_.on_needed(*brought.origin);
  for (const fill::Origin& named : std::exchange(brought.named, {})) rules_.charge(named);
  const auto session = sessions_.find(id);
  if (session == sessions_.end()) return;
  const uint64_t step = brought.origin->step;
  for (Walk& walk : session->second.walks) {
    const auto at = std::ranges::lower_bound(walk.steps, step, {},
                                             [](const fill::Lead& each) { return each.origin.step; });
    if (at == walk.steps.end() || at == walk.steps.begin() || at->origin.step != step) continue;
    const auto skipped = std::count_if(walk.steps.begin() + 1, at, [&](const fill::Lead& each) {
      return each.origin.step > walk.handed_to;
    });
    walk.keenness = std::clamp(walk.keenness + 1 - kCostOfSkip * static_cast<int>(skipped), 0, kKeen + 1);
    walk.lead = std::min(walk.lead + kLeadPerRead * (at - walk.steps.begin()), kFarthestAhead);
    walk.asked -= std::min<size_t>(walk.asked, at - walk.steps.begin());
    walk.steps.erase(walk.steps.begin(), at);
  }
}

void Guide::on_brought(SessionId id, uint64_t step, const Key& record) {
  const auto session = sessions_.find(id);
  if (session == sessions_.end()) return;
  auto& brought = session->second.brought;
  if (brought.size() == 4 * kFarthestAhead) brought.erase(brought.begin());
  brought.emplace(step, record);
}

// Reads of a copy aren't seen here. So unless the reader is keen, a rule spends only its surplus on this, and
// enough of its records still show whether they get read.
void Guide::hand_over(Instant now, SessionId id, uint64_t step,
                      absl::FunctionRef<bool(Holdings::Entry&)> copy) {
  const auto session = sessions_.find(id);
  if (session == sessions_.end()) return;
  auto& brought = session->second.brought;
  brought.erase(brought.begin(), brought.lower_bound(step));
  // A walk goes on only when its reader is seen.
  size_t left = std::min(kMostHandedOver, step == 0 ? brought.count(0) : brought.size() / 2);
  for (; left > 0; --left) {
    const Key record = std::move(brought.extract(brought.begin()).mapped());
    const auto held = holdings_.ranges().find({record.bytes});
    if (held == holdings_.ranges().end()) continue;
    Holdings::Entry& entry = held->second;
    const auto* learnt =
        entry.id && entry.origin && !entry.was_read ? rules_.find(entry.origin->rule) : nullptr;
    if (learnt == nullptr) continue;
    const auto walk = std::ranges::find(session->second.walks, learnt->rule.id, &Walk::rule);
    const bool is_on_walk = step != 0 && walk != session->second.walks.end();
    const bool is_sure = is_on_walk && walk->keenness >= kKeen;
    if ((!is_sure && rules_.allowance(*learnt, step != 0) < kCreditToHandOver) || !copy(entry)) continue;
    entry.was_read = true;
    if (is_on_walk) walk->handed_to = entry.origin->step;
    if (is_sure) {
      rules_.on_needed(*entry.origin);
    } else if (++handed_over_ % kHandedOverForOne != 0) {
      rules_.charge(*entry.origin, -1);
    }
    for (const fill::Origin& named : std::exchange(entry.named, {})) rules_.charge(named);
    if (step == 0) on_read(now, id, record.bytes, {record.bytes}, false);
  }
}

fill::Pursuit Guide::on_miss(SessionId id, const Key& record, FillPolicy::Place place) {
  if (const auto head = holdings_.ranges().find({record.bytes});
      head != holdings_.ranges().end() && head->second.origin)
    rules_.on_head_outgrown(*head->second.origin);
  fill::Pursuit pursuit{.root = record};
  const auto found = sessions_.find(id);
  if (found == sessions_.end()) return pursuit;
  Session& session = found->second;
  // A read that was refused comes again, and shows nothing new.
  if (std::exchange(session.missed, record) == record) return pursuit;
  session.brought.erase(0);
  std::vector<PointerRules::Reason> reasons;
  if (!on_their_way_.contains(record.bytes) && rules_.is_worth_a_search(place.file))
    reasons = rules_.on_miss(record, place.file, pointers_to(record, session));
  // Even with no reason, since its source may have been handed over, and so read unseen.
  pursuit.step = find_step(session, record);
  if (pursuit.step != 0) return pursuit;
  for (const PointerRules::Reason& reason : reasons) {
    if (pursuit.step == 0) pursuit.step = start_walk(session, reason, record);
  }
  for (const PointerRules::Reason& reason : reasons) {
    const Key source = record_at(reason.pointer);
    rules_.on_needed({reason.learnt->rule.id, rank_of(reason, source), fill::Origin::kAgent, pursuit.step});
    // Its source is held, so no server will come by the other pointers there.
    if (pursuit.step == 0 && &reason == &reasons.front())
      gather({source}, rules_.reachable_from({source.parent()}, false), pursuit.leads);
  }
  std::erase_if(pursuit.leads, [&](const fill::Lead& lead) { return lead.record == record; });
  return pursuit;
}

// By its subscript, or else by the first number within that.
std::vector<Pointer> Guide::pointers_to(const Key& record, const Session& session) {
  constexpr std::string_view kDigits = "0123456789";
  const std::string name = record.last_subscript();
  if (name == "0") return {};  // A header, and a word of nearly every record.
  std::vector<Pointer> pointers = places_of(name, record, session);
  const size_t begin = name.find_first_of(kDigits);
  const size_t end = std::min(name.find_first_not_of(kDigits, begin), name.size());
  if (!pointers.empty() || begin == std::string::npos || end - begin == name.size()) return pointers;
  pointers = places_of(name.substr(begin, end - begin), record, session);
  for (Pointer& pointer : pointers) pointer.affixes = {name.substr(0, begin), name.substr(end)};
  return pointers;
}

// Those in the very records that the session has read come first, and then the newest.
std::vector<Pointer> Guide::places_of(const std::string& name, const Key& record, const Session& session) {
  std::vector<Pointer> pointers;
  std::vector<const cache::Range*> searched;
  const std::string encoded = Key::of("", name).bytes;
  const auto is_in_read_record = [&](const Pointer& pointer) {
    const auto holds_it = [&](const Seen& seen) { return pointer.key.starts_with(seen.record); };
    return std::ranges::any_of(session.read, holds_it) || std::ranges::any_of(session.stepped, holds_it);
  };
  size_t bytes = 0;
  for (size_t age = 0, oldest = kReadsKept; age < oldest && pointers.size() < kMostPointers; ++age) {
    const auto known = static_cast<ptrdiff_t>(pointers.size());
    for (const std::deque<Seen>* kind : {&session.stepped, &session.read}) {
      if (age >= kind->size() || (*kind)[age].record == record.bytes) continue;
      const Seen& seen = (*kind)[age];
      if (seen.record.find(encoded) != std::string::npos || seen.record.find(name) != std::string::npos)
        find_pointers_in_key(seen.record, name, pointers);
      const auto held = holdings_.ranges().find({seen.reached, seen.reverse});
      if (held == holdings_.ranges().end()) continue;
      const cache::Range& range = *held->second.range;
      const bool fits = age < kNearReads || bytes + range.packed().size() <= kMostBytesSearched;
      if (!fits || std::ranges::count(searched, &range) > 0) continue;
      bytes += searched.emplace_back(&range)->packed().size();
      find_pointers(range.sorted(), range.packed(), record, name, pointers);
    }
    if (std::any_of(pointers.begin() + known, pointers.end(), is_in_read_record))
      oldest = std::min(oldest, age + kNearReads);
  }
  std::stable_partition(pointers.begin(), pointers.end(), is_in_read_record);
  return pointers;
}

// The step of a walk that leads to the record, or zero. The reader is there, and has outrun the fetches or
// met a pointer that they didn't follow.
uint64_t Guide::find_step(Session& session, const Key& record) {
  for (Walk& walk : session.walks) {
    if (walk.steps.empty()) continue;
    const std::vector<fill::Rule> rules =
        rules_.reachable_from({walk.steps.front().record.parent()}, true, true);
    for (size_t at = 0; at < std::min(walk.steps.size(), kMostStepsSearched); ++at) {
      std::vector<fill::Lead> lacked;
      gather(walk.steps[at], rules, lacked);
      const auto lead = std::ranges::find(lacked, record, &fill::Lead::record);
      if (lead == lacked.end()) continue;
      rules_.on_needed(lead->origin);
      walk.steps.erase(walk.steps.begin(), walk.steps.begin() + static_cast<ptrdiff_t>(at));
      walk.lead = std::min(2 * walk.lead, kFarthestAhead);
      walk.asked = on_their_way_.contains(record.bytes) ? walk.asked - std::min(walk.asked, at) : 0;
      return walk.steps.front().origin.step;
    }
  }
  return 0;
}

// Returns its first step, if this pointer closely follows the last that the session took by that rule.
uint64_t Guide::start_walk(Session& session, const PointerRules::Reason& reason, const Key& record) {
  const fill::Rule& rule = reason.learnt->rule;
  auto walk = std::ranges::find(session.walks, rule.id, &Walk::rule);
  if (walk == session.walks.end()) {
    if (session.walks.size() == kMostWalks)
      session.walks.erase(std::ranges::min_element(session.walks, {}, &Walk::lead));
    walk = session.walks.insert(session.walks.end(), {.rule = rule.id, .frontier = reason.earlier});
  }
  const std::string from = std::exchange(walk->frontier, reason.pointer);
  walk->steps.clear();
  walk->asked = 0;
  walk->keenness = 0;
  if (from.empty() || from == reason.pointer || !is_near(rule, from, reason.pointer)) return walk->lead = 0;
  walk->reverse = reason.pointer < from;
  // One chart's list doesn't lead on to the next chart's.
  const Key source = record_at(reason.pointer);
  walk->span = rule.span_under(from.starts_with(source.bytes) ? source : Key{});
  walk->lead = std::clamp(2 * walk->lead, kFirstLead, kFarthestAhead);
  walk->steps.push_back({record, {.rule = rule.id, .rank = kMostRanked, .step = ++last_step_}});
  walk->asked = 1;
  return last_step_;
}

bool Guide::is_near(const fill::Rule& rule, const std::string& from, const std::string& to) {
  size_t passed = 0;
  size_t skipped = 0;
  const Span between{beyond(std::min(from, to), rule), std::max(from, to)};
  return scan(rule, between, to < from, [&](std::string_view /*pointer*/, Key&& record) {
    skipped += lacks(record) ? 1 : 0;
    return ++passed <= kMostPointersPassed && skipped <= kMostPointersSkipped;
  });
}

// A miss at one end of a list, whose other end is unread, also shows which end the program begins at.
uint32_t Guide::rank_of(const PointerRules::Reason& reason, const Key& source) {
  fill::Rule& rule = reason.learnt->rule;
  const Span span = rule.span_under(source);
  const auto count = [&](const Span& part, bool reverse) {
    uint32_t passed = 0;
    bool is_end_read = false;
    scan(rule, part, reverse, [&](std::string_view /*pointer*/, Key&& record) {
      const auto held = holdings_.ranges().find({record.bytes});
      if (passed == 0)
        is_end_read = held != holdings_.ranges().end() && (held->second.was_read || !held->second.origin);
      return ++passed < kMostRanked;
    });
    return std::pair(passed, is_end_read);
  };
  const auto [before, is_first_read] = count({span.begin, reason.pointer}, false);
  const auto [after, is_last_read] = count({beyond(reason.pointer, rule), span.end}, true);
  int& lean = reason.learnt->lean;
  if (after == 0 && before > 0 && !is_first_read) lean = std::min(lean + 1, kMostLean);
  if (before == 0 && after > 0 && !is_last_read) lean = std::max(lean - 1, -kMostLean);
  if (lean != 0) rule.reverse = lean > 0;
  return rule.reverse ? after : before;
}

void Guide::walk_on(SessionId id, size_t most_bytes_ahead, Fetch fetch) {
  const auto session = sessions_.find(id);
  if (session == sessions_.end()) return;
  for (Walk& walk : session->second.walks) {
    PointerRules::Learnt* learnt = walk.lead == 0 ? nullptr : rules_.find(walk.rule);
    if (learnt == nullptr) continue;
    walk.lead = std::min(walk.lead, std::max(most_bytes_ahead / learnt->bytes_a_lead, kFirstLead / 2));
    extend(walk, *learnt);
    LARCH_CHECK(walk.asked <= walk.steps.size() && walk.steps.size() <= kFarthestAhead + 1);
    if (walk.asked == walk.steps.size() || rules_.allowance(*learnt, true) == 0) continue;
    const std::vector<fill::Rule> rules = rules_.reachable_from({learnt->rule.file}, true);
    const size_t most = std::clamp<size_t>(kBytesInFetch / learnt->bytes_a_lead, 1, kLeadsInFetch);
    while (walk.asked < walk.steps.size() && rules_.allowance(*learnt, true) > 0) {
      fill::Pursuit pursuit;
      const size_t room = std::min<size_t>(most, rules_.allowance(*learnt, true));
      size_t asked = walk.asked;
      for (; asked < walk.steps.size() && pursuit.leads.size() < room; ++asked) {
        walk.steps[asked].origin.head_bytes = learnt->rule.head_bytes;
        gather(walk.steps[asked], rules, pursuit.leads);
      }
      std::erase_if(pursuit.leads,
                    [&](const fill::Lead& lead) { return on_their_way_.contains(lead.record.bytes); });
      pursuit.step = walk.steps[walk.asked].origin.step;
      if (!pursuit.leads.empty() && !fetch(pursuit, *learnt)) break;
      walk.asked = asked;
    }
  }
}

void Guide::extend(Walk& walk, const PointerRules::Learnt& learnt) {
  if (walk.steps.size() > walk.lead - walk.lead / 4) return;  // So that many records share a fetch.
  const fill::Rule& rule = learnt.rule;
  const Span rest =
      walk.reverse ? Span{walk.span.begin, walk.frontier} : Span{beyond(walk.frontier, rule), walk.span.end};
  scan(rule, rest, walk.reverse, [&](std::string_view pointer, Key&& record) {
    walk.frontier = pointer;
    if (walk.steps.empty() || walk.steps.back().record != record)
      walk.steps.push_back({std::move(record), {.rule = rule.id, .rank = kMostRanked, .step = ++last_step_}});
    return walk.steps.size() <= walk.lead;
  });
}

// Goes through the records that are held, and adds those that it comes to beyond them.
void Guide::gather(const fill::Lead& from, const std::vector<fill::Rule>& rules,
                   std::vector<fill::Lead>& lacked) {
  std::deque<fill::Lead> leads{from};
  for (size_t next = 0; next < leads.size(); ++next) {
    const fill::Lead& lead = leads[next];
    if (lacks(lead.record)) {
      if (lead.origin.rule != 0) lacked.push_back(lead);
      continue;
    }
    holdings_.ranges().for_overlapping(Span::subtree(lead.record), [&](Holdings::Iterator held) {
      for (const fill::Rule& rule : rules) {
        if (leads.size() == kMostGathered) return;
        rule.follow(lead.record, held->second.range->sorted(), [&](Key&& named, uint32_t rank) {
          if (leads.size() < kMostGathered && std::ranges::count(leads, named, &fill::Lead::record) == 0)
            leads.push_back(
                {std::move(named), {rule.id, rank, fill::Origin::kAgent, from.origin.step, rule.head_bytes}});
        });
      }
    });
  }
}

// As Rule::scan(), through the ranges that are held, even stale ones. It fails where they run out.
bool Guide::scan(const fill::Rule& rule, Span span, bool reverse, fill::Rule::Visit visit) {
  for (size_t ranges = 0; !span.empty(); ++ranges) {
    const auto held = holdings_.ranges().find({reverse ? span.end : span.begin, reverse});
    if (held == holdings_.ranges().end() || ranges == kMostRangesScanned) return false;
    const cache::Range& range = *held->second.range;
    if (!rule.scan(range.sorted(), span, reverse, visit)) return false;
    (reverse ? span.end : span.begin) = reverse ? range.span().begin : range.span().end;
  }
  return true;
}

bool Guide::equip(fill::Pursuit& pursuit) {
  std::vector<Key> files;
  if (!pursuit.root.empty()) files.push_back(pursuit.root.parent());
  for (const fill::Lead& lead : pursuit.leads) {
    if (Key file = lead.record.parent(); std::ranges::count(files, file) == 0)
      files.push_back(std::move(file));
  }
  pursuit.rules = rules_.reachable_from(std::move(files), pursuit.step != 0);
  for (const fill::Lead& lead : pursuit.leads) rules_.charge(lead.origin);
  return !pursuit.leads.empty() || !pursuit.rules.empty();
}

bool Guide::lacks(const Key& record) {
  const Span span = Span::subtree(record);
  auto at = holdings_.ranges().find({span.begin});
  if (at == holdings_.ranges().end()) at = holdings_.ranges().after({span.begin});
  for (; at != holdings_.ranges().end() && at->first < span.end; ++at) {
    const Holding& held = at->second;
    if ((held.id && !(held.origin && rules_.is_head_outgrown(*held.origin))) || held.wide) return false;
  }
  return true;
}

Key Guide::record_at(const std::string& pointer) const {
  return {std::string(ancestor_or_self(pointer, policy_.place_of(pointer).depth + 1))};
}

}  // namespace larch::agent
