#include "admin/client.h"

#include <fmt/core.h>

#include <algorithm>
#include <map>
#include <nlohmann/json.hpp>
#include <set>
#include <thread>

#include "net/network.h"

namespace larch::admin {
namespace {

constexpr Duration kSearchTimeout = 1s;
constexpr Duration kLeaderTimeout = 3s;
constexpr int kTripsOfFirstCall = 4;  // TCP, TLS, the preamble, and the call itself.

bool says_it_leads(const Answer& status) {
  return status.status == Status::ok && nlohmann::json::parse(status.body).value("role", "") == "leader";
}

bool names_a_leader(const Answer& status) {
  return status.status == Status::ok && nlohmann::json::parse(status.body).value<uint64_t>("leader", 0) != 0;
}

std::pair<uint64_t, uint64_t> end_of_log(const Answer& status) {
  if (status.status != Status::ok) return {};
  const auto body = nlohmann::json::parse(status.body);
  return {body.value<uint64_t>("last_term", 0), body.value<uint64_t>("last_index", 0)};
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

// Runs a Loop while answers are awaited.
class Client::Caller final : public wire::Endpoint {
 public:
  using Enough = bool (*)(const Answer&);

  struct Call {
    wire::AdminCall message;
    wire::ConnectionId connection;
    Answer answer;
    bool settled = false;
  };
  using Calls = std::vector<std::shared_ptr<Call>>;

  Caller(std::shared_ptr<net::Tls> tls, net::LookUp look_up)
      : network_(loop_, {.tls = std::move(tls), .look_up = std::move(look_up)}) {
    network_.serve(*this);
  }

  std::shared_ptr<Call> start(const wire::ServerAddress& server, const std::string& verb,
                              const std::string& arguments) {
    wire::ConnectionId& connection = connections_[server.address];
    if (!connection) connection = network_.dial(server.address);
    auto call = std::make_shared<Call>(Call{{++last_tag_, verb, arguments}, connection, {.server = server}});
    if (send(*call)) unsettled_[last_tag_] = call;
    return call;
  }

  // Returns early on an answer that is `enough`.
  std::vector<Answer> await(Calls calls, Duration timeout, Enough enough = nullptr) {
    awaited_ = std::move(calls);
    deadline_ = BootClock::now() + timeout;
    enough_ = enough;
    had_enough_ = false;
    loop_.run();
    std::vector<Answer> answers;
    for (const auto& call : std::exchange(awaited_, {})) {
      if (!call->settled && had_enough_) {
        unsettled_.erase(call->message.tag);  // It was only slower than another.
      } else if (!call->settled) {
        hang_up(call->connection, "no answer in time");
      }
      answers.push_back(std::move(call->answer));
    }
    return answers;
  }

  std::vector<Answer> ask(const std::vector<wire::ServerAddress>& servers, const std::string& verb,
                          const std::string& arguments, Duration timeout, Enough enough = nullptr) {
    Calls calls;
    for (const auto& server : servers) calls.push_back(start(server, verb, arguments));
    return await(std::move(calls), timeout, enough);
  }

  void on_open(Instant /*now*/, wire::ConnectionId connection, wire::Role /*peer*/) override {
    network_.send(connection, wire::Introduction::of_this_process());
    std::erase_if(unsettled_, [&](const auto& entry) {
      return entry.second->connection == connection && !send(*entry.second);
    });
  }

  void on_message(Instant /*now*/, wire::ConnectionId connection, wire::Message&& message) override {
    auto* reply = std::get_if<wire::AdminReply>(&message);
    const auto found = reply == nullptr ? unsettled_.end() : unsettled_.find(reply->tag);
    if (found == unsettled_.end() || found->second->connection != connection) return;
    Call& call = *found->second;
    call.answer = {call.answer.server, /*reached=*/true, reply->status, std::move(reply->body)};
    call.settled = true;
    had_enough_ = had_enough_ || (enough_ != nullptr && enough_(call.answer));
    unsettled_.erase(found);
  }

  void on_close(Instant /*now*/, wire::ConnectionId connection, const std::string& reason) override {
    hang_up(connection, reason);
  }

  Instant poll(Instant now) override {
    if (deadline_ == kNever) return kNever;
    const Instant deadline = deadline_ + time_for_distance();
    if (!had_enough_ && !std::ranges::all_of(awaited_, &Call::settled) && now < deadline) return deadline;
    loop_.stop();
    return deadline_ = kNever;
  }

 private:
  // A timeout is for the server, however far away it is.
  Duration time_for_distance() const {
    Duration trip{};
    for (const auto& call : awaited_) {
      if (!call->settled) trip = std::max(trip, network_.dial_trip(call->connection).value_or(0s));
    }
    return kTripsOfFirstCall * trip;
  }

  // False if that settles it. Any other certificate might be a revoked one that this tool has not heard of.
  bool send(Call& call) {
    const wire::Peer* peer = network_.peer(call.connection);
    if (peer == nullptr) return true;  // on_open sends it.
    call.settled = peer->name != config::certificate_name(call.answer.server.id);
    if (call.settled) {
      call.answer.body = peer->name + " answers at this address";
    } else {
      network_.send(call.connection, call.message);
    }
    return !call.settled;
  }

  void hang_up(wire::ConnectionId connection, const std::string& reason) {
    for (const auto& [tag, call] : unsettled_) {
      if (call->connection != connection) continue;
      call->answer.body = reason;
      call->settled = true;
    }
    std::erase_if(unsettled_, [](const auto& entry) { return entry.second->settled; });
    network_.close(connection);
    std::erase_if(connections_, [&](const auto& entry) { return entry.second == connection; });
  }

  net::Loop loop_;
  net::Network network_;
  std::map<std::string, wire::ConnectionId> connections_;  // By address.
  wire::CallId last_tag_;
  std::map<wire::CallId, std::shared_ptr<Call>> unsettled_;

  Calls awaited_;
  Instant deadline_ = kNever;
  Enough enough_ = nullptr;
  bool had_enough_ = false;
};

Client::Client(std::vector<wire::ServerAddress> servers, const net::TlsFiles& files)
    : Client(std::move(servers), std::make_shared<net::Tls>(files)) {}

Client::Client(std::vector<wire::ServerAddress> servers, std::shared_ptr<net::Tls> tls, net::LookUp look_up)
    : servers_(std::move(servers)), caller_(std::make_unique<Caller>(std::move(tls), std::move(look_up))) {}

Client::Client(const config::Config& config) : Client(config.addresses(), config.admin_tls()) {}

Client::~Client() = default;

const std::vector<wire::ServerAddress>& Client::servers() const { return servers_; }

Pending Client::start(ServerId server, const std::string& verb, const std::string& arguments,
                      Duration timeout) {
  const auto found = std::ranges::find(servers_, server, &wire::ServerAddress::id);
  if (found == servers_.end()) throw Error(Status::invalid, fmt::format("no server has id {}", server.value));
  return [this, timeout, call = caller_->start(*found, verb, arguments)] {
    return std::move(caller_->await({call}, timeout).front());
  };
}

Answer Client::ask(ServerId server, const std::string& verb, const std::string& arguments, Duration timeout) {
  return start(server, verb, arguments, timeout)();
}

Answer Client::ask(const wire::ServerAddress& server, const std::string& verb, const std::string& arguments,
                   Duration timeout) {
  return std::move(caller_->ask({server}, verb, arguments, timeout).front());
}

std::string Client::call(ServerId server, const std::string& verb, const std::string& arguments,
                         Duration patience) {
  return persist(patience, [&](Duration left) { return ask(server, verb, arguments, left); });
}

std::string Client::call_leader(const std::string& verb, const std::string& arguments, Duration patience) {
  return call_leader(
      verb, [&] { return arguments; }, patience);
}

std::string Client::call_leader(const std::string& verb, const std::function<std::string()>& arguments,
                                Duration patience) {
  return persist(patience, [&](Duration left) {
    // A leader that has gone silent must not use up all the time.
    return ask(find_leader(left), verb, arguments(), std::min(left, kLeaderTimeout));
  });
}

// One answer for each id, unless one is `enough`. The list's address comes first, as it may be the only one
// that works from here.
std::vector<Answer> Client::canvass(bool (*enough)(const Answer&)) {
  std::vector<Answer> answers;
  const auto answer_of = [&](ServerId id) {
    return std::ranges::find(answers, id, [](const Answer& answer) { return answer.server.id; });
  };
  std::vector<wire::ServerAddress> tried = servers_;
  for (std::vector<wire::ServerAddress> next = servers_; !next.empty();) {
    for (Answer& answer : caller_->ask(std::exchange(next, {}), "status", "{}", kSearchTimeout, enough)) {
      if (const auto earlier = answer_of(answer.server.id); earlier == answers.end()) {
        answers.push_back(std::move(answer));
      } else if (answer.status == Status::ok) {
        if (!earlier->reached)
          answer.detour = fmt::format("not at {}: {}", earlier->server.address, earlier->body);
        *earlier = std::move(answer);
      }
    }
    if (enough != nullptr && std::ranges::any_of(answers, enough)) break;
    std::vector<Answer> newest_first = answers;
    std::ranges::stable_sort(newest_first, std::greater(), end_of_log);
    std::set<ServerId> placed;
    for (const Answer& answer : newest_first) {
      for (const wire::ServerAddress& member : members_in(answer)) {
        if (!placed.insert(member.id).second || std::ranges::count(tried, member) > 0) continue;
        const auto known = answer_of(member.id);
        if (known != answers.end() && names_a_leader(*known)) continue;
        tried.push_back(member);
        next.push_back(member);
      }
    }
  }
  servers_.clear();
  for (const Answer& answer : answers) servers_.push_back(answer.server);
  return answers;
}

std::vector<Answer> Client::survey() { return canvass(nullptr); }

ServerId Client::find_leader(Duration patience) {
  const Instant deadline = BootClock::now() + patience;
  for (;;) {
    std::string findings;
    for (const Answer& answer : canvass(says_it_leads)) {
      if (says_it_leads(answer)) {
        servers_ = members_in(answer);
        // A leader that is removing itself is no member.
        if (std::ranges::count(servers_, answer.server.id, &wire::ServerAddress::id) == 0)
          servers_.push_back(answer.server);
        return answer.server.id;
      }
      Answer finding = answer;
      if (answer.status == Status::ok) finding.body = nlohmann::json::parse(answer.body).value("advice", "");
      if (answer.status != Status::ok || !finding.body.empty()) findings += "\n  " + describe(finding);
    }
    if (BootClock::now() + kRetryPause >= deadline) throw Unreachable("no server is the leader" + findings);
    std::this_thread::sleep_for(kRetryPause);
  }
}

}  // namespace larch::admin
