#include "server/leader/attachments.h"

#include "base/check.h"

namespace larch::server {

AttachmentId Attachments::attach(Path path, wire::Epoch epoch) {
  LARCH_CHECK(by_path_.emplace(path, ++last_).second);
  attachments_.emplace(last_, Attachment{path, epoch});
  if (relayed(last_)) ++relayed_count_;
  send(last_, wire::Attached{epoch, outbox_.budget()});
  return last_;
}

void Attachments::detach(AttachmentId attachment) {
  send(attachment, wire::Detached{epoch(attachment)});
  if (relayed(attachment)) --relayed_count_;
  by_path_.erase(attachments_.at(attachment).path);
  attachments_.erase(attachment);
}

AttachmentId Attachments::find(Path path) const {
  const auto found = by_path_.find(path);
  return found == by_path_.end() ? AttachmentId{} : found->second;
}

std::vector<AttachmentId> Attachments::on(wire::ConnectionId connection) const {
  std::vector<AttachmentId> found;
  for (auto at = by_path_.lower_bound({connection});
       at != by_path_.end() && at->first.connection == connection; ++at) {
    found.push_back(at->second);
  }
  return found;
}

std::vector<AttachmentId> Attachments::all() const {
  std::vector<AttachmentId> found;
  found.reserve(attachments_.size());
  for (const auto& [id, attachment] : attachments_) found.push_back(id);
  return found;
}

void Attachments::send(AttachmentId attachment, const wire::Message& message) {
  send({}, attachment, message, wire::Patience::none);
}

void Attachments::send(Instant now, AttachmentId attachment, const wire::Message& message,
                       wire::Patience patience) {
  const auto found = attachments_.find(attachment);
  if (found != attachments_.end()) server::send(outbox_, now, found->second.path, message, patience);
}

}  // namespace larch::server
