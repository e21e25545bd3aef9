#pragma once

#include <map>

#include "base/codec.h"
#include "usage/ledger.h"
#include "wire/transport.h"

namespace larch::usage {

// As the verb `usage` gives them, one after another.
struct Posting {
  Duration age{};
  std::string certificate;
  std::string usage;  // Encoded, so that a server spends little on a thousand.
  LARCH_OPEN_FIELDS(age, certificate, usage)
};

struct Expiry {
  std::chrono::seconds time = std::chrono::seconds::max();  // Since 1970.
  std::string certificate;
  auto operator<=>(const Expiry&) const = default;
};

// The last report of each agent that is attached through this server. The leader has no more to do with them
// than any other: the operator's tool adds them up.
class Board {
 public:
  void post(Instant now, wire::ConnectionId agent, std::string certificate, const wire::Usage& usage) {
    if (std::string encoded = codec::encode(usage); encoded.size() <= kLargestReport)
      postings_[agent] = {now, usage.certificate_ends, {{}, std::move(certificate), std::move(encoded)}};
  }
  void on_close(wire::ConnectionId agent) { postings_.erase(agent); }

  std::string recent(Instant now) {
    std::string all;
    for (auto& [agent, each] : postings_) {
      each.posting.age = now - each.at;
      if (each.posting.age <= 3 * kReportPeriod && all.size() < wire::kMaxFrameBytes / 2)
        codec::Encoder(all).put(each.posting);
    }
    return all;
  }

  Expiry nearest_expiry(Instant now) const {
    Expiry nearest;
    for (const auto& [agent, each] : postings_) {
      if (each.ends > 0s && each.ends < nearest.time && now - each.at <= 2 * kIdleReportPeriod)
        nearest = {each.ends, each.posting.certificate};
    }
    return nearest;
  }

 private:
  static constexpr size_t kLargestReport = 16384;
  struct Dated {
    Instant at;
    std::chrono::seconds ends;
    Posting posting;
  };

  std::map<wire::ConnectionId, Dated> postings_;
};

}  // namespace larch::usage
