#pragma once

namespace larch::gtm {

// A process ends with its last thread, but the client's would live on, and keep its locks. Once the calling
// thread has ended, this has the process exit as soon as the host's others have too.
void guard_last_thread();

}  // namespace larch::gtm
