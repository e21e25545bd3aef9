#include "sim/processes/subscriber_process.h"

#include <algorithm>

#include "fill/packing.h"
#include "fill/pieces.h"
#include "fill/pointers.h"
#include "sim/actors/actor.h"
#include "sim/describe.h"

namespace larch::sim {
namespace {

constexpr size_t kMostRangesHeld = 8;

Model part_of(const Model& tree, const Span& span) {
  return {tree.lower_bound(span.begin), tree.lower_bound(span.end)};
}

Model unpacked(std::string_view packed) {
  Model tree;
  if (packed.empty()) return tree;
  const Nodes nodes = fill::unpack(packed).value();
  for (const NodeView& node : nodes) tree.emplace(node.key, node.value);
  return tree;
}

}  // namespace

// Its certificate is the one whose rights the faults change, though no agent has it.
SubscriberProcess::SubscriberProcess(Timeline& timeline, Network& network, History& history,
                                     const Setup& setup)
    : Process(timeline, network, fmt::format("agent{}", setup.agents), wire::Role::agent),
      history_(history),
      setup_(setup) {}

void SubscriberProcess::on_start() {
  connection_ = {};
  is_open_ = false;
  move_at_ = act_at_ = {};
}

void SubscriberProcess::stay_with(ServerId server) {
  home_ = server;
  move_at_ = {};
  request_poll();
}

void SubscriberProcess::come_from_another_history() {
  move(now());
  ++log_history_;
  for (auto& [id, range] : ranges_) range.second[range.first.begin] = "lost";
}

void SubscriberProcess::move(Instant now) {
  if (connection_) close(connection_);
  is_open_ = false;
  const uint64_t servers = setup_.servers + (random().one_in(4) ? setup_.spare_servers : 0);
  connection_ = dial(fmt::format("server{}", home_ ? home_.value : 1 + random().below(servers)));
  move_at_ = home_ ? kNever : now + random().spread(100ms, 5s);
}

void SubscriberProcess::on_open(Instant /*now*/, wire::ConnectionId /*connection*/, wire::Role /*peer*/) {
  is_open_ = true;
  wishes_.clear();
  reads_.clear();
  subscribed_at_ = timeline().now();
  wire::Subscribe subscribe{++subscription_, position_, log_history_, {}, last_range_};
  for (const auto& [id, range] : ranges_) subscribe.ranges.push_back({id, range.first});
  send(connection_, subscribe);
}

void SubscriberProcess::on_close(Instant now, wire::ConnectionId /*connection*/,
                                 const std::string& /*reason*/) {
  connection_ = {};
  is_open_ = false;
  move_at_ = now + 50ms;
}

void SubscriberProcess::on_message(Instant now, wire::ConnectionId /*connection*/, wire::Message&& message) {
  if (const auto* news = std::get_if<wire::News>(&message)) on_news(*news);
  if (const auto* answers = std::get_if<wire::Answers>(&message)) on_answers(*answers);
  if (std::holds_alternative<wire::Unsubscribed>(message)) move_at_ = now + 50ms;
}

Instant SubscriberProcess::poll(Instant now) {
  for (; !unchecked_.empty() && unchecked_.front().place <= history_.places().committed();
       unchecked_.pop_front())
    unchecked_.front().check();
  if (is_retired_) return unchecked_.empty() ? kNever : now + 10ms;
  if (now >= move_at_) move(now);
  if (now >= act_at_) {
    if (is_open_ && wishes_.size() + reads_.size() < 8) act();
    act_at_ = now + random().spread(1ms, setup_.workload.think);
  }
  return std::min(move_at_, act_at_);
}

SubscriberProcess::Asked SubscriberProcess::ask(bool is_fresh) const {
  return {timeline().now(), is_fresh ? std::max(position_, history_.last_logged()) : position_, is_fresh};
}

Key SubscriberProcess::draw_key() const {
  const Model& tree = history_.latest();
  if (tree.empty() || random().one_in(4)) return random().one_of(workload_roots());
  return {std::next(tree.begin(), static_cast<int64_t>(random().below(tree.size())))->first};
}

void SubscriberProcess::act() {
  if (ranges_.size() > kMostRangesHeld) {
    const auto range = std::next(ranges_.begin(), static_cast<int64_t>(random().below(ranges_.size())));
    send(connection_, wire::Release{{range->first}, subscription_});
    ranges_.erase(range);
  }
  Asked asked = ask(wants_fresh_ && random().one_in(2));
  if (random().one_in(2)) {
    send(connection_, wire::WantNews{subscription_, ++last_wish_, asked.is_fresh});
    wishes_[last_wish_] = std::move(asked);
    return;
  }
  const Key key = draw_key();
  asked.read = random().one_in(2) ? Read(Get{key}) : Read(Data{key});
  wire::Reads reads{.session = history_.some_session(), .tag = ++last_reads_, .reads = {asked.read}};
  reads.subscription = subscription_;
  reads.is_fresh = asked.is_fresh;
  fill::Pursuit pursuit{.most_records = 2, .budget = 1000};
  pursuit.leads.push_back({draw_key()});
  reads.fill = {.bounds = Span::subtree({std::string(ancestor_or_self(key.bytes, random().below(3)))}),
                .position = key.bytes,
                .budget = random().one_of<uint32_t>({30, 10'000}),
                .in_pieces = random().one_in(2),
                .piece_bytes = 20,
                .pursuit = codec::encode(pursuit)};
  send(connection_, reads);
  reads_[last_reads_] = std::move(asked);
}

void SubscriberProcess::on_news(const wire::News& news) {
  if (news.position < position_) timeline().fail("news went back");
  position_ = news.position;
  log_history_ = news.history;
  if (news.drops_all) {
    timeline().tally("subscriptions that began empty");
    ranges_.clear();
    unbroken_since_ = position_;
  }
  for (const wire::RangeId range : news.dropped) ranges_.erase(range);
  for (auto& [id, range] : ranges_) {
    auto& [span, nodes] = range;
    if (news.is_first) check_rights(span, subscribed_at_);
    for (const Update& update : news.updates) sim::apply(nodes, Command(update));
    nodes = part_of(nodes, span);
  }
  ended_.insert(news.ended.begin(), news.ended.end());
  timeline().tally("writes sent as news", news.updates.size());
  timeline().tally("ranges dropped by news", news.dropped.size());
  if (news.is_first) timeline().tally("writes missed while changing servers", news.updates.size());
  if (position_ > history_.places().committed()) timeline().tally("news ahead of the commit");
  check_copy();
  for (; !wishes_.empty() && wishes_.begin()->first <= news.answers; wishes_.erase(wishes_.begin())) {
    const Asked& asked = wishes_.begin()->second;
    if (asked.is_fresh) last_fresh_ = asked.at;
    unchecked_.push_back({std::max(position_, asked.least), [this, position = position_, asked] {
                            if (history_.places().version_at(position) <
                                history_.places().version_at(asked.least))
                              timeline().fail("stale news: it lacks a write that had been logged");
                          }});
  }
}

void SubscriberProcess::check_copy() {
  const auto check = [this, position = position_, since = unbroken_since_, ranges = ranges_, ended = ended_] {
    const Model& tree = history_.tree_at(history_.places().version_at(position));
    for (const auto& [id, range] : ranges) {
      if (range.second != part_of(tree, range.first))
        timeline().fail("wrong news: range {} differs from the tree at its position", id.value);
    }
    for (const auto& [place, session] : history_.places().expiries()) {
      if (since < place && place < position && !ended.contains(session))
        timeline().fail("wrong news: it has passed the expiry of session {}, at {}:{}, and is at {}:{}",
                        session.value, place.term.value, place.input.value, position.term.value,
                        position.input.value);
    }
  };
  unchecked_.push_back({position_, check});
}

void SubscriberProcess::on_answers(const wire::Answers& answers) {
  const Asked asked = reads_.extract(answers.tag).mapped();
  if (answers.status != Status::ok) return timeline().tally("unleased reads left to the leader");
  timeline().tally("unleased reads");
  if (answers.fill) install(*answers.fill, asked);
  const Result result = answers.results.at(0);
  if (!result.ok()) return;
  check_rights(Span::node(agent::subject_of(asked.read)), asked.at);
  const LogPoint most = std::max(answers.floor, asked.least);
  unchecked_.push_back({most, [this, asked, result, most] {
                          for (Version version = history_.places().version_at(asked.least);
                               version <= history_.places().version_at(most); ++version) {
                            if (history_.answers(version, asked.read, result)) return;
                          }
                          timeline().fail("stale news: {} was answered outside its floors",
                                          describe(asked.read));
                        }});
}

void SubscriberProcess::install(const wire::Fill& fill, const Asked& asked) {
  if (fill.id <= last_range_) timeline().fail("wrong news: a range's id was used again");
  last_range_ = fill.id - 1;
  const auto add = [&](const Span& span, const Model& nodes) {
    check_rights(span, asked.at);
    ranges_[++last_range_] = {span, part_of(nodes, span)};
  };
  for (const Span& piece : fill::pieces_of(fill)) add(piece, unpacked(fill.packed));
  for (const Key& record : fill.records) {
    if (!record.empty())
      add(Span::subtree(record), unpacked(codec::decode<fill::Findings>(fill.findings).packed));
  }
  timeline().tally("parts left out of unleased ranges", fill.left_out.size());
  check_copy();
}

void SubscriberProcess::check_rights(const Span& span, Time asked_at) const {
  if (history_.rights().hides(name(), span, asked_at)) timeline().fail("news was served without the right");
}

}  // namespace larch::sim
