#include "recovery/log/dating.h"

#include <algorithm>

#include "base/parts.h"

namespace larch::recovery {

std::vector<DatedRun> runs_of(const state::Entry& contents, state::WallTime otherwise) {
  std::vector<DatedRun> runs;
  DatedRun run{.stamp = {otherwise}};
  for (const state::Input& input : contents.inputs) {
    ++run.end;
    if (const wire::Request* request = state::request_in(input)) {
      const auto note_write = [&](const auto& /*write*/) { run.writes = true; };
      for_each_part<Update>(*request, note_write);
      for_each_part<Merge>(*request, note_write);
      run.recovered = run.recovered || !input.attachment;
    } else if (const auto* stamp = std::get_if<state::Stamp>(std::get_if<state::Note>(&input.what))) {
      run.stamp = *stamp;
      runs.push_back(run);
      run = {.stamp = {otherwise}, .end = run.end};
    }
  }
  if (runs.empty() || runs.back().end != run.end) runs.push_back(run);
  return runs;
}

void Setbacks::add(Index entry, const DatedRun& run) {
  const state::WallTime time = run.stamp.time;
  if (run.recovered || run.stamp.doubt > state::WallTime{}) return;
  if (time < last_sure - Setback::kLeast) all.push_back({entry, last_sure, time});
  last_sure = time;
  if (all.size() <= kMost) return;
  all[1].from = std::max(all[0].from, all[1].from);
  all[1].to = std::min(all[0].to, all[1].to);
  all.erase(all.begin());
}

}  // namespace larch::recovery
