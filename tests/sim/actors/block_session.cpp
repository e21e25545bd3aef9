#include "sim/actors/block_session.h"

namespace larch::sim {

std::optional<Result> BlockSession::try_read(const Read& read) {
  std::optional<Result> cached = real_.try_read(read);
  if (cached) caller_.checking(read, [](const Result& /*checked*/) {})(*cached);
  return cached;
}

void BlockSession::follow_up(Call step, Place place, Callback done) {
  if (const auto* command = std::get_if<Command>(&step)) {
    done = checking(*command, done);
  } else if (const Read& read = std::get<Read>(step); !std::holds_alternative<Claim>(read)) {
    done = caller_.checking(read, done, place);
  }
  real_.follow_up(std::move(step), place, std::move(done));
}

Callback BlockSession::checking(const Command& command, const Callback& done) {
  if (frees_locks(command)) {
    caller_.begin_unlock(command);
    return caller_.checking(command, [this, done](Result result) {
      has_failed_unlock_ |= !result.ok();
      done(std::move(result));
    });
  }
  const auto* commit = std::get_if<Commit>(&command);
  return caller_.checking(command, done, commit != nullptr ? attempt_of_(*commit) : Attempt());
}

}  // namespace larch::sim
