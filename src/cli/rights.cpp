#include <fmt/core.h>

#include <map>
#include <nlohmann/json.hpp>

#include "admin/certificates.h"
#include "admin/table.h"
#include "cli/cluster_options.h"
#include "cli/rights_options.h"
#include "cli/subcommand.h"

namespace larch::cli {
namespace {

struct RightsArguments {
  std::string certificate;
  bool unlisted = false;
  bool json = false;
  RightsOptions rights;
};

std::map<std::string, std::string> list(admin::Client& client) {
  std::map<std::string, std::string> listed;
  for (;;) {
    const std::string after = listed.empty() ? "" : listed.rbegin()->first;
    std::map<std::string, std::string> page =
        nlohmann::json::parse(client.call_leader("rights", nlohmann::json{{"after", after}}.dump()));
    if (page.upper_bound(after) == page.end()) return listed;
    listed.merge(page);
  }
}

void show(const RightsArguments& arguments, admin::Client& client) {
  std::map<std::string, std::string> listed = list(client);
  const std::string& wanted = arguments.certificate;
  std::erase_if(listed, [&](const auto& each) { return !wanted.empty() && each.first != wanted; });
  if (listed.empty())
    throw std::runtime_error(wanted +
                             " is not in use. Unless it is revoked, it has the rights that it was made with");
  std::vector<admin::Row> rows = {{"CERTIFICATE", "RIGHTS"}};
  for (auto& [name, rights] : listed) {
    if (rights.empty()) rights = "everything";
    rows.push_back({name, rights});
  }
  fmt::print("{}", arguments.json ? nlohmann::json(listed).dump() + '\n' : admin::format_table(rows));
}

void rights(const RightsArguments& arguments, const config::Config& config) {
  admin::Client client(config);
  const std::optional<std::string> typed = arguments.rights.text();
  if (!typed) return show(arguments, client);
  const std::string text = printable(Rights::parse(*typed));
  const std::string& name = arguments.certificate;
  if (name.empty()) throw CLI::RequiredError("NAME");
  admin::check_named(config, name, arguments.unlisted);
  client.call_leader("rights_set", nlohmann::json{{"name", name}, {"rights", text}}.dump(),
                     admin::kPatienceForRights);
  const std::vector<ServerId> behind = admin::members_yet_to_learn(client);
  fmt::print("{} now has the rights: {}\n", name, text.empty() ? "everything" : text);
  for (const ServerId id : behind)
    fmt::print("server {} is away or behind, and learns of that as it catches up\n", id.value);
}

const Subcommands kRights([](CLI::App& larch) {
  auto arguments = std::make_shared<RightsArguments>();
  CLI::App& command = *larch.add_subcommand("rights", "Show or change what certificates may do");
  const auto cluster = ClusterOptions::add_to(command);
  command.add_option("NAME", arguments->certificate,
                     "The name that `larch init` gave it, such as agent-app1");
  arguments->rights.add_to(command);
  command.add_flag("--unlisted", arguments->unlisted, "Even if the folder of certificates has no such file");
  command.add_flag("--json", arguments->json, "Print the list as JSON");
  command.footer("The options replace all its rights, and cover every certificate with that name.");
  command.callback([arguments, cluster] { rights(*arguments, cluster->load()); });
});

}  // namespace
}  // namespace larch::cli
