#include "state/data/scout.h"

#include <algorithm>

#include "base/parts.h"
#include "tree/transaction/guesses.h"

namespace larch::state {
namespace {

constexpr size_t kReachesOfLongScout = 16;
constexpr size_t kWeightOfSeek = 1024;
constexpr size_t kMostWeighed = 4 << 20;  // Heavier updates would be treated no differently.

bool changes_part(const Update& update) {
  return std::holds_alternative<SetPiece>(update) || std::holds_alternative<SetExtract>(update);
}

std::string pass_through(Reader& tree, const Span& span, Budget reach, Budget& used) {
  const auto cursor = tree.cursor(span);
  for (bool found = cursor->seek(span.begin); found; found = cursor->next(), ++used.nodes) {
    if (used.nodes >= reach.nodes || used.bytes >= reach.bytes) return std::string(cursor->key());
    used.bytes += cursor->key().size() + cursor->value().size();
  }
  return span.end;
}

size_t size_at(Reader& tree, std::string_view key) {
  const std::optional<std::string> value = tree.get(key);
  return value ? value->size() : 0;
}

// It goes on past a condition that fails, since a write that is ahead in the log may yet make it hold.
void test(Reader& tree, const Errand& errand, const Options& options, Report& report) {
  report.of_conditions = conditions_in(errand.command) * kWeightOfSeek;
  if (report.of_conditions <= errand.patience) {
    MeteredReader metered(tree, {.in_all = std::min(errand.patience, options.max_atomic_output)}, "");
    try {
      for_each_part<Condition>(errand.command,
                               [&](const Condition& condition) { holds(condition, metered); });
    } catch (const Error&) {  // NOLINT(bugprone-empty-catch): the applying thread stops there too.
    }
    report.of_conditions += metered.bytes();
  }
  report.gave_up = report.of_conditions > errand.patience;
}

// The most that it adds to a value that is too short.
size_t padding_of(const Update& update) {
  const auto before = [](int64_t first) {
    return static_cast<size_t>(std::clamp<int64_t>(first, 1, kMaxValueBytes)) - 1;
  };
  if (const auto* extract = std::get_if<SetExtract>(&update)) return before(extract->first);
  const auto* piece = std::get_if<SetPiece>(&update);
  return piece == nullptr ? 0
                          : std::min<size_t>(before(piece->first) * piece->delimiter.size(), kMaxValueBytes);
}

// Of copying the node for this merge, before it is changed.
size_t weight_of_settling(Reader& store, const RunningMerge& running, const Key& key) {
  const Merge& merge = running.merge;
  if (!merge.source.contains(key) && !merge.destination.contains(key)) return 0;
  const std::string source =
      merge.source.contains(key) ? key.bytes : moved(key.bytes, merge.destination, merge.source);
  if (source < running.position || Marks(store, running.marks).covering(source) != nullptr) return 0;
  return kWeightOfSeek + size_at(store, source);
}

// The parts of running merges' sources that a merge or a kill will have copied first.
std::vector<Span> settled_by(const Command& command, const std::vector<RunningMerge>& merges) {
  std::vector<Span> spans;
  for (const RunningMerge& running : merges) {
    const auto add = [&](const Span& span) {
      if (Span left = common(span, {running.position, span.end}); !left.empty())
        spans.push_back(std::move(left));
    };
    if (const auto* merge = std::get_if<Merge>(&command))
      std::ranges::for_each(in_way_of(*merge, running.merge), add);
    for (const Update& update : updates_of(command)) {
      if (std::holds_alternative<Kill>(update) && overlaps_subtree(span_of(update), running.merge.source))
        add(common(span_of(update), Span::subtree(running.merge.source)));
    }
  }
  return spans;
}

}  // namespace

size_t ranges_tested_by(const Command& command) {
  size_t count = 0;
  for_each_part<Condition>(command,
                           [&](const Condition& each) { count += tests_one_value(each.test) ? 0 : 1; });
  return count;
}

bool needs_scout(const Command& command, const std::vector<Span>& merging) {
  if (std::holds_alternative<Merge>(command) || std::ranges::any_of(updates_of(command), changes_part))
    return true;
  return !merging.empty() && std::ranges::any_of(updates_of(command), [&](const Update& update) {
    const Span written = span_of(update);
    return std::ranges::any_of(merging, [&](const Span& span) { return span.overlaps(written); });
  });
}

Report scout(const Terrain& terrain, const Errand& errand, const Options& options) {
  const Command& command = errand.command;
  Report report;
  if (!is_valid(command)) return report;
  test(terrain.tested, errand, options, report);
  if (report.gave_up) return report;

  // A request copies no more than this itself, and steps have their own pace.
  const size_t most_copied = options.small_merge.bytes + kMaxValueBytes;
  if (const auto* merge = std::get_if<Merge>(&command)) {
    Budget used;
    const Span source = Span::subtree(merge->source);
    const size_t reaches = errand.patience == SIZE_MAX ? kReachesOfLongScout : 1;
    const Budget reach{reaches * terrain.reach.nodes, reaches * terrain.reach.bytes};
    report.is_huge_merge = pass_through(terrain.tree, source, reach, used) != source.end;
    report.weight += std::min(used.bytes, most_copied);
    report.is_large_merge = used.nodes > options.small_merge.nodes || used.bytes > options.small_merge.bytes;
  }

  std::vector<RunningMerge> merges = terrain.merges;
  for (const Merge& merge : errand.starting) merges.push_back({merge, merge.source.bytes});
  for (const Update& update : updates_of(command)) {
    if (report.weight > kMostWeighed || std::holds_alternative<Kill>(update)) continue;
    const Key& key = key_of(update);
    if (needs_old_value(update))
      report.weight += std::max(size_at(terrain.tree, key.bytes), padding_of(update));
    for (const RunningMerge& running : merges) {
      if (report.weight <= kMostWeighed) report.weight += weight_of_settling(terrain.store, running, key);
    }
  }

  size_t copied = 0;
  const std::vector<Span> settled = settled_by(command, merges);
  for (const Span& span : settled) {
    Budget used;
    pass_through(terrain.store, span,
                 {terrain.reach.nodes / settled.size(), terrain.reach.bytes / settled.size()}, used);
    copied += used.bytes;
  }
  report.weight += std::min(copied, most_copied);
  return report;
}

std::string scout(Reader& tree, const Span& span, Budget reach) {
  Budget used;
  return pass_through(tree, span, reach, used);
}

}  // namespace larch::state
