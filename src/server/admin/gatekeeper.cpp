#include "server/admin/gatekeeper.h"

#include <algorithm>

#include "base/log.h"

namespace larch::server {
namespace {

constexpr uint64_t kFormedEmpty = 1;
constexpr Duration kInquiryPeriod = 200ms;
constexpr Duration kInquiryPatience = 2s;
constexpr Duration kMemory = 3s;  // Of an inquiry, of an answer to it, or of a foreign server.

bool lasts(const std::map<ServerId, Instant>& ends, ServerId id, Instant now) {
  const auto end = ends.find(id);
  return end != ends.end() && now < end->second;
}

}  // namespace

template <class Names>
std::vector<Path> Gatekeeper::revoke(const Names& certificates) {
  const size_t before = revoked_.size();
  revoked_.insert(certificates.begin(), certificates.end());
  std::vector<Path> ended;
  if (revoked_.size() == before) return ended;
  peers_.set_revoked(revoked_);
  for (const auto& [path, holder] : holders_) {
    if (is_revoked(holder.certificate)) ended.push_back(path);
  }
  return ended;
}

std::vector<Path> Gatekeeper::update(std::shared_ptr<const state::Standing> standing) {
  if (standing == standing_) return {};
  standing_ = std::move(standing);
  return revoke(standing_->revoked);
}

std::vector<Path> Gatekeeper::heed(ServerId id) {
  const auto told = unheeded_.find(id);
  if (told == unheeded_.end() || !is_member(id)) return {};
  return revoke(unheeded_.extract(told).mapped());
}

bool Gatekeeper::on_open(wire::ConnectionId connection) {
  const wire::Peer& peer = *transport_.peer(connection);
  holders_[{connection}] = {peer.name,
                            peer.role == wire::Role::server ? server_named(peer.name) : ServerId{}};
  return !is_revoked(peer.name);
}

void Gatekeeper::on_close(wire::ConnectionId connection) {
  holders_.erase(holders_.lower_bound({connection}), holders_.lower_bound({connection + 1}));
}

bool Gatekeeper::on_channel_opened(Path path, const std::string& certificate) {
  holders_[path] = {certificate};
  return !is_revoked(certificate);
}

std::string Gatekeeper::certificate_of(wire::ConnectionId connection) const {
  const auto holder = holders_.find({connection});
  return holder == holders_.end() ? "" : holder->second.certificate;
}

ServerId Gatekeeper::server_of(wire::ConnectionId connection) const {
  const auto holder = holders_.find({connection});
  return holder == holders_.end() ? ServerId{} : holder->second.server;
}

bool Gatekeeper::is_member(ServerId id) const {
  return id && (raft_.membership().find_any(id) != nullptr || id == raft_.leader());
}

bool Gatekeeper::hears_raft_from(Instant now, ServerId id, Index applied) {
  if (is_member(id)) return true;
  if (raft_.leader()) return false;
  if (!standing_->removed.contains(id)) return true;
  // It may have been added again while this server was away.
  Inquiry& inquiry = inquiries_[id];
  if (now < inquiry.vouched_until) return true;
  if (now >= inquiry.next_question + kMemory) inquiry.began = now;
  if (now >= inquiry.next_question) {
    inquiry.next_question = now + kInquiryPeriod;
    ask_members_about(id, applied);
  }
  // All who know of its return may be gone, and then no quorum can form without it.
  return now >= inquiry.began + kInquiryPatience && !quorum_denies(now, inquiry);
}

void Gatekeeper::ask_members_about(ServerId id, Index applied) {
  const wire::AdminCall question{wire::CallId{id.value}, "vouch",
                                 fmt::format(R"({{"id":{},"after":{}}})", id.value, applied.value)};
  for (const consensus::Member& member : raft_.membership().members) {
    if (member.id != raft_.self()) peers_.send(member.id, question);
  }
}

bool Gatekeeper::quorum_denies(Instant now, const Inquiry& inquiry) const {
  const consensus::Membership& membership = raft_.membership();
  const auto denies = [&](const consensus::Member& member) {
    return member.voter && (member.id == raft_.self() || lasts(inquiry.denied_until, member.id, now));
  };
  return static_cast<size_t>(std::ranges::count_if(membership.members, denies)) >= membership.quorum();
}

void Gatekeeper::on_reply(Instant now, wire::ConnectionId connection, const wire::AdminReply& reply) {
  const auto inquiry = inquiries_.find(ServerId{reply.tag.value});
  if (inquiry == inquiries_.end()) return;
  if (reply.status == Status::ok) inquiry->second.vouched_until = now + kMemory;
  if (reply.status == Status::invalid) inquiry->second.denied_until[server_of(connection)] = now + kMemory;
}

uint64_t Gatekeeper::origin() const {
  if (standing_->origin != 0) return standing_->origin;
  return raft_.last_index() ? kFormedEmpty : 0;
}

bool Gatekeeper::shares_origin(Instant now, ServerId id, uint64_t origin) {
  if (origin == 0 || this->origin() == 0 || origin == this->origin()) return true;
  const bool is_news = !lasts(foreign_until_, id, now);
  foreign_until_[id] = now + kMemory;
  if (is_news) log::error("{}", advice(now));
  return false;
}

std::string Gatekeeper::advice(Instant now) const {
  for (const auto& [id, until] : foreign_until_) {
    if (now >= until) continue;
    return fmt::format(
        "This server and server {} were not restored from the same backup and moment, so they ignore each "
        "other. "
        "Stop the wrong one, empty its data folder, and restore it as the others were.",
        id.value);
  }
  return "";
}

}  // namespace larch::server
