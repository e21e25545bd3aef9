#include "client/async_client.h"

#include "client/loop/process_host.h"

namespace larch {

AsyncClient::AsyncClient(net::Loop& loop, ClientOptions options)
    : host_(std::make_unique<client::ProcessHost>(loop, std::move(options))) {
  host_->network().serve(host_->core());
}

AsyncClient::~AsyncClient() {
  if (host_->origin().inherited()) client::leak(host_);
}

std::unique_ptr<AsyncSession> AsyncClient::open(SessionOptions options) {
  host_->origin().check();
  options.has_one_holder = true;
  return host_->core().open(std::move(options));
}

bool AsyncClient::can_keep_deadlines() const { return host_->core().has_had_stamp(); }

bool AsyncClient::has_sessions() const { return host_->core().has_sessions(); }

}  // namespace larch
