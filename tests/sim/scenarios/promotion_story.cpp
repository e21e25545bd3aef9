#include "sim/scenarios/promotion_story.h"

#include <nlohmann/json.hpp>
#include <regex>

#include "admin/last_resort.h"
#include "consensus/members/standby.h"
#include "recovery/lost_writes/overtaken_lists.h"
#include "server/admin/promotion.h"
#include "sim/scenarios/real_parting.h"
#include "support/known_issue.h"
#include "tree/zwr.h"

namespace larch::sim {
namespace {

bool serves(ServerProcess& server) {
  return server.leads() && server.raft().lease_until() > server.now() &&
         server.raft().commit_index() >= server.raft().term_start();
}

}  // namespace

sim::Setup PromotionStory::laid_out(std::string_view layout) {
  sim::Setup setup = quiet();
  setup.spare_servers = 0;
  setup.lay_out(layout);
  setup.between_sites = 10ms;
  setup.may_lose_writes = true;
  return setup;
}

void PromotionStory::begin(const sim::Setup& setup) {
  Scenario::begin(setup);
  allows_last_resort_ = setup.format < consensus::kFormatOfTiebreakers;
  for (ServerProcess& each : world().servers()) {
    each.part_by([this, &each](const consensus::Parting& parting) {
      return take_list(part_on_a_real_disk(each, parting), parting.promotion);
    });
    each.list_by([this, &each](const consensus::Tail& tail) {
      return take_list(list_on_a_real_disk(each, tail), tail.parting.promotion);
    });
  }
  watch();
}

bool PromotionStory::take_list(const std::string& list, Term promotion) {
  each_list_.emplace(promotion, list);
  lists_ += list;
  if (!list.empty()) timeline().trace("{}", list);
  return !list.empty();
}

void PromotionStory::watch() {
  for (ServerProcess& each : world().servers()) {
    if (!serves(each)) continue;
    const Term promotion = each.raft().membership().promotion;
    if (promotion < std::exchange(served_, promotion)) timeline().fail("two sites serve");
  }
  timeline().after(5ms, [this] { watch(); });
}

std::string PromotionStory::serving_site() {
  const auto found = std::ranges::find_if(world().servers(), serves);
  return found == world().servers().end() ? "" : world().setup().place_of(found->id()).site;
}

void PromotionStory::cut_off(const std::string& site, Process& other) {
  for (Process* each : world().servers_at(site)) cut_both_ways(*each, other);
}

void PromotionStory::split_servers() {
  for (Process* each : world().servers_at("standby")) cut_off("main", *each);
}

void PromotionStory::split() {
  split_servers();
  cut_off("standby", agent(0));
  cut_off("main", agent(1));
  cut_off("main", world().admin());
}

PromotionStory::Writer& PromotionStory::add_writer(size_t agent) {
  return writers_.emplace_back(Writer{world().add_client(agent)});
}

void PromotionStory::execute(Writer& writer, const Command& command, const Task& on_success,
                             const Task& on_refusal) {
  if (!writer.session)
    writer.session = writer.process.core().open({.wants_reprieves = writer.wants_reprieves});
  writer.is_waiting = true;
  writer.session->execute(
      command, [this, &writer, on_success, on_refusal, began_under = served_](const Result& result) {
        writer.is_waiting = false;
        writer.last = result.status;
        if (result.status == Status::condition_failed) on_refusal();
        if (!result.ok()) return;
        writer.promotion = writer.promotion.value_or(served_);
        if (began_under > *writer.promotion) timeline().fail("a session outlived its epoch");
        on_success();
      });
}

Key PromotionStory::write(Writer& writer) {
  Key key = Key::of("W", ++last_key_);
  execute(writer, Update(Set{key, "x"}), [this, key] { acknowledged_[key] = now(); });
  return key;
}

Key PromotionStory::write_with(Writer& writer, Commit commit) {
  Key key = Key::of("W", ++last_key_);
  commit.updates.emplace_back(Set{key, "x"});
  execute(
      writer, commit, [this, key] { acknowledged_[key] = now(); }, [this, key] { refused_.insert(key); });
  return key;
}

Key PromotionStory::book(Writer& writer) {
  const Key slot = Key::of("SLOT");
  return write_with(writer, {.conditions = {{slot, larch::Test::absent}}, .updates = {Set{slot, "x"}}});
}

Key PromotionStory::cancel_booking(Writer& writer) {
  return write_with(writer, {.updates = {Kill{Key::of("SLOT")}}});
}

void PromotionStory::toggle_lock(Writer& writer) {
  if (std::exchange(writer.holds_lock, false)) return execute(writer, UnlockAll{}, [] {});
  execute(writer, lock_now(Key::of("L")), [this, &writer] {
    writer.holds_lock = true;
    const auto is_sure = [](const Writer& each) {
      return each.holds_lock && each.session->state() == SessionState::live;
    };
    if (std::ranges::count_if(writers_, is_sure) > 1) timeline().fail("two sessions hold one lock");
  });
}

void PromotionStory::keep_busy(Writer& writer) {
  if (is_ending_) return;
  if (!writer.is_waiting) {
    if (writer.session && writer.session->state() == SessionState::expired) {
      writer.session.reset();
      writer.promotion.reset();
      writer.holds_lock = false;
    }
    if (timeline().random().one_in(10)) {
      toggle_lock(writer);
    } else {
      write(writer);
    }
  }
  timeline().after(timeline().random().between(1ms, 40ms), [this, &writer] { keep_busy(writer); });
}

bool PromotionStory::succeeds(Writer& writer, Duration limit) {
  return run_until([&] { return !writer.is_waiting; }, limit) && writer.last == Status::ok;
}

bool PromotionStory::writes(size_t agent, Duration limit) {
  Writer& writer = add_writer(agent);
  write(writer);
  return succeeds(writer, limit);
}

bool PromotionStory::answers(ServerProcess& each) {
  return each.running() && world().network().reaches(world().admin(), each);
}

admin::ClusterStatus PromotionStory::status() {
  std::vector<admin::Answer> survey;
  for (ServerProcess& each : world().servers()) {
    admin::Answer& answer = survey.emplace_back(admin::Answer{{each.id(), each.name()}});
    if (answers(each)) answer = {answer.server, true, Status::ok, each.core().health(each.now()).to_json()};
  }
  return admin::summarize(survey);
}

void PromotionStory::cut_off_tiebreaker(const std::string& site) { cut_off(site, tiebreaker()); }

bool PromotionStory::obeys(OperatorOrder order) {
  const auto is_done = std::make_shared<bool>(false);
  order.on_done = [is_done] { *is_done = true; };
  order.give_up_at = now() + 10s;
  world().admin().give(std::move(order));
  run_until([this] { return world().admin().idle(); }, 20s);
  return *is_done;
}

PromotionStory::Orders PromotionStory::plan(const std::string& site) {
  const admin::ClusterStatus cluster = status();
  try {
    const admin::Promotion planned = admin::plan_promotion(cluster, site, "main", allows_last_resort_);
    const Term term = planned.term_at(cluster, consensus::kForcedTermsBegin + 24h + now());
    plans_[term] = planned;
    return planned.orders(cluster, term);
  } catch (const std::runtime_error& refusal) {
    refusal_ = refusal.what();
    timeline().trace("no promotion: {}", refusal_);
    return {};
  }
}

bool PromotionStory::passes_check_once_fenced(Term promotion) {
  try {
    plans_.at(promotion).check_once_fenced(status());
    return true;
  } catch (const std::runtime_error& refusal) {
    refusal_ = refusal.what();
    return false;
  }
}

void PromotionStory::let_leaders_go_on_alone() {
  const admin::ClusterStatus cluster = status();
  for (const admin::ServerStatus& each : cluster.servers) {
    if (each.is_waiting()) give(plans_.rbegin()->second.orders_to_go_on_alone(each, cluster));
  }
}

bool PromotionStory::give(const Orders& orders) {
  for (auto order = orders.begin(); order != orders.end() && !failed();) {
    run(timeline().random().between(1ms, 40ms));
    ServerProcess& to = world().server(order->server);
    if (!answers(to)) return false;
    timeline().trace("the operator orders {} to {} {}", to.name(), order->verb, order->arguments);
    const auto arguments = nlohmann::json::parse(order->arguments);
    if (order->verb == "promote" && std::prev(order)->verb == "fence" &&
        !passes_check_once_fenced({arguments.at("term")}))
      return false;
    Status status = Status::ok;
    try {
      if (order->verb == "fence") server::fence(to.raft(), arguments);
      if (order->verb == "promote") server::promote(to.now(), to.raft(), arguments);
      if (order->verb == "withdraw") server::withdraw(to.raft());
      if (order->verb == "go_on_alone") server::go_on_alone(to.now(), to.raft(), arguments);
    } catch (const Error& error) {
      status = error.status();
    }
    to.core().poll(to.now());
    to.request_poll();
    if (status != Status::ok && status != Status::retry) return false;
    if (status == Status::ok) ++order;
  }
  return !orders.empty();
}

bool PromotionStory::promote(const std::string& site) {
  run(700ms);
  for (int tries = 0; tries < 20 && !admin::is_settled(status()); ++tries) run(100ms);  // As the tool waits.
  refusal_.clear();
  const Orders orders = plan(site);
  const Term before = served_;
  const bool goes_alone = refusal_.empty() && plans_.rbegin()->second.way == admin::Promotion::Way::alone;
  if (!goes_alone && !give(orders)) return false;
  const auto is_done = [&] { return goes_alone ? !serving_site().empty() : served_ > before; };
  for (const Time end = now() + 25s; now() < end && !failed();) {
    if (run_until(is_done, 100ms)) return true;
    if (plans_.rbegin()->second.is_last_resort) let_leaders_go_on_alone();
  }
  return false;
}

bool PromotionStory::force() {
  run(3s);
  const admin::ClusterStatus cluster = status();
  std::vector<wire::ServerAddress> listed;
  for (const admin::ServerStatus& each : cluster.servers) listed.push_back({each.id, each.address});
  const admin::LastResort planned = admin::plan_last_resort(cluster, listed);
  refusal_ = planned.account;
  const Term term = admin::term_beyond_reach(cluster, consensus::kForcedTermsBegin + 24h + now());
  for (const ServerId id : planned.forced) {
    world().server(id).raft().force({planned.forced, term});
    world().server(id).request_poll();
  }
  const auto is_elected = [term](ServerProcess& each) { return each.leads() && each.raft().term() >= term; };
  return !planned.forced.empty() &&
         run_until([&] { return std::ranges::any_of(world().servers(), is_elected); }, 10s);
}

std::set<Key> PromotionStory::kept() {
  Writer& reader = add_writer(1);
  reader.session = reader.process.core().open({});
  std::set<Key> keys;
  for (Page page{.root = Key::of("W")};;) {
    const auto pending = std::make_shared<std::optional<Result>>();
    reader.session->read(page, [pending](Result result) { *pending = std::move(result); });
    const Result result = await(pending, 40s);
    if (!result.ok()) timeline().fail("no progress: the tree can't be read");
    for (const NodeView& node : result.nodes) keys.insert(Key{std::string(node.key)});
    if (!result.ok() || !result.flag) return keys;
    page.after = result.key;
  }
}

Duration PromotionStory::span_lost(Time since, Time time) {
  const std::set<Key> keys = kept();
  Time earliest = time;
  for (const auto& [key, when] : acknowledged_) {
    if (when >= since && !keys.contains(key)) earliest = std::min(earliest, when);
  }
  return time - earliest;
}

bool PromotionStory::is_whole() {
  const auto leading = std::ranges::find_if(world().servers(), serves);
  if (leading == world().servers().end()) return false;
  return std::ranges::all_of(
      leading->raft().report(leading->now()).members, [](const consensus::Report::Peer& peer) {
        return peer.sound && !peer.member.is_new && peer.member.voter == has_vote(peer.member.role);
      });
}

// Each promotion that the serving history went through told the operator so.
bool PromotionStory::was_to_lose_nothing() {
  const std::vector<consensus::Epoch>& epochs = leader().raft().membership().epochs.all;
  const auto promised = [&](const consensus::Epoch& epoch) {
    return plans_.contains(epoch.term) && plans_.at(epoch.term).testimony != consensus::Testimony{};
  };
  return std::ranges::all_of(epochs, promised);
}

void PromotionStory::check_lists() {
  const std::map<Key, Time> acknowledged = acknowledged_;
  const std::set<Key> keys = kept();
  Flaws found;
  std::set<Key> listed;
  const std::regex write(R"(set \^W\((\d+)\))");
  for (const auto& [promotion, as_written] : each_list_) {
    const std::string list = recovery::corrected(as_written, leader().raft().membership().epochs);
    // A later promotion may bring back what an earlier one lost. Only a list that says so is excused.
    const bool is_excused =
        promotion != served_ && list.find(recovery::kMayHaveSurvived) != std::string::npos;
    if (list != as_written) timeline().tally("lists corrected");
    for (std::sregex_iterator match(list.begin(), list.end(), write), end; match != end; ++match) {
      const Key key = Key::of("W", std::stol((*match)[1]));
      listed.insert(key);
      if (!keys.contains(key)) continue;
      is_excused ? timeline().tally("survivors listed with a warning")
                 : void(found.listed_though_kept.insert(key));
    }
  }
  for (const auto& [key, when] : acknowledged) {
    if (keys.contains(key)) continue;
    timeline().tally("writes lost");
    if (!failed() && was_to_lose_nothing())
      timeline().fail("{} is lost by a promotion that was to lose nothing", format_reference(key));
    if (!listed.contains(key)) found.unlisted.insert(key);
  }
  const auto compare = [&](std::set<Key> Flaws::*flaw, std::string_view what, std::string_view admission) {
    for (const Key& key : found.*flaw) {
      if (!(known_flaws_.*flaw).contains(key)) timeline().fail("{} is {}", format_reference(key), what);
    }
    for (const Key& key : known_flaws_.*flaw) expect_broken(!(found.*flaw).contains(key));
    if (!(found.*flaw).empty() && lists_.find(admission) == std::string::npos)
      timeline().fail("a write is {}, and no list warns of that", what);
  };
  compare(&Flaws::unlisted, "neither kept nor listed", "INCOMPLETE");
  compare(&Flaws::listed_though_kept, "both kept and listed", "may have survived");
  for (const Key& key : refused_) {
    if (keys.contains(key)) timeline().fail("{} was refused, and is kept", format_reference(key));
  }
}

void PromotionStory::TearDown() {
  is_ending_ = true;
  world().heal();
  for (const Time end = now() + 60s; !failed() && !is_whole(); run(100ms)) {
    if (now() > end) timeline().fail("no progress: a server never joined{}", world().survey());
  }
  run(2s);
  check_lists();

  const state::VerifyToken token{1};
  world().admin().give({"verify_mark", token.value});
  run_until([this] { return world().admin().idle(); }, 20s);
  run(2s);
  std::set<std::string> digests;
  for (ServerProcess& each : world().servers()) {
    if (const auto digest = each.running() ? each.machine().take_digest_job(token) : nullptr)
      digests.insert(digest());
  }
  if (digests.size() != 1) timeline().fail("the stores differ");
  for (const char* what : {"writes lost", "lists corrected", "survivors listed with a warning",
                           "refused writes kept", "stores given up", "stores kept through a parting"})
    RecordProperty(what, static_cast<int>(tally(what)));
  EXPECT_EQ(timeline().failure(), "");
}

}  // namespace larch::sim
