#include "replica/secrets.h"

#include <openssl/sha.h>

#include <array>

#include "base/parts.h"
#include "state/session_table.h"

namespace larch::replica {
namespace {

void mask(uint64_t& secret) {
  const std::string bytes = codec::encode(secret);
  std::array<unsigned char, SHA256_DIGEST_LENGTH> digest{};
  SHA256(reinterpret_cast<const unsigned char*>(bytes.data()), bytes.size(), digest.data());
  secret = 0;
  for (size_t i = 0; i < sizeof(uint32_t); ++i) secret = secret << 8 | digest[i];
}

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
  rows.for_each<SessionId, Identity>(state::Table::identities, [&](SessionId id, Identity identity) {
    mask(identity.secret);
    ledger.put(state::Table::identities, id, identity);
  });
  state::Changes changes{.bookmark = store.bookmark()};
  ledger.write_into(changes);
  store.write(changes);
}

}  // namespace larch::replica
