#include "loading/load.h"

#include <fmt/core.h>

#include <deque>
#include <utility>

#include "client/submit.h"
#include "wire/grain.h"

namespace larch::loading {
namespace {

constexpr size_t kBatchNodes = 1024;
constexpr size_t kBatchBytes = 128 << 10;
static_assert(kBatchBytes + kMaxKeyBytes + kMaxValueBytes <= kMaxAtomicBytes);

class BatchWriter {
 public:
  BatchWriter(Session& session, Pace pace, const OnProgress& on_progress)
      : session_(session), window_(static_cast<size_t>(pace)), on_progress_(on_progress) {}

  void add(Set node, uint64_t line) {
    batch_bytes_ += node.key.bytes.size() + node.value.size();
    batch_.updates.emplace_back(std::move(node));
    last_line_ = line;
    if (batch_.updates.size() == kBatchNodes || batch_bytes_ >= kBatchBytes ||
        !wire::fits(session_.grain(), batch_.updates.size(), batch_bytes_))
      send();
  }

  // Returns the count of nodes once all that were added are stored.
  uint64_t finish() {
    if (!batch_.updates.empty()) send();
    while (!in_flight_.empty()) await_oldest();
    return stored_nodes_;
  }

 private:
  struct Sent {
    std::future<Result> result;
    uint64_t nodes;
    uint64_t last_line;
  };

  void send() {
    if (in_flight_.size() == window_) await_oldest();
    const size_t nodes = batch_.updates.size();
    in_flight_.push_back({submit(session_, Command(std::exchange(batch_, {}))), nodes, last_line_});
    batch_.updates.reserve(kBatchNodes);
    batch_bytes_ = 0;
  }

  void await_oldest() {
    const Result result = in_flight_.front().result.get();
    if (!result.ok()) {
      throw Error(
          result.status,
          fmt::format("{}. Loaded {} nodes, through line {}, and perhaps some through line {}. "
                      "Loading the file again is safe.",
                      result.value.value_or(""), stored_nodes_, stored_line_, in_flight_.back().last_line));
    }
    stored_nodes_ += in_flight_.front().nodes;
    stored_line_ = in_flight_.front().last_line;
    in_flight_.pop_front();
    on_progress_(stored_nodes_);
  }

  Session& session_;
  size_t window_;
  const OnProgress& on_progress_;
  Atomic batch_;
  size_t batch_bytes_ = 0;
  uint64_t last_line_ = 0;
  std::deque<Sent> in_flight_;
  uint64_t stored_nodes_ = 0;
  uint64_t stored_line_ = 0;
};

}  // namespace

Error bad_line(const extract::Parser& parser, const std::exception& cause, uint64_t loaded) {
  return {Status::invalid, fmt::format("line {}: {}. Loaded the {} nodes before it, and none after.",
                                       parser.line_number(), cause.what(), loaded)};
}

uint64_t load(Session& session, extract::Parser& parser, Pace pace, const OnProgress& on_progress) {
  BatchWriter writer(session, pace, on_progress);
  const auto next_node = [&] {
    try {
      return parser.next();
    } catch (const std::runtime_error& error) {
      throw bad_line(parser, error, writer.finish());
    }
  };
  while (auto node = next_node()) writer.add(std::move(*node), parser.line_number());
  return writer.finish();
}

}  // namespace larch::loading
