#pragma once

#include "gtm/library/rewind/rewind.h"

// Linking a compiled routine only reads its file, and so does $TEXT. A new process does each hundreds of
// times in its first action, so they are no barriers. A rewind closes the file.
namespace larch::gtm::rewind {

// For the imports that they use, a hook that is a barrier for any other file. Otherwise nothing.
Hook hook_for_routine_files(std::string_view import);
State& routine_files();

}  // namespace larch::gtm::rewind
