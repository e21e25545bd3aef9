#include "metrics/exporter.h"

#include <fmt/core.h>

#include <asio/read_until.hpp>
#include <asio/steady_timer.hpp>
#include <asio/write.hpp>
#include <ctime>
#include <fstream>

#include "base/heap.h"
#include "net/sockets.h"

namespace larch::metrics {
namespace {

constexpr size_t kMaxRequestBytes = 8 << 10;
constexpr int kMaxExchanges = 64;
constexpr Duration kExchangeTimeout = 5s;

std::string response(std::string_view status, std::string_view body) {
  return fmt::format(
      "HTTP/1.1 {}\r\nContent-Type: text/plain; version=0.0.4\r\nContent-Length: {}\r\n"
      "Connection: close\r\n\r\n{}",
      status, body.size(), body);
}

void add_process(Page& page) {
  double all_pages = 0;
  double resident_pages = 0;
  std::ifstream("/proc/self/statm") >> all_pages >> resident_pages;
  page.gauge("resident_memory_bytes", "Memory in use.", resident_pages * getpagesize());
  if (const auto heap = heap_bytes())
    page.gauge("heap_bytes", "Memory that is allocated, and not yet freed.", *heap);
  page.counter("cpu_seconds", "Processor time used.", static_cast<double>(std::clock()) / CLOCKS_PER_SEC);
}

// One request and its response.
struct Exchange {
  net::Socket socket;
  std::shared_ptr<void> ticket;
  asio::steady_timer deadline{socket.get_executor(), kExchangeTimeout};
  std::string bytes;
};

}  // namespace

class Exporter::Service : public std::enable_shared_from_this<Service> {
 public:
  Service(net::Acceptor acceptor, Source source)
      : acceptor_(std::make_shared<net::Acceptor>(std::move(acceptor))), source_(std::move(source)) {
    net::keep_accepting(acceptor_, [this](net::Socket socket) { begin(std::move(socket)); });
  }

 private:
  void begin(net::Socket socket) {
    if (tickets_.use_count() > kMaxExchanges) return;
    const std::shared_ptr<Exchange> exchange(new Exchange{std::move(socket), tickets_});
    exchange->deadline.async_wait([weak = std::weak_ptr(exchange)](asio::error_code error) {
      if (const auto late = weak.lock()) late->socket.close(error);
    });
    asio::async_read_until(exchange->socket, asio::dynamic_buffer(exchange->bytes, kMaxRequestBytes),
                           "\r\n\r\n",
                           [exchange, weak = weak_from_this()](asio::error_code error, size_t /*size*/) {
                             const auto service = weak.lock();
                             if (error || !service) return;
                             exchange->bytes = service->answer(exchange->bytes);
                             asio::async_write(exchange->socket, asio::buffer(exchange->bytes),
                                               [exchange](asio::error_code, size_t) {});
                           });
  }

  std::string answer(std::string_view request) const {
    const std::string_view target = request.substr(0, request.find_first_of(" ?", request.find(' ') + 1));
    if (target == "GET /metrics") return response("200 OK", scrape());
    if (target != "GET /health")
      return response("404 Not Found", "There are GET /metrics and GET /health.\n");
    const std::string trouble = source_.trouble();
    return trouble.empty() ? response("200 OK", "ok\n") : response("503 Service Unavailable", trouble + '\n');
  }

  std::string scrape() const {
    Page page;
    source_.collect(page);
    add_process(page);
    page.gauge("healthy", "1 if /health answers 200.", source_.trouble().empty() ? 1 : 0);
    if (source_.tls) {
      source_.tls->reload();
      page.gauge("certificate_expiry_timestamp_seconds",
                 "When the certificate in use, or its authority, ends.",
                 static_cast<double>(source_.tls->expiry_in_seconds().count()));
    }
    return page.text();
  }

  const std::shared_ptr<net::Acceptor> acceptor_;
  const Source source_;
  const std::shared_ptr<void> tickets_ = std::make_shared<char>();  // Each Exchange holds a copy.
};

Exporter::Exporter(net::Loop& loop, const std::string& address, Source source) {
  if (address.empty()) return;
  service_ = std::make_shared<Service>(net::bind_tcp(loop.context(), address), std::move(source));
}

Exporter::~Exporter() = default;

}  // namespace larch::metrics
