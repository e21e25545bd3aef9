#include "stream.h"

#include <asio/io_context.hpp>
#include <asio/ip/tcp.hpp>
#include <asio/write.hpp>

#include "net/byte_queue.h"

namespace larch::peers {

struct Stream::State {
  explicit State(asio::io_context& context) : socket(context) {}

  asio::ip::tcp::socket socket;
  std::array<char, 65536> chunk{};
  net::ByteQueue input;
  std::string output;
};

Stream::Stream(net::Loop& loop, uint16_t port)
    : loop_(loop), state_(std::make_unique<State>(loop.context())) {
  state_->socket.connect({asio::ip::address_v4::loopback(), port});
  state_->socket.set_option(asio::ip::tcp::no_delay(true));
  loop_.add(*this);
  receive();
}

Stream::~Stream() { loop_.remove(*this); }

void Stream::send(std::string_view bytes) { state_->output.append(bytes); }

// The write may block, which only a load's batches are large enough for.
void Stream::flush() {
  before_write();
  if (state_->output.empty()) return;
  asio::write(state_->socket, asio::buffer(state_->output));
  state_->output.clear();
}

void Stream::receive() {
  state_->socket.async_read_some(asio::buffer(state_->chunk), [this](asio::error_code error, size_t size) {
    if (error == asio::error::operation_aborted) return;
    if (error) throw std::system_error(error, "lost the connection to the peer");
    net::ByteQueue& input = state_->input;
    input.tail().append(state_->chunk.data(), size);
    while (const size_t taken = input.empty() ? 0 : consume(input.view())) input.take(taken);
    receive();
  });
}

}  // namespace larch::peers
