#include "gateway/omi/port/admission.h"

#include <grp.h>
#include <linux/inet_diag.h>
#include <linux/netlink.h>
#include <linux/posix_acl.h>
#include <linux/posix_acl_xattr.h>
#include <linux/sock_diag.h>
#include <netinet/tcp.h>
#include <pwd.h>
#include <sys/stat.h>
#include <sys/xattr.h>

#include <algorithm>
#include <climits>
#include <vector>

#include "net/descriptor.h"

namespace larch::omi {
namespace {

namespace fs = std::filesystem;
using Rule = posix_acl_xattr_entry;

struct Account {
  std::string name;
  gid_t group = 0;
};

std::optional<Account> account_of(uid_t user) {
  passwd entry{};
  passwd* found = nullptr;
  std::vector<char> text(64 << 10);
  ::getpwuid_r(user, &entry, text.data(), text.size(), &found);
  if (found == nullptr) return std::nullopt;
  return Account{entry.pw_name, entry.pw_gid};
}

std::vector<gid_t> groups_of(uid_t user) {
  const std::optional<Account> account = account_of(user);
  if (!account) return {};
  int count = NGROUPS_MAX;
  std::vector<gid_t> groups(count);
  groups.resize(std::max(::getgrouplist(account->name.c_str(), account->group, groups.data(), &count), 0));
  return groups;
}

// A file with no access list has the three rules of its mode.
std::vector<Rule> rules_of(const fs::path& file, mode_t mode) {
  struct {
    posix_acl_xattr_header header;
    std::array<Rule, XATTR_SIZE_MAX / sizeof(Rule)> rules;
  } list{};
  const ssize_t size = ::getxattr(file.c_str(), "system.posix_acl_access", &list, sizeof list);
  if (size > 0) return {list.rules.begin(), list.rules.begin() + (size - sizeof list.header) / sizeof(Rule)};
  const auto bits = [mode](int shift) { return static_cast<uint16_t>((mode >> shift) & 7U); };
  return {{ACL_USER_OBJ, bits(6)}, {ACL_GROUP_OBJ, bits(3)}, {ACL_OTHER, bits(0)}};
}

// The check of acl(5).
bool allows(const fs::path& file, uid_t user, const std::vector<gid_t>& groups, unsigned access) {
  struct stat status {};
  if (::stat(file.c_str(), &status) != 0) return false;
  const std::vector<Rule> rules = rules_of(file, status.st_mode);
  const auto mask = std::ranges::find(rules, ACL_MASK, &Rule::e_tag);
  const unsigned masked = mask == rules.end() ? access : access & mask->e_perm;
  bool in_a_group = false;
  // The rules come in the order in which they are tried.
  for (const Rule& rule : rules) {
    if (rule.e_tag == ACL_USER_OBJ && user == status.st_uid) return (rule.e_perm & access) != 0;
    if (rule.e_tag == ACL_USER && user == rule.e_id) return (rule.e_perm & masked) != 0;
    if (rule.e_tag == ACL_OTHER) return !in_a_group && (rule.e_perm & access) != 0;
    if (rule.e_tag != ACL_GROUP_OBJ && rule.e_tag != ACL_GROUP) continue;
    if (std::ranges::count(groups, rule.e_tag == ACL_GROUP ? rule.e_id : status.st_gid) == 0) continue;
    if ((rule.e_perm & masked) != 0) return true;
    in_a_group = true;
  }
  return false;
}

std::optional<inet_diag_msg> far_end_of(const asio::ip::tcp::socket& socket) {
  std::error_code gone;
  const auto near = socket.local_endpoint(gone);
  const auto far = socket.remote_endpoint(gone);
  if (gone) return std::nullopt;
  const inet_diag_sockid wanted{.idiag_sport = htons(far.port()),
                                .idiag_dport = htons(near.port()),
                                .idiag_src = {htonl(far.address().to_v4().to_uint())},
                                .idiag_dst = {htonl(near.address().to_v4().to_uint())},
                                .idiag_cookie = {INET_DIAG_NOCOOKIE, INET_DIAG_NOCOOKIE}};
  const struct {
    nlmsghdr header;
    inet_diag_req_v2 body;
  } question{{.nlmsg_len = sizeof question, .nlmsg_type = SOCK_DIAG_BY_FAMILY, .nlmsg_flags = NLM_F_REQUEST},
             {.sdiag_family = AF_INET, .sdiag_protocol = IPPROTO_TCP, .idiag_states = ~0U, .id = wanted}};
  struct {
    nlmsghdr header;
    inet_diag_msg body;
  } answer{};
  const net::Descriptor kernel(::socket(AF_NETLINK, SOCK_DGRAM | SOCK_CLOEXEC, NETLINK_SOCK_DIAG));
  if (::send(kernel.get(), &question, sizeof question, 0) < 0 ||
      ::recv(kernel.get(), &answer, sizeof answer, 0) < 0) {
    throw std::system_error(errno, std::generic_category(), "can't ask the kernel who has connected");
  }
  // A socket that its program has closed has no inode, and may be reported as root's. And for want of the
  // connection, the kernel reports whichever socket listens on its port.
  const bool found = answer.header.nlmsg_type == SOCK_DIAG_BY_FAMILY && answer.body.idiag_inode != 0 &&
                     answer.body.id.idiag_dport == wanted.idiag_dport;
  if (!found) return std::nullopt;
  return answer.body;
}

}  // namespace

std::optional<uid_t> user_at_far_end(asio::ip::tcp::socket& socket) {
  const auto far = far_end_of(socket);
  return far ? std::optional(far->idiag_uid) : std::nullopt;
}

Outflow outflow_of_far_end(const asio::ip::tcp::socket& socket) {
  const auto far = far_end_of(socket);
  if (!far || far->idiag_state != TCP_ESTABLISHED) return Outflow::closed;
  return far->idiag_wqueue == 0 ? Outflow::empty : Outflow::sending;
}

bool may_connect(uid_t user, const fs::path& socket) {
  if (user == 0 || user == ::geteuid()) return true;
  const std::vector<gid_t> groups = groups_of(user);
  std::error_code missing;
  fs::path path = fs::canonical(socket, missing);
  if (missing || !allows(path, user, groups, ACL_WRITE)) return false;
  while (path.has_relative_path()) {
    path = path.parent_path();
    if (!allows(path, user, groups, ACL_EXECUTE)) return false;
  }
  return true;
}

std::string name_of_user(uid_t user) {
  const std::optional<Account> account = account_of(user);
  return account ? account->name : std::to_string(user);
}

}  // namespace larch::omi
