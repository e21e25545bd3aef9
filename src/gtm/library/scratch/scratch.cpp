#include "gtm/library/scratch/scratch.h"

#include <fmt/core.h>

#include <thread>

#include "base/random.h"
#include "gtm/library/globals/groups.h"
#include "gtm/library/jobs/job_numbers.h"
#include "tree/subscript.h"

namespace larch::gtm {
namespace {

// A job often tells of its results just before it halts, which is when they come within reach.
constexpr Duration kPatience = 1s;
constexpr Duration kPause = 50ms;
constexpr size_t kMostRemembered = 16384;
constexpr size_t kParts = 16;  // So a list of live jobs takes hardly more trips than asking about each.

// A whole number of eight digits is its exponent, and then at most four pairs of them.
bool looks_like_job(std::string_view subscript) {
  constexpr char kEightDigits = '\xc6';
  return subscript.starts_with(kEightDigits) && subscript.size() <= 5;
}

// Held by a process that has moved its scratch nodes to Larch.
Key sharing_lock(pid_t job) { return Key::of(local_lock_name("%LarchShares"), job); }

constexpr std::string_view kNotices = "%LarchKilled";
Key notice_of(pid_t job) { return Key::of(kNotices, job); }

// By a random amount, so that one which has been removed doesn't come back as its owner last saw it.
Increment change_notice(pid_t job) {
  constexpr uint64_t kAmounts = 1'000'000'000;
  return {notice_of(job), std::to_string(1 + random_number() % kAmounts)};
}

Error no_right_to_share(std::string_view root) {
  return {Status::denied, fmt::format("jobs can't share what they put in ^{} without the right to write it",
                                      root.substr(0, root.find('\0')))};
}

pid_t job_of(std::string_view root) { return std::stoi(Key{std::string(root)}.last_subscript()); }
pid_t job_of(const Process& process) { return std::stoi(std::string(process.interpreter().job().string())); }

}  // namespace

bool Scratch::names_notices(std::string_view key) {
  return key.size() == kNotices.size() + 1 && key.starts_with(kNotices);
}

Scratch::Place Scratch::look_at(std::string_view key) {
  if (key.empty()) return {Side::above};
  std::string_view rest = key;
  if (!process_.settings().is_local(subscript::take(rest))) return {Side::plain};
  for (size_t depth = 0; depth < kJobDepth; ++depth) {
    if (rest.empty()) return {Side::above};
    const std::string_view next = subscript::take(rest);
    if (!looks_like_job(next)) continue;
    if (own_job_.empty()) {
      subscript::encode(process_.interpreter().job().string(), own_job_);
      own_notice_ = Get{notice_of(job_of(process_))};
    }
    const Side side = next != own_job_ ? Side::foreign : is_sharing_ ? Side::shared : Side::own;
    key.remove_suffix(rest.size());
    if (!Signposts::has_room_for_marker(key)) break;
    if (side == Side::own) last_root_ = key;
    return {side, key.size()};
  }
  return {Side::shared};
}

// The lock is shared, so that two who ask don't take each other for its holder.
bool Scratch::is_any_locked(std::vector<Key> names) {
  Result result = process_.execute(Lock{names, LockMode::shared, 0ms});
  if (result.status == Status::lock_timeout) return true;
  or_throw(std::move(result));
  or_throw(process_.execute(Unlock{std::move(names), LockMode::shared}));
  return false;
}

// Most of a long list are dates or dead jobs, so it asks about many at once.
std::vector<pid_t> Scratch::private_among(std::span<const pid_t> jobs) {
  if (jobs.empty()) return {};
  if (jobs.size() <= kMaxLockNames) {
    std::vector<Key> names;
    for (const pid_t job : jobs) names.push_back(JobNumbers::lock_name(job));
    if (!is_any_locked(std::move(names)) || (jobs.size() == 1 && is_any_locked({sharing_lock(jobs[0])}))) {
      if (reachable_.size() + jobs.size() > kMostRemembered) reachable_.clear();
      reachable_.insert(jobs.begin(), jobs.end());
      return {};
    }
  }
  if (jobs.size() == 1) return {jobs[0]};
  std::vector<pid_t> found;
  const size_t most = (jobs.size() + kParts - 1) / kParts;
  for (size_t first = 0; first < jobs.size(); first += most)
    std::ranges::copy(private_among(jobs.subspan(first, std::min(most, jobs.size() - first))),
                      std::back_inserter(found));
  return found;
}

bool Scratch::is_private(pid_t job) { return !reachable_.contains(job) && !private_among({&job, 1}).empty(); }

bool Scratch::is_forbidden(std::string_view root) const {
  return process_.is_limited() && process_.foresees_refusal(Update(Kill{{std::string(root)}}));
}

void Scratch::check_not_hidden(std::string_view root, Transaction::Database read) {
  if (is_sharing_ && is_forbidden(root) && read(Data{{std::string(root)}}).number == 0)
    throw no_right_to_share(root);
}

void Scratch::check_none_hidden() {
  for (const auto* node = nodes_.first_from(""); node != nullptr;) {
    const Key root{std::string(node->key().substr(0, place_of(node->key()).root))};
    if (!signposts_.has(root.bytes)) throw no_right_to_share(root.bytes);
    node = nodes_.first_from(Span::subtree(root).end);
  }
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
  if (!read(Get{Signposts::marker_of(root)}).value) return;
  throw Error(
      Status::invalid,
      fmt::format("this part of ^{} was lost with the memory of job {}. KILL the whole of it", global, job));
}

// A value with no descendants has no marker, and so looks the same once its owner has halted.
std::set<pid_t> Scratch::jobs_with_signposts(const Key& root, Transaction::Database read) {
  const uint64_t data = read(Data{root}).number;
  std::set<pid_t> jobs;
  const auto note = [&](std::string_view top) {
    if (const pid_t job = job_of(top); !reachable_.contains(job)) jobs.insert(job);
  };
  if (place_of(root.bytes).side == Side::foreign) {
    if (data == 1 || (data > 1 && read(Get{Signposts::marker_of(root.bytes)}).value)) note(root.bytes);
    return jobs;
  }
  Page page{.root = root, .values = false};
  for (bool has_more = data > 1; has_more;) {
    const Result found = read(page);
    for (const NodeView node : found.nodes) {
      const Place place = place_of(node.key);
      const std::string_view top = node.key.substr(0, place.root);
      if (place.side == Side::foreign && (node.key == top || node.key == Signposts::marker_of(top).bytes))
        note(top);
    }
    has_more = found.flag;
    page.after = found.key;
  }
  return jobs;
}

std::vector<Update> Scratch::kill_with_notices(const Key& root, Transaction::Database read) {
  std::vector<Update> updates;
  const std::set<pid_t> jobs = jobs_with_signposts(root, read);
  for (const pid_t job : private_among(std::vector(jobs.begin(), jobs.end())))
    updates.emplace_back(change_notice(job));
  updates.emplace_back(Kill{root});
  return updates;
}

void Scratch::kill_alone(const Key& root) {
  Transaction transaction;
  const auto database = [this](const Read& read) { return process_.read(read); };
  const auto read = [&](const Read& asked) { return or_throw(transaction.read(asked, database)); };
  for (;;) {
    const Instant began = BootClock::now();
    for (Update& update : kill_with_notices(root, read))
      or_throw(transaction.write(std::move(update), database));
    Result verdict = process_.execute_all(transaction.commit_requests(process_.restamp()));
    if (verdict.status != Status::conflict) return void(or_throw(std::move(verdict)));
    transaction.on_claimed(or_throw(process_.read(transaction.restart(BootClock::now() - began))));
  }
}

// A subtree that another process has killed must not come back.
void Scratch::copy_out(const std::function<Result(Command)>& execute) {
  std::set<Key> gone;
  const auto noting = [&](Command group) {
    const std::vector<Condition> conditions = std::get<Atomic>(group).conditions;
    Result result = execute(std::move(group));
    if (result.status == Status::condition_failed) gone.insert(conditions.at(result.number).key);
    return result;
  };
  for (;;) try {
      return copy_out_but(gone, noting);
    } catch (const Error& error) {
      if (error.status() != Status::condition_failed) throw;
    }
}

// The markers go last, so that it can be done again after a failure.
void Scratch::copy_out_but(const std::set<Key>& markers, const std::function<Result(Command)>& execute) {
  Groups groups(execute);
  std::vector<Key> copied;
  std::string_view root;
  Key marker;
  bool is_left_out = false;
  for (const auto* node = nodes_.first_from(""); node != nullptr; node = nodes_.after(*node)) {
    const std::string_view top = node->key().substr(0, place_of(node->key()).root);
    if (node->key() == top) continue;
    const bool is_first = std::exchange(root, top) != top;
    if (is_first) {
      marker = Signposts::marker_of(root);
      is_left_out = markers.contains(marker) || !signposts_.has(root);
    }
    if (is_left_out) continue;
    if (is_first) {
      copied.push_back(marker);
      groups.add_if_there(marker, signposts_.afresh(root));
    }
    groups.add_if_there(marker, {Set{{std::string(node->key())}, std::string(node->value())}});
  }
  for (Key& each : copied) groups.add(Zkill{std::move(each)});
  if (signposts_.are_any_shown() || signposts_.has_had_notice())
    groups.add(Zkill{notice_of(job_of(process_))});
  groups.send();
}

void Scratch::share() {
  if (is_sharing_ || process_.settings().local_globals.empty()) return;
  check_none_hidden();
  copy_out([this](Command group) { return process_.execute(std::move(group)); });
  or_throw(process_.execute(Lock{{sharing_lock(job_of(process_))}}));
  is_sharing_ = true;
  last_root_.clear();
  signposts_.on_killed("");
}

void Scratch::leave() try {
  copy_out([this](Command group) { return process_.execute_at_exit(std::move(group)); });
} catch (const Error& error) {
  tell_user("W-SCRATCH", fmt::format("the scratch nodes that it left may be lost: {}", error.what()));
}

}  // namespace larch::gtm
