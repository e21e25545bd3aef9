#include "server/rights/reading.h"

#include <utility>

namespace larch::server {

Result answer_within(const wire::Reads& reads, const Read& read, absl::FunctionRef<Result()> answer) {
  const RightsPtr& rights = reads.rights;
  if (!rights) return answer();
  if (const std::optional<Refusal> refusal = rights->refusal_of(read)) return denial(*refusal);
  const Key* fence = rights->fence_of(read);
  Result result = answer();
  if (fence != nullptr && result.ok() && !fence->contains(result.key)) return {};
  return result;
}

wire::FillRequest narrowed(const RightsPtr& rights, wire::FillRequest request) {
  if (is_readable(rights, request.bounds)) return request;
  request.checksum = 0;  // It is of the wider bounds.
  for (const Span& part : rights->readable_parts(std::exchange(request.bounds, {}))) {
    const std::string& position = request.position;
    if (request.reverse ? part.begin < position && position <= part.end : part.contains(position))
      request.bounds = part;
  }
  return request;
}

bool is_readable(const RightsPtr& rights, const Span& span) {
  return !rights || span.empty() || rights->readable_parts(span) == std::vector{span};
}

void hide_unreadable(const RightsPtr& rights, wire::Reply& reply) {
  if (rights && !rights->may_read(reply.result.key)) reply.result.key = {};
}

}  // namespace larch::server
