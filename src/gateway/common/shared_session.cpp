#include "gateway/common/shared_session.h"

#include <algorithm>
#include <utility>

namespace larch::gateway {

class SharedSession::Member final : public AsyncSession {
 public:
  Member(std::shared_ptr<SharedSession> shared, SessionOptions options, Process& process)
      : options(std::move(options)), process(process), shared_(std::move(shared)) {
    shared_->members_.push_back(this);
  }
  ~Member() override { shared_->leave(*this); }

  void read(Read read, Callback done) override { add(std::move(read), std::move(done)); }
  std::optional<Result> try_read(const Read& read) override { return shared_->session_->try_read(read); }
  void execute(Command command, Callback done) override { add(std::move(command), std::move(done)); }
  void cancel_lock() override { shared_->cancel_lock(*this); }
  void abandon() override {
    shared_->is_abandoned_ = true;
    shared_->leave(*this);
  }
  SessionId id() const override { return shared_->session_->id(); }
  SessionState state() const override { return shared_->session_->state(); }

  const SessionOptions options;
  Process& process;

 private:
  void add(Call call, Callback done) {
    shared_->queue_.push_back({this, std::move(call), std::move(done)});
    shared_->advance();
  }

  const std::shared_ptr<SharedSession> shared_;
};

bool SharedSession::Turn::waits() const {
  const auto* lock = std::get_if<Lock>(std::get_if<Command>(&call));
  return !answer && lock != nullptr && lock->timeout != 0ms;
}

bool SharedSession::Turn::changes_locks() const {
  const auto* command = std::get_if<Command>(&call);
  return command != nullptr && !std::holds_alternative<Update>(*command);
}

SharedSession::SharedSession(const Open& open, std::optional<wire::Owner> owner) {
  SessionOptions options{.owner = std::move(owner)};
  options.on_state = [this](SessionState state) {
    for (const Member* member : members_) member->options.on_state(state);
  };
  options.is_alive = [this] {
    return std::ranges::all_of(members_, [](const Member* member) { return member->options.is_alive(); });
  };
  session_ = open(std::move(options));
}

SharedSession::~SharedSession() {
  if (is_abandoned_) session_->abandon();
}

std::unique_ptr<AsyncSession> SharedSession::join(SessionOptions options, Process& process) {
  return std::make_unique<Member>(shared_from_this(), std::move(options), process);
}

void SharedSession::advance() {
  if (std::exchange(is_advancing_, true)) return;
  while (!current_ && !queue_.empty()) {
    auto next = std::ranges::find(queue_, false, &Turn::waits);
    if (next == queue_.end()) next = queue_.begin();
    Turn turn = std::move(*next);
    queue_.erase(next);
    turn.answer ? turn.done(std::move(*turn.answer)) : start(std::move(turn));
  }
  is_advancing_ = false;
  if (!current_ || !current_->waits() || current_->is_cancelled || std::ranges::all_of(queue_, &Turn::waits))
    return;
  if (!std::exchange(is_making_way_, true)) session_->cancel_lock();
}

void SharedSession::start(Turn turn) {
  current_ = std::move(turn);
  Callback done = [this](Result result) { on_answer(std::move(result)); };
  if (const auto* read = std::get_if<Read>(&current_->call)) return session_->read(*read, std::move(done));
  session_->execute(std::get<Command>(current_->call), std::move(done));
}

void SharedSession::on_answer(Result result) {
  Turn turn = *std::exchange(current_, std::nullopt);
  const bool made_way = std::exchange(is_making_way_, false) && result.status == Status::cancelled;
  // GT.M can't take one region's grant after another's refusal, so a refusal lets the others go first.
  const auto place = result.status == Status::lock_timeout ? queue_.end() : queue_.begin();
  if (!made_way || turn.is_cancelled) turn.answer = std::move(result);
  if (turn.member != nullptr) queue_.insert(place, std::move(turn));
  advance();
}

void SharedSession::cancel_lock(const Member& member) {
  if (current_ && current_->member == &member && current_->waits()) {
    current_->is_cancelled = true;
    session_->cancel_lock();
  }
  for (Turn& turn : queue_) {
    if (turn.member == &member && turn.waits())
      turn.answer = Result::failure(Status::cancelled, "the wait was cancelled");
  }
  advance();
}

void SharedSession::leave(const Member& member) {
  members_.remove(&member);
  const auto is_loose_end = [&](const Turn& turn) { return turn.member == &member && turn.changes_locks(); };
  if (!members_.empty() &&
      ((current_ && is_loose_end(*current_)) || std::ranges::any_of(queue_, is_loose_end)))
    member.process.expired = true;
  queue_.remove_if([&](const Turn& turn) { return turn.member == &member; });
  cancel_lock(member);
  if (current_ && current_->member == &member) current_->member = nullptr;
}

}  // namespace larch::gateway
