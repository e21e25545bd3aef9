#include "journals/loads.h"

#include "journals/position.h"

namespace larch::journals {
namespace {

constexpr auto kWaitForLoads = 15s;  // One that was killed keeps its lock for its lease.

template <class Call>
auto unless_denied(const Call& call) -> std::optional<decltype(call())> {
  try {
    return call();
  } catch (const Error& error) {
    if (error.status() != Status::denied) throw;
    return std::nullopt;
  }
}

}  // namespace

// An agent with limited rights can't lock, so it looks twice. Only old servers deny it the look.
void admit_load(Session& session, Timeout patience, const std::function<void()>& load) {
  const auto refuse_in_move = [&](const std::string& outcome) {
    const auto position = unless_denied([&] { return session.get(kPositionNode).value_or(""); });
    if (!position || Position::stage_of(*position) != Position::Stage::following) return;
    throw std::runtime_error(
        outcome +
        ", stop gtm-follow and kill ^%larchFollow. After the load it then starts again from --since");
  };
  const std::optional<ScopedLock> lock =
      unless_denied([&] { return session.scoped_lock({kPositionNode}, patience, LockMode::shared); });
  refuse_in_move(
      "nothing was loaded, as a site is moving in, and a load would undo its updates. To load all the same");
  load();
  if (!lock)
    refuse_in_move(
        "a site began to move in meanwhile, and this load may have undone its updates. To mend that");
}

ScopedLock keep_loads_out(Session& session) {
  try {
    return session.scoped_lock({kPositionNode}, kWaitForLoads);
  } catch (const Error& error) {
    if (error.status() != Status::lock_timeout) throw;
    throw std::runtime_error("a load or another follower is at work. Let it finish first");
  }
}

}  // namespace larch::journals
