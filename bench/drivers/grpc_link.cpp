#include "grpc_link.h"

#include <nghttp2/nghttp2.h>

#include <array>

#include "bytes.h"

namespace larch::peers {
namespace {

constexpr size_t kPrefixBytes = 5;  // Before each message: whether it is compressed, and its size.

// nghttp2 copies what it is given, and changes nothing.
nghttp2_nv header(std::string_view name, std::string_view value) {
  const auto bytes = [](std::string_view text) {
    return reinterpret_cast<uint8_t*>(const_cast<char*>(text.data()));
  };
  return {bytes(name), bytes(value), name.size(), value.size(), NGHTTP2_NV_FLAG_NONE};
}

ssize_t checked(ssize_t outcome) {
  if (outcome < 0) throw std::runtime_error(nghttp2_strerror(static_cast<int>(outcome)));
  return outcome;
}

}  // namespace

GrpcLink::GrpcLink(net::Loop& loop, uint16_t port) : Stream(loop, port) {
  nghttp2_session_callbacks* callbacks = nullptr;
  checked(nghttp2_session_callbacks_new(&callbacks));
  nghttp2_session_callbacks_set_on_data_chunk_recv_callback(
      callbacks, [](nghttp2_session*, uint8_t, int32_t stream, const uint8_t* data, size_t size, void* link) {
        static_cast<GrpcLink*>(link)->calls_[stream].received.append(data, data + size);
        return 0;
      });
  nghttp2_session_callbacks_set_on_stream_close_callback(
      callbacks, [](nghttp2_session*, int32_t stream, uint32_t, void* link) {
        static_cast<GrpcLink*>(link)->ended_.push_back(stream);
        return 0;
      });
  checked(nghttp2_session_client_new(&session_, callbacks, this));
  nghttp2_session_callbacks_del(callbacks);
  checked(nghttp2_submit_settings(session_, NGHTTP2_FLAG_NONE, nullptr, 0));
  checked(nghttp2_session_set_local_window_size(session_, NGHTTP2_FLAG_NONE, 0, NGHTTP2_MAX_WINDOW_SIZE));
}

GrpcLink::~GrpcLink() { nghttp2_session_del(session_); }

Pending<std::optional<std::string>> GrpcLink::call(std::string_view method, std::string_view request) {
  const std::array headers = {header(":method", "POST"), header(":scheme", "http"), header(":path", method),
                              header(":authority", "etcd"), header("content-type", "application/grpc")};
  nghttp2_data_provider body{};
  body.read_callback = [](nghttp2_session*, int32_t stream, uint8_t* buffer, size_t room, uint32_t* flags,
                          nghttp2_data_source*, void* link) {
    std::string& unsent = static_cast<GrpcLink*>(link)->calls_[stream].unsent;
    const size_t size = unsent.copy(reinterpret_cast<char*>(buffer), room);
    if (unsent.erase(0, size).empty()) *flags |= NGHTTP2_DATA_FLAG_EOF;
    return static_cast<ssize_t>(size);
  };
  const int32_t stream =
      nghttp2_submit_request(session_, nullptr, headers.data(), headers.size(), &body, nullptr);
  checked(stream);
  Call& call = calls_[stream];
  call.unsent = ByteWriter().put(false).sized(request).bytes;
  return call.answer;
}

size_t GrpcLink::consume(std::string_view input) {
  checked(nghttp2_session_mem_recv(session_, reinterpret_cast<const uint8_t*>(input.data()), input.size()));
  for (const int32_t stream : std::exchange(ended_, {})) {
    const Call call = std::move(calls_.extract(stream).mapped());
    call.answer.fulfil(call.received.empty() ? std::nullopt
                                             : std::optional(call.received.substr(kPrefixBytes)));
  }
  return input.size();
}

void GrpcLink::before_write() {
  const uint8_t* data = nullptr;
  while (const size_t size = checked(nghttp2_session_mem_send(session_, &data))) {
    send({reinterpret_cast<const char*>(data), size});
  }
}

}  // namespace larch::peers
