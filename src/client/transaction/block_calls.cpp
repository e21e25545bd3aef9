// The blocking client's calls on an atomic block, and the choice between a block and the session's queue.
#include "client/session_link.h"
#include "client/transaction/atomic_block.h"

namespace larch {

using client::Driver;

namespace {

std::optional<std::vector<std::string>> sums_of(Result group) {
  if (group.status == Status::condition_failed) return std::nullopt;
  const Nodes nodes = or_throw(std::move(group)).nodes;
  std::vector<std::string> sums;
  for (const NodeView& sum : nodes) sums.emplace_back(sum.value);
  return sums;
}

}  // namespace

std::optional<Result> Session::answer_at_once(const Read& read) {
  if (block_) return std::nullopt;
  return link_->handle().try_read(read);
}

std::optional<Result> Session::answer_at_once(Command& command) {
  if (block_) return block_->write(std::move(command));
  const bool was_sending = link_->driver().core().has_batches();
  std::optional<Result> result =
      link_->queue().try_execute(command, scope_ ? Deferral::yes : Deferral::no, scope_);
  if (!was_sending && link_->driver().core().has_batches()) link_->driver().hurry();
  return result;
}

client::Receipt Session::begin(Call call, Callback done, std::optional<std::weak_ptr<const void>> ticket) {
  client::Session& queue = link_->queue();
  const uint64_t before = queue.last_serial();
  if (auto* read = std::get_if<Read>(&call)) {
    if (block_) {
      block_->read(std::move(*read), std::move(done));
    } else {
      link_->handle().read(std::move(*read), std::move(done));
    }
  } else if (std::optional<Result> result = answer_at_once(std::get<Command>(call))) {
    done(std::move(*result));
  } else {
    queue.add(std::get<Command>(std::move(call)), std::move(done), {scope_, std::move(ticket)});
  }
  return link_->receipt(before, scope_);
}

Result Session::refuse_write(const Error& error) {
  const Driver::Guard guard = link_->driver().guard();
  return block_ ? block_->refuse(error) : Result::failure(error.status(), error.what());
}

std::optional<std::vector<std::string>> Session::atomic(Atomic group) {
  return sums_of(execute(std::move(group)));
}

std::optional<std::vector<std::string>> Session::commit() { return sums_of(start_commit().take({}).value()); }

Session Session::atomic_block() {
  const Driver::Guard guard = link_->driver().guard();
  if (block_) return *this;
  Session handle(link_);
  handle.block_ = std::make_shared<AtomicBlock>(link_->handle());
  return handle;
}

Ticket Session::start_commit() {
  Ticket ticket(link_->driver(), link_->queue(), link_->shared_from_this());
  const Driver::Guard guard = link_->driver().guard();
  if (!block_) throw Error(Status::invalid, "only an atomic block can be committed");
  link_->queue().check_room(1);
  block_->commit(ticket.completion());
  ticket.set_receipt(link_->receipt());
  return ticket;
}

}  // namespace larch
