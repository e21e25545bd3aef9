#include "gtm/library/scratch/scratch.h"

#include <absl/cleanup/cleanup.h>
#include <fmt/core.h>

#include <thread>

#include "gtm/library/globals/groups.h"
#include "gtm/library/jobs/job_numbers.h"
#include "tree/spans.h"
#include "tree/subscript.h"

namespace larch::gtm {
namespace {

// A job often tells of its results just before it halts, which is when they come within reach.
constexpr Duration kPatience = 1s;
constexpr Duration kPause = 50ms;
constexpr size_t kMostRemembered = 16384;

// A whole number of eight digits is its exponent, and then at most four pairs of them.
bool looks_like_job(std::string_view subscript) {
  constexpr char kEightDigits = '\xc6';
  return subscript.starts_with(kEightDigits) && subscript.size() <= 5;
}

// Held by a process that has moved its scratch nodes to Larch.
Key sharing_lock(pid_t job) { return Key::of(local_lock_name("%LarchShares"), job); }

pid_t job_of(std::string_view root) { return std::stoi(Key{std::string(root)}.last_subscript()); }
pid_t job_of(const Process& process) { return std::stoi(std::string(process.interpreter().job().string())); }

// Only the first condition that fails is named. Its global's next keys spare a trip for each of the rest.
void leave_out_unmet(Atomic& group, const Key& failed, const Result& next) {
  std::set<std::string_view> stored;
  for (const NodeView node : next.nodes) stored.insert(node.key);
  std::vector<Span> unmet;
  for (const Condition& each : group.conditions) {
    const bool is_marker = each.test == Test::has_value;
    const bool is_known = next.ok() && each.key.name() == failed.name() && each.key > failed &&
                          (!next.flag || each.key <= next.key);
    if (each.key == failed || (is_known && stored.contains(each.key.bytes) != is_marker))
      unmet.push_back(is_marker ? Span::subtree(each.key.parent()) : Span::node(each.key));
  }
  unmet = united(std::move(unmet));
  const auto is_left_out = [&](const Key& key) { return overlaps_any(unmet, Span::node(key)); };
  std::erase_if(group.conditions, [&](const Condition& each) { return is_left_out(each.key); });
  std::erase_if(group.updates, [&](const Update& each) { return is_left_out(key_of(each)); });
}

}  // namespace

Scratch::Place Scratch::look_at(std::string_view key) {
  if (key.empty()) return {Side::above};
  std::string_view rest = key;
  if (!process_.settings().is_local(subscript::take(rest))) return {Side::plain};
  for (size_t depth = 0; depth < kJobDepth; ++depth) {
    if (rest.empty()) return {Side::above};
    const std::string_view next = subscript::take(rest);
    if (!looks_like_job(next)) continue;
    if (own_job_.empty()) subscript::encode(process_.interpreter().job().string(), own_job_);
    const Side side = next != own_job_ ? Side::foreign : is_sharing_ ? Side::shared : Side::own;
    key.remove_suffix(rest.size());
    if (!Signposts::has_room_for_marker(key)) break;
    if (side == Side::own) last_root_ = key;
    return {side, key.size()};
  }
  return {Side::shared};
}

// The lock is shared, so that two who ask don't take each other for its holder.
bool Scratch::is_locked(const Key& name) {
  Result result = process_.execute(Lock{{name}, LockMode::shared, 0ms});
  if (result.status == Status::lock_timeout) return true;
  or_throw(std::move(result));
  or_throw(process_.execute(Unlock{{name}, LockMode::shared}));
  return false;
}

bool Scratch::is_private(pid_t job) {
  if (reachable_.contains(job)) return false;
  if (is_locked(JobNumbers::lock_name(job)) && !is_locked(sharing_lock(job))) return true;
  if (reachable_.size() == kMostRemembered) reachable_.clear();
  reachable_.insert(job);
  return false;
}

Error Scratch::lost(std::string_view root) {
  return {Status::invalid,
          fmt::format("this part of ^{} was lost with the memory of job {}. KILL the whole of it",
                      root.substr(0, root.find('\0')), job_of(root))};
}

void Scratch::check_reachable(std::string_view root, Transaction::Database read) {
  const pid_t job = job_of(root);
  const std::string_view global = root.substr(0, root.find('\0'));
  for (const Instant last = BootClock::now() + kPatience; is_private(job);
       std::this_thread::sleep_for(kPause)) {
    if (BootClock::now() < last) continue;
    throw Error(Status::invalid,
                fmt::format("job {0} keeps its part of ^{1} in its own memory. To share that, leave {1} "
                            "out of `larch gtm-env --local`",
                            job, global));
  }
  if (read(Get{Signposts::marker_of(root)}).value) throw lost(root);
}

bool Scratch::change_alone(const Page& page, absl::FunctionRef<void()> change) {
  Transaction transaction;
  const auto database = [this](const Read& read) { return process_.read(read); };
  const Signposts::Sight sight =
      Signposts::look(page, [&](const Read& read) { return or_throw(transaction.read(read, database)); });
  if (sight.has_more || sight.sign != signposts_.shown_of(page.root.bytes)) return false;
  bool has_applied = false;
  const absl::Cleanup settle = [&, before = signposts_.mark()] {
    if (!has_applied) signposts_.undo_to(before);
    signposts_.keep();
  };
  signposts_.touch(page.root.bytes);
  change();
  for (Update& update : signposts_.take_updates()) or_throw(transaction.write(std::move(update), database));
  Result verdict;
  if (transaction.has_writes())
    verdict = process_.execute_all(transaction.commit_requests(process_.restamp()));
  has_applied = verdict.status != Status::conflict && or_throw(std::move(verdict)).ok();
  return has_applied;
}

void Scratch::copy_out(std::string_view above) {
  copy_out(above, [this](larch::Call call) {
    const auto* read = std::get_if<Read>(&call);
    return read != nullptr ? process_.read(*read) : process_.execute(std::get<Command>(std::move(call)));
  });
}

// A subtree that another client has killed must not come back. The markers go last, so that it can be done
// again after a failure.
void Scratch::copy_out(std::string_view above, const std::function<Result(larch::Call)>& execute) {
  Groups groups([&](Command command) {
    for (auto& group = std::get<Atomic>(command); !group.updates.empty();) {
      Result result = execute(command);
      if (result.status != Status::condition_failed) return result;
      const Key failed = group.conditions.at(result.number).key;
      const Page next{.root = Key::of(failed.name()), .after = failed, .values = false};
      leave_out_unmet(group, failed, execute(Read(next)));
    }
    return Result{};
  });
  std::vector<Key> markers;
  std::string_view root;
  for (const auto* node = nodes_.first_from(above); node != nullptr && node->key().starts_with(above);
       node = nodes_.after(*node)) {
    const std::string_view top = node->key().substr(0, place_of(node->key()).root);
    if (node->key() == top) continue;
    if (std::exchange(root, top) != top) markers.push_back(Signposts::marker_of(root));
    groups.add_if_new({{std::string(node->key())}, std::string(node->value())}, markers.back());
  }
  for (Key& marker : markers) groups.add(Zkill{std::move(marker)});
  groups.send();
}

void Scratch::share() {
  if (is_sharing_ || process_.settings().local_globals.empty()) return;
  copy_out("");
  or_throw(process_.execute(Lock{{sharing_lock(job_of(process_))}}));
  is_sharing_ = true;
  last_root_.clear();
  signposts_.forget("");
}

void Scratch::leave() try {
  copy_out("", [this](larch::Call call) { return process_.execute_at_exit(std::move(call)); });
} catch (const Error& error) {
  tell_user("W-SCRATCH", fmt::format("the scratch nodes that it left may be lost: {}", error.what()));
}

}  // namespace larch::gtm
