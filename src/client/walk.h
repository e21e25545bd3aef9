#pragma once

#include <functional>
#include <memory>

#include "client/async_client.h"

namespace larch {

class Block;

// Reads a subtree or a node's children as they were at one instant, page by page, reading ahead.
// Most walks fit in one page of live data. A longer one opens a view in that page's place, and starts again
// on it. It is used on the client's loop, and the session must outlive it.
class AsyncWalk {
 public:
  // `pages.limit` is the size of each page, and `pages.after` where to start. `pages.view` is ignored.
  AsyncWalk(AsyncSession& session, Page pages);
  // In a block, whose commit vouches for the instant. It sees the writes that the block has made so far.
  AsyncWalk(std::shared_ptr<Block> block, Page pages);
  ~AsyncWalk();  // Closes the view. No callback follows.
  AsyncWalk(const AsyncWalk&) = delete;
  AsyncWalk& operator=(const AsyncWalk&) = delete;

  // One call at a time. The result has the next `nodes`, and `flag` if more may follow; a failure, such as
  // `view_lost`, is final. If the page has been read ahead, `done` runs inside this call.
  void next(Callback done);
  // For a caller that hands the last page out node by node: so many are left. Its end counts as one more. A
  // block's commit then doesn't depend on those. False if the block has ended, so that it can vouch for no
  // more.
  bool leave_unseen(size_t count);

 private:
  class Source;
  class FromView;
  class FromBlock;
  std::shared_ptr<Source> source_;
};

}  // namespace larch
