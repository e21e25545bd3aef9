#include "server/leader/attachments.h"

#include <algorithm>

#include "base/check.h"
#include "server/rights/reading.h"

namespace larch::server {

AttachmentId Attachments::attach(Path path, wire::Epoch epoch, const RightsPtr& rights, Index ward_from) {
  adopt(++last_, path, epoch);
  attachments_.at(last_).rights = rights;
  attachments_.at(last_).is_ward = bool{ward_from};
  send(last_, wire::Attached{.epoch = epoch,
                             .packet_budget = outbox_.budget(),
                             .rights = text_of(rights),
                             .ward = ward_from ? last_.value : 0,
                             .applied = ward_from});
  return last_;
}

void Attachments::adopt(AttachmentId attachment, Path path, wire::Epoch epoch) {
  LARCH_CHECK(!find(path));
  (path.channel ? relayed_[path] : direct_[path.connection]) = attachment;
  attachments_.emplace(attachment, Attachment{path, epoch});
}

void Attachments::detach(AttachmentId attachment) {
  send(attachment, wire::Detached{epoch(attachment)});
  forget(attachment);
}

void Attachments::forget(AttachmentId attachment) {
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
  server::send(outbox_, now, found->second.path, std::move(message), patience, found->second.is_ward);
}

}  // namespace larch::server
