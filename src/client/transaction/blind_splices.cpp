#include "client/transaction/blind_splices.h"

#include <algorithm>

namespace larch::client {
namespace {

// Of a group's 16 MiB. The rest is for the commit's sets, and for values that grow meanwhile.
constexpr size_t kMostCost = 12 << 20;
constexpr size_t kMostWithoutLooking = 8 << 20;

size_t bytes_before(int64_t position, size_t unit) {
  return static_cast<size_t>(std::clamp<int64_t>(position, 0, kMaxValueBytes)) * unit;
}

}  // namespace

size_t BlindSplices::Node::cost() const {
  return splices * std::min<size_t>(kMaxValueBytes, stored.value_or(kMaxValueBytes) + padding + added);
}

Result BlindSplices::write(const Update& splice, Transaction& transaction, Transaction::Database database) {
  const Key& key = key_of(splice);
  check(splice);
  if (!transaction.writes().needs_stored_value(key.bytes)) return transaction.write(splice, database);

  const auto known = nodes_.find(key.bytes);
  Node node = known != nodes_.end() ? known->second : Node();
  const size_t others = cost_ - node.cost();
  const auto* piece = std::get_if<SetPiece>(&splice);
  ++node.splices;
  node.added += (piece != nullptr ? piece->value : std::get<SetExtract>(splice).value).size();
  node.padding =
      std::max(node.padding, piece != nullptr ? bytes_before(piece->first, piece->delimiter.size())
                                              : bytes_before(std::get<SetExtract>(splice).first, 1));
  // An agent may have the right to write a node, but not to read it.
  if (!node.stored && others + node.cost() > kMostWithoutLooking) {
    Result look = database(Get{key});
    if (!look.ok()) return look.status == Status::denied ? transaction.write(splice, database) : look;
    node.stored = look.value ? look.value->size() : 0;
  }
  if (others + node.cost() > kMostCost) {
    Result old = transaction.read(Get{key}, database);
    if (!old.ok()) return old;
    std::optional<std::string> value = updated_value(splice, old.value);
    return value ? transaction.write(Set{key, *std::move(value)}, database) : Result();
  }
  Result result = transaction.write(splice, database);
  if (result.ok()) cost_ = others + (nodes_[key.bytes] = node).cost();
  return result;
}

}  // namespace larch::client
