#include "journals/loads.h"

#include "journals/position.h"

namespace larch::journals {
namespace {

constexpr auto kWaitForLoads = 2s;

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

std::optional<ScopedLock> admit_load(Session& session, Timeout patience) {
  std::optional<ScopedLock> lock =
      unless_denied([&] { return session.scoped_lock({kPositionNode}, patience, LockMode::shared); });
  const auto position = unless_denied([&] { return session.get(kPositionNode).value_or(""); });
  if (position && Position::stage_of(*position) == Position::Stage::following) {
    throw std::runtime_error(
        "nothing was loaded, as a site is moving in, and a load would undo its updates. To load all the "
        "same, stop gtm-follow and kill ^%larchFollow. After the load it then starts again from --since");
  }
  return lock;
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
