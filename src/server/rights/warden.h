#pragma once

#include "server/admin/counters.h"
#include "server/admin/scribe.h"
#include "server/applied_sessions.h"

namespace larch::server {

// Holds each message from an agent to the rights of that agent's certificate. An attachment ends when those
// change, so all its messages are judged alike.
class Warden {
 public:
  // `format` is the state's, as far as it has applied.
  Warden(const Gatekeeper& gatekeeper, Scribe& scribe, Counters& counters, const AppliedSessions& sessions,
         const uint32_t& format)
      : gatekeeper_(gatekeeper), scribe_(scribe), counters_(counters), sessions_(sessions), format_(format) {}

  // Every server calls this before it does anything else with the message. Reads and an Attach get their
  // `rights`, and an Open or a Ping its `certificate`. On the leader a forbidden request becomes a refusal,
  // which is logged and so uses up its number.
  void screen(Instant now, Path path, wire::Message& message, LeaderTerm* leader);
  // A keeper's deposits are logged unscreened if the leader is lost.
  bool admits(Path path, wire::Deposit& deposit) const;
  // Unless it may read all these subtrees. None stands for the whole tree.
  std::optional<Result> denial_of(Instant now, Path path, const std::vector<Key>& roots, LeaderTerm* leader);

 private:
  void screen(Instant now, Path path, const RightsPtr& rights, wire::Reads& reads, LeaderTerm* leader);
  // False if it is changed, and so no longer as its keepers have it.
  bool screen(Instant now, Path path, const RightsPtr& rights, wire::Request& request, LeaderTerm& leader);
  wire::CertificateHash certificate_of(Path path) const;
  void record(Instant now, Path path, const Refusal& refusal, LeaderTerm* leader);

  const Gatekeeper& gatekeeper_;
  Scribe& scribe_;
  Counters& counters_;
  const AppliedSessions& sessions_;
  const uint32_t& format_;
};

}  // namespace larch::server
