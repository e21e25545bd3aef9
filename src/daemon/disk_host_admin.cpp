#include "daemon/disk_host.h"
#include "daemon/listings.h"

// Operators' calls that read the store or its files.
namespace larch::server {
namespace {

constexpr size_t kMaxAdminCalls = 64;
constexpr size_t kMaxBodyBytes = wire::kMaxFrameBytes - 64;

}  // namespace

void DiskHost::reply(wire::ConnectionId connection, wire::CallId tag,
                     const std::function<std::string()>& body) {
  wire::AdminReply reply{tag};
  try {
    reply.body = body();
    if (reply.body.size() > kMaxBodyBytes) throw Error(Status::limit, "the list is too long to send");
  } catch (const Error& error) {
    reply = {tag, error.status(), error.what()};
  } catch (const std::exception& error) {
    reply = {tag, Status::invalid, error.what()};
  }
  send_reply(connection, std::move(reply));
}

void DiskHost::send_reply(wire::ConnectionId connection, wire::AdminReply reply) {
  --admin_calls_;
  loop_.post([this, connection, message = wire::Message(std::move(reply))] {
    transport_.send(connection, message);
  });
}

void DiskHost::run_admin(wire::ConnectionId connection, wire::AdminCall call) {
  if (call.verb == "log_changes") return changes_.serve(connection, call);
  const wire::CallId tag = call.tag;
  if (++admin_calls_ > kMaxAdminCalls) {
    return reply(connection, tag,
                 []() -> std::string { throw Error(Status::retry, "too many admin calls"); });
  }
  if (recovery::FileService::serves(call.verb)) {
    const auto send = [this, connection, call] {
      file_senders_.submit([this, connection, call] { send_reply(connection, files_.handle(call)); });
    };
    if (call.verb == "files_read") return send();  // Its `files_open` has waited already.
    return act_keeper_.submit(send);
  }
  const bool digests = call.verb == "verify_digest";
  const std::stop_token stop = digests ? verifiers_[connection].get_token() : std::stop_token();
  applier_.submit(Task([this, connection, tag, digests, stop, call = std::move(call)] {
    std::function<std::string()> body;
    try {
      if (!digests && folder_.has_lost_store()) throw Error(Status::unavailable, "its store is lost");
      body = prepare_listing(replica_->machine, *replica_->store, call, stop);
    } catch (...) {
      body = [failure = std::current_exception()]() -> std::string { std::rethrow_exception(failure); };
    }
    Chores& threads = digests ? digesters_ : chores_;
    threads.submit([this, connection, tag, body, kept = replica_] { reply(connection, tag, body); });
  }));
}

void DiskHost::abandon_admin(wire::ConnectionId connection) {
  if (auto verifier = verifiers_.extract(connection)) verifier.mapped().request_stop();
}

}  // namespace larch::server
