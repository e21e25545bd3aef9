#pragma once

#include <filesystem>
#include <list>
#include <memory>

#include "client/async_client.h"

namespace larch::omi {

// The sessions in which the agent's earlier starts may have left an update on its way. Each can apply until
// its session has ended, which only the cluster can tell. An empty file names each for the next start.
class EarlierWriters {
 public:
  EarlierWriters(net::Loop& loop, AsyncClient& client, std::filesystem::path notes);

  bool any() const { return live_ > 0; }

  // Before a session's update is sent. Returns false if the note can't be made.
  bool note(const wire::Credentials& session);
  void erase_note(const wire::Credentials& session) const;

 private:
  std::filesystem::path note_of(const wire::Credentials& session) const;
  void watch(AsyncSession& session);

  net::Loop& loop_;
  const std::filesystem::path notes_;
  std::list<std::unique_ptr<AsyncSession>> sessions_;
  size_t live_ = 0;
  bool has_complained_ = false;
};

}  // namespace larch::omi
