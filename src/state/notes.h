#pragma once

#include <chrono>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <variant>
#include <vector>

#include "base/id.h"

// What the log says about the cluster itself. None of it changes an answer to a client.
namespace larch::state {

// Since 1970, in UTC. It only dates things: no lease or timeout depends on it.
using WallTime = std::chrono::microseconds;

// When the inputs since the last stamp were logged, or were deposited with a keeper.
struct Stamp {
  WallTime time{};
  WallTime doubt{};  // If the servers' clocks disagreed, it may have been this much later.
  LARCH_FIELDS(time, doubt)

  WallTime latest() const { return time + doubt; }
};

// Something that an operator asked for. It may be logged more than once.
struct Act {
  // Each has its own room in the record, so that no agent can crowd out what operators did.
  enum class Kind : uint8_t { order, extract, refusal, signal };  // The last only from format 9.
  friend constexpr Kind last_value(Kind /*any*/) { return Kind::signal; }

  WallTime time{};
  std::string certificate;
  std::string what;
  Kind kind = Kind::order;
  LARCH_FIELDS(time, certificate, what)
  LARCH_ADDED_FIELDS(kind)
  auto operator<=>(const Act&) const = default;
};

// No certificate with this name is accepted again.
struct Revoke {
  std::string certificate;
  LARCH_FIELDS(certificate)
};

// Not logged as such: the applier makes one of each change of members.
struct Members {
  std::vector<ServerId> staying;
  ServerId leaving;
  LARCH_FIELDS(staying, leaving)
  LARCH_ADDED_FIELDS()
};

// An archive has the log up to this entry, which was made at that time.
struct Archived {
  uint64_t archive = 0;
  Index through;
  WallTime time{};
  LARCH_FIELDS(archive, through, time)
};
// All of them. Only logs from before format 5 have it.
struct ForgetArchives {
  LARCH_FIELDS()
};
struct RetireArchives {
  std::vector<uint64_t> archives;
  LARCH_FIELDS(archives)
};
inline constexpr size_t kMaxArchives = 8;
// An archive that has not reported for this long no longer follows.
inline constexpr std::chrono::seconds kSilenceOfARetiredArchive{5};

// Only leaders of 0.9.0 and before log it. It changes nothing.
struct LongTerm {
  LARCH_FIELDS()
};

// Every certificate with this name has these rights from now on, whatever it was made with.
struct SetRights {
  static constexpr size_t kMostCertificates = 4096;

  std::string certificate;
  std::string rights;
  LARCH_OPEN_FIELDS(certificate, rights)
};
// A restore puts this before the rights that it keeps. They then only narrow what a certificate was made
// with, since that is newer. It is a space so that 0.8.0, to which the cluster may go back, passes over it.
inline constexpr std::string_view kAtMost = " ";
using RightsByName = std::map<std::string, std::string>;

// A backup has been finished. It holds the database as it was at that time.
struct BackedUp {
  WallTime time{};
  LARCH_OPEN_FIELDS(time)
};

using Note = std::variant<Stamp, Act, Revoke, Members, Archived, ForgetArchives, RetireArchives, LongTerm,
                          SetRights, BackedUp>;

// What the notes so far amount to, for a server's core.
struct Standing {
  uint64_t origin = 0;  // Stands for what the cluster was restored from. Zero if it was not.
  std::set<std::string> revoked;
  std::set<ServerId> removed;  // And not added again.
  std::map<uint64_t, Archived> archives;
  std::vector<Act> recent_acts;
  std::shared_ptr<const RightsByName> rights = std::make_shared<RightsByName>();
  uint64_t rights_changes = 0;
  WallTime backed_up{};  // Zero if never.

  Archived laggard() const;  // The archive that has least, or all zero.
  bool has_room_for(uint64_t archive) const;
};

}  // namespace larch::state
