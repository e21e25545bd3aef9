#include "daemon/change_service.h"

namespace larch::server {
namespace {

// What is dropped is asked for again, of another server.
constexpr size_t kMostWaiting = 1024;
constexpr size_t kMostBacklog = 8 << 20;
constexpr size_t kChangeReaderThreads = 4;

}  // namespace

ChangeService::ChangeService(net::Loop& loop, wire::Transport& transport, storage::DataFolder& folder)
    : loop_(loop),
      transport_(transport),
      folder_(folder),
      keeper_(folder.changes_folder(), [this](uint64_t kept) { return room_for(kept); }),
      readers_({.name = "change-reader",
                .threads = kChangeReaderThreads,
                .niceness = 5,
                .most_waiting = kMostWaiting}) {}

ChangeService::~ChangeService() {
  keeper_.close();
  let_go_of_store();
}

FeedLag ChangeService::lag() const {
  return {keeper_.merges_added(), keeper_.merges_listed(), keeper_.room_left()};
}

// On a disk that is all but full, they keep their size.
uint64_t ChangeService::room_for(uint64_t kept) {
  const storage::DiskSpace space = folder_.store()->space();
  kept_when_desperate_ =
      space.is_desperate() ? std::optional(kept_when_desperate_.value_or(kept)) : std::nullopt;
  return std::min(space.room_for_changes(kept), kept_when_desperate_.value_or(UINT64_MAX));
}

void ChangeService::record(state::Machine& machine) {
  machine.record_changes([this](feed::Batch&& batch) { keeper_.add(std::move(batch)); });
  let_go_of_store();
  store_ = folder_.store();
  folder_.store()->set_companion(&keeper_);
}

void ChangeService::let_go_of_store() {
  if (const auto store = store_.lock()) store->set_companion(nullptr);
}

void ChangeService::set_epochs(const consensus::Epochs& epochs) {
  if (epochs != epochs_) pages_.set_epochs(epochs_ = epochs);
}

void ChangeService::serve(wire::ConnectionId agent, const wire::WantChanges& wish) {
  if (wish.roots.size() > wire::kMaxFeedRoots ||
      codec::size_of(wish) > wire::kMaxFeedRoots * (kMaxKeyBytes + 8))
    return transport_.send(agent,
                           refusal_of(wish, Status::limit, "the references are too many, or too long"));
  answer(agent, [this, wish] { return pages_.answer(wish, feed::Pages::Authors::hidden); });
}

void ChangeService::serve(wire::ConnectionId archive, const wire::AdminCall& call) {
  answer(archive, [this, tag = call.tag, after = call.arguments.substr(0, kMaxKeyBytes)] {
    wire::ChangesPage page = pages_.answer({.roots = {Key()}, .after = after}, feed::Pages::Authors::shown);
    return wire::AdminReply{tag, page.status, std::move(page.body)};
  });
}

void ChangeService::answer(wire::ConnectionId connection, std::function<wire::Message()> make) {
  readers_.submit([this, connection, make = std::move(make)] {
    loop_.post([&transport = transport_, connection, message = make()]() mutable {
      if (transport.backlog(connection) <= kMostBacklog) transport.give(connection, std::move(message));
    });
  });
}

}  // namespace larch::server
