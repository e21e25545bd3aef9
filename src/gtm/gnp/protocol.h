#pragma once

#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <variant>
#include <vector>

#include "tree/operations.h"

// The frames of GT.CM GNP, level 220, in which GT.M and YottaDB reach a remote database.
namespace larch::gnp {

// GT.M sizes its buffer for a frame by the largest record, which it reads as a signed 16-bit number.
inline constexpr size_t kLargestRecord = 32767;
inline constexpr size_t kMaxFrame = kLargestRecord + 20;

// Which of a name's two holds a request is about: LOCK's count or ZALLOCATE's mark.
enum class Claim : uint8_t { replace_count, add_count, mark };

struct LockName {
  Key key;
  unsigned times = 1;
};

struct Hello {};
struct OpenRegion {
  std::string file;
};
struct Goodbye {};
// A read or a write. The library takes those of its own regions before they become frames.
struct Reference {};
struct LockRequest {
  enum class Kind { more_follow, may_wait, immediate };
  Kind kind = Kind::may_wait;
  Claim claim = Claim::add_count;
  uint8_t serial = 0;
  std::vector<LockName> names;
};
struct AwaitLock {};
struct CancelLock {
  uint8_t serial = 0;
};
struct SuspendLock {};
struct ResumeLock {};
struct Release {
  Claim claim = Claim::add_count;
  std::vector<LockName> names;
};
struct ReleaseAll {
  Claim claim = Claim::replace_count;
  bool answered = true;  // A client that has just lost another connection hangs if it gets a reply.
};

using Request = std::variant<Hello, OpenRegion, Goodbye, Reference, LockRequest, AwaitLock, CancelLock,
                             SuspendLock, ResumeLock, Release, ReleaseAll>;

inline constexpr size_t kLengthBytes = 2;
// Accepts any bytes. Throws Error, `invalid` or `limit`, unless they are a request that Larch serves.
Request parse(std::string_view frame);
// For one who can see GT.M's whole buffer, of kMaxFrame bytes. The frame at its start, or just its header if
// it has a stale length that cuts a list of locks short, so that parse() refuses it. Wipes such a list from
// the buffer, lest a later frame seem to go on there.
std::string take_lock_list(std::span<char> buffer, size_t size);
bool is_lock_list(std::string_view frame);
// Whether GT.M may have a LOCK's timer running as it sends this frame. An error in reply leaves that running.
// When it rings, it ends whatever READ or LOCK is waiting, and a LOCK with no timeout takes that for a grant.
bool may_be_timed(std::string_view frame);

enum class LockReply : uint8_t {
  refused = 0x0b,
  blocked = 0x0c,
  granted = 0x0d,
  released = 0x0e,
  suspended = 0x0f
};

// Each returns a whole frame.
std::string hello_reply();
std::string region_reply(uint8_t region);
std::string kill_reply();
std::string lock_reply(LockReply reply);
std::string error_reply(const Result& failure);
std::string error_reply(uint32_t code, std::string_view text);

bool is_error(std::string_view reply);
// As it appears in $ZSTATUS.
std::string error_text(const Result& failure);
// What every request of an expired process gets.
Result expiry();

}  // namespace larch::gnp
