#include "net/tls/seal.h"

#include "unit/net/fixture.h"

namespace larch::net {
namespace {

class Seal : public NetworkFixture {
 protected:
  const Tls sender{certify(wire::Role::server, "server-1")};
  const Tls receiver{certify(wire::Role::server, "server-2")};
  const std::string message{"an\r\n\0entry", 10};
};

TEST_F(Seal, NamesItsMaker) { EXPECT_EQ(sealer_of(receiver, message, seal(sender, message)), "server-1"); }

TEST_F(Seal, FitsNoOtherBytes) { EXPECT_EQ(sealer_of(receiver, message + "!", seal(sender, message)), ""); }

TEST_F(Seal, NeedsTheClustersAuthority) {
  const Tls stranger(certify(wire::Role::server, "server-3", "theirs"));
  EXPECT_EQ(sealer_of(receiver, message, seal(stranger, message)), "");
}

TEST_F(Seal, NoPartOfOneWillDo) {
  const std::string whole = seal(sender, message);
  for (size_t size = 0; size < whole.size(); ++size)
    EXPECT_EQ(sealer_of(receiver, message, whole.substr(0, size)), "");
}

}  // namespace
}  // namespace larch::net
