#include "gateway/gnp/translator.h"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

#include "base/log.h"
#include "base/overloaded.h"
#include "gateway/gnp/directions.h"
#include "gateway/gnp/locks.h"
#include "gateway/gnp/mentions.h"
#include "gateway/gnp/protocol.h"
#include "net/byte_queue.h"

namespace larch::gnp {
namespace {

constexpr Duration kLookAgainAtOtherRegions = 5ms;
// The id may be held by the process's own last session, or a dead namesake's, until that lease ends.
constexpr auto kWaitForId = std::chrono::duration_cast<std::chrono::milliseconds>(kSessionLease) + 5s;

bool expects_reply(const Request& request) {
  return std::visit(
      Overloaded{[](const LockRequest& lock) { return lock.kind != LockRequest::Kind::more_follow; },
                 [](const ReleaseAll& release) { return release.answered; },
                 [](const auto& /*any other*/) { return true; }},
      request);
}

// Locks refuses a wait and its cancel, since it knows when GT.M can take their replies.
bool is_refused_at_once_after_expiry(const Request& request) {
  return !std::holds_alternative<OpenRegion>(request) && !std::holds_alternative<AwaitLock>(request) &&
         !std::holds_alternative<CancelLock>(request);
}

bool is_stake(const Request& request) {
  return std::holds_alternative<UpdateRequest>(request) ||
         (std::holds_alternative<LockRequest>(request) && expects_reply(request));
}

// The reply to $QUERY has a key and a value. If they overrun GT.M's buffer, it drops the connection.
std::string within_buffer(std::string reply) {
  if (reply.size() <= kLengthBytes + kMaxFrame) return reply;
  return error_reply(Result::failure(
      Status::limit,
      "the next node's key and value are together too long for $QUERY on the port; use $ORDER"));
}

Result unguarded() {
  return Result::failure(
      Status::invalid,
      "this process lacks Larch's guards. Start it in the environment from `larch gtm-env`, "
      "or, if they can't run in this M, see `admit_unguarded` in docs/gtm-port.md");
}

Result id_in_use(uint32_t id) {
  return Result::failure(
      Status::unavailable,
      fmt::format("$JOB {} is in use, by another process without Larch's guards or by another region of this "
                  "one. See \"Process ids\" in docs/gtm-port.md",
                  id));
}

class Translator final : public gateway::Translator {
 public:
  explicit Translator(gateway::Peer& peer) : peer_(peer) {}

  // Only a goodbye frees locks. Without one the process may still be running, and believe that it has them.
  ~Translator() override {
    if (!session_) return;
    // A halt unlocks first. So this one has died, or has met a network error and will reconnect by itself.
    // Doubt is enough, since nobody will be left to hear how it ends, or that it just has.
    const SessionState state = session_->state();
    // An unanswered update may apply after whatever the process would do next.
    if (locks_->holds_any() || updating_ || state == SessionState::in_doubt || state == SessionState::expired)
      peer_.process().expired = true;
    // Its id ends with the session, and the next process to have that may change its nodes.
    if (has_used_id_ && !said_goodbye_) peer_.process().expired = true;
    if (said_goodbye_) {
      session_->cancel_lock();
      if (told_of_expiry_) peer_.note_exit();
    } else if (locks_->may_hold_any()) {
      session_->abandon();
    }
  }

  void on_bytes(std::string_view bytes) override {
    if (input_.size() + bytes.size() > gateway::kMaxBufferedBytes) return peer_.close();
    input_.tail().append(bytes);
    serve();
  }
  void on_urgent(uint8_t serial) override { on_bytes(cancel_frame(serial)); }
  bool expects_urgent() const override { return !input_.empty() || (locks_ && locks_->unsettled()); }
  bool mid_request() const override { return !input_.empty() && !busy_; }
  bool answering() const override { return busy_; }
  bool holds_locks() const override { return locks_ && locks_->holds_any(); }
  bool has_stake() const override { return updating_ || has_used_id_ || locks_->may_hold_any(); }

 private:
  void serve() {
    if (std::exchange(serving_, true)) return;
    while (const auto frame = peer_.closing() ? std::nullopt : first_frame(input_.view())) {
      if (!session_ && *frame == kWhereIsTheAgent) {
        input_.take(kLengthBytes + frame->size());
        const gateway::PortSettings& settings = peer_.settings();
        peer_.send(directions_reply({std::filesystem::absolute(settings.socket), settings.databases}));
        continue;
      }
      if (busy_ && locks_) locks_->interrupt();
      std::optional<Request> request;
      Result refusal;
      try {
        request = parse(*frame);
      } catch (const Error& error) {
        refusal = Result::failure(error.status(), error.what());
      }
      // The close that follows a goodbye won't wait for the request in progress.
      if (busy_ && !(request && std::holds_alternative<Goodbye>(*request))) break;
      may_be_timed_ = may_be_timed(*frame);
      input_.take(kLengthBytes + frame->size());
      busy_ = true;
      if (!request && locks_) locks_->drop_parts();
      request ? dispatch(std::move(*request)) : finish(error_reply(refusal));
    }
    serving_ = false;
  }

  void finish(std::string_view reply) {
    if (may_be_timed_ && is_error(reply)) peer_.process().may_have_stray_timer = true;
    if (is_yottadb_ && is_error(reply)) {
      tell_yottadb(reply);
    } else if (!reply.empty()) {
      peer_.send(reply);
    }
    busy_ = false;
    serve();
  }

  // Its C API, ZYDECODE and ZYENCODE take any well-formed error for success. So the cause goes to the log,
  // less its details, which may name a patient.
  void tell_yottadb(std::string_view error) {
    peer_.send(spoilt_error(error));
    std::string_view cause = text_of_error(error);
    if (peer_.settings().admit_unguarded) cause = cause.substr(0, cause.find(','));
    if (std::exchange(last_cause_, std::string(cause)) != cause)
      log::warning("YottaDB process {} gets BADSRVRNETMSG in place of {}", process_id_, cause);
  }

  void dispatch(Request request) {
    if (std::holds_alternative<Goodbye>(request)) {
      said_goodbye_ = true;
      return peer_.close();
    }
    if (std::holds_alternative<Hello>(request) == (session_ != nullptr)) {
      return finish(error_reply(Result::failure(Status::invalid, "INITPROC must come first, and only once")));
    }
    // A process with the guards sends no request here. An error to its hello would lose its text.
    if (!peer_.settings().admit_unguarded && !std::holds_alternative<Hello>(request))
      return finish(expects_reply(request) ? error_reply(unguarded()) : "");
    // Closing instead would make GT.M reconnect by itself, and the program would go on without its locks.
    if (peer_.process().expired && is_refused_at_once_after_expiry(request)) {
      told_of_expiry_ |= expects_reply(request);
      return finish(expects_reply(request) ? error_reply(expiry()) : "");
    }
    if (must_wait_for_other_regions(request)) {
      return peer_.at(peer_.now() + kLookAgainAtOtherRegions,
                      [this, request = std::move(request)] { dispatch(request); });
    }
    const bool uses_id = !has_used_id_ && mentions(request, process_id_);
    if ((uses_id || is_stake(request)) && !peer_.note_stake()) {
      locks_->settle();
      return finish(
          error_reply(Result::failure(Status::unavailable, "the agent can't write beside its socket")));
    }
    has_used_id_ |= uses_id;
    std::visit([this](auto& held) { this->handle(std::move(held)); }, request);
  }

  // The cluster refuses a request only if its own session has expired. One that is younger than the others,
  // or still opening, could outlive those that hold the locks.
  bool must_wait_for_other_regions(const Request& request) const {
    const auto& sessions = peer_.process().sessions;
    return sessions.size() > 1 &&
           (std::holds_alternative<ReadRequest>(request) || std::holds_alternative<UpdateRequest>(request)) &&
           std::ranges::any_of(sessions,
                               [](const auto* each) { return each->state() != SessionState::live; });
  }

  void handle(Hello hello) {
    if (hello.owner.machine.empty()) hello.owner.machine = "unnamed";  // Or it would name no process.
    process_id_ = hello.owner.process;
    is_yottadb_ = hello.is_yottadb;
    session_ = peer_.open_session(std::move(hello.owner), hello.started);
    locks_.emplace(peer_, *session_, [this](const std::string& reply) { finish(reply); });
    finish(hello_reply());
  }

  void handle(Goodbye /*taken by dispatch*/) {}

  void handle(const OpenRegion& request) {
    if (!peer_.serves_database(request.file)) return finish(error_reply(unknown_database(request.file)));
    peer_.note_region(request.file);
    if (peer_.process().expired) return finish(region_reply(next_region_++));  // Its requests are refused.
    // One session in the cluster has each id. So no two processes share a $JOB, and none has two sessions.
    session_->execute(
        Lock{.names = {Key::of(local_lock_name("%LarchProcess"), process_id_)}, .timeout = kWaitForId},
        [this](const Result& result) {
          if (result.ok()) return finish(region_reply(next_region_++));
          finish(error_reply(result.status == Status::lock_timeout ? id_in_use(process_id_) : result));
        });
  }

  void handle(ReadRequest request) {
    locks_->settle();
    reading_ = std::move(request);
    gateway::read_soonest(*session_, reading_.read, [this](const Result& result) {
      finish(within_buffer(read_reply(reading_, result)));
    });
  }

  void handle(UpdateRequest request) {
    locks_->settle();
    updating_ = true;
    session_->execute(std::move(request.update), [this, kind = request.kind](const Result& result) {
      updating_ = false;
      finish(update_reply(kind, result));
    });
  }

  template <class LockMessage>
  void handle(LockMessage request) {
    locks_->handle(std::move(request));
  }

  gateway::Peer& peer_;
  std::unique_ptr<AsyncSession> session_;
  std::optional<Locks> locks_;
  net::ByteQueue input_;
  ReadRequest reading_;
  std::string last_cause_;
  uint32_t process_id_ = 0;
  uint8_t next_region_ = 0;
  bool is_yottadb_ = false;
  bool may_be_timed_ = false;  // The request in progress.
  bool busy_ = false;          // A request has been started and not finished.
  bool serving_ = false;       // serve() is on the stack.
  bool updating_ = false;
  bool has_used_id_ = false;
  bool told_of_expiry_ = false;
  bool said_goodbye_ = false;
};

}  // namespace

std::unique_ptr<gateway::Translator> make_translator(gateway::Peer& peer) {
  return std::make_unique<Translator>(peer);
}

}  // namespace larch::gnp
