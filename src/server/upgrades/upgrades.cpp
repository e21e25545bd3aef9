#include "server/upgrades/upgrades.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "base/fitting.h"
#include "base/log.h"

namespace larch::server {
namespace {

// Ten heartbeats. A member that is silent for longer may have been put back to the old release.
constexpr Duration kFresh = 500ms;
constexpr Duration kRefusalsLast = 5s;

bool is_reply(const consensus::Message& message) {
  return std::holds_alternative<consensus::AppendReply>(message.body) ||
         std::holds_alternative<consensus::VoteReply>(message.body);
}

}  // namespace

void Upgrades::on_introduction(wire::ConnectionId connection, wire::Role role,
                               wire::Introduction introduction) {
  if (role == wire::Role::server) return;  // Its frames say enough.
  if (std::max(introduction.release.size(), introduction.machine.size()) > wire::kMaxOwnerText)
    throw codec::Malformed("an introduction is too long");
  guests_[connection] = {role, std::move(introduction)};
}

bool Upgrades::admits(Instant now, const wire::RaftFrame& frame, const consensus::Message& message) {
  if (members_.size() > consensus::kMaxMembers)
    std::erase_if(members_, [&](const auto& each) { return raft_.membership().find(each.first) == nullptr; });
  members_[message.from] = {frame.newest_format, frame.folder_format, now};
  if (message.from == raft_.leader()) close_folder(frame.folder_format);
  const uint32_t format = std::max(frame.format, raft_.membership().format);
  if (frame.newest_format < std::min(newest_format_, kNewestFormat) && format < kNewestFormat - 1) {
    refusal_ = fmt::format(
        "The cluster is in format {}, and this release runs beside an older one only from format {}. Go "
        "back, "
        "and confirm the release before this one first. Or stop all the servers, and upgrade them together.",
        format, kNewestFormat - 1);
  } else if (frame.format > newest_format_ && !is_reply(message)) {
    // The raise may never have committed. An old leader then needs the sender's replies to overwrite it.
    refusal_ = fmt::format(
        "The cluster is in format {}, which this release can't read. Install the newer one.", frame.format);
  } else {
    return true;
  }
  if (std::exchange(refused_at_, now) < now - kRefusalsLast)
    log::warning("ignoring server {}. {}", message.from.value, refusal_);
  return false;
}

void Upgrades::close_folder(uint32_t format) {
  if (format <= asked_of_folder_ || format > newest_format_) return;
  asked_of_folder_ = format;
  host_.raise_folder_format(format);
}

std::string Upgrades::advice(Instant now) const {
  return refused_at_ < now - kRefusalsLast || raft_.leader() ? "" : refusal_;
}

// A leader and its keepers reach a new format at different times, so neither vouches for a request that it
// has cut. Else a new leader might recover another request than the one that was answered.
bool Upgrades::cut_down(uint32_t format, wire::Message& message) {
  codec::Fitting fitting(std::max(format, kBaseFormat));
  fitting.fit(message);
  if (!fitting.has_cut()) return true;
  if (auto* escrowed = std::get_if<wire::Escrowed>(&message))
    message = wire::Request(std::move(escrowed->request));
  return !std::holds_alternative<wire::Deposit>(message) && !std::holds_alternative<wire::Unknown>(message);
}

std::vector<std::string> Upgrades::obstacles(Instant now, uint32_t to) const {
  std::vector<std::string> found;
  for (const consensus::Member& member : raft_.membership().members) {
    const auto known = members_.find(member.id);
    Heard heard = known != members_.end() ? known->second : Heard{.at = Instant::min()};
    if (member.id == raft_.self()) heard = {.newest_format = newest_format_, .at = now};
    if (heard.at < now - kFresh) {
      found.push_back(fmt::format("the leader does not hear server {}", member.id.value));
    } else if (heard.newest_format < to) {
      found.push_back(fmt::format("server {} is old", member.id.value));
    }
  }
  std::ranges::copy(old_copiers(to), std::back_inserter(found));
  return found;
}

std::vector<std::string> Upgrades::old_copiers(uint32_t to) const {
  std::vector<std::string> found;
  for (const auto& [connection, guest] : guests_) {
    if (guest.copies && guest.introduction.newest_format < to)
      found.push_back(fmt::format("the archive or backup on {:?} is old", guest.introduction.machine));
  }
  return found;
}

std::string Upgrades::describe(Instant now) const {
  nlohmann::json guests = nlohmann::json::array();
  for (const auto& [connection, guest] : guests_) {
    const char* tool = guest.copies ? "archive" : "tool";
    guests.push_back({{"kind", guest.role == wire::Role::agent ? "agent" : tool},
                      {"release", guest.introduction.release},
                      {"machine", guest.introduction.machine},
                      {"process", guest.introduction.process}});
  }
  const nlohmann::json all = {{"release", this_release()},
                              {"format", raft_.membership().format},
                              {"newest_format", newest_format_},
                              {"obstacles", obstacles(now, raft_.membership().format + 1)},
                              {"old_copiers", old_copiers(raft_.membership().format + 1)},
                              {"folder_format", std::max(asked_of_folder_, host_.folder_format())},
                              {"guests", std::move(guests)}};
  return all.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
}

void Upgrades::raise(Instant now, uint32_t to) {
  consensus::Membership wanted = raft_.membership();
  if (to <= wanted.format) return;
  const auto refusal = [&](const std::string& cause) {
    const char* outcome = asked_of_folder_ < to
                              ? "nothing has changed"
                              : "some servers can no longer go back, but this must be run again";
    return Error(Status::invalid, fmt::format("{}, since {}", outcome, cause));
  };
  if (const std::vector<std::string> found = obstacles(now, to); !found.empty())
    throw refusal(fmt::to_string(fmt::join(found, ", and ")));
  close_folder(to);
  const auto could_go_back = [&](const consensus::Member& member) {
    return (member.id == raft_.self() ? host_.folder_format() : members_.at(member.id).folder_format) < to;
  };
  if (std::ranges::any_of(wanted.members, could_go_back)) return;
  wanted.format = to;
  if (raft_.rearrange(wanted) == consensus::Change::unsafe)
    throw refusal("too few voters are sound; see `larch status`");
}

// An old tool would drop what it doesn't know from the entries that it archives, and take over by old rules.
void Upgrades::check_call(wire::ConnectionId connection, const std::string& verb) {
  const auto guest = guests_.find(connection);
  const bool copies = verb == "log_read" || verb == "log_archived" || verb == "files_open";
  const bool takes_over = verb == "fence" || verb == "go_on_alone" || verb == "force_verified";
  if (guest == guests_.end() || !(copies || takes_over)) return;
  guest->second.copies |= copies;
  if (guest->second.introduction.newest_format >= raft_.membership().format) return;
  throw Error(Status::invalid,
              fmt::format("the cluster is in format {}, which release {} can't read: install the newer one",
                          raft_.membership().format, guest->second.introduction.release));
}

}  // namespace larch::server
