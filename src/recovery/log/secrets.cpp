#include "recovery/log/secrets.h"

#include "base/parts.h"
#include "state/sessions/session_table.h"

namespace larch::recovery {
namespace {

constexpr int kDroppedBits = 32;

void mask(uint64_t& secret) { secret = state::digest_of(secret) >> kDroppedBits; }

}  // namespace

void mask_secrets(state::Entry& entry) {
  for_each_part<wire::Credentials>(entry, [](wire::Credentials& session) { mask(session.secret); });
  for_each_part<wire::Open>(entry, [](wire::Open& open) { mask(open.secret); });
}

void mask_secrets(state::Store& store) {
  using Identity = state::Session::Identity;
  const state::Options options;
  const state::Rows rows(store);
  state::Ledger ledger(options, rows);
  for (const state::Table table : {state::Table::plain_identities, state::Table::identities}) {
    rows.for_each<SessionId, Identity>(table, [&](SessionId id, Identity row) {
      const uint64_t masked = state::digest_in(table, row) >> kDroppedBits;
      row.digest = table == state::Table::identities ? state::digest_of(masked) : masked;
      ledger.put(table, id, row);
    });
  }
  state::Changes changes{.bookmark = store.bookmark()};
  ledger.write_into(changes);
  store.write(changes);
}

}  // namespace larch::recovery
