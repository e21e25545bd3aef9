// The blocking client's walks.
#include "client/session_link.h"
#include "client/transaction/block.h"
#include "client/walk.h"

namespace larch {

using client::Driver;
using client::leak;

struct Walk::State {
  State(std::shared_ptr<SessionLink> session, const std::shared_ptr<Block>& block, Page pages)
      : link(std::move(session)), is_in_block(block != nullptr) {
    const Driver::Guard guard = link->driver().guard();
    walk = block ? std::make_unique<AsyncWalk>(block->shared_from_this(), std::move(pages))
                 : std::make_unique<AsyncWalk>(link->handle(), std::move(pages));
    opened = link->receipt();
  }
  ~State() {
    if (link->driver().inherited()) {
      leak(walk);
      return;
    }
    const Driver::Guard guard = link->driver().guard();
    walk.reset();
  }
  State(const State&) = delete;
  State& operator=(const State&) = delete;

  std::shared_ptr<SessionLink> link;
  bool is_in_block;
  std::unique_ptr<AsyncWalk> walk;
  client::Receipt opened;
  bool more = true;
  Nodes page;
  std::optional<Nodes::Iterator> place;
  size_t unseen = 0;
};

Walk Session::walk(Page pages) {
  return Walk(std::make_shared<Walk::State>(link_, block_, std::move(pages)));
}

std::optional<Nodes> Walk::next_page() {
  SessionLink& link = *state_->link;
  while (state_->more) {
    Driver::Guard guard = link.driver().guard();
    Result page = or_throw(link.await(guard, [&](Callback done) { state_->walk->next(std::move(done)); }));
    state_->more = page.flag;
    if (page.flag) link.driver().hurry();  // Reads ahead while the caller works.
    if (!page.nodes.empty()) return std::move(page.nodes);
  }
  return std::nullopt;
}

const NodeView* Walk::next() {
  std::optional<Nodes::Iterator>& place = state_->place;
  if (!place || ++*place == Nodes::end()) {
    place.reset();
    leave_unseen(0);
    std::optional<Nodes> page = next_page();
    if (!page) return nullptr;
    state_->page = std::move(*page);
    place = state_->page.begin();
    state_->unseen = 0;
    for ([[maybe_unused]] const NodeView& node : state_->page) ++state_->unseen;
  }
  leave_unseen(state_->unseen--);
  return &**place;
}

void Walk::leave_unseen(size_t count) {
  if (!state_->is_in_block) return;
  const Driver::Guard guard = state_->link->driver().guard();
  if (!state_->walk->leave_unseen(count)) throw Error(Status::invalid, "the atomic block has ended");
}

Ticket Walk::start_next_page() {
  Ticket ticket(state_->link->driver(), state_->link->queue(), state_);
  const Driver::Guard guard = state_->link->driver().guard();
  state_->walk->next(ticket.completion());
  ticket.set_receipt(state_->opened);
  state_->link->driver().hurry();  // Reads ahead while the caller works.
  return ticket;
}

}  // namespace larch
