#pragma once

#include <map>
#include <string>

#include "consensus/raft.h"
#include "server/host.h"
#include "wire/transport.h"

namespace larch::server {

// Keeps a cluster of two releases to the older one's format, until an operator raises it. The format is part
// of the membership, so arbiters, backups and archives have it too.
//
// A raise is logged only once every member has closed its folder to the older release. That word, unlike its
// release, stays true however late it arrives.
class Upgrades {
 public:
  Upgrades(consensus::Raft& raft, Host& host, uint32_t newest_format)
      : raft_(raft), host_(host), newest_format_(newest_format) {}

  void on_introduction(wire::ConnectionId connection, wire::Role role, wire::Introduction introduction);
  void on_close(wire::ConnectionId connection) { guests_.erase(connection); }

  // Whether Raft may have a member's message. No server follows or elects one whose log it could not read.
  // Nor does it work with an older release unless the last upgrade was confirmed, since nothing tests that.
  bool admits(Instant now, const wire::RaftFrame& frame, const consensus::Message& message);
  std::string advice(Instant now) const;  // Empty unless this server is shut out so.

  // Takes out of an agent's message whatever is newer than the state's format. False if nothing is left.
  bool fit(uint32_t applied_format, wire::Message& message) const {
    return applied_format >= newest_format_ || cut_down(applied_format, message);
  }

  // The admin verbs `release` and `format_raise`, and the check of all others. They throw Error.
  std::string describe(Instant now) const;
  void raise(Instant now, uint32_t to);
  void check_call(wire::ConnectionId connection, const std::string& verb);

 private:
  struct Guest {
    wire::Role role = wire::Role::agent;
    wire::Introduction introduction;
    bool copies = false;  // The log or the store.
  };
  struct Heard {
    uint32_t newest_format = 0;
    uint32_t folder_format = 0;
    Instant at;
  };

  static bool cut_down(uint32_t format, wire::Message& message);
  void close_folder(uint32_t format);
  std::vector<std::string> obstacles(Instant now, uint32_t to) const;
  std::vector<std::string> old_copiers(uint32_t to) const;  // Those of them that only this server knows.

  consensus::Raft& raft_;
  Host& host_;
  const uint32_t newest_format_;
  uint32_t asked_of_folder_ = host_.folder_format();
  std::map<wire::ConnectionId, Guest> guests_;
  std::map<ServerId, Heard> members_;
  std::string refusal_;
  Instant refused_at_ = Instant::min();
};

}  // namespace larch::server
