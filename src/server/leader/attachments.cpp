#include "server/leader/attachments.h"

#include "base/check.h"

namespace larch::server {

LinkId Attachments::attach(Path path, uint64_t epoch) {
  LARCH_CHECK(by_path_.emplace(path, ++last_).second);
  attachments_.emplace(last_, Link{path, epoch});
  if (relayed(last_)) ++relayed_count_;
  send(last_, wire::Attached{epoch, outbox_.budget()});
  return last_;
}

void Attachments::detach(LinkId link) {
  send(link, wire::Detached{epoch(link)});
  if (relayed(link)) --relayed_count_;
  by_path_.erase(attachments_.at(link).path);
  attachments_.erase(link);
}

LinkId Attachments::find(Path path) const {
  const auto found = by_path_.find(path);
  return found == by_path_.end() ? LinkId{} : found->second;
}

std::vector<LinkId> Attachments::on(wire::ConnectionId connection) const {
  std::vector<LinkId> found;
  for (auto at = by_path_.lower_bound({connection});
       at != by_path_.end() && at->first.connection == connection; ++at) {
    found.push_back(at->second);
  }
  return found;
}

std::vector<LinkId> Attachments::all() const {
  std::vector<LinkId> found;
  found.reserve(attachments_.size());
  for (const auto& [id, link] : attachments_) found.push_back(id);
  return found;
}

void Attachments::send(LinkId link, const wire::Message& message) {
  send({}, link, message, wire::Patience::none);
}

void Attachments::send(Instant now, LinkId link, const wire::Message& message, wire::Patience patience) {
  const auto found = attachments_.find(link);
  if (found != attachments_.end()) server::send(outbox_, now, found->second.path, message, patience);
}

}  // namespace larch::server
