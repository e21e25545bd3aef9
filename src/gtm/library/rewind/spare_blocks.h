#pragma once

// The library's own `new` can keep the small blocks that a thread frees, for that thread's next run.
namespace larch::gtm {

// Frees those that this thread has, and keeps later ones. Only for a thread that lasts as long as the
// process.
void renew_spare_blocks();

}  // namespace larch::gtm
