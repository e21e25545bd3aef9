#include "wire/lanes.h"

#include "base/overloaded.h"

namespace larch::wire {

std::optional<Lane> lane_of(const Message& message) {
  using Kind = Lane::Kind;
  using Found = std::optional<Lane>;
  const auto of = [](SessionId session) -> Found { return Lane{Kind::session, session.value}; };
  return std::visit(
      Overloaded{
          [&](const Request& request) { return of(request.session.id); },
          [&](const Escrowed& escrowed) { return of(escrowed.request.session.id); },
          [&](const Deposit& deposit) { return of(deposit.copy.request.session.id); },
          [&](const Cancel& cancel) { return of(cancel.session.id); },
          [&](const Reads& reads) { return of(reads.session.id); },
          // A Recall that passed a range, or the Reply to a write that should patch it, would miss it.
          [&](const Answers& answers) { return answers.fill ? Lane{} : of(answers.session); },
          [](const Pong& /*pong*/) -> Found { return Lane{Kind::renewals}; },
          [](const RaftFrame& frame) -> Found { return Lane{frame.in_log_order ? Kind::log : Kind::common}; },
          [](const Relayed& relayed) -> Found {
            return Lane{Kind::channel, relayed.channel.value};
          },
          [](const Attach& /*attach*/) { return Found(); },
          [](const Attached& /*attached*/) { return Found(); },
          [](const Detached& /*detached*/) { return Found(); },
          [](const Goodbye& /*goodbye*/) { return Found(); },
          [](const auto& /*other*/) -> Found { return Lane{}; }},
      message);
}

}  // namespace larch::wire
