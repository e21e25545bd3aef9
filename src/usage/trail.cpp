#include "usage/trail.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "base/overloaded.h"
#include "base/parts.h"
#include "base/planted.h"

namespace larch::usage {
namespace {

constexpr size_t kBytesPerTouch = 8;  // Beside its texts.
constexpr size_t kBytesPerVisit = 1024;
// Notes share a thin link with all else, and a copy that is still on its way must not be sent again.
constexpr Duration kPatiencePerKilobyte = 250ms;
constexpr int kMostDoublings = 4;
constexpr size_t kUnloggedBytes = 64 << 10;

// Empty unless the key is in a chart under that root.
std::string_view chart_of(const Key& root, std::string_view key) {
  const size_t end = key.starts_with(root.bytes) ? key.find('\0', root.bytes.size()) : std::string_view::npos;
  return end == std::string_view::npos ? std::string_view() : key.substr(0, end + 1);
}

}  // namespace

void Trail::on_opened(SessionId session, const wire::Owner& owner) {
  const MutexLock lock(mutex_);
  session_ = session;
  owner_ = owner;
}

void Trail::set_label(const std::string& label) {
  const MutexLock lock(mutex_);
  if (std::exchange(label_, label) != label) forget_recent();
}

void Trail::forget_recent() const {
  for (std::atomic<size_t>& hash : recent_) hash.store(0, std::memory_order_relaxed);
}

void Trail::note_read(const Terms& terms, const Read& read, const Result& answer) const {
  const auto plain =
      Overloaded{[&](const Get& get) { note_node(terms, get.key.bytes); },
                 [&](const Data& data) { note_node(terms, data.key.bytes); },
                 // A step from one chart to the next shows nothing of either.
                 [&](const Order& order) { note_node(terms, order.key.bytes, /*least_beyond_chart=*/1); },
                 [&](const Query& query) {
                   note_node(terms, query.key.bytes, /*least_beyond_chart=*/query.reverse ? 1 : 0);
                   note_node(terms, answer.key.bytes);
                 }};
  const auto claimed = [&](const Claim& claim) {
    if (!answer.value || claim.questions.empty()) return;
    const std::vector<Read> questions = ReadList::unpack(claim.questions, kMaxClaimedReads);
    const std::vector<Result> answers = codec::decode<wire::Claimed>(*answer.value).answers;
    for (size_t at = 0; at < std::min(questions.size(), answers.size()); ++at) {
      if (answers[at].ok()) note_read(terms, questions[at], answers[at]);
    }
  };
  std::visit(Overloaded{plain, claimed, [&](const Page& page) { note_page(terms, page, answer.nodes); },
                        [&](const Guess& guess) { std::visit(plain, guess.read); }},
             read);
}

void Trail::on_reply(const Command& command, const Result& result, const std::string& label) {
  const ChartRoots* roots = roots_.load(std::memory_order_acquire);
  if (roots == nullptr || (!result.ok() && result.status != Status::condition_failed)) return;
  const Terms reading{*roots, &label};
  const Terms writing{*roots, &label, /*is_write=*/true};
  const auto note_tests = [&](const auto* group) {
    if (group == nullptr) return;
    for (const Condition& condition : group->conditions) note_node(reading, condition.key.bytes);
  };
  note_tests(std::get_if<Atomic>(&command));
  note_tests(std::get_if<Commit>(&command));
  if (!result.ok()) return;
  for_each_part<Update>(command, [&](const Update& update) {
    const auto* kill = std::get_if<Kill>(&update);
    kill != nullptr ? note_subtree(writing, kill->key) : note_node(writing, key_of(update).bytes);
  });
  if (const auto* merge = std::get_if<Merge>(&command)) {
    note_subtree(reading, merge->source);
    note_subtree(writing, merge->destination);
  }
}

void Trail::note_node(const Terms& terms, std::string_view key, size_t least_beyond_chart) const {
  for (const Key& root : terms.roots) {
    const std::string_view chart = chart_of(root, key);
    if (chart.empty() || key.size() < chart.size() + least_beyond_chart) continue;
    const size_t hash = std::hash<std::string_view>()(chart) | 1;
    std::atomic<size_t>& recent = recent_.at((hash >> 1) % recent_.size());
    if (terms.label == nullptr && recent.load(std::memory_order_relaxed) == hash) continue;
    const MutexLock lock(mutex_);
    note(terms, root, chart);
    if (terms.label == nullptr) recent.store(hash, std::memory_order_relaxed);
  }
}

void Trail::note_subtree(const Terms& terms, const Key& key) const {
  note_node(terms, key.bytes);
  const MutexLock lock(mutex_);
  for (const Key& root : terms.roots) {
    if (key.contains(root)) note(terms, root, root.bytes);
  }
}

// A page skips no chart, so its ends stand for it.
void Trail::note_page(const Terms& terms, const Page& page, const Nodes& nodes) const {
  note_node(terms, page.root.bytes);  // That there is nothing is an answer too.
  for (const Key& root : terms.roots) {
    if (!root.contains(page.root) && !page.root.contains(root)) continue;
    if (!page.values && page.scope == Scope::children && page.root == root) continue;  // As with an Order.
    std::string_view first;
    std::string_view last;
    for (const NodeView& node : nodes) {
      const std::string_view chart = chart_of(root, node.key);
      if (chart.empty()) continue;
      if (first.empty()) first = chart;
      last = chart;
    }
    if (page.reverse) std::swap(first, last);
    const MutexLock lock(mutex_);
    if (!first.empty()) note(terms, root, first, last == first ? "" : last);
  }
}

void Trail::note(const Terms& terms, const Key& root, std::string_view first, std::string_view last) const {
  LARCH_CHECK(first.starts_with(root.bytes) && (last.empty() || last.starts_with(root.bytes)));
  std::string_view label = terms.label != nullptr ? *terms.label : label_;
  const size_t bytes = kBytesPerTouch + label.size() + first.size() + last.size();
  if (open_bytes_ < kExactBytes) {
    const Touch touch{
        std::string(label), terms.is_write, /*is_vague=*/false, {std::string(first)}, {std::string(last)}};
    if (!open_.insert(touch).second) return;
    open_bytes_ += bytes;
    bequeath({touch});
    return;
  }
  // Now there is only one more for each label and root, and in the end only for each root.
  if (open_bytes_ >= kExactBytes + kExactBytes / 4) label = {};
  const auto [place, is_new] = vague_.try_emplace({&root, terms.is_write, std::string(label)});
  Touch& wide = place->second;
  if (is_new) {
    wide = {
        std::string(label), terms.is_write, /*is_vague=*/true, {std::string(first)}, {std::string(first)}};
    open_bytes_ += bytes + first.size();
    bequeath({{std::string(label), terms.is_write, /*is_vague=*/true, root}});
  }
  if (last.empty()) last = first;
  const auto move_end = [&](Key& end, std::string_view to) {
    mutex_.assume_held();
    open_bytes_ += to.size() - std::min(to.size(), end.bytes.size());
    end.bytes = to;
  };
  if (first < wide.first.bytes) move_end(wide.first, first);
  // The root sorts before its charts, but ends after them.
  if (wide.last != root && (last == root.bytes || last > wide.last.bytes)) move_end(wide.last, last);
}

void Trail::bequeath(std::vector<Touch> touches) const {
  if (wills_ == nullptr) return;
  Clause clause{.noted = {.session = session_, .number = last_number_ + 1, .touches = std::move(touches)}};
  if (!will_) {
    will_ = wills_->join();
    clause.noted.owner = owner_;
  }
  will_->add(std::move(clause));
}

void Trail::end_period(Instant now) {
  const Instant began = std::exchange(began_, now);
  const MutexLock lock(mutex_);
  LARCH_CHECK(open_.empty() == (open_bytes_ == 0) && (vague_.empty() || open_bytes_ >= kExactBytes));
  if (open_.empty()) return;
  if (unlogged_.empty()) resend_at_ = {};
  unlogged_.push_back({++last_number_,
                       began,
                       now,
                       {open_.begin(), open_.end()},
                       kBytesPerVisit + open_bytes_,
                       std::exchange(will_, {}).value_or(Will::Share())});
  for (auto& [kind, touch] : std::exchange(vague_, {})) unlogged_.back().touches.push_back(std::move(touch));
  open_.clear();
  open_bytes_ = 0;
  forget_recent();
}

// A long stall of the log makes visits wider, and not more.
void Trail::on_tick(Instant now) {
  size_t bytes = 0;
  for (const Unlogged& visit : unlogged_) bytes += visit.bytes;
  if (bytes < kUnloggedBytes) return end_period(now);
  const MutexLock lock(mutex_);
  if (will_) bequeath({});  // Its charts may have been touched again until now.
}

uint64_t Trail::send(Instant now, bool is_last, wire::Visits& out) {
  if (is_last) end_period(now);
  if (unlogged_.empty() || (now < resend_at_ && !is_last)) return 0;
  LARCH_CHECK(session_ && unlogged_.back().number == last_number_);
  Duration patience = kPatience * (1 << std::min(sendings_++, kMostDoublings));
  for (const auto& [number, began, ended, touches, bytes, will] : unlogged_) {
    patience += kPatiencePerKilobyte * static_cast<int64_t>((bytes - kBytesPerVisit) >> 10);
    Visit visit{session_, number, owner_, now - began, now - ended, touches};
    if (dated_.date != 0us) {
      visit.sent_from = dated_.date + std::chrono::floor<std::chrono::microseconds>(now - dated_.answered);
      visit.sent_by = dated_.date + std::chrono::ceil<std::chrono::microseconds>(now - dated_.sent);
    }
    out.encoded.push_back(codec::encode(visit));
  }
  resend_at_ = now + std::min(patience, kLongestPatience);
  if (planted(Bug::send_visits_once)) unlogged_.clear();
  return last_number_;
}

// An answer that an outage has held up says less than a quick one from before it.
void Trail::on_dated(std::chrono::microseconds date, Instant sent, Instant answered) {
  constexpr Duration kQuick = 250ms;
  const Duration old_doubt =
      dated_.answered - dated_.sent + (answered - dated_.answered) / 100;  // With drift.
  if (date != 0us && (dated_.date == 0us || answered - sent <= std::max(kQuick, old_doubt)))
    dated_ = {date, sent, answered};
}

void Trail::on_logged(uint64_t number) {
  LARCH_CHECK(number <= last_number_);
  const auto later = std::ranges::upper_bound(unlogged_, number, {}, &Unlogged::number);
  if (later == unlogged_.begin()) return;
  std::for_each(unlogged_.begin(), later, [](Unlogged& visit) { visit.will.settle(); });
  unlogged_.erase(unlogged_.begin(), later);
  on_lost();
}

void Trail::on_lost() {
  resend_at_ = {};
  sendings_ = 0;
}

}  // namespace larch::usage
