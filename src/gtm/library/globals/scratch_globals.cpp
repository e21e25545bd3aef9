// How private nodes keep in step with their signposts in Larch. See journal/scratch-globals.md.
#include "cache/glance.h"
#include "gtm/library/globals/globals.h"
#include "gtm/library/globals/merges.h"

namespace larch::gtm {

// A run or a transaction applies at one instant, so one look is enough for it.
bool Globals::is_private(std::string_view root, bool is_being_killed) {
  const uint64_t stretch = transactions_.stretch();
  Looks::Look& last = looks_.of(root);
  if (stretch != 0 ? last.stretch == stretch : last.provenance.copy && process_.restamp()(last.provenance))
    return last.is_private;
  if (last.is_private && is_taken_for_empty(root, last)) {
    last = {true, stretch, {}, last.has_asked_for_run};
    return true;
  }
  Signposts& signposts = scratch_.signposts();
  for (;; move_out(root)) {
    const Signposts::Sight sight = Signposts::look(looks_.page_for(root), reader());
    const Signposts::Sign shown = signposts.shown_of(root);
    const bool has_stray_marker = sight.sign.first && sight.sign.first != shown.first;
    if (is_being_killed && (sight.has_more || has_stray_marker)) return false;
    if (has_stray_marker) throw Scratch::lost(root);
    if (sight.has_more && shown != Signposts::Sign{}) continue;
    if (!sight.has_more && sight.sign != shown) {
      signposts.adopt(root, sight.sign);
      ++surprises_;
    }
    last = {!sight.has_more, stretch, stretch == 0 ? sight.provenance : Provenance{}};
    return last.is_private;
  }
}

// A run needn't wait to hear that an unused root is empty, since its commit checks that.
bool Globals::is_taken_for_empty(std::string_view root, Looks::Look& last) {
  Runs& runs = transactions_.runs();
  if (!runs.is_open() && (last.has_asked_for_run || transactions_.is_open() || running_merge() != nullptr))
    return false;
  const Page page = looks_.page_for(root);
  if (!cache::is_glance(page) || !scratch_.signposts().is_unused(root) || process_.try_read(page))
    return false;
  last.has_asked_for_run |= !runs.is_open();
  return runs.guesses_empty(page.root);
}

// Whatever Larch has there is newer, since every change of a private node follows a look.
void Globals::move_out(std::string_view root) {
  transactions_.runs().cut("scratch");
  if (!transactions_.is_open()) {
    scratch_.copy_out(root);
  } else if (const Key marker = Signposts::marker_of(root); transactions_.read(Get{marker}).value) {
    PrivateNodes& nodes = scratch_.nodes();
    transactions_.as_one_step([&] {
      transactions_.update(Zkill{marker});
      for (const auto* node = nodes.first_from(root); node != nullptr && node->key().starts_with(root);
           node = nodes.after(*node)) {
        const Key key{std::string(node->key())};
        if (key.bytes != root && !transactions_.read(Get{key}).value)
          transactions_.update(Set{key, std::string(node->value())});
      }
    });
  }
  scratch_.signposts().forget(root);
  ++surprises_;
}

// Where there is no marker, Larch has all that there is.
Answer Globals::read_foreign(const Reference& reference, std::string_view node, Scratch::Place place) {
  const std::string_view root = node.substr(0, place.root);
  // The servers may do the copying, and later.
  if (running_merge() != nullptr) scratch_.check_reachable(root, reader());
  if (node == root && (reference.access == Access::get || reference.access == Access::data))
    return read(reference, node, place);
  const Key marker = Signposts::marker_of(root);
  for (;; scratch_.check_reachable(root, reader())) {
    if (!transactions_.read(Get{marker}).value) {
      if (const Answer answer = read(reference, node, place); answer.key != marker.bytes) return answer;
    }
    transactions_.runs().cut("scratch");  // The marker may have been a guess.
  }
}

// It can't just raise an error: most walks of one job's root end by stepping into the next job's.
bool Globals::enter_foreign(const std::string& root, bool is_reverse) {
  const Key marker = Signposts::marker_of(root);
  const std::optional<std::string> name = transactions_.read(Get{marker}).value;
  if (!name) return last_.key != marker;
  Key first = Signposts::named_by(*name);
  if (is_reverse || first.bytes.size() <= root.size() || !first.bytes.starts_with(root)) {
    transactions_.runs().cut("scratch");
    scratch_.check_reachable(root, reader());
    return false;
  }
  if (last_.key == marker) last_ = transactions_.read(Query{marker});
  if (last_.key.empty() || first < last_.key) last_ = {.value = "", .key = std::move(first)};
  return true;
}

// In a run, only the net effect on a signpost is written. So a subtree that comes and goes costs no trip.
bool Globals::move_signpost(std::string_view root, absl::FunctionRef<void()> change) {
  Runs& runs = transactions_.runs();
  Signposts& signposts = scratch_.signposts();
  if (!transactions_.is_open()) runs.want();
  if (transactions_.stretch() == 0) return scratch_.change_alone(looks_.page_for(root), change);
  if (signposts.are_many_touched()) transactions_.write_signposts();
  if (runs.is_open()) runs.on_last_write();
  signposts.touch(root);
  change();
  return true;
}

}  // namespace larch::gtm
