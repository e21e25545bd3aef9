#pragma once

#include <functional>
#include <map>
#include <mutex>
#include <string>

#include "tree/reader.h"

namespace larch::storage {

// Where nodes have been killed while the disk was short. They are compacted in slices, so that freeing them
// takes little room however much they hold and however widely they are spread.
class DeletedSpans {
 public:
  // The last key of a slice that starts at this one.
  using LastKey = std::function<std::string(const std::string&)>;

  // Any thread may call.
  void add(const Span& span);
  // Offers slices in the order of their keys until `compact` declines one, with which the next sweep starts.
  // A slice includes its end. Says whether none was declined.
  bool sweep(const LastKey& last_key, const std::function<bool(const Span&)>& compact);

 private:
  using Ends = std::map<std::string, std::string>;  // By their starts.

  bool finish_round(const LastKey& last_key, const std::function<bool(const Span&)>& compact);

  std::mutex mutex_;
  Ends added_;  // Guarded by that mutex.
  Ends round_;  // Kept apart, so that new kills at low keys can't starve the high ones.
};

}  // namespace larch::storage
