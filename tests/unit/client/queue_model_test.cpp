// Holds random programs to the order of docs/sessions.md, over a real state machine.
#include "client/transaction/block.h"
#include "client/walk.h"
#include "unit/client/client_fixture.h"
#include "unit/state/driver.h"

namespace larch::client {
namespace {

constexpr Duration kPatience = 200ms;
const Key kData = Key::of("DATA");
const Key kLast = Key::of("LAST");
const Key kBusy = Key::of("BUSY");  // Another session holds it.
const std::vector<Key> kNames = {Key::of("L"), Key::of("L", 1), Key::of("L", 1, 1), Key::of("L", 2),
                                 Key::of("M")};

// A program that makes several calls while its answers arrive, and only then looks at them.
class QueueModel : public ClientTest, public testing::WithParamInterface<uint64_t> {
 protected:
  enum class Kind { write, get, walk, lock, unlock };
  struct Made {
    Kind kind;
    std::optional<Result> result;
    Receipt receipt;
    bool in_scope = false;
    const Made* lock = nullptr;  // That an unlock is for, if the program had not yet seen its result.
    std::vector<Key> names;
    size_t nodes = 0;
    std::unique_ptr<AsyncWalk> walk;

    bool applied() const { return result->ok() || result->status == Status::outcome_unknown; }
  };

  void SetUp() override {
    cluster_.apply({{state::kAttachment, state::RaiseFormat{state::kFormat6}}});
    cluster_.call(other_, state::exclusive(kBusy));
    core_.emplace(transport_, *this, ClientOptions{{"a"}}, wire::Owner{}, 1);
    session_ = core_->open({.give_up_after = kPatience});
    run();
    connect("a");
    settle();
  }

  // Passes on the client's oldest message, if it has any.
  bool serve_one() {
    run();
    std::vector<wire::Message>& messages = transport_.sent[agent_];
    if (messages.empty()) return false;
    wire::Message message = std::move(messages.front());
    messages.erase(messages.begin());
    std::visit([this](auto& held) { serve(held); }, message);
    return true;
  }
  template <class Message>
  void serve(Message& message) {
    if constexpr (std::is_same_v<Message, wire::Reads>) {
      wire::Answers answers{.session = message.session.id, .tag = message.tag};
      for (const Read& read : message.reads)
        answers.results.push_back(cluster_.machine().read(message.session.id, read));
      receive(answers);
    } else if constexpr (std::is_same_v<Message, wire::Request> || std::is_same_v<Message, wire::Open> ||
                         std::is_same_v<Message, wire::Ping> || std::is_same_v<Message, wire::Cancel>) {
      for (const state::Outgoing& outgoing : cluster_.apply({{state::kAttachment, message}}).outgoing)
        std::visit([this](const auto& answer) { receive(answer); }, outgoing.message);
    }
  }
  void settle() {
    do {
      run(2ms);
    } while (serve_one());
  }

  Callback record(Made& made) {
    return [&made](Result result) { made.result = std::move(result); };
  }
  Made& make(Kind kind) { return made_.emplace_back(Made{kind}); }
  // As the blocking client starts a call.
  void execute(Made& made, Command command, bool stands_alone = false) {
    Session& queue = session_->queue();
    made.in_scope = nesting_ || dice_.one_in(2);
    const DeferredScope scope = made.in_scope ? scope_ : nullptr;
    made.result = queue.try_execute(command, scope ? Deferral::yes : Deferral::no, scope);
    if (made.result) return;
    queue.add(std::move(command), record(made), {scope, scope_, stands_alone});
    made.receipt = {queue.last_serial(), true, scope};
  }

  Atomic next_write() const {
    const auto number = static_cast<int64_t>(made_.size());
    return {.updates = {Set{kData.child(number), ""}, Set{kLast, std::to_string(number)}}};
  }
  void write() {
    Made& made = make(Kind::write);
    Atomic group = next_write();
    if (dice_.one_in(3)) group.updates.emplace_back(Increment{Key::of("N")});
    execute(made, std::move(group));
  }
  void commit() {
    Made& made = make(Kind::write);
    const auto block = std::make_shared<Block>(*session_);
    block->execute(Kill{Key::of("EMPTY", 1)}, nullptr);
    block->read(Data{Key::of("EMPTY")}, [](const Result& /*none*/) {});  // This takes two answers.
    block->execute(next_write(), nullptr);
    block->take(BlockStep::commit, record(made));
  }
  void take_page(Made& made) {
    made.walk->next([this, &made](Result page) {
      for ([[maybe_unused]] const NodeView& node : page.nodes) ++made.nodes;
      if (page.ok() && page.flag) return take_page(made);
      made.result = std::move(page);
    });
  }
  void walk() {
    Made& made = make(Kind::walk);
    made.walk = std::make_unique<AsyncWalk>(*session_, Page{.root = kData, .limit = 16});
    take_page(made);
  }
  void take_lock() {
    Made& made = make(Kind::lock);
    made.names = {dice_.pick(kNames)};
    if (!nesting_ && dice_.one_in(6)) made.names.push_back(dice_.one_in(3) ? Key::of("not a name") : kBusy);
    execute(made, Lock{made.names, LockMode::exclusive, 0ms});
    holds_.push_back(&made);
  }
  void unlock() {
    if (holds_.empty()) return;
    // Any that it knows it has, or else the latest.
    auto place = holds_.begin() + static_cast<ptrdiff_t>(dice_.below(holds_.size()));
    const bool is_known = place < holds_.begin() + static_cast<ptrdiff_t>(known_holds_);
    if (!is_known) place = holds_.end() - 1;
    Made& made = make(Kind::unlock);
    made.names = {(*place)->names.front()};
    made.lock = is_known ? nullptr : *place;
    holds_.erase(place);
    known_holds_ -= is_known ? 1 : 0;
    execute(made, Unlock{made.names}, is_known);
  }
  void spare_unlock() {
    const Key& name = dice_.pick(kNames);
    if (std::ranges::any_of(holds_, [&](const Made* hold) { return hold->names.front() == name; })) return;
    Command command = Unlock{{name}};
    session_->try_execute(command, Deferral::yes);
  }
  void make_any_call() {
    const size_t choice = nesting_ ? 7 + dice_.below(12) : dice_.below(16);
    if (choice < 3) return write();
    if (choice < 4) return commit();
    if (choice < 5) return walk();
    if (choice < 6) return session_->read(Get{kLast}, record(make(Kind::get)));
    if (choice < 10) return holds_.size() < 3 ? take_lock() : unlock();
    choice < 14 ? unlock() : spare_unlock();
  }

  // Returns whether a write of the scope failed.
  bool check_calls(size_t first, bool stalled) {
    bool lock_failed = false;
    bool missed = false;
    for (size_t i = first; i < made_.size(); ++i) {
      SCOPED_TRACE(testing::Message() << "call " << i << " of kind " << static_cast<int>(made_[i].kind));
      const Made& made = made_[i];
      const Status status = made.result.value().status;
      if (made.kind == Kind::unlock) {
        EXPECT_EQ(made.applied(), made.lock == nullptr || made.lock->result->ok()) << name_of(status);
      } else if (lock_failed) {
        EXPECT_TRUE(made.kind == Kind::lock ? !made.result->ok() : !made.applied());
      } else if (made.kind == Kind::lock) {
        EXPECT_TRUE(stalled || made.result->ok() == (made.names.size() == 1)) << name_of(status);
        lock_failed = !made.result->ok();
      } else {
        EXPECT_TRUE(stalled || made.result->ok()) << name_of(status);
      }
      missed = missed || (made.in_scope && made.kind != Kind::lock && !made.applied());
      if (made.kind == Kind::write) {
        EXPECT_EQ(cluster_.get(kData.child(static_cast<int64_t>(i + 1))).has_value(), made.applied());
        if (made.applied()) last_ = std::to_string(i + 1);
        written_ += made.applied() ? 1 : 0;
      }
      EXPECT_TRUE(made.kind != Kind::get || !made.result->ok() || made.result->value == last_);
      EXPECT_TRUE(made.kind != Kind::walk || !made.result->ok() || made.nodes == written_);
    }
    EXPECT_EQ(cluster_.get(kLast), last_);
    return missed;
  }
  void check_locks() {
    for (const Key& name : kNames) {
      const bool is_held = std::ranges::any_of(holds_, [&](const Made* hold) {
        return hold->names.front().contains(name) || name.contains(hold->names.front());
      });
      EXPECT_EQ(cluster_.call(other_, state::within(0ms, state::exclusive(name))).ok(), !is_held);
      cluster_.call(other_, Unlock{{name}});
    }
  }

  void play_round() {
    const size_t first = made_.size();
    bool stalled = false;
    scope_ = std::make_shared<MissedWrites>();
    nesting_ = dice_.one_in(2);
    for (size_t calls = 1 + dice_.below(8); calls > 0; --calls) {
      make_any_call();
      if (nesting_) continue;
      while (dice_.one_in(3)) serve_one();
      if (dice_.one_in(8)) settle();
      if (dice_.one_in(30)) {
        run(kPatience);
        stalled = true;
      }
    }
    Result barrier{Status::retry};
    size_t unstored = 0;
    session_->queue().barrier(scope_, [&](Result result) {
      barrier = std::move(result);
      for (size_t i = first; i < made_.size(); ++i) {
        const bool is_covered = made_[i].kind == Kind::write && made_[i].in_scope;
        unstored += is_covered && !cluster_.get(kData.child(static_cast<int64_t>(i + 1))) ? 1 : 0;
      }
    });
    if (dice_.one_in(10)) {
      run(kPatience);
      stalled = true;
    }
    settle();

    const bool missed = check_calls(first, stalled);
    EXPECT_TRUE((stalled && barrier.status == Status::outcome_unknown) || barrier.ok() == !missed);
    EXPECT_TRUE(!barrier.ok() || unstored == 0);
    for (size_t i = first; i < made_.size(); ++i) {
      if (!made_[i].result->ok()) session_->queue().hear(made_[i].receipt, made_[i].result->status);
      made_[i].walk.reset();
    }
    std::erase_if(holds_, [](const Made* hold) { return !hold->result->ok(); });
    known_holds_ = holds_.size();
    check_locks();
  }

  state::Dice dice_{GetParam()};
  state::Driver cluster_;
  state::Client other_ = cluster_.open();
  DeferredScope scope_;
  bool nesting_ = false;  // This round only locks and unlocks, all at once and deferred.
  std::deque<Made> made_;
  std::vector<const Made*> holds_;  // The lock calls that the program has yet to undo.
  size_t known_holds_ = 0;          // The first of them, whose grants it has seen.
  std::optional<std::string> last_;
  size_t written_ = 0;
};

TEST_P(QueueModel, EveryCallKeepsItsPlaceAndTellsTheTruth) {
  for (int round = 0; round < 500 && !HasFailure(); ++round) play_round();
  EXPECT_GT(written_, 50U);
}

INSTANTIATE_TEST_SUITE_P(Seeds, QueueModel, testing::Range<uint64_t>(0, 24));

}  // namespace
}  // namespace larch::client
