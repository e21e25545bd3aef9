#include "launch/setup.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <unistd.h>

#include <algorithm>

#include "base/log.h"
#include "consensus/members/layout.h"
#include "storage/data_folder.h"
#include "storage/files/encrypted_disk.h"

namespace larch::launch {
namespace {

constexpr std::string_view kMark = ".ran-";

bool is_there(const storage::Path& mark) {
  std::error_code unreadable;
  return exists(mark, unreadable);
}

}  // namespace

consensus::Membership founders_of(const config::Config& config) {
  consensus::Membership founders{.preferred_site = config.preferred_site, .format = kNewestFormat};
  for (const config::Server& server : config.servers) {
    const auto& [role, site] = server.place;
    founders.members.push_back(
        {.id = server.id, .address = server.address, .voter = has_vote(role), .role = role, .site = site});
  }
  if (founders.preferred_site.empty()) prefer_a_site_with_a_voter(founders);
  if (const std::string flaw = flaw_in_founders(founders); !flaw.empty()) throw std::runtime_error(flaw);
  return founders;
}

// A server may have no right to write beside its certificate, and the disk of its data may be replaced.
std::vector<storage::Path> marks_of(const config::Config& config, ServerId id) {
  const std::string name = fmt::format("{}{}-{}", kMark, config.cluster_id(), id.value);
  return {config.certificates / name, (config.server(id).data / ".." / name).lexically_normal()};
}

void mark_as_run(const std::vector<storage::Path>& marks) {
  for (const storage::Path& mark : marks) {
    if (is_there(mark) || ::access(mark.parent_path().c_str(), W_OK) != 0) continue;
    try {
      storage::File(mark, O_WRONLY | O_CREAT).sync();
      storage::sync_folder(mark.parent_path());
    } catch (const std::system_error& error) {
      log::warning("{}", error.what());  // No reason not to serve.
    }
  }
}

bool is_mark_of_a_run(const storage::Path& file) { return file.filename().string().starts_with(kMark); }

void check_never_ran(const config::Config& config, ServerId id) {
  const storage::Path witness = storage::witness_path(config.witness, config.cluster_id(), id);
  const bool is_witnessed = exists(witness) && storage::WitnessFile(witness).found();
  if (!is_witnessed && std::ranges::none_of(marks_of(config, id), is_there)) return;
  throw std::runtime_error(fmt::format(
      "server {} has already run with these certificates, so a cluster formed with them would be taken for "
      "the old one, and could not start. For a new cluster, make new certificates in an empty folder with "
      "`larch init`. To rejoin the old one, just start the server on its empty folder",
      id.value));
}

void form_server(const config::Config& config, ServerId id) {
  consensus::Membership founders = founders_of(config);
  founders.first_format = founders.format - kBaseFormat;
  check_never_ran(config, id);
  if (config.require_encryption) storage::check_kernel_encrypts(config.server(id).data);
  storage::DataFolder::form(config.server(id).data, {config.cluster_id(), id}, founders);
}

}  // namespace larch::launch
