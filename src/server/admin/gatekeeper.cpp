#include "server/admin/gatekeeper.h"

#include <iterator>
#include <utility>

#include "base/log.h"
#include "server/rights/peer_roles.h"
#include "state/entry.h"

namespace larch::server {
namespace {

constexpr std::string_view kOperators = "admin";  // Their certificates' names start so.
constexpr size_t kMostBytesOfRights = 512 << 10;  // They are in every hello.
constexpr uint64_t kFormedEmpty = 1;
constexpr Duration kMemory = 3s;      // Of a foreign server.
constexpr Duration kRightsHold = 3s;  // Through a failover.
constexpr Duration kComplaintPeriod = 1min;

bool lasts(const std::map<ServerId, Instant>& ends, ServerId id, Instant now) {
  const auto end = ends.find(id);
  return end != ends.end() && now < end->second;
}

}  // namespace

std::vector<Path> Gatekeeper::revoke(const std::set<std::string>& certificates) {
  const size_t before = revoked_.size();
  revoked_.insert(certificates.begin(), certificates.end());
  std::vector<Path> ended;
  if (revoked_.size() == before) return ended;
  peers_.set_revoked(revoked_);
  host_.keep_revocations(revoked_);
  const size_t servers_before = std::exchange(revoked_servers_, {}).servers.size();
  for (const std::string& name : revoked_) {
    if (const ServerId id = server_named(name)) revoked_servers_.servers.push_back(id);
  }
  for (const auto& [path, holder] : holders_) {
    if (is_revoked(holder.certificate)) {
      ended.push_back(path);
    } else if (!path.channel && !holder.server && revoked_servers_.servers.size() > servers_before) {
      transport_.send(path.connection, revoked_servers_);
    }
  }
  return ended;
}

void Gatekeeper::on_hello(const wire::PeerHello& hello) {
  unheeded_[hello.from] = hello;
  passwords_shown_[hello.from].insert(hello.passwords.begin(), hello.passwords.end());
}

std::vector<Path> Gatekeeper::update(std::shared_ptr<const state::Standing> standing) {
  if (standing == standing_) return {};
  const bool has_new_rights = !standing_ || standing->rights != standing_->rights;
  standing_ = std::move(standing);
  std::vector<Path> ended = revoke(standing_->revoked);
  if (has_new_rights) std::ranges::copy(with_old_rights(), std::back_inserter(ended));
  return ended;
}

bool Gatekeeper::begins_epoch() const {
  return raft_.is_leader() && in_force_.term < raft_.membership().epochs.current().term;
}

std::vector<state::SetRights> Gatekeeper::take_lost_limits() {
  if (!begins_epoch()) return {};
  const wire::RightsInForce told = std::exchange(by_tiebreaker_, {});
  state::RightsByName narrowed = *standing_->rights;
  for (const wire::RightsInForce* heard : {&told, &std::as_const(in_force_)}) {
    if (heard->changes <= standing_->rights_changes) continue;
    for (const auto* list : {&heard->operators, &heard->agents}) {
      for (const auto& [name, text] : *list) {
        if (!narrowed.contains(name) && narrowed.size() >= state::SetRights::kMostCertificates) continue;
        std::string& own = narrowed.try_emplace(name, state::kAtMost).first->second;
        const size_t mark = own.starts_with(state::kAtMost) ? state::kAtMost.size() : 0;
        if (own != text) own = own.substr(0, mark) + Rights::common_to(own.substr(mark), text);
      }
    }
  }
  std::vector<state::SetRights> changes;
  for (const auto& [name, text] : narrowed) {
    const auto before = standing_->rights->find(name);
    if (before != standing_->rights->end() ? text != before->second : text != state::kAtMost)
      changes.push_back({name, text});
  }
  return changes;
}

std::vector<Path> Gatekeeper::proclaim_rights(const std::vector<state::SetRights>& logged) {
  wire::RightsInForce rights{raft_.term(), standing_->rights_changes + logged.size()};
  if (rights.version() <= in_force_.version()) return {};
  state::RightsByName all = *standing_->rights;
  for (const state::SetRights& change : logged) all[change.certificate] = change.rights;
  size_t bytes = 0;
  for (const auto& [name, text] : all) {
    if (name.starts_with(kOperators)) {
      rights.operators.push_back({name, text});
    } else if (raft_.membership().format >= state::kFormat9) {
      bytes += name.size() + text.size();
      if (bytes <= kMostBytesOfRights) rights.agents.push_back({name, text});
    }
  }
  return adopt(std::move(rights));
}

std::vector<Path> Gatekeeper::adopt(wire::RightsInForce rights) {
  if (rights.version() <= in_force_.version()) return {};
  // A restored cluster has limits, though it has counted no change.
  if (rights.changes > 0 || !rights.operators.empty() || in_force_.changes > 0) host_.keep_rights(rights);
  in_force_ = std::move(rights);
  peers_.set_rights(in_force_);
  return with_old_rights();
}

void Gatekeeper::poll(Instant now) {
  if (raft_.leader() && in_force_.term >= raft_.term()) rights_hold_until_ = now + kRightsHold;
}

const std::string* Gatekeeper::given_to(const std::string& certificate) const {
  if (certificate.starts_with(kOperators) && in_force_.term &&
      in_force_.changes >= standing_->rights_changes) {
    const auto told =
        std::ranges::find(in_force_.operators, certificate, &wire::RightsInForce::Duty::certificate);
    return told == in_force_.operators.end() ? nullptr : &told->rights;
  }
  const auto given = standing_->rights->find(certificate);
  return given == standing_->rights->end() ? nullptr : &given->second;
}

std::string Gatekeeper::rights_for(const Holder& holder) const {
  const std::string* given = given_to(holder.certificate);
  if (given == nullptr) return holder.issued_rights;
  if (!given->starts_with(state::kAtMost)) return *given;
  return Rights::common_to(holder.issued_rights, given->substr(state::kAtMost.size()));
}

std::vector<Path> Gatekeeper::with_old_rights() const {
  std::vector<Path> found;
  for (const auto& [path, holder] : holders_) {
    if (rights_for(holder) != holder.admitted_with && !is_revoked(holder.certificate)) found.push_back(path);
  }
  return found;
}

void Gatekeeper::admit(Path path, Holder holder, const std::string& issued_rights) {
  holder.issued_rights = issued_rights;
  holder.admitted_with = rights_for(holder);
  holder.rights = Rights::of(holder.admitted_with);
  has_met_limits_ |= holder.rights != nullptr;
  holders_[path] = std::move(holder);
}

const RightsPtr& Gatekeeper::rights_of(Path path) const {
  static const RightsPtr kEverything;
  if (!has_met_limits_) return kEverything;
  static const RightsPtr kNothing = Rights::of("nothing");
  const auto holder = holders_.find(path);
  return holder == holders_.end() ? kNothing : holder->second.rights;
}

state::RightsByName Gatekeeper::list_rights(const std::string& after, size_t most) const {
  state::RightsByName all;
  for (const auto& [path, holder] : holders_) {
    if (!holder.server) all.emplace(holder.certificate, rights_for(holder));
  }
  all.insert(standing_->rights->begin(), standing_->rights->end());
  state::RightsByName page;
  for (auto each = all.upper_bound(after); each != all.end() && page.size() < most; ++each) {
    const auto& [name, text] = *each;
    const size_t start = text.starts_with(state::kAtMost) ? state::kAtMost.size() : 0;
    if (!is_revoked(name))
      page[name] = (start > 0 ? "at most " : "") + printable(Rights::of(text.substr(start)));
  }
  return page;
}

std::vector<Path> Gatekeeper::heed(ServerId id) {
  const auto told = unheeded_.find(id);
  if (told == unheeded_.end()) return {};
  // An operator has just relied on the tiebreaker, which may alone know what was withdrawn. It can give
  // nothing, and revoke no member.
  if (raft_.membership().is_tiebreaker(id) && begins_epoch()) {
    wire::PeerHello hello = std::move(unheeded_.extract(told).mapped());
    by_tiebreaker_ = std::move(hello.rights);
    std::erase_if(hello.revoked, [this](const std::string& name) { return is_member(server_named(name)); });
    return revoke({hello.revoked.begin(), hello.revoked.end()});
  }
  if (!has_a_say(role_of(id))) return {};
  wire::PeerHello hello = std::move(unheeded_.extract(told).mapped());
  std::vector<Path> ended = revoke({hello.revoked.begin(), hello.revoked.end()});
  std::ranges::copy(adopt(std::move(hello.rights)), std::back_inserter(ended));
  return ended;
}

bool Gatekeeper::on_open(wire::ConnectionId connection) {
  const wire::Peer& peer = *transport_.peer(connection);
  admit({connection}, {peer.name, peer.role == wire::Role::server ? server_named(peer.name) : ServerId{}},
        peer.rights);
  if (is_revoked(peer.name)) return false;
  if (peer.role != wire::Role::server && !revoked_servers_.servers.empty())
    transport_.send(connection, revoked_servers_);
  return true;
}

void Gatekeeper::on_close(wire::ConnectionId connection) {
  holders_.erase(holders_.lower_bound({connection}), holders_.lower_bound({connection + 1}));
}

bool Gatekeeper::on_channel_opened(Path path, const std::string& certificate, const std::string& rights) {
  admit(path, {certificate}, rights);
  return !is_revoked(certificate);
}

std::string Gatekeeper::certificate_of(Path path) const {
  const auto holder = holders_.find(path);
  return holder == holders_.end() ? "" : holder->second.certificate;
}

ServerId Gatekeeper::server_of(wire::ConnectionId connection) const {
  const auto holder = holders_.find({connection});
  return holder == holders_.end() ? ServerId{} : holder->second.server;
}

bool Gatekeeper::is_member(ServerId id) const { return role_of(id).has_value(); }

// This log may be so far behind that a server has been removed, and added again in another role.
std::optional<consensus::Role> Gatekeeper::role_of(ServerId id) const {
  const consensus::Member* member = raft_.membership().find_any(id);
  const auto role = member != nullptr ? std::optional(member->role) : std::nullopt;
  return id && id == raft_.leader() && !has_a_say(role) ? consensus::Role::voter : role;
}

// A server of 0.10.0 seals nothing.
bool Gatekeeper::is_sealed_by(ServerId id, const wire::RaftFrame& frame) const {
  if (raft_.membership().format < state::kFormat9) return true;
  const std::string sealer = host_.sealer_of(sealed_part_of(frame), frame.seal);
  return server_named(sealer) == id && !is_revoked(sealer);
}

bool Gatekeeper::hears_raft_from(Instant now, const consensus::Message& message) {
  const ServerId id = message.from;
  if (!raft_.leader() && peers_.is_followed_by_a_member(id)) return true;
  if (const auto role = role_of(id)) return may_send(*role, message);
  if (raft_.leader()) return false;
  const std::optional<uint64_t> password = raft_.password();
  if (!password || passwords_shown_[id].contains(*password)) return true;
  if (now >= next_complaint_) {
    next_complaint_ = now + kComplaintPeriod;
    log::warning("ignoring server {}, which is no member by this server's log, and lacks that log's password",
                 id.value);
  }
  return false;
}

uint64_t Gatekeeper::origin() const {
  if (standing_->origin != 0) return standing_->origin;
  if (log_origin_ != 0) return log_origin_;
  // Raft would take two releases' first entries for the same one.
  return raft_.last_index() ? kFormedEmpty + raft_.membership().first_format : 0;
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
        "This server and server {} were not restored from the same backup and moment, or formed by the same "
        "release, so they ignore each other. Stop the wrong one, empty its data folder, and if the others "
        "were restored, restore it as they were.",
        id.value);
  }
  return "";
}

}  // namespace larch::server
