#include "gateway/omi/translator.h"

#include <utility>

#include "gateway/omi/client_locks.h"
#include "gateway/omi/protocol.h"
#include "net/byte_queue.h"

namespace larch::omi {
namespace {

constexpr Duration kLookAgainAtStrayUpdates = 20ms;
constexpr Duration kLongestUpdateLife = 64s;

class Server final : public Translator {
 public:
  explicit Server(Peer& peer) : peer_(peer) {}
  // Leaves the locks that are still held to the lease.
  ~Server() override {
    if (locking_ || !locks_.empty()) session_->abandon();
  }

  void on_bytes(std::string_view bytes) override {
    if (input_.size() + bytes.size() > kMaxBufferedBytes) return peer_.close();
    pipelines_ |= busy_;
    input_.tail().append(bytes);
    serve();
  }
  bool mid_request() const override { return !input_.empty() && !busy_; }
  bool pipelines() const override { return pipelines_; }
  const std::optional<Span>& updating() const override { return updating_; }

 private:
  void serve() {
    if (std::exchange(serving_, true)) return;
    while (!busy_ && !peer_.closing()) {
      size_t taken = 0;
      try {
        tag_ = tag_of(input_.view().substr(std::min(input_.size(), kLengthBytes)));
        const auto message = first_message(input_.view());
        if (!message) break;
        taken = kLengthBytes + message->size();
        pipelines_ |= input_.size() > taken;
        busy_ = true;
        dispatch(parse(*message, limits_));
      } catch (const Refusal& refusal) {
        refuse(refusal);
      }
      input_.take(taken);
    }
    serving_ = false;
  }

  void finish(const std::string& reply) {
    peer_.send(reply);
    busy_ = false;
    serve();
  }

  void succeed(std::string_view fields = {}) { finish(success(tag_, fields)); }

  // Calls `done` at once if the cache in this process has the answer.
  template <class Done>
  void read_soonest(Read read, Done done) {
    if (auto result = session_->try_read(read)) return done(std::move(*result));
    session_->read(std::move(read), std::move(done));
  }

  // For an answer that needs nothing from the cluster. The lease may have run out unheard, and any read finds
  // out.
  void succeed_if_live(std::string fields = {}) {
    read_soonest(Get{kPositionNode}, [this, fields = std::move(fields)](const Result& result) {
      result.ok() ? succeed(fields) : fail(result.status);
    });
  }

  void refuse(const Refusal& refusal) {
    if (!refusal.fatal()) return finish(failure(tag_, refusal.failure));
    peer_.send(failure(tag_, refusal.failure));
    peer_.close();
  }

  // OMI has no number for most causes, so the modifier says which.
  void fail(Status status) {
    if (status == Status::denied) return finish(failure(tag_, Failure::not_authorized));
    finish(failure(tag_, Failure::unrecoverable, static_cast<uint16_t>(status)));
  }

  void dispatch(Request request) {
    if (session_ && session_->state() == SessionState::expired &&
        !std::holds_alternative<Disconnect>(request.operation))
      return fail(Status::expired);
    if (!request.environment.empty() && !peer_.serves_database(request.environment))
      throw Refusal(Failure::unknown_environment);
    environment_ = request.environment;
    std::visit([this](auto& operation) { this->handle(std::move(operation)); }, request.operation);
  }

  void handle(const Connect& connect) {
    limits_ = connect.enforced();
    session_ = peer_.open_session(connect.agent_name.substr(0, wire::kMaxOwnerText / 2));
    succeed(connect_fields(connect));
  }

  void handle(StatusCheck /*request*/) { succeed_if_live(); }

  void handle(Disconnect /*request*/) {
    unlock_all([this](const Result& /*an expired session holds nothing either*/) {
      peer_.send(success(tag_, {}));
      peer_.close();
    });
  }

  // A program that lost its connection in an update must find that settled. None says which program it is.
  template <class Operation>
  void handle_later(Operation operation, Duration delay = kLookAgainAtStrayUpdates) {
    peer_.after(delay, [this, operation = std::move(operation)]() mutable { handle(std::move(operation)); });
  }

  void handle(Read read) {
    if (peer_.has_stray_updates(reach_of(read))) return handle_later(std::move(read));
    reading_ = std::move(read);
    read_soonest(reading_, [this](const Result& result) {
      if (!result.ok()) return fail(result.status);
      try {
        succeed(read_fields(reading_, environment_, result, *limits_));
      } catch (const Refusal& refusal) {
        refuse(refusal);
      }
    });
  }

  void handle(Update update) {
    if (const Duration age = peer_.age(); age < kUpdateLife)
      return handle_later(std::move(update), kUpdateLife - age);
    if (peer_.has_stray_updates(span_of(update))) return handle_later(std::move(update));
    if (session_->state() == SessionState::opening) {
      return session_->await_turn([this, update = std::move(update)](const Result& /*open, or ended*/) {
        if (!peer_.closing()) handle(update);
      });
    }
    const Instant due = peer_.deadline_in(life_);
    // The program has given up on it, and may already have seen on another connection that it didn't apply.
    if (peer_.has_hung_up()) return peer_.close();
    if (!peer_.note_writer()) return fail(Status::unavailable);
    updating_ = span_of(update);
    Command command = due == kNever ? Command(update) : Commit{.updates = {update}, .due = due};
    session_->execute(std::move(command), [this, update = std::move(update)](const Result& result) {
      on_updated(update, result);
    });
  }

  void on_updated(const Update& update, const Result& result) {
    updating_.reset();
    // Over a link that is slower than that, an update would else never apply.
    if (result.status == Status::conflict && result.number == kRanLate)
      life_ = std::min(2 * life_, kLongestUpdateLife);
    if (result.status == Status::conflict && !peer_.closing()) return handle(update);
    life_ = std::max(life_ * 3 / 4, kUpdateLife);
    const bool is_increment = std::holds_alternative<Increment>(update);
    if (result.ok() && !is_increment) return succeed();
    if (result.ok())
      return succeed(sum_fields(result.nodes.empty() ? result.value.value_or("")
                                                     : std::string((*result.nodes.begin()).value)));
    if (result.status == Status::limit && !is_increment) return refuse(Refusal(Failure::value_too_long));
    fail(result.status);
  }

  void handle(const LockName& lock) {
    if (locks_.held_by_another(lock.name, lock.client)) return succeed_if_live(lock_fields(false));
    locking_ = true;
    session_->execute(Lock{.names = {lock.name}, .timeout = 0ms}, [this, lock](const Result& result) {
      locking_ = false;
      if (result.ok()) locks_.add(lock.name, lock.client);
      const bool decided = result.ok() || result.status == Status::lock_timeout;
      decided ? succeed(lock_fields(result.ok())) : fail(result.status);
    });
  }

  void handle(const UnlockName& unlock) {
    if (!locks_.remove(unlock.name, unlock.client)) return succeed_if_live();
    session_->execute(Unlock{.names = {unlock.name}}, acknowledge());
  }

  void handle(const UnlockClient& unlock) {
    if (locks_.all_held_by(unlock.client)) return handle(UnlockEveryClient{});
    std::vector<Key> names = locks_.remove_some(unlock.client, kMaxLockNames);
    if (names.empty()) return succeed_if_live();
    session_->execute(Unlock{.names = std::move(names)}, [this, unlock](const Result& result) {
      result.ok() ? handle(unlock) : fail(result.status);
    });
  }

  void handle(UnlockEveryClient /*request*/) {
    locks_.empty() ? succeed_if_live() : unlock_all(acknowledge());
  }

  Callback acknowledge() {
    return [this](const Result& result) { result.ok() ? succeed() : fail(result.status); };
  }

  void unlock_all(Callback done) {
    if (locks_.empty()) return done({});
    locks_.clear();
    session_->execute(UnlockAll{}, std::move(done));
  }

  Peer& peer_;
  std::optional<Limits> limits_;  // These two are set by Connect.
  std::unique_ptr<AsyncSession> session_;
  ClientLocks locks_;
  net::ByteQueue input_;
  bool serving_ = false;  // serve() is on the stack.
  bool pipelines_ = false;
  Duration life_ = kUpdateLife;

  // Of the request in progress.
  bool busy_ = false;
  bool locking_ = false;
  std::optional<Span> updating_;
  Tag tag_;
  std::string environment_;
  Read reading_;
};

}  // namespace

std::unique_ptr<Translator> make_translator(Peer& peer) { return std::make_unique<Server>(peer); }

}  // namespace larch::omi
