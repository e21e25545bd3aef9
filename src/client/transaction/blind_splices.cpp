#include "client/transaction/blind_splices.h"

#include <algorithm>
#include <utility>

#include "base/check.h"

namespace larch::client {
namespace {

// Of a group's 16 MiB. The rest is for the commit's sets, and for values that grow meanwhile.
constexpr size_t kMostCost = 12 << 20;
constexpr size_t kMostWithoutLooking = 8 << 20;
constexpr size_t kMostUnansweredLooks = 512;

size_t bytes_before(int64_t position, size_t unit) {
  return static_cast<size_t>(std::clamp<int64_t>(position, 0, kMaxValueBytes)) * unit;
}

// An agent may have the right to write a node, but not to read it.
std::optional<size_t> size_in(const Result& look) {
  if (!look.ok() && look.status != Status::denied) return std::nullopt;
  return look.ok() && look.value ? look.value->size() : 0;
}

}  // namespace

size_t BlindSplices::Node::cost(size_t unless_known) const {
  return splices * std::min<size_t>(kMaxValueBytes, stored.value_or(unless_known) + padding + added);
}

Result BlindSplices::write(const Update& splice, Transaction& transaction, Transaction::Database database) {
  const Key& key = key_of(splice);
  check(splice);
  if (!transaction.writes().needs_stored_value(key.bytes)) return transaction.write(splice, database);

  const auto known = nodes_.find(key.bytes);
  Node node = known != nodes_.end() ? known->second : Node();
  const size_t others = least_cost_ - node.cost(0);
  const size_t most_before = node.cost(kMaxValueBytes);
  const auto* piece = std::get_if<SetPiece>(&splice);
  ++node.splices;
  node.added += (piece != nullptr ? piece->value : std::get<SetExtract>(splice).value).size();
  node.padding =
      std::max(node.padding, piece != nullptr ? bytes_before(piece->first, piece->delimiter.size())
                                              : bytes_before(std::get<SetExtract>(splice).first, 1));
  if (!node.stored &&
      (node.cost(kMaxValueBytes) > kMostWithoutLooking || unanswered_ >= kMostUnansweredLooks)) {
    Result look = database(Get{key});
    if (look.status == Status::denied) return transaction.write(splice, database);
    if (!(node.stored = size_in(look))) return look;
  }
  if (others + node.cost(0) > kMostCost) {
    Result old = transaction.read(Get{key}, database);
    if (!old.ok()) return old;
    std::optional<std::string> value = updated_value(splice, old.value);
    return value ? transaction.write(Set{key, *std::move(value)}, database) : Result();
  }
  Result result = transaction.write(splice, database);
  if (!result.ok()) return result;
  if (known == nodes_.end() && !node.stored) unasked_.push_back(key);
  least_cost_ = others + (nodes_[key.bytes] = node).cost(0);
  most_cost_ += node.cost(kMaxValueBytes) - most_before;
  is_looking_ = is_looking_ || most_cost_ > kMostWithoutLooking;
  return result;
}

std::vector<Key> BlindSplices::take_looks() {
  if (!is_looking_) return {};
  unanswered_ += unasked_.size();
  return std::exchange(unasked_, {});
}

void BlindSplices::on_look(const Key& key, const Result& look) {
  unanswered_ -= std::min<size_t>(unanswered_, 1);  // It may be an earlier try's.
  const auto found = nodes_.find(key.bytes);
  if (found == nodes_.end() || found->second.stored) return;
  Node& node = found->second;
  LARCH_CHECK(least_cost_ >= node.cost(0));
  least_cost_ -= node.cost(0);
  node.stored = size_in(look);
  least_cost_ += node.cost(0);
}

Result BlindSplices::settle(Transaction& transaction, Transaction::Database database) {
  for (; !is_settled(); nodes_.erase(nodes_.begin())) {
    auto& [bytes, node] = *nodes_.begin();
    if (!transaction.writes().is_blind(bytes)) continue;
    const Get get{{bytes}};
    if (!node.stored) {
      Result look = database(get);
      if (!(node.stored = size_in(look))) return look;
    }
    if (settled_cost_ + node.cost(0) <= kMostCost) {
      settled_cost_ += node.cost(0);
    } else if (Result read = transaction.read(get, database); !read.ok()) {  // That makes a set of them.
      return read;
    }
  }
  return {};
}

}  // namespace larch::client
