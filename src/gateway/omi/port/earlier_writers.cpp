#include "gateway/omi/port/earlier_writers.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <sstream>
#include <utility>

#include "base/log.h"
#include "net/descriptor.h"
#include "net/loop.h"
#include "tree/move_position.h"

namespace larch::omi {
namespace {

namespace fs = std::filesystem;

constexpr Duration kAskEvery = 100ms;

}  // namespace

EarlierWriters::EarlierWriters(net::Loop& loop, AsyncClient& client, fs::path notes)
    : loop_(loop), notes_(std::move(notes)) {
  std::error_code none;
  for (const fs::directory_entry& note : fs::directory_iterator(notes_, none)) {
    wire::Credentials session;
    char dot = 0;
    if (std::istringstream(note.path().filename()) >> session.id.value >> dot >> session.secret)
      watch(*sessions_.emplace_back(client.open({.watch = session})));
  }
  live_ = sessions_.size();
  if (any()) log::info("OMI requests wait for the end of {} sessions of this agent's last start", live_);
}

void EarlierWriters::watch(AsyncSession& session) {
  session.read(Get{kPositionNode}, [this, &session](const Result& /*only its state counts*/) {
    if (session.state() != SessionState::expired)
      return loop_.after(kAskEvery, [this, &session] { watch(session); });
    erase_note(session.credentials());
    --live_;
  });
}

bool EarlierWriters::note(const wire::Credentials& session) {
  if (!session.id) return true;      // One that never opened sends nothing.
  ::mkdir(notes_.c_str(), S_IRWXU);  // The names hold the sessions' secrets.
  if (net::Descriptor(::open(note_of(session).c_str(), O_CREAT | O_NOFOLLOW | O_CLOEXEC, S_IRUSR)))
    return true;
  const std::string cause = std::generic_category().message(errno);
  if (!std::exchange(has_complained_, true))
    log::warning("can't make a note in {}: {}", notes_.string(), cause);
  return false;
}

void EarlierWriters::erase_note(const wire::Credentials& session) const {
  std::error_code never_made;
  fs::remove(note_of(session), never_made);
}

fs::path EarlierWriters::note_of(const wire::Credentials& session) const {
  return notes_ / fmt::format("{}.{}", session.id.value, session.secret);
}

}  // namespace larch::omi
