#include "server/reads/read_job.h"

#include <utility>

#include "base/planted.h"
#include "fill/packing.h"
#include "fill/pieces.h"
#include "server/reads/pursuit.h"
#include "server/rights/reading.h"
#include "state/data/overlay.h"

namespace larch::server {
namespace {

using Kills = state::Machine::Kills;

bool well_formed(const wire::FillRequest& request) {
  const Span& bounds = request.bounds;
  const Span globals = Span::subtree({});
  return globals.begin <= bounds.begin && bounds.begin <= request.position &&
         request.position <= bounds.end && bounds.end <= globals.end &&
         std::max(bounds.begin.size(), bounds.end.size()) <= 2 * kMaxKeyBytes &&
         request.position.size() <= 2 * kMaxKeyBytes;
}

// Grows a span from one position, a node at a time, while the budget lasts.
class FillReader {
 public:
  struct Contents {
    Span span;
    Nodes nodes;
  };

  FillReader(Reader& tree, const wire::FillRequest& request)
      : request_(request), cursor_(tree.cursor(request.bounds)) {}

  Contents read() {
    // A record nearly always fits, and a seek backwards costs more than all the rest.
    if (!request_.in_pieces && request_.position != request_.bounds.begin) {
      start();
      read_forward(request_.bounds.begin);
      if (fill_.span == request_.bounds) return std::move(fill_);
    }
    start();
    if (request_.reverse) read_backward();
    read_forward(request_.position);
    if (!request_.reverse) read_backward();
    if (!earlier_starts_.empty()) put_earlier_first();
    return std::move(fill_);
  }

 private:
  void start() {
    fill_ = {request_.bounds};
    budget_ = std::min<size_t>(request_.budget, kMaxFillBytes);
  }

  bool take(Nodes& into) {
    const size_t size = cursor_->key().size() + cursor_->value().size();
    if (size > budget_) return false;
    budget_ -= size;
    into.add({cursor_->key(), true, cursor_->value()});
    return true;
  }

  void read_forward(const std::string& position) {
    if (position == request_.bounds.end) return;
    bool found = cursor_->seek(position);
    while (found && take(fill_.nodes)) found = cursor_->next();
    if (found) fill_.span.end = cursor_->key();
  }

  void read_backward() {
    if (request_.position == request_.bounds.begin) return;
    bool found = cursor_->seek_before(request_.position);
    for (size_t start = 0; found && take(earlier_); start = earlier_.packed.size()) {
      earlier_starts_.push_back(start);
      found = cursor_->previous();
    }
    if (found) fill_.span.begin = std::string(cursor_->key()) + '\0';
  }

  void put_earlier_first() {
    std::string packed;
    packed.reserve(earlier_.packed.size() + fill_.nodes.packed.size());
    size_t end = earlier_.packed.size();
    for (auto start = earlier_starts_.rbegin(); start != earlier_starts_.rend(); end = *start++) {
      packed.append(earlier_.packed, *start, end - *start);
    }
    fill_.nodes.packed = std::move(packed.append(fill_.nodes.packed));
  }

  const wire::FillRequest& request_;
  std::unique_ptr<Cursor> cursor_;
  size_t budget_ = 0;
  Contents fill_;
  Nodes earlier_;  // In falling order.
  std::vector<size_t> earlier_starts_;
};

// They must be few enough not to take turns as a page does.
constexpr size_t kMostClaimedBytes = 16 << 10;

std::optional<std::vector<Update>> foresee(Reader& tree, const std::vector<Forecast>& forecasts) {
  std::vector<Update> updates;
  for (const Forecast& forecast : forecasts) {
    std::optional<std::string> value = forecast.applied_to(tree.get(forecast.key.bytes).value_or(""));
    if (!value) return std::nullopt;
    updates.emplace_back(Set{forecast.key, *std::move(value)});
  }
  return updates;
}

// False if it met more of a purge's kills than that.
bool try_scan(const state::Machine& machine, Kills passed, const std::function<void(Reader&)>& scan) try {
  machine.read_tree(scan, passed);
  return true;
} catch (const Error& error) {
  if (error.status() != Status::retry) throw;
  return false;
}

Result answer_claim(const state::Machine& machine, ReadJob& job, const Claim& claim, Kills passed) {
  const SessionId session = job.reads.session.id;
  if (Result checked = machine.read(session, claim); !checked.ok()) return checked;
  wire::Claimed claimed = job.claimed;
  const bool is_whole = try_scan(machine, passed, [&](Reader& stored) {
    // Some may have applied by now, but a set or a kill does the same again.
    state::Overlay tree(stored);
    for (const Update& update : job.uncommitted) {
      const auto* set = std::get_if<Set>(&update);
      set != nullptr ? tree.put(set->key.bytes, set->value) : tree.clear(span_of(update));
    }
    if (claim.is_of_run) job.foreseen = foresee(tree, claim.forecasts);
    size_t bytes = 0;
    for (const Read& question : ReadList::unpack(claim.questions, kMaxClaimedReads)) {
      const bool is_guess = std::ranges::binary_search(claimed.uncommitted, claimed.answers.size());
      Result answer =
          answer_within(job.reads, question, [&] { return evaluate(is_guess ? tree : stored, question); });
      bytes += Proof::bytes_of(answer);
      if (bytes > kMostClaimedBytes) break;
      claimed.answers.push_back(std::move(answer));
    }
  });
  return is_whole ? Result{.value = codec::encode(claimed)} : Result{.status = Status::retry};
}

// A get asks each level's filter, and in a large store that is a read of the disk. A seek needs only blocks
// that the fill will read anyway.
Result answer(const state::Machine& machine, const wire::Reads& reads, const Read& read, Kills passed) {
  const auto* get = std::get_if<Get>(&read);
  if (get == nullptr || get->key.empty() || !reads.fill || !reads.fill->bounds.contains(get->key.bytes))
    return machine.read(reads.session.id, read, passed);
  Result page = machine.read(reads.session.id, Page{.root = get->key, .limit = 1}, Kills::few);
  if (page.status == Status::retry) return machine.read(reads.session.id, read);
  if (!page.ok()) return page;
  for (const NodeView& node : page.nodes) {
    if (node.key == get->key.bytes) return {.value = std::string(node.value)};
  }
  return {};
}

// False, with no results, if one met more of a purge's kills than that.
bool answer_all(const state::Machine& machine, ReadJob& job, Kills passed) {
  const wire::Reads& reads = job.reads;
  job.answers = {.route = reads.route, .session = reads.session.id, .tag = reads.tag};
  size_t bytes = 0;
  for (const Read& read : reads.reads) {
    if (bytes > job.most_bytes || job.answers.results.size() == wire::kMaxReadsInMessage) break;
    const auto* claim = std::get_if<Claim>(&read);
    if (claim != nullptr && !job.answers.results.empty()) break;  // It has yet to wait for its turn.
    const Result& result = job.answers.results.emplace_back(
        claim != nullptr ? answer_claim(machine, job, *claim, passed)
                         : answer_within(reads, read, [&] { return answer(machine, reads, read, passed); }));
    if (result.status == Status::retry && passed == Kills::few) {
      job.answers.results.clear();
      return false;
    }
    bytes += result.nodes.packed.size() + (result.value ? result.value->size() : 0);
  }
  job.answer_bytes = bytes;
  return true;
}

wire::Fill read_fill(Reader& tree, const wire::FillRequest& request, Nodes& nodes) {
  if (!well_formed(request) || request.bounds.empty()) return {};
  FillReader::Contents contents = FillReader(tree, request).read();
  nodes = std::move(contents.nodes);
  wire::Fill fill{.span = std::move(contents.span)};
  if (request.in_pieces || fill.span != request.bounds)
    fill.cuts = fill::cuts_in(nodes, request.piece_bytes, std::min<size_t>(request.file_depth, kMaxKeyBytes));
  fill.unchanged =
      request.checksum != 0 && fill.span == request.bounds && wire::checksum_of(nodes) == request.checksum;
  if (!fill.unchanged) fill.packed = fill::pack(nodes);
  return fill;
}

}  // namespace

wire::Fill read_fill(Reader& tree, const wire::FillRequest& request) {
  Nodes nodes;
  return read_fill(tree, request, nodes);
}

void add_fill(Reader& tree, const wire::Reads& reads, wire::Answers& answers, Itineraries* itineraries) {
  Nodes nodes;
  wire::Fill& fill = answers.fill.emplace(read_fill(tree, narrowed(reads.rights, reads.fill.value()), nodes));
  if (reads.fill->pursuit.empty()) return;
  pursue(tree, reads.rights, *reads.fill, nodes, answers.results.empty() ? Key{} : answers.results[0].key,
         itineraries, fill);
}

bool trim_to_lease(wire::Fill& fill, absl::FunctionRef<std::vector<Span>(const Span&)> writes_over) {
  constexpr size_t kMostLeftOut = 16;  // A range with more writes under way would be recalled at once.
  if (!fill.span.empty()) fill::leave_out(fill, writes_over(fill.span));
  if (fill.span.empty() || fill.left_out.size() > kMostLeftOut || fill.left_out == std::vector{fill.span})
    fill = {.records = std::move(fill.records), .findings = std::move(fill.findings)};
  for (Key& record : fill.records) {
    if (!writes_over(Span::subtree(record)).empty() && !planted(Bug::bring_what_is_written)) record = {};
  }
  return !fill.span.empty() || !std::ranges::all_of(fill.records, &Key::empty);
}

ViewId view_walked_by(const wire::Reads& reads) {
  ViewId view;
  for (const Read& read : reads.reads) {
    if (const auto* page = std::get_if<Page>(&read); page != nullptr && page->view) view = page->view;
  }
  return view;
}

void run(const state::Machine& machine, ReadJob& job) {
  // No fill is worth a slow read.
  const auto try_fill = [&](const auto& scan) { try_scan(machine, Kills::few, scan); };
  if (job.brought)
    return try_fill([&](Reader& tree) { job.brought->fills = read_for_habits(tree, job.habits); });
  const wire::Reads& reads = job.reads;
  job.met_purge = !answer_all(machine, job, Kills::few);
  if (job.met_purge && !job.may_be_slow) return;
  if (job.met_purge) answer_all(machine, job, Kills::any);
  // No range could hold a value so large, and an answer without one lets other messages pass on a thin link.
  const auto outgrows_fill = [&](const Result& result) {
    return result.value && result.value->size() > reads.fill->budget;
  };
  if (reads.fill && std::ranges::none_of(job.answers.results, outgrows_fill))
    try_fill([&](Reader& tree) { add_fill(tree, reads, job.answers, job.itineraries.get()); });
  job.newest_seen = machine.newest_visible();
}

}  // namespace larch::server
