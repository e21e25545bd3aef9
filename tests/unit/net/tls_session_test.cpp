#include "net/tls/tls_session.h"

#include "unit/net/fixture.h"

namespace larch::net {
namespace {

class TlsSessionTest : public NetworkFixture {
 protected:
  static constexpr uint64_t kRecordsPerKey = 10;

  TlsSessionTest() {
    for (int flight = 0; flight < 2; ++flight) {
      sender.handshake();
      receiver.add_input(output_of(sender));
      receiver.handshake();
      sender.add_input(output_of(receiver));
    }
  }

  static std::string output_of(TlsSession& session) {
    std::string bytes;
    session.take_output(bytes);
    return bytes;
  }

  std::string receive(std::string_view records) {
    receiver.add_input(records);
    std::string text;
    std::array<char, kTlsRecordBytes> space{};
    while (const size_t size = receiver.decrypt(space)) text.append(space.data(), size);
    return text;
  }

  static size_t count_records(std::string_view bytes) {
    size_t count = 0;
    for (; !bytes.empty(); ++count) {
      bytes.remove_prefix(5 + 256 * static_cast<uint8_t>(bytes[3]) + static_cast<uint8_t>(bytes[4]));
    }
    return count;
  }

  TlsSession sender{Tls(certify(wire::Role::agent, "agent")), true, kRecordsPerKey};
  TlsSession receiver{Tls(certify(wire::Role::server, "server-1")), false, kRecordsPerKey};
};

TEST_F(TlsSessionTest, TheKeyChangesAfterItsShareOfRecordsAndNoByteIsLost) {
  const std::string five_records(5 * kTlsRecordBytes, 'x');
  for (int round = 0; round < 7; ++round) {
    sender.encrypt(five_records);
    const std::string records = output_of(sender);
    const size_t key_updates = round > 0 && round % 2 == 0 ? 1 : 0;
    EXPECT_EQ(count_records(records), 5 + key_updates);
    EXPECT_TRUE(receive(records) == five_records);
  }
}

TEST_F(TlsSessionTest, AFlippedBitIsAnErrorThatSaysSo) {
  sender.encrypt("an order");
  std::string records = output_of(sender);
  records.back() ^= 1;
  EXPECT_THAT([&] { receive(records); }, testing::ThrowsMessage<TlsError>(testing::HasSubstr("damaged")));
}

}  // namespace
}  // namespace larch::net
