#include "gateway/common/earlier_writers.h"

#include <sstream>

#include "base/log.h"
#include "gateway/common/notes.h"
#include "net/loop.h"

namespace larch::gateway {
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
  session.read(Get{Key::of("%")}, [this, &session](const Result& /*only its state counts*/) {
    if (session.state() != SessionState::expired)
      return loop_.after(kAskEvery, [this, &session] { watch(session); });
    erase_note(session.credentials());
    --live_;
  });
}

bool EarlierWriters::note(const wire::Credentials& session) const {
  return !session.id || make_note(note_of(session));  // One that never opened sends nothing.
}

void EarlierWriters::erase_note(const wire::Credentials& session) const {
  std::error_code never_made;
  fs::remove(note_of(session), never_made);
}

fs::path EarlierWriters::note_of(const wire::Credentials& session) const {
  return notes_ / fmt::format("{}.{}", session.id.value, session.secret);
}

}  // namespace larch::gateway
