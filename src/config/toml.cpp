#include <fmt/format.h>
#include <toml++/toml.h>

#include <algorithm>
#include <sstream>

#include "base/file.h"
#include "config/config.h"
#include "config/memory.h"
#include "net/address.h"
#include "tree/zwr.h"

namespace larch::config {
namespace {

namespace fs = std::filesystem;

constexpr int64_t kLastPort = 65535;
constexpr int64_t kLastServerId = 1'000'000;

[[noreturn]] void refuse(const fs::path& file, const toml::source_region& where, std::string_view cause) {
  throw std::runtime_error(fmt::format("{}:{}: {}", file.string(), where.begin.line, cause));
}

// One table of the file. A getter returns nothing if its key is absent.
class Section {
 public:
  Section(const fs::path& file, const toml::node& node, std::initializer_list<std::string_view> keys)
      : file_(file), table_(node.as_table()) {
    if (table_ == nullptr) config::refuse(file, node.source(), "expected a table");
    for (const auto& [key, value] : *table_) {
      if (std::ranges::find(keys, key.str()) != keys.end()) continue;
      config::refuse(file, key.source(),
                     fmt::format("unknown setting `{}`; known here: {}", key.str(), fmt::join(keys, ", ")));
    }
  }

  [[noreturn]] void refuse(std::string_view key, std::string_view cause) const {
    const toml::node* node = table_->get(key);
    config::refuse(file_, (node != nullptr ? node : table_)->source(), fmt::format("`{}`: {}", key, cause));
  }

  template <class T>
  T required(std::optional<T> (Section::*getter)(std::string_view) const, std::string_view key) const {
    auto value = (this->*getter)(key);
    if (!value) refuse(key, "this setting is missing");
    return *value;
  }

  std::optional<std::string> text(std::string_view key) const {
    if (!table_->contains(key)) return std::nullopt;
    auto value = (*table_)[key].value_exact<std::string>();
    if (!value || value->empty()) refuse(key, "expected text in quotes");
    return value;
  }

  std::vector<std::string> texts(std::string_view key) const {
    if (!table_->contains(key)) return {};
    const toml::array* list = (*table_)[key].as_array();
    if (list == nullptr || (!list->empty() && !list->is_homogeneous<std::string>()))
      refuse(key, R"(expected a list such as ["one", "two"])");
    std::vector<std::string> found;
    for (const toml::node& item : *list) found.push_back(item.ref<std::string>());
    return found;
  }

  std::optional<int64_t> number(std::string_view key, int64_t least, int64_t most) const {
    if (!table_->contains(key)) return std::nullopt;
    const auto value = (*table_)[key].value_exact<int64_t>();
    if (!value || *value < least || *value > most) {
      refuse(key, fmt::format("expected a whole number from {} to {}", least, most));
    }
    return value;
  }

  std::optional<bool> flag(std::string_view key) const {
    const auto value = (*table_)[key].value_exact<bool>();
    if (!value && table_->contains(key)) refuse(key, "expected true or false");
    return value;
  }

  std::optional<int64_t> id(std::string_view key) const { return number(key, 1, kLastServerId); }
  std::optional<uint16_t> port(std::string_view key) const { return number(key, 1, kLastPort); }

  std::optional<fs::path> path(std::string_view key) const {
    return converted(key, [&](const std::string& name) {
      return (fs::absolute(file_).parent_path() / name).lexically_normal();
    });
  }

  std::optional<uint64_t> size(std::string_view key) const { return converted(key, parse_size); }

  std::optional<consensus::Role> role(std::string_view key) const {
    return converted(key, consensus::role_named);
  }
  std::optional<std::string> site(std::string_view key) const {
    return converted(key, consensus::checked_site);
  }

  std::optional<std::string> address(std::string_view key) const {
    return converted(key, [](const std::string& address) {
      if (net::parse_address(address).port == 0) throw std::invalid_argument("the port can't be 0");
      return address;
    });
  }

  std::optional<unsigned> mode(std::string_view key) const {
    return converted(key, [](const std::string& digits) {
      if (digits.size() != 3 || digits.find_first_not_of("01234567") != std::string::npos) {
        throw std::invalid_argument("expected three octal digits, such as \"660\"");
      }
      return static_cast<unsigned>(std::stoi(digits, nullptr, 8));
    });
  }

 private:
  template <class Convert>
  std::optional<std::invoke_result_t<Convert, std::string>> converted(std::string_view key,
                                                                      Convert convert) const {
    const auto value = text(key);
    if (!value) return std::nullopt;
    try {
      return convert(*value);
    } catch (const std::invalid_argument& error) {
      refuse(key, error.what());
    }
  }

  const fs::path& file_;
  const toml::table* table_;
};

Server read_server(const fs::path& file, const toml::node& node, const std::vector<Server>& earlier) {
  const Section section(file, node, {"id", "address", "listen", "data", "metrics", "role", "site"});
  Server server;
  server.id = ServerId{static_cast<uint64_t>(section.required(&Section::id, "id"))};
  server.address = section.required(&Section::address, "address");
  server.listen = section.address("listen").value_or(server.address);
  server.data = section.required(&Section::path, "data");
  server.metrics = section.address("metrics").value_or("");
  server.place.role = section.role("role").value_or(server.place.role);
  server.place.site = section.site("site").value_or(server.place.site);
  for (const Server& other : earlier) {
    if (other.id == server.id) section.refuse("id", "another server has the same id");
    if (other.address == server.address) section.refuse("address", "another server has the same address");
  }
  return server;
}

Agent read_agent(const fs::path& file, const toml::node& node) {
  const Section section(file, node, {"socket", "socket_mode", "cache", "omi", "databases", "metrics"});
  Agent agent;
  agent.socket = section.path("socket").value_or(agent.socket);
  agent.socket_mode = section.mode("socket_mode").value_or(agent.socket_mode);
  agent.cache_bytes = section.size("cache").value_or(agent.cache_bytes);
  agent.omi_port = section.port("omi");
  agent.databases = section.texts("databases");
  agent.metrics = section.address("metrics").value_or("");
  return agent;
}

Audit read_audit(const fs::path& file, const toml::node& node) {
  constexpr size_t kMostRoots = 64;
  constexpr int64_t kMostDays = 36'500;
  const Section section(file, node, {"charts", "keep_days"});
  Audit audit;
  for (const std::string& reference : section.texts("charts")) {
    try {
      check_node(audit.charts.emplace_back(parse_reference(reference)).bytes);
    } catch (const Error& error) {
      section.refuse("charts", fmt::format("expected references such as ^PAT: {}", error.what()));
    }
  }
  if (audit.charts.size() > kMostRoots)
    section.refuse("charts", fmt::format("it may name {} at most", kMostRoots));
  if (const auto days = section.number("keep_days", 1, kMostDays)) audit.keep = std::chrono::days(*days);
  return audit;
}

Config read_config(const fs::path& file, const toml::table& table) {
  const Section section(file, table,
                        {"certificates", "witness", "memory", "page_cache", "packet_budget", "preferred_site",
                         "require_encryption", "server", "agent", "audit"});
  Config config;
  config.certificates = section.required(&Section::path, "certificates");
  config.witness = section.path("witness").value_or(default_witness_folder());
  config.memory_bytes = section.size("memory").value_or(config.memory_bytes);
  if (section.size("memory").value_or(kLeastMemory) < kLeastMemory)
    section.refuse("memory", "a server needs at least 32MiB");
  config.page_cache = section.flag("page_cache").value_or(config.page_cache);
  config.require_encryption = section.flag("require_encryption").value_or(false);
  config.packet_budget = static_cast<uint32_t>(
      section.number("packet_budget", kLeastPacketBudget, kMostPacketBudget).value_or(0));
  config.preferred_site = section.site("preferred_site").value_or("");

  const toml::array* servers = table["server"].as_array();
  if (servers == nullptr || servers->empty())
    section.refuse("server", "expected a [[server]] for each server");
  for (const toml::node& node : *servers) {
    const Server& server = config.servers.emplace_back(read_server(file, node, config.servers));
    if ((config.witness / "").native().starts_with((server.data / "").native())) {
      section.refuse("witness", "it must be outside the data folders, or an old disk would vouch for itself");
    }
  }
  if (const toml::node* agent = table.get("agent")) config.agent = read_agent(file, *agent);
  if (const toml::node* audit = table.get("audit")) config.audit = read_audit(file, *audit);
  return config;
}

toml::table to_table(const Audit& audit) {
  toml::array charts;
  for (const Key& root : audit.charts) charts.push_back(list_reference(root));
  toml::table table{{"charts", charts}};
  if (audit.keep) table.insert("keep_days", audit.keep->count());
  return table;
}

std::string size_text(uint64_t bytes) {
  return bytes % (1 << 20) == 0 ? fmt::format("{}MiB", bytes >> 20) : fmt::format("{}B", bytes);
}

toml::table to_table(const Server& server) {
  toml::table table{{"id", static_cast<int64_t>(server.id.value)},
                    {"address", server.address},
                    {"data", server.data.string()}};
  if (!server.listen.empty() && server.listen != server.address) table.insert("listen", server.listen);
  if (server.place.role != consensus::Role::voter) table.insert("role", name_of(server.place.role));
  if (server.place.site != consensus::kMainSite) table.insert("site", server.place.site);
  if (!server.metrics.empty()) table.insert("metrics", server.metrics);
  return table;
}

toml::table to_table(const Agent& agent) {
  toml::table table{{"socket", agent.socket.string()},
                    {"socket_mode", fmt::format("{:03o}", agent.socket_mode)},
                    {"cache", size_text(agent.cache_bytes)}};
  if (agent.omi_port) table.insert("omi", *agent.omi_port);
  toml::array databases;
  databases.insert(databases.end(), agent.databases.begin(), agent.databases.end());
  if (!databases.empty()) table.insert("databases", databases);
  if (!agent.metrics.empty()) table.insert("metrics", agent.metrics);
  return table;
}

}  // namespace

Config parse(std::string_view text, const fs::path& file) {
  try {
    return read_config(file, toml::parse(text));
  } catch (const toml::parse_error& error) {
    refuse(file, error.source(), error.description());
  }
}

Config load(const fs::path& file) { return parse(read_file(file), file); }

std::string to_toml(const Config& config) {
  toml::array servers;
  for (const Server& server : config.servers) servers.push_back(to_table(server));
  toml::table table{{"certificates", config.certificates.string()},
                    {"page_cache", config.page_cache},
                    {"server", servers},
                    {"agent", to_table(config.agent)}};
  if (config.memory_bytes != 0) table.insert("memory", size_text(config.memory_bytes));
  if (!config.preferred_site.empty()) table.insert("preferred_site", config.preferred_site);
  if (config.audit != Audit{}) table.insert("audit", to_table(config.audit));
  if (config.require_encryption) table.insert("require_encryption", true);
  if (config.packet_budget != 0) table.insert("packet_budget", int64_t{config.packet_budget});
  if (!config.witness.empty() && config.witness != default_witness_folder()) {
    table.insert("witness", config.witness.string());
  }
  std::ostringstream text;
  text << table << '\n';
  return text.str();
}

}  // namespace larch::config
