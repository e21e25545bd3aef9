// Looks, for each cell, for one order of its calls that the model agrees with, and that keeps both real time
// and each session's order, and that puts a lock holder's writes before the next holder's calls. This is Wing
// and Gong's search, with Lowe's table of the positions already tried.
#include <algorithm>
#include <unordered_map>
#include <unordered_set>

#include "history.h"
#include "model.h"

namespace rig {
namespace {

constexpr size_t kMaxPositions = 20'000'000;
constexpr size_t kCallsShown = 12;

// Calls, each with those of other sessions that must come before it.
using Precedence = std::unordered_map<const Call*, std::vector<const Call*>>;

class Search {
 public:
  enum class Result { found, impossible, undecided };

  // The calls come a session at a time, in the order sent.
  Search(const History& history, const Precedence& precedence, const std::vector<const Call*>& calls)
      : history_(history), precedence_(precedence) {
    for (const Call* call : calls) {
      if (chains_.empty() || chains_.back().calls.back()->session != call->session) {
        chain_of_[call->session] = chains_.size();
        chains_.emplace_back();
      }
      chains_.back().calls.push_back(call);
      if (call->end != kForever) ++owed_;
    }
  }

  Result run() {
    enter();
    while (owed_ > 0) {
      if (frames_.empty()) return Result::impossible;
      if (tried_.size() > kMaxPositions) return Result::undecided;
      Frame& frame = frames_.back();
      retreat_to(frame.depth);
      if (frame.choices.empty()) {
        frames_.pop_back();
        continue;
      }
      const Move move = frame.choices.back();
      frame.choices.pop_back();
      if (take(move)) enter();
    }
    return Result::found;
  }

  // The end of the longest order that was found, and the calls of which none could follow it.
  std::string evidence() {
    retreat_to(0);
    std::string text;
    for (size_t i = 0; i < longest_.size(); ++i) {
      if (i + kCallsShown >= longest_.size()) text += "\n    " + longest_[i].chain->head()->describe();
      take(longest_[i]);
    }
    text += "\n  leaves " + model_.run("walk / on subtree").substr(3) + "\n  and none of these leads on:";
    for (const Chain* chain : ready()) {
      const size_t mark = model_.mark();
      text += "\n    " + chain->head()->describe() + "  (the model: " + model_.run(chain->head()->text) + ")";
      model_.undo_to(mark);
    }
    return text;
  }

 private:
  struct Chain {
    std::vector<const Call*> calls;
    size_t taken = 0;

    const Call* head() const { return taken < calls.size() ? calls[taken] : nullptr; }
  };
  struct Move {
    Chain* chain;
    bool refused = false;
  };
  struct Frame {
    size_t depth;
    std::vector<Move> choices;
  };

  static bool changes_nothing(const Call& call) { return call.reads() || !(call.ok() || call.unknown()); }

  bool awaits_a_holder(const Call& call) const {
    const auto earlier = precedence_.find(&call);
    return earlier != precedence_.end() &&
           std::any_of(earlier->second.begin(), earlier->second.end(), [this](const Call* write) {
             const Call* head = chains_[chain_of_.at(write->session)].head();
             return head != nullptr && head->number <= write->number;
           });
  }

  // The sessions whose next calls no other call must precede.
  std::vector<Chain*> ready() {
    Time first_end = kForever;
    std::map<int, Time> first_end_by_clock;
    for (const Chain& chain : chains_) {
      if (chain.head() == nullptr) continue;
      first_end = std::min(first_end, chain.head()->end);
      Time& own =
          first_end_by_clock.try_emplace(chain.head()->session->process->clock, kForever).first->second;
      own = std::min(own, chain.head()->end);
    }
    std::vector<Chain*> chains;
    for (Chain& chain : chains_) {
      const Call* call = chain.head();
      if (call != nullptr &&
          call->start <=
              std::min(first_end + history_.skew, first_end_by_clock[call->session->process->clock]) &&
          !awaits_a_holder(*call)) {
        chains.push_back(&chain);
      }
    }
    return chains;
  }

  bool take(Move move) {
    Chain& chain = *move.chain;
    const Call& call = *chain.head();
    const size_t mark = model_.mark();
    if (!move.refused && model_.run(call.text) != call.status + " " + call.answer && !call.unknown()) {
      model_.undo_to(mark);
      return false;
    }
    ++chain.taken;
    if (call.end != kForever) --owed_;
    order_.push_back(move);
    marks_.push_back(mark);
    return true;
  }

  void retreat_to(size_t depth) {
    if (order_.size() > std::max(depth, longest_.size())) {
      longest_.resize(shared_with_longest_);
      longest_.insert(longest_.end(), order_.begin() + static_cast<ptrdiff_t>(longest_.size()), order_.end());
      shared_with_longest_ = order_.size();
    }
    shared_with_longest_ = std::min(shared_with_longest_, depth);
    for (; order_.size() > depth; order_.pop_back(), marks_.pop_back()) {
      --order_.back().chain->taken;
      if (order_.back().chain->head()->end != kForever) ++owed_;
      model_.undo_to(marks_.back());
    }
  }

  // A read that fits now is never better off later, so only writes are choices.
  void enter() {
    std::vector<Chain*> choices;
    for (size_t depth = SIZE_MAX; depth != order_.size();) {
      depth = order_.size();
      choices = ready();
      for (Chain* chain : choices) {
        if (changes_nothing(*chain->head())) take({chain});
      }
    }
    uint64_t position = model_.hash();
    for (const Chain& chain : chains_)
      position = (position ^ (position >> 29) ^ chain.taken) * 0x9e3779b97f4a7c15;
    if (!tried_.insert(position).second) return;
    std::erase_if(choices, [](const Chain* chain) { return changes_nothing(*chain->head()); });
    std::sort(choices.begin(), choices.end(),
              [](const Chain* one, const Chain* other) { return one->head()->end > other->head()->end; });
    Frame& frame = frames_.emplace_back(Frame{order_.size(), {}});
    for (Chain* chain : choices) {
      if (may_be_refused_and_passed(history_, *chain->head())) frame.choices.push_back({chain, true});
      frame.choices.push_back({chain});
    }
  }

  const History& history_;
  const Precedence& precedence_;
  std::vector<Chain> chains_;
  std::unordered_map<const Session*, size_t> chain_of_;
  size_t owed_ = 0;  // Calls that are known to have taken effect, and are not yet in the order.
  Model model_;
  std::vector<Move> order_;
  std::vector<size_t> marks_;
  std::vector<Frame> frames_;
  std::unordered_set<uint64_t> tried_;
  std::vector<Move> longest_;
  size_t shared_with_longest_ = 0;
};

}  // namespace

// A refused call is left out, so any trace of it breaks the order.
void check_linearizable(const History& history, const Handovers& handovers, Verdict& verdict) {
  Precedence precedence;
  std::map<std::string, std::vector<const Call*>> cells;
  for (const Session& session : history.sessions) {
    std::map<std::string, std::vector<const Call*>> handed_over;  // Since the last call in each cell.
    for (const Call& call : session.calls) {
      if (const auto writes = handovers.find(&call); writes != handovers.end()) {
        std::copy(writes->second.begin(), writes->second.end(), std::back_inserter(handed_over[call.cell]));
      }
      const bool counts = call.carried_out() || call.status == "limit" || (call.unknown() && !call.reads());
      const bool of_locks = call.cell.starts_with('L') || call.is("lock") || call.is("unlock");
      if (!counts || of_locks) continue;
      cells[call.cell].push_back(&call);
      if (auto writes = handed_over.extract(call.cell)) precedence[&call] = std::move(writes.mapped());
    }
  }
  verdict.counts["cells"] = cells.size();
  for (const auto& [cell, calls] : cells) {
    Search search(history, precedence, calls);
    const Search::Result result = search.run();
    if (result == Search::Result::found) continue;
    verdict.broken[result == Search::Result::impossible ? "linearizable" : "undecided"].push_back(
        "cell " + cell + ", where the longest order ends" + search.evidence());
  }
}

}  // namespace rig
