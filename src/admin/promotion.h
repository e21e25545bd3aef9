#pragma once

#include "admin/status.h"

namespace larch::admin {

// What `larch promote` would do to the cluster that a survey found.
struct Promotion {
  enum class Way : uint8_t {
    none,    // The site serves already.
    move,    // It follows a leader, and can take over as planned moves do.
    forced,  // By the orders below.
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
  std::vector<ServerId> off;     // By the operator's word.
  std::string account;           // For the operator to read first.

  // Its last bits name the best heir, so that a fence shows which site it was for.
  Term term_at(const ClusterStatus& surveyed, std::chrono::system_clock::time_point now) const;
  // Each must be done before the next is given. They may stop anywhere, and a new promotion begin.
  // The operator's word must have been true at some time since that survey.
  std::vector<Order> orders(const ClusterStatus& surveyed, Term term) const;
  // Throws std::runtime_error if a server that answers has writes that the heirs lack. The old site may take
  // more until it is fenced, so this must pass again between the last `fence` and the first `promote`.
  void check_passes_no_log(const ClusterStatus& cluster) const;
  bool operator==(const Promotion&) const = default;
};

// Without a `site` it takes the standby, unless a site other than `home` leads. Throws std::runtime_error
// with the reason if that site can't be promoted. `not_promoted` are silent sites or servers, by the
// operator's word.
Promotion plan_promotion(const ClusterStatus& cluster, std::string site, const std::string& home,
                         const std::vector<std::string>& not_promoted = {});

// What `larch site resume` would do.
struct Resuming {
  std::vector<ServerId> servers;
  bool is_founding = false;

  // Each must be done before the next is given, however long after that survey.
  std::vector<Promotion::Order> orders(const ClusterStatus& surveyed, Term term) const;
};

// Throws std::runtime_error with the reason if it must do nothing.
Resuming plan_resuming(const ClusterStatus& cluster);

}  // namespace larch::admin
