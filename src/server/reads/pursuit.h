#pragma once

#include "rights/rights.h"
#include "server/reads/itineraries.h"
#include "tree/reader.h"
#include "wire/session_messages.h"

namespace larch::server {

// Adds to the fill the records that its request's pursuit leads to, nearest first. Each is within the rights,
// and overlaps neither another nor the fill's span. `nodes` are the fill's own, and `landing` is the key that
// the missed read found, if any. A malformed pursuit brings nothing.
void pursue(Reader& tree, const RightsPtr& rights, const wire::FillRequest& request, const Nodes& nodes,
            const Key& landing, Itineraries* itineraries, wire::Fill& fill);

}  // namespace larch::server
