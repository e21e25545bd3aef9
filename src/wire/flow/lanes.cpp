#include "wire/flow/lanes.h"

#include <algorithm>
#include <array>

#include "base/overloaded.h"

namespace larch::wire {
namespace {

// An encoded message starts with its type.
template <class... Types>
bool carries(const Relayed& relayed) {
  static const std::array kTypes{static_cast<char>(Message(Types{}).index())...};
  return !relayed.message.empty() && std::ranges::count(kTypes, relayed.message.front()) != 0;
}

bool carries_many_notes(const Relayed& relayed) {
  constexpr size_t kFewBytes = 4 << 10;
  return relayed.message.size() > kFewBytes && carries<Ping>(relayed) &&
         std::get<Ping>(decode(relayed.message)).has_only_notes();
}

// A call follows its channel's Attached, so it can't pass the Attach. The leader drops one that the channel's
// end has passed, as if the connection had broken.
Lane lane_in_relay(const Relayed& relayed) {
  if (carries_many_notes(relayed)) return {Lane::Kind::notes, relayed.channel.value};
  if (carries<Ping, Pong, Timings>(relayed)) return {Lane::Kind::renewals};
  const bool is_call = carries<Request, Escrowed, Cancel, Reads>(relayed);
  return {is_call ? Lane::Kind::channel_calls : Lane::Kind::channel, relayed.channel.value};
}

}  // namespace

bool divides_attachments(const Message& message) {
  return std::holds_alternative<Attach>(message) || std::holds_alternative<Attached>(message) ||
         std::holds_alternative<Detached>(message);
}

std::optional<Lane> lane_of(const Message& message) {
  if (divides_attachments(message)) return std::nullopt;
  using Kind = Lane::Kind;
  using Found = std::optional<Lane>;
  const auto of = [](SessionId session) -> Found { return Lane{Kind::session, session.value}; };
  return std::visit(
      Overloaded{
          [&](const Request& request) { return of(request.session.id); },
          [&](const Escrowed& escrowed) { return of(escrowed.request.session.id); },
          [&](const Deposit& deposit) { return of(deposit.copy.request.session.id); },
          [&](const Cancel& cancel) { return of(cancel.session.id); },
          [&](const Reads& reads) { return reads.subscription ? Lane{Kind::news} : of(reads.session.id); },
          // A Recall that passed a range, or the Reply to a write that should patch it, would miss it.
          [&](const Answers& answers) -> Found {
            if (answers.subscription) return Lane{Kind::news};
            return answers.fill ? Lane{} : of(answers.session);
          },
          [](const Release& release) -> Found {
            return Lane{release.subscription ? Kind::news : Kind::common};
          },
          [](const Subscribe& /*start*/) -> Found { return Lane{Kind::news}; },
          [](const Unsubscribed& /*end*/) -> Found { return Lane{Kind::news}; },
          [](const WantNews& /*wish*/) -> Found { return Lane{Kind::news}; },
          [](const News& /*news*/) -> Found { return Lane{Kind::news}; },
          [](const Ping& ping) -> Found {
            return Lane{ping.has_only_notes() ? Kind::notes : Kind::renewals};
          },
          [](const Pong& /*pong*/) -> Found { return Lane{Kind::renewals}; },
          [](const Directory& /*directory*/) -> Found { return Lane{Kind::renewals}; },
          [](const Probe& /*probe*/) -> Found { return Lane{Kind::renewals}; },
          [](const Echo& /*echo*/) -> Found { return Lane{Kind::renewals}; },
          [](const Timings& /*timings*/) -> Found { return Lane{Kind::renewals}; },
          [](const RaftFrame& frame) -> Found { return Lane{frame.in_log_order ? Kind::log : Kind::common}; },
          [](const Relayed& relayed) -> Found { return lane_in_relay(relayed); },
          [](const ChangesPage& /*page*/) -> Found { return Lane{Kind::feed}; },
          [](const Goodbye& /*goodbye*/) { return Found(); },
          [](const auto& /*other*/) -> Found { return Lane{}; }},
      message);
}

}  // namespace larch::wire
