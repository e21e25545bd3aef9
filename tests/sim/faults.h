#pragma once

#include <map>

#include "sim/world.h"

namespace larch::sim {

// Strikes at random until it is destroyed. Each run draws its own mix, since leaving most kinds out lets the
// rest go deeper. It stays within the product's assumptions: only a minority of logs is bad at one time,
// and one store is sound.
class Faults {
 public:
  explicit Faults(World& world);
  ~Faults() { *active_ = false; }
  Faults(const Faults&) = delete;
  Faults& operator=(const Faults&) = delete;

  // The mix leaves clients, agents and their links alone, so no session may expire.
  bool spares_sessions() const { return spares_sessions_; }

 private:
  struct Kind {
    const char* name;
    void (Faults::*strike)();
    bool can_end_sessions = false;
  };

  void keep_striking();
  void strike();
  void later(Duration delay, const Task& task);
  Duration outage();
  ServerProcess& some_server();
  Process& some_application();
  void take_down(Process& process);
  void freeze(Process& process, Duration span);
  void sever(const std::vector<Process*>& from, const std::vector<Process*>& to, bool both_ways,
             Duration span);
  std::vector<Process*> servers_but(const Process& process);
  void order(const std::string& verb, uint64_t id, Duration patience);

  void crash_server() { take_down(some_server()); }
  void crash_all_servers();
  void pause_server() { freeze(some_server(), outage()); }
  void crash_application() { take_down(some_application()); }
  void pause_application();
  void isolate_server();
  void strand_leader();
  void leave_the_ignorant();
  void topple_leaders();
  void topple();
  void ambush(ServerProcess& leader);
  void ambush_escrow(ServerProcess& leader);
  void scramble_deposits(ServerProcess& leader, Duration span);
  void restart_followers();
  void cut_server_link();
  void spoil_links(Process& process, const Shape& shape);
  void thin_links();
  void lengthen_links();
  void spoil_port();
  void cut_agent();
  void partition();
  void reset_connections();
  void stall_log() { some_server().stall_log(outage()); }
  void stall_store() { some_server().stall_store(outage()); }
  void fill_disks();
  bool may_spoil_disk_of(const ServerProcess& server);
  bool has_heir_to_store_of(const ServerProcess& server);
  void swap_disk();
  void damage_stores();
  void move_name();
  void transfer();
  void spoil_transfer();
  void change_members();
  void end_session();
  void change_rights();
  void change_releases();
  void restart_in_release(ServerProcess& server, uint32_t newest_format);
  void lose_site();
  void split_sites();
  void rearrange();
  void reboot_beside_the_dead();
  bool changes_votes() const;
  bool has_heir(const ServerProcess& server);

  World& world_;
  Timeline& timeline_;
  Random& random_;
  std::shared_ptr<bool> active_ = std::make_shared<bool>(true);
  std::vector<Kind> mix_;
  Time ambush_ends_{};
  bool spares_sessions_ = true;
  int64_t leaders_to_topple_ = 0;
  Duration gap_;
  Duration longest_outage_;
  std::map<ServerId, std::vector<Folder>> old_folders_;
};

}  // namespace larch::sim
