#pragma once

#include "gtm/library/transactions/transactions.h"

namespace larch::gtm {

// Serves every read and write that M code makes in a region of Larch's.
void intercept_references(Process& process, Transactions& transactions);

}  // namespace larch::gtm
