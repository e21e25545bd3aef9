#include <fmt/core.h>
#include <unistd.h>

#include <iostream>
#include <nlohmann/json.hpp>
#include <thread>

#include "admin/busiest.h"
#include "admin/certificates.h"
#include "admin/last_resort.h"
#include "admin/listings.h"
#include "admin/members.h"
#include "admin/times.h"
#include "admin/top.h"
#include "cli/cluster_options.h"
#include "cli/subcommand.h"

namespace larch::cli {
namespace {

// Each command has its own, and uses a few of them.
struct AdminArguments {
  bool json = false;
  bool with_replicas = false;
  bool yes = false;
  std::string reference;
  std::string certificate;
  std::string role;
  std::string site;
  std::vector<uint64_t> ids;
  uint64_t id = 0;
  uint64_t new_id = 0;
  unsigned seconds = 0;
  unsigned screens = 0;

  Duration span() const { return std::chrono::seconds(seconds); }
};

struct Invocation {
  const AdminArguments& arguments;
  config::Config config;
  admin::Client client{config};
};

struct AdminCommand {
  CLI::App& app;
  AdminArguments& arguments;

  const AdminCommand& with_json() const {
    app.add_flag("--json", arguments.json, "Print JSON");
    return *this;
  }
  const AdminCommand& with_id(const std::string& name, const std::string& description,
                              uint64_t AdminArguments::*field = &AdminArguments::id) const {
    app.add_option(name, arguments.*field, description)->required();
    return *this;
  }
  const AdminCommand& with_place() const {
    app.add_option("--role", arguments.role, "voter, replica, arbiter or tiebreaker")->type_name("ROLE");
    app.add_option("--site", arguments.site, "The name of its site")->type_name("NAME");
    return *this;
  }
  const AdminCommand& with_timeout(Duration standard) const {
    arguments.seconds = standard / 1s;
    app.add_option("--timeout", arguments.seconds, "Seconds to wait; the change may still finish afterwards")
        ->capture_default_str();
    return *this;
  }
};

AdminCommand add_command(CLI::App& parent, const std::string& name, const std::string& description,
                         void (*action)(Invocation&)) {
  CLI::App& app = *parent.add_subcommand(name, description);
  const auto cluster = ClusterOptions::add_to(app);
  auto arguments = std::make_shared<AdminArguments>();
  app.callback([&app, cluster, arguments, action] {
    if (!app.get_subcommands().empty()) return;
    Invocation invocation{*arguments, cluster->load()};
    action(invocation);
  });
  return {app, *arguments};
}

void status(Invocation& run) {
  const Instant deadline = BootClock::now() + run.arguments.span();
  admin::ClusterStatus cluster = admin::summarize(run.client.survey());
  while (!cluster.whole(run.arguments.with_replicas) && BootClock::now() < deadline) {
    std::this_thread::sleep_for(100ms);
    cluster = admin::summarize(run.client.survey());
  }
  fmt::print("{}", run.arguments.json ? cluster.to_json()
                                      : cluster.to_text() + cluster.upkeep_as_text(admin::wall_time()));
  if (!cluster.leader || (run.arguments.seconds > 0 && !cluster.whole(run.arguments.with_replicas)))
    throw CLI::RuntimeError(1);
}

void locks(Invocation& run) {
  const admin::Locks list = admin::fetch_locks(run.client, run.arguments.reference);
  fmt::print("{}", run.arguments.json ? admin::locks_as_json(list) : admin::format_locks(list));
}

void sessions(Invocation& run) {
  const std::string open = admin::fetch_sessions(run.client);
  std::vector<ServerId> servers;
  for (const wire::ServerAddress& server : run.client.servers()) servers.push_back(server.id);
  const std::string list = admin::with_efforts(open, admin::fetch_busiest(run.client, servers).sessions);
  fmt::print("{}", run.arguments.json ? list + '\n' : admin::format_sessions(list));
}

void end_session(Invocation& run) {
  admin::end_session(run.client, SessionId{run.arguments.id});
  fmt::print("session {} will not be renewed; it and its locks end within {} seconds\n", run.arguments.id,
             kSessionLease / 1s);
}

void top(Invocation& run) {
  const char* between_screens = isatty(STDOUT_FILENO) != 0 ? "\x1b[H\x1b[2J" : "\n";
  admin::Top view(run.client);
  for (unsigned shown = 0; run.arguments.screens == 0 || shown < run.arguments.screens; ++shown) {
    std::this_thread::sleep_for(run.arguments.span());
    fmt::print("{}{}", between_screens, view.next_screen());
    if (std::fflush(stdout) != 0) return;
  }
}

void print_place(ServerId id, const consensus::Place& place) {
  fmt::print("server {} is {} {}{}\n", id.value, place.role == consensus::Role::arbiter ? "an" : "a",
             name_of(place.role), place.site == consensus::kMainSite ? "" : " at site " + place.site);
}

void add_member(Invocation& run) {
  const config::Server& server = run.config.server(ServerId{run.arguments.new_id});
  consensus::Place place = server.place;
  if (!run.arguments.role.empty()) place.role = consensus::role_named(run.arguments.role);
  if (!run.arguments.site.empty()) place.site = consensus::checked_site(run.arguments.site);
  print_place(server.id, admin::add_member(run.client, {server.id, server.address}, place,
                                           run.arguments.span(), ServerId{run.arguments.id}));
}

void set_members(Invocation& run) {
  const AdminArguments& given = run.arguments;
  if (given.role.empty() && given.site.empty()) throw CLI::RequiredError("--role or --site");
  admin::set_members(run.client, given.ids, given.role, given.site, given.span());
  const admin::ClusterStatus cluster = admin::summarize(run.client.survey());
  for (const admin::ServerStatus& server : cluster.servers) {
    if (server.place && std::ranges::count(given.ids, server.id.value) > 0)
      print_place(server.id, *server.place);
  }
}

void prefer_site(Invocation& run) {
  const ServerId leader = admin::prefer_site(run.client, run.arguments.site, run.arguments.span());
  fmt::print("server {} leads, at site {}\n", leader.value, run.arguments.site);
}

template <void (*Change)(Invocation&)>
void with_outlook(Invocation& run) {
  Change(run);
  fmt::print("{}", admin::outlook_after_change(run.client));
}

void remove_member(Invocation& run) {
  admin::remove_member(run.client, ServerId{run.arguments.id}, run.arguments.span());
  fmt::print("server {} is not a member\n", run.arguments.id);
}

void replace_member(Invocation& run) {
  if (run.arguments.id == run.arguments.new_id) {
    throw std::runtime_error(
        "the ids are the same; to replace only a disk, start the server on an empty folder");
  }
  const AdminArguments& given = run.arguments;
  const auto old =
      admin::check_replaceable(run.client, ServerId{given.id}, ServerId{given.new_id}, given.role);
  // The file doesn't follow a move between sites, or `member set`.
  const consensus::Place& filed = run.config.server(ServerId{given.new_id}).place;
  if (old &&
      ((given.role.empty() && filed.role != old->role) || (given.site.empty() && filed.site != old->site))) {
    throw std::runtime_error(
        fmt::format("the file gives server {} another role or site than server {} has now, so nothing was "
                    "changed; say which you want, such as --role {} --site {}",
                    given.new_id, given.id, name_of(old->role), old->site));
  }
  add_member(run);
  remove_member(run);
}

void transfer(Invocation& run) {
  const ServerId leader =
      admin::transfer_leadership(run.client, ServerId{run.arguments.id}, run.arguments.span());
  fmt::print("server {} leads\n", leader.value);
}

void force_verified(Invocation& run) {
  const admin::ClusterStatus cluster = admin::summarize(run.client.survey());
  const admin::LastResort plan = admin::plan_last_resort(cluster, run.config.addresses());
  if (plan.forced.empty()) throw std::runtime_error("nothing was changed.\n" + plan.account);
  fmt::print("{}", plan.account);
  if (!run.arguments.yes) {
    std::cout << "Make sure that no missing server is running elsewhere. Then type yes to go on: "
              << std::flush;
    if (std::string answer; !std::getline(std::cin, answer) || answer != "yes")
      throw std::runtime_error("nothing was changed");
    if (admin::plan_last_resort(admin::summarize(run.client.survey()), run.config.addresses()).account !=
        plan.account)
      throw std::runtime_error("the servers have changed meanwhile, so nothing was done; run this again");
  }
  nlohmann::json forcing = {
      {"term", admin::term_beyond_reach(cluster, std::chrono::system_clock::now()).value}};
  for (const ServerId id : plan.forced) forcing["present"].push_back(id.value);
  for (const ServerId id : plan.forced) {
    run.client.call(id, "force_verified", forcing.dump());
    fmt::print("server {} now votes with the disk that it has\n", id.value);
  }
  fmt::print("server {} leads\n", run.client.find_leader(30s).value);
}

void revoke(Invocation& run) {
  const std::string& name = run.arguments.certificate;
  admin::check_named(run.config, name, run.arguments.yes);
  const std::vector<ServerId> behind = admin::revoke(run.client, run.config, name);
  fmt::print("{} is revoked, and its connections are closed\n", name);
  if (const auto other = admin::name_filed_as(run.config, name)) {
    fmt::print("{} holds {}, and is left as it is\n", admin::certificate_file(run.config, name).string(),
               *other);
  }
  for (const ServerId id : behind)
    fmt::print("server {} is away or behind, and learns of that from any member that it reaches\n", id.value);
}

void add_views(CLI::App& larch) {
  const AdminCommand show =
      add_command(larch, "status", "Show each server's role and lag", status).with_json();
  CLI::Option* wait = show.app.add_option("--wait", show.arguments.seconds,
                                          "Wait up to this many seconds for every voter to catch up");
  show.app.add_flag("--all", show.arguments.with_replicas, "Wait for every other member too")->needs(wait);
  show.app.footer("Exits 1 if there is no leader, or if the wait runs out.");

  const AdminCommand list =
      add_command(larch, "locks", "Show who holds locks and who waits", locks).with_json();
  list.app.add_option("REF", list.arguments.reference, "Only the locks on, above or below this reference");

  CLI::App& all = add_command(larch, "sessions", "Show the open sessions", sessions).with_json().app;
  add_command(all, "end", "Stop renewing a session, so that its locks end", end_session)
      .with_id("ID", "The session");

  const AdminCommand live =
      add_command(larch, "top", "Watch rates, waits, cache hits, lag and the oldest locks", top);
  live.arguments.seconds = 1;
  live.app.add_option("--interval", live.arguments.seconds, "Seconds between screens")
      ->check(CLI::Range(1, 3600));
  live.app.add_option("--count", live.arguments.screens, "Stop after this many screens");
}

void add_member_commands(CLI::App& larch) {
  CLI::App& member = group(larch, "member", "Change a cluster's servers");
  const std::string newcomer = "A server of the configuration, running on an empty folder";
  add_command(member, "add", "Add a new server, by default with its role and site in the file",
              with_outlook<add_member>)
      .with_place()
      .with_id("ID", newcomer, &AdminArguments::new_id)
      .with_timeout(24h);
  const AdminCommand set =
      add_command(member, "set", "Change members' role or site", with_outlook<set_members>)
          .with_place()
          .with_timeout(60s);
  set.app.add_option("ID", set.arguments.ids, "The servers")->required();
  add_command(member, "remove", "Take a server out of the cluster", with_outlook<remove_member>)
      .with_id("ID", "The server")
      .with_timeout(30s);
  add_command(member, "replace", "Add a new server, and then remove an old one", with_outlook<replace_member>)
      .with_place()
      .with_id("OLD", "The server to remove")
      .with_id("NEW", newcomer, &AdminArguments::new_id)
      .with_timeout(24h);
  const AdminCommand move =
      add_command(member, "transfer", "Make another server the leader", transfer).with_timeout(30s);
  move.app.add_option("ID", move.arguments.id, "The new leader; by default the voter that lags least");
  const AdminCommand force = add_command(
      member, "force-verified", "Show each disk's position, and go on with the best", force_verified);
  force.app.add_flag("--yes", force.arguments.yes, "Don't ask first");
  force.app.footer(
      "The last resort when no leader can be elected. It says what could be lost, and then asks.");
}

void add_site_commands(CLI::App& larch) {
  CLI::App& site = group(larch, "site", "Move a cluster between its sites");
  const AdminCommand prefer =
      add_command(site, "prefer", "Move the lead to a site, and keep it there", with_outlook<prefer_site>)
          .with_timeout(60s);
  prefer.app.add_option("SITE", prefer.arguments.site, "Its name")->required();
  prefer.app.footer("If the site has only replicas, they swap roles with the voters.");
}

void add_revoke(CLI::App& larch) {
  const AdminCommand command =
      add_command(larch, "revoke", "Refuse a certificate from now on, and close its connections", revoke);
  command.app
      .add_option("NAME", command.arguments.certificate,
                  "The name that `larch init` gave it, such as agent-app1")
      ->required();
  command.app.add_flag("--unlisted", command.arguments.yes,
                       "Even if the folder of certificates has no such file");
  command.app.footer("It is for good, and covers every certificate with that name, renewed ones too.");
}

const Subcommands kAdmin([](CLI::App& larch) {
  add_views(larch);
  add_member_commands(larch);
  add_site_commands(larch);
  add_revoke(larch);
});

}  // namespace
}  // namespace larch::cli
