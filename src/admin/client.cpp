#include "admin/client.h"

#include <fmt/core.h>

#include <algorithm>
#include <map>
#include <nlohmann/json.hpp>
#include <thread>

#include "net/network.h"

namespace larch::admin {
namespace {

constexpr Duration kRetryPause = 50ms;
constexpr Duration kSearchTimeout = 1s;
constexpr Duration kLeaderTimeout = 3s;

bool says_it_leads(const Answer& status) {
  return status.status == Status::ok && nlohmann::json::parse(status.body).value("role", "") == "leader";
}

std::vector<wire::ServerAddress> members_in(const Answer& status) {
  std::vector<wire::ServerAddress> members;
  if (status.status != Status::ok) return members;
  for (const auto& member : nlohmann::json::parse(status.body).value("members", nlohmann::json::array())) {
    members.push_back({ServerId{member.at("id")}, member.at("address")});
  }
  return members;
}

std::string describe(const Answer& answer) {
  return fmt::format("server {} at {}: {}", answer.server.id.value, answer.server.address,
                     answer.body.empty() ? name_of(answer.status) : answer.body);
}

// Repeats `attempt`, which is given the time left, until its answer is final.
template <class Attempt>
std::string persist(Duration patience, Attempt attempt) {
  const Instant deadline = BootClock::now() + patience;
  for (;;) {
    Answer answer = attempt(deadline - BootClock::now());
    if (answer.status == Status::ok) return std::move(answer.body);
    if (answer.status != Status::retry) throw Error(answer.status, describe(answer));
    if (BootClock::now() + 2 * kRetryPause >= deadline) throw Unreachable("gave up on " + describe(answer));
    std::this_thread::sleep_for(kRetryPause);
  }
}

}  // namespace

// Runs a Loop for the length of one round of calls.
class Client::Caller final : public wire::Endpoint {
 public:
  using Enough = bool (*)(const Answer&);

  explicit Caller(const net::TlsFiles& files) : network_(loop_, {.tls = std::make_shared<net::Tls>(files)}) {
    network_.serve(*this);
  }

  // Returns early on an answer that is `enough`.
  std::vector<Answer> ask(const std::vector<wire::ServerAddress>& servers, const std::string& verb,
                          const std::string& arguments, Duration timeout, Enough enough = nullptr) {
    call_ = {.tag = call_.tag + 1, .verb = verb, .arguments = arguments};
    deadline_ = BootClock::now() + timeout;
    enough_ = enough;
    answers_.clear();
    for (const auto& server : servers) {
      wire::ConnectionId& connection = connections_[server.address];
      if (!connection) connection = network_.dial(server.address);
      network_.send(connection, call_);  // If it isn't open yet, on_open sends.
      awaited_[connection] = answers_.size();
      answers_.push_back({.server = server, .body = "no answer in time"});
    }
    loop_.run();
    for (const auto& [connection, position] : std::exchange(awaited_, {})) forget(connection);
    return std::move(answers_);
  }

  void on_open(Instant /*now*/, wire::ConnectionId connection, wire::Role /*peer*/) override {
    network_.send(connection, call_);
  }

  void on_message(Instant now, wire::ConnectionId connection, wire::Message&& message) override {
    auto* reply = std::get_if<wire::AdminReply>(&message);
    if (reply == nullptr || reply->tag != call_.tag) return;
    if (Answer* answer = settle(connection)) {
      *answer = {answer->server, /*reached=*/true, reply->status, std::move(reply->body)};
      if (enough_ != nullptr && enough_(*answer)) deadline_ = now;
    }
  }

  void on_close(Instant /*now*/, wire::ConnectionId connection, const std::string& reason) override {
    if (Answer* answer = settle(connection)) answer->body = reason;
    forget(connection);
  }

  Instant poll(Instant now) override {
    if (deadline_ != kNever && (awaited_.empty() || now >= deadline_)) {
      deadline_ = kNever;
      loop_.stop();
    }
    return deadline_;
  }

 private:
  Answer* settle(wire::ConnectionId connection) {
    const auto entry = awaited_.extract(connection);
    return entry ? &answers_[entry.mapped()] : nullptr;
  }

  void forget(wire::ConnectionId connection) {
    network_.close(connection);
    std::erase_if(connections_, [&](const auto& entry) { return entry.second == connection; });
  }

  net::Loop loop_;
  net::Network network_;
  std::map<std::string, wire::ConnectionId> connections_;  // By address.

  wire::AdminCall call_;
  Instant deadline_ = kNever;
  Enough enough_ = nullptr;
  std::vector<Answer> answers_;
  std::map<wire::ConnectionId, size_t> awaited_;  // Positions in answers_.
};

Client::Client(std::vector<wire::ServerAddress> servers, const net::TlsFiles& files)
    : servers_(std::move(servers)), caller_(std::make_unique<Caller>(files)) {}

Client::Client(const config::Config& config) : Client(config.addresses(), config.admin_tls()) {}

Client::~Client() = default;

const std::vector<wire::ServerAddress>& Client::servers() const { return servers_; }

Answer Client::ask(ServerId server, const std::string& verb, const std::string& arguments, Duration timeout) {
  const auto found = std::ranges::find(servers_, server, &wire::ServerAddress::id);
  if (found == servers_.end()) throw Error(Status::invalid, fmt::format("no server has id {}", server.value));
  return ask(*found, verb, arguments, timeout);
}

Answer Client::ask(const wire::ServerAddress& server, const std::string& verb, const std::string& arguments,
                   Duration timeout) {
  return std::move(caller_->ask({server}, verb, arguments, timeout).front());
}

std::vector<Answer> Client::ask_all(const std::string& verb, const std::string& arguments, Duration timeout) {
  return caller_->ask(servers_, verb, arguments, timeout);
}

std::string Client::call(ServerId server, const std::string& verb, const std::string& arguments,
                         Duration patience) {
  return persist(patience, [&](Duration left) { return ask(server, verb, arguments, left); });
}

std::string Client::call_leader(const std::string& verb, const std::string& arguments, Duration patience) {
  return persist(patience, [&](Duration left) {
    // A leader that has gone silent must not use up all the time.
    return ask(find_leader(left), verb, arguments, std::min(left, kLeaderTimeout));
  });
}

void Client::learn(const std::vector<wire::ServerAddress>& servers) {
  for (const auto& server : servers) {
    if (std::ranges::count(servers_, server.id, &wire::ServerAddress::id) == 0) servers_.push_back(server);
  }
}

std::vector<Answer> Client::survey() {
  std::vector<Answer> answers;
  while (answers.size() < servers_.size()) {
    const std::vector unasked(servers_.begin() + std::ssize(answers), servers_.end());
    for (Answer& answer : caller_->ask(unasked, "status", "{}", kSearchTimeout)) {
      learn(members_in(answer));
      answers.push_back(std::move(answer));
    }
  }
  return answers;
}

ServerId Client::find_leader(Duration patience) {
  const Instant deadline = BootClock::now() + patience;
  for (;;) {
    const size_t known = servers_.size();
    std::string findings;
    for (const Answer& answer : caller_->ask(servers_, "status", "{}", kSearchTimeout, says_it_leads)) {
      if (says_it_leads(answer)) {
        servers_ = members_in(answer);
        learn({answer.server});  // A leader that is removing itself is no member.
        return answer.server.id;
      }
      learn(members_in(answer));
      if (answer.status != Status::ok) findings += "\n  " + describe(answer);
    }
    if (servers_.size() > known) continue;
    if (BootClock::now() + kRetryPause >= deadline) throw Unreachable("no server is the leader" + findings);
    std::this_thread::sleep_for(kRetryPause);
  }
}

}  // namespace larch::admin
