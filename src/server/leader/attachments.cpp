#include "server/leader/attachments.h"

#include <algorithm>

#include "base/check.h"
#include "server/rights/reading.h"

namespace larch::server {

AttachmentId Attachments::attach(Path path, wire::Epoch epoch, const RightsPtr& rights) {
  LARCH_CHECK(!find(path));
  (path.channel ? relayed_[path] : direct_[path.connection]) = ++last_;
  attachments_.emplace(last_, Attachment{path, epoch, rights});
  send(last_, wire::Attached{epoch, outbox_.budget(), text_of(rights)});
  return last_;
}

void Attachments::detach(AttachmentId attachment) {
  send(attachment, wire::Detached{epoch(attachment)});
  relayed(attachment) ? relayed_.erase(path(attachment)) : direct_.erase(path(attachment).connection);
  attachments_.erase(attachment);
}

AttachmentId Attachments::find(Path path) const {
  if (!path.channel) {
    const auto found = direct_.find(path.connection);
    return found == direct_.end() ? AttachmentId{} : found->second;
  }
  const auto found = relayed_.find(path);
  return found == relayed_.end() ? AttachmentId{} : found->second;
}

std::vector<AttachmentId> Attachments::on(wire::ConnectionId connection) const {
  std::vector<AttachmentId> found;
  if (const AttachmentId direct = find({connection})) found.push_back(direct);
  for (auto at = relayed_.lower_bound({connection});
       at != relayed_.end() && at->first.connection == connection; ++at) {
    found.push_back(at->second);
  }
  return found;
}

std::vector<AttachmentId> Attachments::all() const {
  std::vector<AttachmentId> found;
  found.reserve(attachments_.size());
  for (const auto& [id, attachment] : attachments_) found.push_back(id);
  std::ranges::sort(found);
  return found;
}

void Attachments::send(Instant now, AttachmentId attachment, wire::Message&& message,
                       wire::Patience patience) {
  const auto found = attachments_.find(attachment);
  if (found == attachments_.end()) return;
  if (auto* reply = std::get_if<wire::Reply>(&message)) hide_unreadable(found->second.rights, *reply);
  server::send(outbox_, now, found->second.path, std::move(message), patience);
}

}  // namespace larch::server
