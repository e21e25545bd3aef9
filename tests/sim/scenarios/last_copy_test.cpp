#include <gmock/gmock.h>

#include "sim/scenarios/promotion_story.h"
#include "tree/zwr.h"

// No copy is passed over or given up until another server holds it, or it is listed.
namespace larch::sim {
namespace {

using testing::HasSubstr;

class LastCopy : public PromotionStory {
 protected:
  Writer& write_until_escrow_is_open(size_t agent = 0) {
    Writer& writer = add_writer(agent);
    for (int i = 0; i < 100; ++i, run(10ms)) {
      write(writer);
      EXPECT_TRUE(succeeds(writer));
    }
    return writer;
  }
  void remove_members(std::initializer_list<uint64_t> ids) {
    for (const uint64_t id : ids) world().admin().give({"member_remove", id});
    EXPECT_TRUE(run_until([this] { return world().admin().idle(); }, 20s));
  }
  void make_replicas_of_the_second_site() {
    for (const uint64_t id : {4, 5})
      world().admin().give({.verb = "member_set", .subject = id, .role = consensus::Role::replica});
  }
  Key go_on_without_the_second_site() {
    make_replicas_of_the_second_site();
    Writer& writer = add_writer(0);
    Key key = write(writer);
    EXPECT_TRUE(succeeds(writer, 20s));
    return key;
  }
  void hand_the_lead_to(uint64_t id) {
    ServerProcess& first = leader();
    first.post([&first, id] { first.core().transfer_leadership(first.now(), {id}); });
    EXPECT_TRUE(run_until([this, id] { return server(id).leads() && !serving_site().empty(); }, 5s));
  }
  void promote_the_second_site() {
    lose("main");
    if (!promote("standby")) {
      EXPECT_THAT(refusal_, HasSubstr("through a change of members"));
      allows_last_resort_ = true;
      ASSERT_TRUE(promote("standby"));
    }
    world().network().mend_all();
    revive("main");
  }
  // The second site's deposed leader takes the calls in this order, and the main site in the other. Returns
  // the first caller, once it has its answer.
  using Call = std::function<void(Writer&)>;
  Writer& call_in_two_orders(const Call& one, const Call& other, uint32_t format = kNewestFormat,
                             const Call& earlier = {}) {
    sim::Setup setup = laid_out("vvv|vv|t");
    setup.format = format;
    begin(setup);
    hand_the_lead_to(4);
    Writer& first = add_writer(0);
    Writer& second = add_writer(1);
    for (Writer* each : {&first, &second}) {
      write(*each);
      EXPECT_TRUE(succeeds(*each));
    }
    if (earlier) {
      earlier(second);
      EXPECT_TRUE(succeeds(second));
    }
    run(1s);
    split_servers();
    cut_off("main", agent(0));
    one(first);
    run(50ms);
    other(second);
    EXPECT_TRUE(elects_at_main_site());
    run(1s);  // Until the old leader has stepped down, it would take the operator's order.
    make_replicas_of_the_second_site();
    EXPECT_TRUE(succeeds(second, 20s));
    world().network().mend_all();
    split_servers();
    succeeds(first, 20s);
    EXPECT_FALSE(first.is_waiting);
    return first;
  }
  // Returns the booking that only the main site grants.
  Key book_in_two_orders(uint32_t format) {
    Key booking;
    Writer& first = call_in_two_orders([this](Writer& clerk) { book(clerk); },
                                       [&](Writer& clerk) { booking = book(clerk); }, format);
    EXPECT_EQ(first.last, Status::condition_failed);
    for (int i = 0; i < 2; ++i) {  // Either could be its retry.
      write(first);
      EXPECT_TRUE(succeeds(first));
    }
    promote_the_second_site();
    return booking;
  }
  // Only agent 1 reaches the second site, whose keeper gets its booking, but not the call before that.
  Key book_by_a_deposit(uint32_t format, bool is_free_at_first) {
    sim::Setup setup = laid_out("vvv|vv|t");
    setup.format = format;
    begin(setup);
    hand_the_lead_to(1);
    Writer& clerk = write_until_escrow_is_open(1);
    Writer& rival = add_writer(0);
    is_free_at_first ? write(rival) : book(rival);
    EXPECT_TRUE(succeeds(rival));
    run(100ms);
    split_servers();
    cut_off("standby", agent(0));
    cut_off_tiebreaker("standby");  // It would carry the entries while the voters become replicas.
    is_free_at_first ? book(rival) : cancel_booking(rival);
    run(30ms);
    Key booking = book(clerk);
    run(1s);
    make_replicas_of_the_second_site();
    EXPECT_EQ(succeeds(clerk, 20s), !is_free_at_first);
    run(1s);
    for (Process* heir : world().servers_at("standby")) {
      world().network().mend(*heir, tiebreaker());
      world().network().mend(tiebreaker(), *heir);
    }
    promote_the_second_site();
    return booking;
  }
  Call sending(const Command& command) {
    return [this, command](Writer& writer) { send(writer, command); };
  }
  bool lists(const std::string& words) {
    return run_until([&] { return lists_.find(words) != std::string::npos; }, 20s);
  }
  // It is then lost, with no log of that time. The other site has one of its writes as a deposit.
  void begin_with_a_majority_that_went_on(uint32_t format = kNewestFormat) {
    sim::Setup setup = laid_out("vvv|vv|t");
    setup.format = format;
    setup.raft.retained_bytes = 0;
    setup.raft.hold_grace = 1s;
    setup.server.flush_after_entries = setup.server.batches_per_durable_check = 1;
    begin(setup);
    Writer& writer = write_until_escrow_is_open();
    split_servers();
    deposited_ = write(writer);
    EXPECT_TRUE(succeeds(writer, 100ms));
    written_alone_ = go_on_without_the_second_site();
    run(3s);
    lose("main");
    for (const uint64_t id : {1, 2, 3}) server(id).folder().log.kept.clear();
    allows_last_resort_ = true;
  }
  bool elects_at_main_site() {
    const auto leads = [this](uint64_t id) { return server(id).running() && server(id).raft().is_leader(); };
    return run_until([&] { return leads(1) || leads(2) || leads(3); }, 10s);
  }

  Key deposited_;
  Key written_alone_;
};
INSTANTIATE_TEST_SUITE_P(Seeds, LastCopy, some_seeds());

TEST_P(LastCopy, ALeaderThatAnswersIsNotFenced) {
  begin(laid_out("vvv|rr|t"));
  split_servers();
  ASSERT_TRUE(writes(0));
  EXPECT_FALSE(promote());
  EXPECT_THAT(refusal_, HasSubstr("still leads"));
}

TEST_P(LastCopy, ALeaderThatCannotCommitIsNotSaidToServe) {
  begin(laid_out("vvv|vv|t"));
  ASSERT_TRUE(writes(0));
  lose("standby");
  ASSERT_FALSE(writes(0));
  EXPECT_FALSE(promote("main"));
  EXPECT_THAT(refusal_, HasSubstr("Writes wait"));
}

TEST_P(LastCopy, AnArbitersNewerLogIsNotPassedOver) {
  begin(laid_out("vv|vv|a"));
  lose("standby");
  ASSERT_TRUE(writes(0));
  lose("main");
  revive("standby");
  EXPECT_FALSE(promote("standby"));
  EXPECT_THAT(refusal_, HasSubstr("server 5 has a newer log"));
  for (const uint64_t id : {1, 2}) server(id).swap_folder({});
  revive("main");
  EXPECT_EQ(span_lost({}, now()), 0s);
}

TEST_P(LastCopy, AnotherStandbysNewerLogIsNotPassedOver) {
  begin(laid_out("vvv|rr|rr|t"));
  lose("standby");
  ASSERT_TRUE(writes(0));
  run(1s);
  lose("main");
  revive("standby");
  EXPECT_FALSE(promote("standby"));
  EXPECT_THAT(refusal_, HasSubstr("--site third"));
  ASSERT_TRUE(promote("third"));
  EXPECT_EQ(span_lost({}, now()), 0s);
}

TEST_P(LastCopy, ALoneReplicasNewerLogIsKeptByABackup) {
  begin(laid_out("vvv|rr|r|t"));
  lose("standby");
  ASSERT_TRUE(writes(0));
  run(1s);
  lose("main");
  revive("standby");
  EXPECT_FALSE(promote("standby"));
  EXPECT_THAT(refusal_, HasSubstr("backup --allow-stale"));
}

TEST_P(LastCopy, TheOneVoterOfASiteThatHasAWriteIsNotPassedOver) {
  begin(laid_out("vv|vvv|t"));
  for (const uint64_t id : {3, 4}) server(id).cut_power();
  ASSERT_TRUE(writes(0));
  for (const uint64_t id : {1, 2, 5}) server(id).cut_power();
  for (const uint64_t id : {1, 2}) server(id).swap_folder({});
  for (const uint64_t id : {1, 2, 3, 4}) server(id).start();
  EXPECT_FALSE(promote("standby"));
  EXPECT_THAT(refusal_, HasSubstr("server 5 may be the only one"));
  server(5).start();
  ASSERT_TRUE(writes(0, 10s));
  EXPECT_EQ(span_lost({}, now()), 0s);
}

TEST_P(LastCopy, AMajorityThatRestartsNeitherServesNorIsPromotedPastASilentSite) {
  begin(laid_out("vvv|vv|t"));
  split();
  std::ranges::for_each(world().servers_at("main"),
                        GetParam() % 2 == 0 ? &Process::kill : &Process::cut_power);
  ASSERT_TRUE(promote("standby"));
  lose("standby");
  for (const size_t number : {0, 1}) agent(number).kill();
  world().network().mend_all();
  revive("main");
  EXPECT_FALSE(run_until([this] { return !serving_site().empty(); }, 10s));
  EXPECT_FALSE(promote("main"));
  EXPECT_THAT(refusal_, HasSubstr("another site was promoted"));
}

TEST_P(LastCopy, HalfOfTheVotersAreNotPromotedPastTheOtherHalfAfterARestart) {
  begin(laid_out("vv|vv|a"));
  remove_members({5});
  lose("standby");
  allows_last_resort_ = true;
  ASSERT_TRUE(promote("main"));
  allows_last_resort_ = false;
  lose("main");
  revive("standby");
  EXPECT_FALSE(promote("standby"));
  EXPECT_THAT(refusal_, HasSubstr("--last-resort"));
}

TEST_P(LastCopy, AStandbyRemembersThatItWasToldOfItsRemoval) {
  sim::Setup setup = laid_out("vvv|rr|t");
  if (GetParam() % 2 == 0) setup.format = kBaseFormat;
  begin(setup);
  lose("standby");
  remove_members({4, 5});
  ASSERT_TRUE(writes(0));
  revive("standby");
  run(5s);
  lose("standby");
  lose("main");
  revive("standby");
  EXPECT_FALSE(promote());
  EXPECT_THAT(refusal_, HasSubstr("was removed"));
}

TEST_P(LastCopy, APlainYesPassesNoMajorityThatWentOnAlone) {
  begin(laid_out("vvv|vv|t"));
  lose("standby");
  go_on_without_the_second_site();
  lose("main");
  revive("standby");
  EXPECT_FALSE(promote("standby"));  // Its disks are as after a power cut at both sites.
  EXPECT_THAT(refusal_, HasSubstr("through a change of members"));
}

TEST_P(LastCopy, ReplicasOnDisksFromWhenTheyVotedElectNobody) {
  begin(laid_out("vvv|rr|t"));
  const std::vector<Folder> old{server(1).folder(), server(2).folder(), server(3).folder()};
  world().admin().give({.verb = "site_prefer", .subject = 1});
  ASSERT_TRUE(run_until([this] { return world().admin().idle(); }, 20s));
  ASSERT_TRUE(writes(0));
  lose("main");
  lose("standby");
  for (const uint64_t id : {1, 2, 3}) server(id).swap_folder(old[id - 1]);
  revive("main");
  server(4).start();
  EXPECT_FALSE(elects_at_main_site());
}

TEST_P(LastCopy, VotersThatWereFormedAgainElectNobodyPastAReplica) {
  begin(laid_out("vvv|rr|t"));
  const consensus::Membership founders =
      server(1).folder().log.read_with_kept({1}, {1}).at(0).membership.value();
  ASSERT_TRUE(writes(0));
  run(1s);
  lose("main");
  Folder formed;
  formed.log.write(consensus::formation(founders));
  for (const uint64_t id : {1, 2, 3}) server(id).swap_folder(formed);
  split_servers();
  if (GetParam() % 2 == 0) {  // One replica answers, but has nothing.
    world().network().mend_all();
    cut_off("main", server(4));
    server(5).cut_power();
    server(5).swap_folder({});
    server(5).start();
  }
  revive("main");
  EXPECT_FALSE(elects_at_main_site());
  world().network().mend_all();
  EXPECT_FALSE(elects_at_main_site());
  EXPECT_THAT(world().survey(), HasSubstr("larch promote --site standby"));
  ASSERT_TRUE(promote());
  EXPECT_EQ(span_lost({}, now()), 0s);
}

TEST_P(LastCopy, AServerThatMissedTheLastTermListsNothing) {
  begin(laid_out("vvv|vv|t"));
  write_until_escrow_is_open();
  run(1s);
  ServerProcess& first = leader();
  first.cut_power();
  ASSERT_TRUE(writes(0));
  run(1s);
  lose("main");
  lose("standby");
  revive("standby");
  ASSERT_TRUE(promote("standby"));
  first.start();
  ASSERT_TRUE(run_until([&] { return first.running() && first.raft().verified(); }, 20s));
  EXPECT_FALSE(first.folder().listed);
}

TEST_P(LastCopy, ACallThatTwoLeadersLoggedIsLostAndListed) {
  begin(laid_out("vvv|vv|t"));
  Writer& writer = add_writer(0);
  write(writer);
  ASSERT_TRUE(succeeds(writer));
  hand_the_lead_to(4);
  write(writer);
  ASSERT_TRUE(succeeds(writer));
  split_servers();
  write(writer);  // The deposed leader logs it, and then the next.
  ASSERT_TRUE(elects_at_main_site());
  go_on_without_the_second_site();
  ASSERT_TRUE(succeeds(writer));
  promote_the_second_site();
  EXPECT_TRUE(lists("; 2 lost writes, and"));
}

TEST_P(LastCopy, CallsThatTwoLeadersEndedDifferentlyAreListed) {
  EXPECT_TRUE(lists("\nset " + format_reference(book_in_two_orders(kNewestFormat))));
}

TEST_P(LastCopy, TwoSetsThatTwoLeadersOrderedAreBothListed) {
  call_in_two_orders(sending(Update(Set{Key::of("W", "dose"), "low"})),
                     sending(Update(Set{Key::of("W", "dose"), "high"})));
  promote_the_second_site();
  EXPECT_FALSE(kept().contains(Key::of("W", "dose")));
  EXPECT_TRUE(lists("\nset ^W(\"dose\")=\"low\""));
  EXPECT_TRUE(lists("\nset ^W(\"dose\")=\"high\""));
}

TEST_P(LastCopy, AMergeThatCopiedNothingAtTheMainSiteCopiesNothingAtThePromotedOne) {
  const Key chart = Key::of("W", "chart");
  call_in_two_orders(sending(Merge{chart, Key::of("DRAFT")}), sending(Update(Kill{Key::of("DRAFT")})),
                     kNewestFormat, sending(Update(Set{Key::of("DRAFT", 1), "x"})));
  ASSERT_FALSE(kept().contains(chart.child(1)));
  promote_the_second_site();
  EXPECT_FALSE(kept().contains(chart.child(1)));
  EXPECT_TRUE(lists("\nkill ^DRAFT"));
}

TEST_P(LastCopy, ABookingThatTheHeirsHaveOnlyAsADepositIsListed) {
  EXPECT_TRUE(lists("\nset " + format_reference(book_by_a_deposit(kNewestFormat, false))));
}

TEST_P(LastCopy, ARefusedBookingIsNotReplayedFromItsDeposit) {
  const Key booking = book_by_a_deposit(kNewestFormat, true);
  EXPECT_FALSE(kept().contains(booking));
}

TEST_P(LastCopy, TheHeirsListWhatTheyGiveUpThoughTheOldSiteNeverReturns) {
  sim::Setup setup = laid_out("vvv|vv|t");
  setup.format = consensus::kFormatOfProofs - 1;  // Or they would give up nothing.
  begin(setup);
  hand_the_lead_to(1);
  Writer& writer = write_until_escrow_is_open();
  write(writer);
  ASSERT_TRUE(succeeds(writer));
  lose("main");
  for (const uint64_t id : {1, 2, 3}) server(id).swap_folder({});
  ASSERT_TRUE(promote("standby"));
  EXPECT_TRUE(lists("UNCONFIRMED"));
}

TEST_P(LastCopy, HeirsThatHaveRebootedStillKnowWhatWasCommitted) {
  sim::Setup setup = laid_out("vvv|vv|t");
  setup.format = consensus::kFormatOfProofs - 1;  // Or they would keep their whole log.
  begin(setup);
  Writer& writer = add_writer(0);
  const Key key = write(writer);
  ASSERT_TRUE(succeeds(writer));
  run(500ms);
  lose("main");
  lose("standby");
  revive("standby");
  ASSERT_TRUE(promote("standby"));
  EXPECT_TRUE(kept().contains(key));
}

TEST_P(LastCopy, ACallWhoseSessionExpiredIsNotReplayedFromItsDeposit) {
  begin(laid_out("vvv|vv|t"));
  hand_the_lead_to(1);
  Writer& clerk = write_until_escrow_is_open(1);
  split_servers();
  cut_off("main", agent(1));
  const Key dose = write(clerk);
  go_on_without_the_second_site();
  run(15s);
  world().network().mend_all();
  split_servers();
  ASSERT_FALSE(succeeds(clerk, 20s));
  ASSERT_EQ(clerk.last, Status::expired);
  promote_the_second_site();
  ASSERT_TRUE(lists("lost writes"));
  EXPECT_FALSE(kept().contains(dose));
}

TEST_P(LastCopy, CallsThatTwoLeadersEndedDifferentlyAreListedBeforeAnUpgradeIsConfirmed) {
  EXPECT_TRUE(lists("\nset " + format_reference(book_in_two_orders(state::kFormat7))));
}

TEST_P(LastCopy, ABookingThatIsOnlyADepositIsListedBeforeAnUpgradeIsConfirmed) {
  EXPECT_TRUE(lists("\nset " + format_reference(book_by_a_deposit(state::kFormat7, false))));
}

TEST_P(LastCopy, AServerThatHasDroppedItsLogListsNoSurvivor) {
  begin_with_a_majority_that_went_on();
  ASSERT_TRUE(promote("standby"));
}

TEST_P(LastCopy, AListIsWholeHoweverFarBehindTheHeirsWere) {
  begin_with_a_majority_that_went_on();
  for (const uint64_t id : {1, 2, 3}) server(id).folder().changes.clear();  // As after 30 hours.
  ASSERT_TRUE(promote("standby"));
  known_flaws_.unlisted = {written_alone_};
}

// Clerks book and cancel one slot while the link breaks, with the leader on either side of it.
TEST_P(LastCopy, RivalBookingsAreListedExactlyWhereverTheLinkBreaks) {
  Random& random = timeline().random();
  begin(laid_out("vvv|vv|t"));
  hand_the_lead_to(random.one_of({1, 4}));
  std::vector<Writer*> clerks;
  for (const size_t number : {0, 1, 0, 1, 0, 1}) clerks.push_back(&add_writer(number));
  const auto work = [&](Duration span) {
    for (const Time end = now() + span; now() < end; run(random.between(1ms, 10ms))) {
      Writer& clerk = *clerks[random.below(clerks.size())];
      if (!clerk.is_waiting) random.one_in(3) ? cancel_booking(clerk) : book(clerk);
    }
  };
  work(random.between(1s, 3s));
  split_servers();
  if (random.one_in(2)) cut_off("standby", agent(0));
  work(1s);
  make_replicas_of_the_second_site();
  work(3s);
  EXPECT_TRUE(run_until([&] { return std::ranges::none_of(clerks, &Writer::is_waiting); }, 20s));
  promote_the_second_site();
}

TEST_P(LastCopy, AKeeperWhoseLogIsShorterThanTheStandbysListsItsDeposits) {
  begin(laid_out("vvv|rr|t"));
  Writer& writer = write_until_escrow_is_open();
  ServerProcess& old = leader();
  for (Process* other : world().servers_at("main")) {
    if (other != &old) cut_both_ways(old, *other);
  }
  old.raft().propose(consensus::Payload(codec::encode(state::Entry{})));
  old.request_poll();
  run(25ms);
  split_servers();
  write(writer);
  ASSERT_TRUE(succeeds(writer, 40ms));
  lose("main");
  old.swap_folder({});
  run(1s);
  EXPECT_TRUE(promote());
}

// As in a fire, which takes one machine after another.
TEST_P(LastCopy, AKeeperThatWasLostFirstListsNoDepositThatSurvived) {
  begin(laid_out("vvv|rr|t"));
  Writer& writer = write_until_escrow_is_open();
  ServerProcess& keeper = world().server(leader().raft().escrow().keepers.front());
  cut_both_ways(leader(), keeper);
  write(writer);
  ASSERT_TRUE(succeeds(writer));
  ASSERT_FALSE(keeper.folder().log.deposits.kept.empty());
  keeper.cut_power();
  run(1s);
  lose("main");
  ASSERT_TRUE(promote());
  EXPECT_TRUE(writes(1));
}

// The second site's keeper has a deposit, which the main site's log has too.
TEST_P(LastCopy, NothingIsListedAfterThePromotionOfAMajorityThatNeverRebooted) {
  begin(laid_out("vvv|vv|t"));
  hand_the_lead_to(1);
  Writer& writer = write_until_escrow_is_open();
  split_servers();
  write(writer);
  ASSERT_TRUE(succeeds(writer));
  lose("standby");
  std::ranges::for_each(world().servers_at("main"), &Process::kill);
  for (const uint64_t id : {1, 2, 3}) cut_both_ways(server(id), server(id % 3 + 1));
  revive("main");
  run(1s);
  ASSERT_TRUE(give(plan("main"))) << refusal_;
  world().heal();
  EXPECT_TRUE(writes(0, 30s));
  run(5s);
  EXPECT_EQ(lists_, "");
}

// The standby has writes that it doesn't know to be committed. It lists them, and is lost before it serves.
TEST_P(LastCopy, AListIsCorrectedOnceARivalPromotionHasKeptItsWrites) {
  begin(laid_out("vvv|rr|t"));
  Writer& writer = write_until_escrow_is_open();
  write(writer);
  const Index before = leader().raft().last_index();
  ASSERT_TRUE(run_until([&] { return server(4).raft().synced_index() > before; }, 1s));
  split_servers();
  ASSERT_TRUE(succeeds(writer));
  run(1s);
  lose("main");
  run(1s);
  ASSERT_TRUE(give(plan()));
  cut_off_tiebreaker("standby");
  ASSERT_TRUE(lists("\nset ^W"));
  lose("standby");
  revive("main");
  run(3s);
  ASSERT_TRUE(promote("main")) << refusal_;
  EXPECT_EQ(span_lost({}, now()), 0s);
}

}  // namespace
}  // namespace larch::sim
