// How private nodes keep in step with their signposts in Larch. See journal/scratch-globals.md.
#include "gtm/library/globals/globals.h"
#include "gtm/library/globals/merges.h"

namespace larch::gtm {

// A run or a transaction applies at one instant, so one look is enough for it.
void Globals::read_notice() {
  const bool is_alone = !transactions_.is_open() && !transactions_.runs().is_open();
  if (is_alone && last_notice_.copy && process_.restamp()(last_notice_)) return;
  const Result notice = transactions_.read(scratch_.own_notice());
  if (notice.value)
    scratch_.signposts().on_notice(*notice.value,
                                   [this](const Read& read) { return transactions_.read(read); });
  if (is_alone) last_notice_ = notice.provenance;
  transactions_.on_notice_read();
}

void Globals::check_reachable(std::string_view root) {
  scratch_.check_reachable(root, [this](const Read& read) { return transactions_.read(read); });
}

// Where there is no marker, Larch has all that there is.
Answer Globals::read_foreign(const Reference& reference, std::string_view node, Scratch::Place place) {
  const std::string_view root = node.substr(0, place.root);
  scratch_.check_not_hidden(root, [this](const Read& read) { return transactions_.read(read); });
  if (running_merge() != nullptr) check_reachable(root);  // The servers may do the copying, and later.
  if (node == root && (reference.access == Access::get || reference.access == Access::data))
    return read(reference, node, place);
  const Key marker = Signposts::marker_of(root);
  for (;; check_reachable(root)) {
    if (!transactions_.read(Get{marker}).value) {
      if (const Answer answer = read(reference, node, place); answer.key != marker.bytes) return answer;
    }
    transactions_.runs().cut("scratch");  // The marker may have been a guess.
  }
}

// In a run, only the net effect on a signpost is written. So a subtree that comes and goes costs no trip.
void Globals::move_signpost(std::string_view root, absl::FunctionRef<void()> change) {
  Runs& runs = transactions_.runs();
  Signposts& signposts = scratch_.signposts();
  if (!transactions_.is_open()) runs.want();
  if (signposts.are_many_touched()) transactions_.write_signposts();
  if (runs.is_open() || transactions_.is_open()) {
    if (runs.is_open()) runs.on_last_write();
    signposts.touch(root);
    return change();
  }
  const Signposts::Mark before = signposts.mark();
  try {
    signposts.touch(root);
    change();
    transactions_.write_signposts();
  } catch (const Error&) {
    signposts.undo_to(before);
    signposts.keep();
    throw;
  }
  signposts.keep();
}

// The search and the kill are of one instant, or a signpost that came in between would go with no notice.
void Globals::kill_and_notify(const Key& root) {
  Runs& runs = transactions_.runs();
  const auto read = [this](const Read& asked) { return transactions_.read(asked); };
  if (!transactions_.is_open()) runs.want();
  if (runs.is_open() && !scratch_.jobs_with_signposts(root, read).empty()) runs.cut("scratch");
  if (runs.is_open()) {
    transactions_.update(Kill{root});
  } else if (transactions_.is_open()) {
    for (Update& update : scratch_.kill_with_notices(root, read)) transactions_.update(std::move(update));
  } else {
    scratch_.kill_alone(root);
  }
  scratch_.signposts().on_killed(root.bytes);
}

}  // namespace larch::gtm
