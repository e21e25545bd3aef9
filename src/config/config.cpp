#include "config/config.h"

#include <fmt/core.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <charconv>
#include <map>

#include "net/tls/authority.h"

namespace larch::config {
namespace {

net::TlsFiles tls_files(const Config& config, const std::string& name) {
  return {.authority = config.certificates / "ca.pem", .identity = config.certificates / (name + ".pem")};
}

}  // namespace

const Server& Config::server(ServerId id) const {
  const auto found = std::ranges::find(servers, id, &Server::id);
  if (found == servers.end()) {
    throw std::runtime_error(fmt::format("the configuration has no server with id {}", id.value));
  }
  return *found;
}

std::vector<wire::ServerAddress> Config::addresses() const {
  std::vector<wire::ServerAddress> list;
  list.reserve(servers.size());
  for (const Server& each : servers) list.push_back({each.id, each.address});
  return list;
}

std::vector<wire::ServerAddress> Config::addresses_for_agents() const {
  std::vector<wire::ServerAddress> list = addresses();
  std::erase_if(list, [this](const auto& each) { return !has_store(server(each.id).place.role); });
  return list;
}

std::string Config::cluster_id() const { return net::cluster_id_of(admin_tls().authority); }

net::TlsFiles Config::server_tls(ServerId id) const { return tls_files(*this, certificate_name(id)); }
net::TlsFiles Config::agent_tls() const { return tls_files(*this, "agent"); }
net::TlsFiles Config::admin_tls() const { return tls_files(*this, "admin"); }

std::string certificate_name(ServerId id) { return fmt::format("server-{}", id.value); }

uint64_t parse_size(std::string_view text) {
  static const std::map<std::string_view, int> kShifts = {{"B", 0},    {"KiB", 10}, {"MiB", 20},
                                                          {"GiB", 30}, {"TiB", 40}, {"K", 10},
                                                          {"M", 20},   {"G", 30},   {"T", 40}};
  if (text == "0") return 0;
  uint64_t count = 0;
  const auto [unit, error] = std::from_chars(text.begin(), text.end(), count);
  const auto shift = kShifts.find({unit, text.end()});
  if (error != std::errc() || shift == kShifts.end() || count > (uint64_t{1} << 60) >> shift->second) {
    throw std::invalid_argument(fmt::format("\"{}\" is not a size such as 512MiB or 4GiB", text));
  }
  return count << shift->second;
}

std::filesystem::path default_witness_folder() {
  return geteuid() == 0 ? "/run/larch-witness" : fmt::format("/dev/shm/larch-witness-{}", geteuid());
}

void prepare_witness_folder(const std::filesystem::path& folder) {
  struct stat info {};
  if ((mkdir(folder.c_str(), S_IRWXU) != 0 && errno != EEXIST) || lstat(folder.c_str(), &info) != 0) {
    throw std::system_error(errno, std::generic_category(),
                            "can't make the witness folder " + folder.string());
  }
  if (!S_ISDIR(info.st_mode) || info.st_uid != geteuid() || (info.st_mode & (S_IWGRP | S_IWOTH)) != 0) {
    throw std::runtime_error(fmt::format(
        "the witness folder {} must be a folder that only this user can write to", folder.string()));
  }
}

}  // namespace larch::config
