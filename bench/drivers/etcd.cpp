#include "driver.h"
#include "grpc_link.h"
#include "protobuf.h"

namespace larch::peers {
namespace {

constexpr std::string_view kRange = "/etcdserverpb.KV/Range";
constexpr std::string_view kPut = "/etcdserverpb.KV/Put";
constexpr std::string_view kDeleteMethod = "/etcdserverpb.KV/DeleteRange";
constexpr std::string_view kTransaction = "/etcdserverpb.KV/Txn";
constexpr std::string_view kGrantLease = "/etcdserverpb.Lease/LeaseGrant";
constexpr std::string_view kLockMethod = "/v3lockpb.Lock/Lock";

// The numbers of the fields in etcd's rpc.proto, kv.proto and v3lock.proto.
constexpr uint64_t kKey = 1;
enum RangeField : uint8_t { kRangeEnd = 2, kLimit = 3, kSortOrder = 5, kKeysOnly = 8, kFound = 2 };
enum StoredField : uint8_t { kVersion = 4, kStoredValue = 5 };
enum PutField : uint8_t { kValue = 2, kWantPrevious = 4, kPrevious = 2 };
enum TransactionField : uint8_t { kCompare = 1, kOnSuccess = 2, kPutStep = 2, kSucceeded = 2 };
enum CompareField : uint8_t { kComparedKey = 3, kComparedVersion = 4 };
enum LockField : uint8_t { kLifetime = 1, kLease = 2, kOwnedKey = 2 };
constexpr uint64_t kDescending = 2;

constexpr int kMostAttempts = 1000;
constexpr uint64_t kLeaseSeconds = 3600;  // Outlasts a run, so that etcd is spared renewals.

ProtoWriter put_of(std::string_view key, std::string_view value) {
  return ProtoWriter().text(kKey, key).text(kValue, value);
}

// A key for each node. Reads are linearizable, which is etcd's default.
class EtcdDriver : public OrderedDriver {
 public:
  EtcdDriver(net::Loop& loop, const Site& site) : OrderedDriver(loop) {
    for (int link = 0; link < site.links; ++link)
      links_.push_back(std::make_unique<GrpcLink>(loop, site.port_of(link)));
  }

  Task<std::optional<std::string>> get(Key key) override {
    const std::string request = ProtoWriter().text(kKey, key.bytes).bytes;
    const std::string reply = co_await call(kRange, request);
    const auto found = ProtoReader(reply).messages(kFound);
    if (found.empty()) co_return std::nullopt;
    const std::string_view value = found[0].text(kStoredValue);
    co_return value == kCounterMark ? std::to_string(found[0].number(kVersion)) : std::string(value);
  }
  Task<> set(Key key, std::string value) override { return command(kPut, put_of(key.bytes, value)); }
  Task<std::string> increment(Key key) override {
    const std::string request = put_of(key.bytes, kCounterMark).number(kWantPrevious, 1).bytes;
    const std::string reply = co_await call(kPut, request);
    co_return std::to_string(ProtoReader(ProtoReader(reply).text(kPrevious)).number(kVersion) + 1);
  }
  Task<> kill(Key key) override { return remove(key.bytes); }

  Task<> load(std::vector<Update> updates) override {
    ProtoWriter transaction;
    for (const Update& update : updates) {
      const ProtoWriter put = put_of(key_of(update).bytes, std::get<Set>(update).value);
      transaction.message(kOnSuccess, ProtoWriter().message(kPutStep, put));
    }
    return command(kTransaction, transaction);
  }

  // etcd's own lock service has no time limit, so a lock with one is a key that is put if it is absent.
  Task<Release> lock(Key name, std::optional<Duration> timeout) override {
    std::string key = "lock:" + name.bytes;
    if (timeout) {
      const std::string request =
          ProtoWriter()
              .message(kCompare, ProtoWriter().text(kComparedKey, key).number(kComparedVersion, 0))
              .message(kOnSuccess, ProtoWriter().message(kPutStep, put_of(key, "")))
              .bytes;
      const std::function<Task<bool>()> claim = [&]() -> Task<bool> {
        const std::string reply = co_await call(kTransaction, request);
        co_return ProtoReader(reply).number(kSucceeded) == 1;
      };
      const bool granted = co_await keep_trying(timeout, claim);
      if (!granted) co_return nullptr;
      co_return [this, key] { return remove(key); };
    }
    const uint64_t lease = co_await take_lease();
    const std::string request = ProtoWriter().text(kKey, key).number(kLease, lease).bytes;
    const std::string reply = co_await call(kLockMethod, request);
    key = ProtoReader(reply).text(kOwnedKey);
    co_return [this, key, lease]() -> Task<> {
      co_await remove(key);
      free_leases_.push_back(lease);
    };
  }

 private:
  using Keys = std::vector<std::string>;

  Task<Keys> first_keys(Span span, int limit) override {
    return keys_in(span, ProtoWriter().number(kLimit, limit).bytes);
  }
  Task<Keys> last_key(Span span) override {
    return keys_in(span, ProtoWriter().number(kLimit, 1).number(kSortOrder, kDescending).bytes);
  }
  Task<Keys> keys_in(Span span, std::string choice) {
    choice += ProtoWriter().text(kKey, span.begin).text(kRangeEnd, span.end).number(kKeysOnly, 1).bytes;
    const std::string reply = co_await call(kRange, std::move(choice));
    Keys keys;
    for (const ProtoReader& found : ProtoReader(reply).messages(kFound)) keys.emplace_back(found.text(kKey));
    co_return keys;
  }

  // The lock service tells waiters apart by their leases.
  Task<uint64_t> take_lease() {
    if (free_leases_.empty()) {
      const std::string request = ProtoWriter().number(kLifetime, kLeaseSeconds).bytes;
      const std::string reply = co_await call(kGrantLease, request);
      co_return ProtoReader(reply).number(kLease);
    }
    const uint64_t lease = free_leases_.back();
    free_leases_.pop_back();
    co_return lease;
  }

  Task<> remove(std::string_view key) { return command(kDeleteMethod, ProtoWriter().text(kKey, key)); }
  Task<> command(std::string_view method, ProtoWriter request) {
    co_await call(method, std::move(request.bytes));
  }

  // etcd refuses work when it is behind. That is sent again, with its clock running.
  Task<std::string> call(std::string_view method, std::string request) {
    for (int attempt = 0; attempt < kMostAttempts; ++attempt) {
      std::optional<std::string> reply = co_await links_[++last_link_ % links_.size()]->call(method, request);
      if (reply) co_return *std::move(reply);
    }
    throw std::runtime_error("etcd keeps refusing " + std::string(method));
  }

  std::vector<std::unique_ptr<GrpcLink>> links_;
  size_t last_link_ = 0;
  std::vector<uint64_t> free_leases_;
};

}  // namespace

std::unique_ptr<Driver> etcd_driver(net::Loop& loop, const Site& site) {
  return std::make_unique<EtcdDriver>(loop, site);
}

}  // namespace larch::peers
