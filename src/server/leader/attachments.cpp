#include "server/leader/attachments.h"

#include <algorithm>

#include "base/check.h"
#include "server/rights/reading.h"

namespace larch::server {
namespace {

LogPoint floor_in(const wire::Message& message) {
  if (const auto* reply = std::get_if<wire::Reply>(&message)) return reply->floor;
  if (const auto* receipt = std::get_if<wire::Receipt>(&message)) return receipt->floor;
  const auto* answers = std::get_if<wire::Answers>(&message);
  return answers != nullptr ? answers->floor : LogPoint{};
}

}  // namespace

AttachmentId Attachments::attach(Path path, wire::Epoch epoch, const RightsPtr& rights) {
  LARCH_CHECK(!find(path));
  (path.channel ? relayed_[path.connection][path.channel] : direct_[path.connection]) = ++last_;
  attachments_.emplace(last_, Attachment{path, epoch, rights});
  send(last_, wire::Attached{.epoch = epoch,
                             .packet_budget = outbox_.budget(),
                             .rights = text_of(rights),
                             .offers_news = offers_news_});
  return last_;
}

void Attachments::detach(AttachmentId attachment) {
  send(attachment, wire::Detached{epoch(attachment)});
  const auto [connection, channel] = path(attachment);
  if (!channel) {
    direct_.erase(connection);
  } else if (auto& channels = relayed_.at(connection); channels.size() > 1) {
    channels.erase(channel);
  } else {
    relayed_.erase(connection);
  }
  attachments_.erase(attachment);
}

AttachmentId Attachments::find(Path path) const {
  if (!path.channel) {
    const auto found = direct_.find(path.connection);
    return found == direct_.end() ? AttachmentId{} : found->second;
  }
  const auto channels = relayed_.find(path.connection);
  if (channels == relayed_.end()) return {};
  const auto found = channels->second.find(path.channel);
  return found == channels->second.end() ? AttachmentId{} : found->second;
}

std::vector<AttachmentId> Attachments::on(wire::ConnectionId connection) const {
  std::vector<AttachmentId> found;
  if (const AttachmentId direct = find({connection})) found.push_back(direct);
  if (const auto channels = relayed_.find(connection); channels != relayed_.end()) {
    for (const auto& [channel, attachment] : channels->second) found.push_back(attachment);
  }
  std::ranges::sort(found);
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
  if (const LogPoint floor = floor_in(message); floor && on_floor_ && patience == wire::Patience::none)
    on_floor_(found->second.path.connection, floor);
  server::send(outbox_, now, found->second.path, std::move(message), patience);
}

}  // namespace larch::server
