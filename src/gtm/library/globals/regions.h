#pragma once

#include "gtm/library/engine/reference.h"
#include "gtm/library/engine/signals.h"
#include "gtm/library/locks/conversation.h"

// The regions that lead to Larch. The engine opens them, and takes their locks, as if over GT.CM's protocol.
namespace larch::gtm {

// Sends each read and write of such a region to `serve` instead.
void intercept_regions(Process& process, Transactions& transactions, void (*serve)(Access, Value*));
bool has_opened_region();
std::vector<std::string_view> names_of_open_regions();  // Each once, though several directories have it.

// The parts of or_raise(). The last leaves by a long jump.
void checkpoint_or_rewind();
void prepare_error(const Error& error);
void raise_prepared_error();

// Runs the work with signals postponed. If it throws Error, that becomes an M error, and this doesn't return.
// So the caller must own nothing. Before any of those regions has been opened, the error is dropped.
// If it throws Runs::Leave, it is run again.
template <class Work>
void or_raise(const Work& work) {
  {
    const SignalsPostponed postponed;
    for (rewind::safe_point();; checkpoint_or_rewind()) {
      try {
        return work();
      } catch (const Error& error) {
        prepare_error(error);
        break;
      } catch (const Runs::Leave&) {  // NOLINT(bugprone-empty-catch): the exception must end first.
      }
    }
  }
  raise_prepared_error();
}

}  // namespace larch::gtm
