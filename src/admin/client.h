#pragma once

#include <functional>
#include <memory>
#include <stdexcept>
#include <string>
#include <vector>

#include "config/config.h"
#include "net/address.h"

namespace larch::admin {

// Between the tries of a call.
inline constexpr Duration kRetryPause = 50ms;

// A server could not be reached, or didn't answer in time. The call may have taken effect.
struct Unreachable : std::runtime_error {
  using std::runtime_error::runtime_error;
};

struct Answer {
  wire::ServerAddress server;
  bool reached = false;
  Status status = Status::retry;
  std::string body;    // If not reached, why.
  std::string detour;  // Why the list's address for this server was of no use, if another was.
};

// Waits for the answer to a call that is on its way. It must not outlive its Client.
using Pending = std::function<Answer()>;

// Makes admin calls and waits for their answers, keeping its connections between calls. For one thread at a
// time. Arguments are JSON objects. Members that the list lacks, or has at an old address, are learnt from
// the servers' `status`.
class Client {
 public:
  Client(std::vector<wire::ServerAddress> servers, const net::TlsFiles& files);
  // For a process that is running already, and may have kept its certificate in spite of the files.
  Client(std::vector<wire::ServerAddress> servers, std::shared_ptr<net::Tls> tls,
         net::LookUp look_up = net::ask_the_system);
  // With the admin certificate.
  explicit Client(const config::Config& config);
  ~Client();

  // Both repeat the call through `retry` and broken connections for as long as `patience`, and return the
  // body. They throw Unreachable, or Error with the server's refusal.
  std::string call(ServerId server, const std::string& verb, const std::string& arguments = "{}",
                   Duration patience = 10s);
  std::string call_leader(const std::string& verb, const std::string& arguments = "{}",
                          Duration patience = 10s);
  // With new arguments for each try, since an unanswered one may have taken effect.
  std::string call_leader(const std::string& verb, const std::function<std::string()>& arguments,
                          Duration patience = 10s);

  // One try.
  Answer ask(ServerId server, const std::string& verb, const std::string& arguments = "{}",
             Duration timeout = 2s);
  Answer ask(const wire::ServerAddress& server, const std::string& verb, const std::string& arguments = "{}",
             Duration timeout = 2s);
  // One try that others may follow before it is answered. The timeout runs only once it is awaited.
  Pending start(ServerId server, const std::string& verb, const std::string& arguments, Duration timeout);

  // The `status` of every server that the list or any server names.
  std::vector<Answer> survey();
  // Throws Unreachable if no server says that it leads.
  ServerId find_leader(Duration patience = 10s);
  // After find_leader, exactly the members that the leader names.
  const std::vector<wire::ServerAddress>& servers() const;

 private:
  class Caller;
  std::vector<Answer> canvass(bool (*enough)(const Answer&));

  std::vector<wire::ServerAddress> servers_;
  std::unique_ptr<Caller> caller_;
};

}  // namespace larch::admin
