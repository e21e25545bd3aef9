// The blocking client's calls on a block, and the choice between a block and the session's queue.
#include <cxxabi.h>

#include "client/session_link.h"
#include "client/transaction/block.h"

namespace larch {

using client::Driver;

namespace {

std::optional<std::vector<std::string>> sums_of(Result group) {
  if (group.status == Status::condition_failed || group.status == Status::conflict) return std::nullopt;
  const Nodes nodes = or_throw(std::move(group)).nodes;
  std::vector<std::string> sums;
  for (const NodeView& sum : nodes) sums.emplace_back(sum.value);
  return sums;
}

// The program's share of a block, whose end rolls it back. Calls and walks hold shared_from_this() instead.
std::shared_ptr<Block> for_program(const std::shared_ptr<Block>& block, std::shared_ptr<SessionLink> link) {
  return {block.get(), [kept = block, link = std::move(link)](Block* /*same*/) mutable {
            if (link->driver().inherited()) {
              client::leak(kept);
            } else {
              const client::CancelsHeld uncancelled;
              const Driver::Guard guard = link->driver().guard();
              const uint64_t before = link->queue().last_serial();
              kept->drop();
              if (link->queue().last_serial() != before) link->driver().hurry();
            }
            kept.reset();
            link.reset();
          }};
}

Result rolled_back() { return Result::failure(Status::cancelled, "the transaction was rolled back"); }

Result run_as_level(Session& block, const std::function<bool(Session&)>& work) {
  if (Result begun = block.step(BlockStep::begin_level); !begun.ok()) return begun;
  try {
    if (work(block)) return block.step(BlockStep::keep_level);
  } catch (const abi::__forced_unwind&) {  // A thread that is cancelled must not wait.
    throw;
  } catch (...) {
    block.step(BlockStep::undo_level);
    throw;
  }
  block.step(BlockStep::undo_level);
  return rolled_back();
}

// Work that gives up may have met a state that never was, so that counts only if its reads still hold.
Result try_once(Session& block, const std::function<bool(Session&)>& work) {
  try {
    if (work(block)) return block.step(BlockStep::commit);
  } catch (const abi::__forced_unwind&) {
    throw;
  } catch (const Error& error) {
    const bool is_certain = Block::is_outage(error.status());
    if (Result checked = block.step(is_certain ? BlockStep::roll_back : BlockStep::give_up); !checked.ok())
      return checked;
    throw;
  } catch (...) {
    if (Result checked = block.step(BlockStep::give_up); !checked.ok()) return checked;
    throw;
  }
  const Result checked = block.step(BlockStep::give_up);
  return checked.ok() ? rolled_back() : checked;
}

}  // namespace

// A lock needs its ticket, and a commit its scope, so the block lets the caller put them in the queue.
template <class Start>
client::Receipt Session::begin_in_block(const Start& start, std::optional<std::weak_ptr<const void>> ticket) {
  client::Session& queue = link_->queue();
  std::optional<client::Receipt> receipt;
  start([&](Block::Entry entry, Callback done, bool is_write) {
    const uint64_t before = queue.last_serial();
    const client::DeferredScope scope = is_write ? scope_ : nullptr;
    client::Session::Terms terms{.scope = scope, .ticket = ticket, .lasting = true};
    if (auto* command = std::get_if<Command>(&entry)) {
      queue.add(std::move(*command), std::move(done), std::move(terms));
    } else {
      if (auto* failure = std::get_if<Result>(&entry)) terms.refusal = std::move(*failure);
      queue.add(client::Turn{}, std::move(done), std::move(terms));
    }
    receipt = link_->receipt(before, scope);
    return queue.last_serial();
  });
  return receipt.value_or(link_->receipt());
}

std::optional<Result> Session::answer_at_once(const Read& read) {
  return block_ ? block_->try_read(read) : link_->handle().try_read(read);
}

std::optional<Result> Session::answer_at_once(Command& command) {
  if (block_) return block_->try_execute(command);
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
  } else if (block_) {
    const auto start = [&](Block::Enqueue enqueue) {
      block_->execute(std::get<Command>(std::move(call)), std::move(done), enqueue);
    };
    return begin_in_block(start, std::move(ticket));
  } else if (std::optional<Result> result = answer_at_once(std::get<Command>(call))) {
    if (scope_ && !result->ok()) queue.on_refused_at_once(scope_, *result);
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

Ticket Session::start_failed(Result failure) {
  Ticket ticket(link_->driver(), link_->queue(), link_->shared_from_this());
  const Driver::Guard guard = link_->driver().guard();
  const uint64_t before = link_->queue().last_serial();
  if (scope_ && !block_)
    link_->queue().on_refused_at_once(scope_, failure);  // A block's commit will tell it.
  ticket.completion()(std::move(failure));
  ticket.set_receipt(link_->receipt(before, scope_));
  return ticket;
}

void Session::refuse_barrier_in_block() const {
  if (!block_) return;
  const Driver::Guard guard = link_->driver().guard();
  if (block_->is_open())
    throw Error(Status::invalid, "no barrier can vouch for the writes of an atomic block before its commit");
}

std::optional<std::vector<std::string>> Session::atomic(Atomic group) {
  return sums_of(execute(std::move(group)));
}

void Session::add(Key key, std::string by) {
  or_throw(start_add({std::move(key), std::move(by)}).take({}).value());
}

Ticket Session::start_add(Increment increment) {
  if (!block_) return start(Command(std::move(increment)));
  Ticket ticket(link_->driver(), link_->queue(), link_->shared_from_this());
  const Driver::Guard guard = link_->driver().guard();
  block_->add(std::move(increment), ticket.completion());
  ticket.set_receipt(link_->receipt());
  return ticket;
}

Session Session::atomic_block() {
  link_->queue().check_process();
  Session handle = *this;
  if (!block_) handle.block_ = for_program(std::make_shared<Block>(link_->handle()), link_);
  return handle;
}

std::optional<std::vector<std::string>> Session::commit() { return sums_of(step(BlockStep::commit)); }

Ticket Session::start_step(BlockStep step) {
  Ticket ticket(link_->driver(), link_->queue(), link_->shared_from_this());
  const Driver::Guard guard = link_->driver().guard();
  if (!block_) throw Error(Status::invalid, "the handle is not that of an atomic block");
  std::function<void()> hear = step == BlockStep::keep_level ? block_->hearing_of_next_step() : nullptr;
  client::Receipt receipt =
      begin_in_block([&](Block::Enqueue enqueue) { block_->take(step, ticket.completion(), enqueue); });
  receipt.on_failure_heard = std::move(hear);
  ticket.set_receipt(std::move(receipt));
  return ticket;
}

void Session::transact(const std::function<void(Session&)>& work) {
  or_throw(try_transact([&](Session& block) {
    work(block);
    return true;
  }));
}

Result Session::try_transact(const std::function<bool(Session&)>& work) {
  if (block_) return run_as_level(*this, work);
  Session block = atomic_block();
  for (int tries = 1;; ++tries) {
    Result verdict = try_once(block, work);
    if (verdict.status != Status::conflict || tries == kMostTries) return verdict;
    block.step(BlockStep::retry);
  }
}

}  // namespace larch
