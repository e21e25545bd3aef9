#include "gtm/library/rewind/segments.h"

#include <sys/mman.h>
#include <sys/shm.h>

#include <algorithm>

#include "base/planted.h"
#include "gtm/library/engine/signals.h"
#include "gtm/library/rewind/pages.h"
#include "gtm/library/rewind/settle.h"

namespace larch::gtm::rewind {
namespace {

struct Segment {
  Memory memory;
  bool is_database = false;
  int protection = PROT_READ | PROT_WRITE;
};

std::vector<Segment>& segments = *new std::vector<Segment>;
// The engine takes a semaphore before it attaches a database's segment, and none for auto-relink.
bool is_opening_database = false;
bool has_shared = false;

class Guard final : public State {
 public:
  void save() override {
    if (!planted(Bug::rewind_shares_stores)) allow_all_but(PROT_WRITE);
  }
  void restore() override {
    if (hides_) save();
  }
  void drop() override { allow_all_but(PROT_NONE); }

  // The code of routines is in segments of its own, and never changes.
  void hide() {
    hides_ = true;
    for (const Segment& each : segments) {
      if ((each.protection & PROT_EXEC) == 0) allow(each, PROT_NONE);
    }
  }

 private:
  static void allow(const Segment& segment, int protection) {
    expect(::mprotect(segment.memory.data(), segment.memory.size(), protection) == 0, "mprotect");
  }
  void allow_all_but(int denied) {
    hides_ = false;
    for (const Segment& each : segments) allow(each, each.protection & ~denied);
  }

  bool hides_ = false;
};
Guard guard;

void add(Segment segment) {
  constexpr size_t kHugePage = 2 << 20;
  const SignalsPostponed postponed;
  // One of huge pages can be protected only whole.
  const auto can_guard = [&](size_t page) {
    segment.memory = {segment.memory.data(), round_up(segment.memory.size(), page)};
    return ::mprotect(segment.memory.data(), segment.memory.size(), PROT_READ) == 0 &&
           ::mprotect(segment.memory.data(), segment.memory.size(), segment.protection) == 0;
  };
  if (!segment.is_database && !can_guard(kPage) && !can_guard(kHugePage))
    forbid("its shared memory can't be protected");
  segments.push_back(segment);
}

void remove(const void* start) {
  const SignalsPostponed postponed;
  std::erase_if(segments, [&](const Segment& each) { return each.memory.data() == start; });
}

void* attach(int id, const void* place, int flags) noexcept {
  void* start = ::shmat(id, place, flags);
  has_shared = true;
  if (start == MAP_FAILED || (flags & SHM_RDONLY) != 0) return start;
  shmid_ds status{};
  const bool is_measured = ::shmctl(id, IPC_STAT, &status) == 0;
  add({{static_cast<uint8_t*>(start), status.shm_segsz},
       is_opening_database || !is_measured,
       PROT_READ | PROT_WRITE | ((flags & SHM_EXEC) != 0 ? PROT_EXEC : 0)});
  return start;
}

int detach(const void* start) noexcept {
  remove(start);
  return ::shmdt(start);
}

void* map_segment(void* place, size_t size, int protection, int flags, int file, off_t offset) noexcept {
  barrier("mmap");
  void* start = ::mmap(place, size, protection, flags, file, offset);
  has_shared |= (flags & MAP_SHARED) != 0;
  if (start != MAP_FAILED && (flags & MAP_SHARED) != 0 && (protection & PROT_WRITE) != 0)
    add({{static_cast<uint8_t*>(start), size}, is_opening_database, protection});
  return start;
}

int unmap_segment(void* start, size_t size) noexcept {
  barrier("munmap");
  remove(start);
  return ::munmap(start, size);
}

int protect(void* start, size_t size, int protection) noexcept {
  if (::mprotect(start, size, protection) != 0) return -1;
  for (Segment& each : segments) each.protection = each.memory.data() == start ? protection : each.protection;
  return 0;
}

}  // namespace

void watch_segments(const Engine& engine) {
  keep(guard);
  keep_values(is_opening_database);
  engine.redirect("shmat", attach);
  engine.redirect("shmdt", detach);
  engine.redirect("mmap64", map_segment);
  engine.redirect("munmap", unmap_segment);
  engine.redirect("mprotect", protect);
  engine.before("semget", [](Call&) { is_opening_database = true; });
}

void note_opening(std::string_view path) {
  if (path.ends_with(".o") || path.find("-relinkctl-") != std::string_view::npos) is_opening_database = false;
}

void hide_routine_versions() { guard.hide(); }

bool is_in_guarded_segment(const void* address) {
  return std::ranges::any_of(segments, [&](const Segment& each) { return contains(each.memory, address); });
}

bool has_shared_memory() { return has_shared; }

bool has_database_file() { return std::ranges::any_of(segments, &Segment::is_database); }

}  // namespace larch::gtm::rewind
