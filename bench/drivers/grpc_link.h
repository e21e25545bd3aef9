#pragma once

#include <unordered_map>
#include <vector>

#include "pending.h"
#include "stream.h"

struct nghttp2_session;

namespace larch::peers {

// Any number of unary gRPC calls at once, over one HTTP/2 connection.
class GrpcLink : public Stream {
 public:
  GrpcLink(net::Loop& loop, uint16_t port);
  ~GrpcLink() override;

  // The answer is none if the server refused the call.
  Pending<std::optional<std::string>> call(std::string_view method, std::string_view request);

 private:
  struct Call {
    std::string unsent;
    std::string received;
    Pending<std::optional<std::string>> answer;
  };

  size_t consume(std::string_view input) override;
  void before_write() override;

  nghttp2_session* session_ = nullptr;
  std::unordered_map<int32_t, Call> calls_;  // By stream.
  std::vector<int32_t> ended_;
};

}  // namespace larch::peers
