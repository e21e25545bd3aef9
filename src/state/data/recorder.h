#pragma once

#include "feed/pieces.h"
#include "state/data/overlay.h"
#include "state/entry.h"
#include "state/merges/kill_set.h"

namespace larch::state {

// Notes what each request really changes in the tree that clients see. The copying of a merge that has taken
// effect is no change, and nor is a staged part. Nothing that is replicated depends on whether it is on.
class Recorder {
 public:
  explicit Recorder(Store& store) : store_(store) {}
  void turn_on() { is_on_ = true; }

  void begin_entry(const Entry& entry, Index index, uint32_t format);
  void begin_input(const Entry& entry, size_t position);
  void end_input();
  void end_entry();
  // After the current input.
  const feed::Position& position() const { return piece_.through; }

  // For the current input. Its author comes before any change.
  void set_author(SessionId session, const wire::Owner& owner);
  void drop_changes();  // No merge is among them.
  void add(feed::Cause cause, std::string_view key, std::string_view value = {});
  void add_merge(const Merge& merge, const std::vector<std::pair<std::string, std::string>>& source);
  // Its source must be whole in `pending`, with no running merge or kill left to change it.
  void add_large_merge(const Merge& merge, const Overlay& pending);
  void add_purge(const std::shared_ptr<const KillSet>& kills);
  // In place of all that, for a write that has failed.

  feed::Batch take();

 private:
  feed::Cause begin_merge(const Merge& merge);
  void add_unlisted(feed::LargeMerge large);
  void write_piece(uint64_t through, std::string& out);

  Store& store_;
  bool is_on_ = false;
  feed::Batch batch_;
  feed::Piece piece_;
  size_t dated_inputs_ = 0;  // Of this entry, those up to the stamp that `piece_` has.
  // Of the current input.
  const wire::Owner* owner_ = nullptr;
  Key source_;
  std::string author_;
  std::string changes_;
  uint64_t last_number_ = 0;
  size_t bytes_before_ = 0;
};

}  // namespace larch::state
