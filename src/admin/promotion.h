#pragma once

#include "admin/status.h"

namespace larch::admin {

// What `larch promote` would do to the cluster that a survey found.
struct Promotion {
  enum class Way : uint8_t {
    none,    // The site serves already.
    move,    // It follows a leader, and can take over as planned moves do.
    forced,  // By the orders below.
    alone,   // It has a leader, which waits for a second place. Only the last resort is left.
  };
  struct Order {
    ServerId server;
    std::string verb;
    std::string arguments;
  };

  Way way = Way::none;
  std::string site;
  ServerId best;  // The heir whose log the cluster goes on from.
  std::vector<ServerId> heirs;
  std::vector<ServerId> fenced;  // The others that answer.
  std::vector<ServerId> silent;
  std::vector<ServerId> third_places;  // Those that answer, and could agree to another promotion.
  bool is_last_resort = false;     // No second place agrees, so it rests on the word that the silent are off.
  bool passes_later = false;       // A server knows of a history that the heirs lack. See known_beyond.
  consensus::Testimony testimony;  // Empty unless it lets the heirs keep their whole log.
  std::string account;             // For the operator to read first.

  bool needs_word() const { return is_last_resort || passes_later; }
  // Its last bits name the best heir, so that a fence shows which site it was for.
  Term term_at(const ClusterStatus& surveyed, std::chrono::system_clock::time_point now) const;
  // Each must be done before the next is given. They may stop anywhere, and a new promotion begin.
  std::vector<Order> orders(const ClusterStatus& surveyed, Term term) const;
  // For the last resort, once that leader waits. All are repeated, in order, until the last is done.
  std::vector<Order> orders_to_go_on_alone(const ServerStatus& leader, const ClusterStatus& cluster) const;
  // Throws std::runtime_error if a server that answers has writes or members that the heirs lack. The old
  // site goes on until it is fenced, so this must pass between the last `fence` and the first `promote`.
  void check_once_fenced(const ClusterStatus& cluster) const;
  bool operator==(const Promotion&) const = default;
};

// False while an election may be under way, or some server has yet to miss its leader.
bool is_settled(const ClusterStatus& cluster);

// Without a `site` it takes the standby, unless a site other than `home` leads. Throws std::runtime_error
// with the reason if that site can't be promoted.
Promotion plan_promotion(const ClusterStatus& cluster, std::string site, const std::string& home,
                         bool allows_last_resort = false);

}  // namespace larch::admin
