#include "gtm/library/rewind/image.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/resource.h>

#include <algorithm>
#include <cstdlib>
#include <cstring>
#include <thread>

#include "base/check.h"
#include "base/planted.h"
#include "base/time.h"

namespace larch::gtm::rewind {
namespace {

constexpr size_t kGiB = size_t{1} << 30;
constexpr int kWritable = PROT_READ | PROT_WRITE;

// Each save that finds a page unchanged takes 1 from its warmth, and it is cooled at 1.
constexpr uint8_t kWarmest = 32;
// Once over a quarter of the image is warm, and more pages than the first of these, only those that have just
// changed stay so. Beyond the second, none does.
constexpr size_t kManyPages = 512;
constexpr size_t kTooManyPages = 4096;

constexpr Duration kCopyOfPage = 4us;

long page_faults() {
  rusage usage{};
  ::getrusage(RUSAGE_SELF, &usage);
  return usage.ru_minflt + usage.ru_majflt;
}

Memory reserve(void* place, size_t size) {
  void* start = ::mmap(place, size, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS | (place ? MAP_FIXED : 0), -1, 0);
  expect(start != MAP_FAILED, "address space, see `ulimit -v`");
  return {static_cast<uint8_t*>(start), size};
}

bool is_blank(const uint8_t* page) { return *page == 0 && std::memcmp(page, page + 1, kPage - 1) == 0; }

// Most pages of a large image are cold.
void for_each_warm(const std::vector<uint8_t>& warmth, const auto& visit) {
  constexpr size_t kStride = sizeof(uint64_t);
  for (size_t first = 0; first < warmth.size(); first += kStride) {
    uint64_t any = 1;
    if (first + kStride <= warmth.size()) std::memcpy(&any, &warmth[first], kStride);
    for (size_t page = first; any != 0 && page < std::min(first + kStride, warmth.size()); ++page) {
      if (warmth[page] != 0) visit(page);
    }
  }
}

}  // namespace

Image::Image(Memory variables) {
  constexpr size_t kBooksRoom = 4 * kGiB;
  constexpr size_t kHeapRoom = 128 * kGiB;
  constexpr size_t kCodeRoom = 4 * kGiB;
  const Memory all = reserve(nullptr, kBooksRoom + kHeapRoom + kCodeRoom);
  const auto part = [&](size_t offset, size_t size, int protection) {
    return Region{all.subspan(offset, size), protection, offset};
  };
  regions_[kBooks] = part(0, kBooksRoom, kWritable);
  regions_[kHeap] = part(kBooksRoom, kHeapRoom, kWritable);
  regions_[kCode] = part(kBooksRoom + kHeapRoom, kCodeRoom, kWritable | PROT_EXEC);
  regions_[kVariables] = {variables, kWritable, all.size(), variables.size()};
}

bool Image::extend(Part part, size_t size) {
  constexpr size_t kStep = 64 << 10;
  Region& region = regions_[part];
  if (size <= region.usable) return true;
  size = round_up(size, kStep);
  if (size > region.room.size() ||
      ::mprotect(&region.room[region.usable], size - region.usable, region.protection) != 0)
    return false;
  region.usable = size;
  return true;
}

size_t Image::size() const {
  size_t size = 0;
  for (const Region& region : regions_) size += region.usable;
  return size;
}

void Image::release(Memory unused) {
  Region& region = regions_[contains(room(kCode), unused.data()) ? kCode : kHeap];
  const size_t offset = unused.data() - region.room.data();
  const size_t start = round_up(offset, kPage);
  const size_t end = (offset + unused.size()) / kPage * kPage;
  if (start >= end) return;
  const size_t middle = std::clamp(region.saved.size(), start, end);
  if (middle < end) ::madvise(&region.room[middle], end - middle, MADV_DONTNEED);
  if (start == middle || !has_file_to_itself()) return;
  ::madvise(&region.saved[start], middle - start, MADV_REMOVE);
  written_->discard(region.room.subspan(start, middle - start));
  std::fill_n(&region.warmth[start / kPage], (middle - start) / kPage, 0);
}

void Image::open() {
  written_ = find_written_pages();
  move_to_new_file();
  if (std::getenv("larch_gtm_check_image") != nullptr) expected_.emplace();  // NOLINT(concurrency-mt-unsafe)

  // A sandbox may only pretend to have these calls, and a policy may forbid code in such a file.
  void* place = ::mmap(nullptr, kPage, regions_[kCode].protection, MAP_PRIVATE, file_.get(), 0);
  expect(place != MAP_FAILED, "mmap");
  const Memory page(static_cast<uint8_t*>(place), kPage);
  written_->watch(page);
  page.front() = 1;
  bool is_found = false;
  written_->list(page, [&](Memory /*written*/) { is_found = true; });
  can_shed_ = ::fallocate(file_.get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, 0, kPage) == 0 &&
              page.front() == 1;
  ::munmap(place, kPage);
  errno = ENOTSUP;
  expect(is_found, "/proc/self/pagemap");
}

void Image::move_to_new_file() {
  const Region& last = regions_[kVariables];
  file_ = {};  // There may be no other descriptor to spare.
  file_ = net::memory_file("larch-image", last.offset + last.room.size());
  expect(static_cast<bool>(file_), errno == EFBIG ? "ulimit -f" : "memfd_create");
  sharing_ = Sharing::none;
  for (Region& region : regions_) {
    if (!region.saved.empty()) ::munmap(region.saved.data(), region.saved.size());
    region.saved = {};
    region.warmth.clear();
  }
}

void Image::add_to_file(Region& region) {
  constexpr size_t kPiece = 4 << 20;  // So that no more than this exists twice.
  for (size_t start = region.saved.size(); start < region.usable; start += kPiece) {
    const size_t end = std::min(start + kPiece, region.usable);
    for (size_t first = start, last = start; first < end; first = last += kPage) {
      while (last < end && !is_blank(&region.room[last])) last += kPage;
      const auto size = static_cast<ssize_t>(last - first);
      expect(size == 0 || ::pwrite(file_.get(), &region.room[first], size, region.offset + first) == size,
             "pwrite");
    }
    expect(::mmap(&region.room[start], end - start, region.protection, MAP_PRIVATE | MAP_FIXED, file_.get(),
                  region.offset + start) != MAP_FAILED,
           "mmap");
    written_->watch(region.room.subspan(start, end - start));
  }
  const bool is_new = region.saved.empty();
  void* saved = is_new ? ::mmap(nullptr, region.usable, kWritable, MAP_SHARED, file_.get(), region.offset)
                       : ::mremap(region.saved.data(), region.saved.size(), region.usable, MREMAP_MAYMOVE);
  expect(saved != MAP_FAILED, "mmap");
  if (is_new) ::madvise(saved, region.usable, MADV_DONTDUMP);
  region.saved = {static_cast<uint8_t*>(saved), region.usable};
  region.warmth.resize(region.usable / kPage);
}

// No page becomes warm without a fault.
void Image::find_warm_pages() {
  const long faults = page_faults();
  if (std::exchange(faults_when_listed_, faults) == faults && faults != 0) return;
  for (Region& region : regions_) {
    if (planted(Bug::rewind_misses_code) && &region == &regions_[kCode]) continue;
    written_->list(region.room.first(region.saved.size()), [&](Memory written) {
      const size_t first = (written.data() - region.room.data()) / kPage;
      for (uint8_t& warmth : std::span(region.warmth).subspan(first, written.size() / kPage))
        warmth = warmth != 0 ? warmth : kWarmest;
    });
  }
}

Duration Image::cost_of_save() const {
  const auto all = static_cast<long>(size() / kPage);
  if (size() <= kTooManyPages * kPage) return kCopyOfPage * all;
  long unsaved = all;  // One fault may have brought a huge page of these.
  for (const Region& region : regions_) unsaved -= std::ssize(region.warmth);
  return kCopyOfPage * std::min(all, std::max(unsaved, page_faults() - faults_when_saved_));
}

void Image::save() {
  if (expected_) expected_ = contents();
  if (!outwait_children()) move_to_new_file();
  find_warm_pages();
  size_t warm = 0;
  for (Region& region : regions_) {
    for_each_warm(region.warmth, [&](size_t page) {
      ++warm;
      const uint8_t* now = &region.room[page * kPage];
      uint8_t* saved = &region.saved[page * kPage];
      const bool has_changed = std::memcmp(saved, now, kPage) != 0;
      if (has_changed) std::memcpy(saved, now, kPage);
      region.warmth[page] = has_changed ? kWarmest : region.warmth[page] - 1;
    });
  }
  const bool is_cheap = warm <= kManyPages || warm * kPage <= size() / 4;
  for (Region& region : regions_) {
    cool(region, is_cheap ? 1 : warm <= kTooManyPages ? kWarmest - 1 : kWarmest);
    if (region.saved.size() < region.usable) add_to_file(region);
  }
  faults_when_saved_ = page_faults();
  LARCH_CHECK(!expected_ || contents() == expected_);
}

void Image::cool(Region& region, uint8_t up_to) {
  for_each_warm(region.warmth, [&](size_t first) {
    size_t end = first;
    while (end < region.warmth.size() && region.warmth[end] != 0 && region.warmth[end] <= up_to)
      region.warmth[end++] = 0;
    if (end > first) written_->discard(region.room.subspan(first * kPage, (end - first) * kPage));
  });
}

void Image::restore() {
  find_warm_pages();
  for (Region& region : regions_) {
    for_each_warm(region.warmth, [&](size_t page) {
      std::memcpy(&region.room[page * kPage], &region.saved[page * kPage], kPage);
    });
    const size_t usable = region.saved.size();
    if (usable < region.usable) reserve(&region.room[usable], region.usable - usable);
    region.usable = usable;
  }
  LARCH_CHECK(!expected_ || contents() == expected_);
}

// The next save compares each warm page anyway, and will find it changed.
void Image::shed() {
  if (!can_shed_ || size() < kTooManyPages * kPage || !has_file_to_itself()) return;
  find_warm_pages();
  Region& heap = regions_[kHeap];
  const auto is_warm = [](uint8_t warmth) { return warmth != 0; };
  if (std::ranges::count_if(heap.warmth, is_warm) * kPage <= size() / 4) return;
  for (auto end = heap.warmth.begin(); end != heap.warmth.end();) {
    const auto first = std::find_if(end, heap.warmth.end(), is_warm);
    end = std::find(first, heap.warmth.end(), 0);
    ::madvise(heap.saved.data() + (first - heap.warmth.begin()) * kPage, (end - first) * kPage, MADV_REMOVE);
  }
}

std::vector<uint8_t> Image::contents() const {
  std::vector<uint8_t> all;
  all.reserve(size());
  for (const Region& region : regions_)
    all.insert(all.end(), region.room.data(), region.room.data() + region.usable);
  return all;
}

// A lock on the file lasts as long as any mapping that was made through its descriptor. So this one ends when
// the last descendant runs another program or exits, whatever descriptors they close.
void Image::before_fork() {
  if (!file_ || sharing_ == Sharing::for_good || planted(Bug::rewind_shares_with_child)) return;
  std::array<char, 32> path{};
  fmt::format_to(path.data(), "/proc/self/fd/{}", file_.get());
  const net::Descriptor again(::open(path.data(), O_RDONLY | O_CLOEXEC));
  childs_lock_ = again && ::flock(again.get(), LOCK_SH | LOCK_NB) == 0
                     ? ::mmap(nullptr, kPage, PROT_NONE, MAP_PRIVATE, again.get(), 0)
                     : MAP_FAILED;
  sharing_ = childs_lock_ != MAP_FAILED ? Sharing::until_unlocked : Sharing::for_good;
}

void Image::after_fork(bool is_child) {
  if (is_child) sharing_ = Sharing::for_good;
  if (sharing_ == Sharing::until_unlocked) ::munmap(childs_lock_, kPage);
}

bool Image::has_file_to_itself() {
  if (sharing_ == Sharing::until_unlocked && ::flock(file_.get(), LOCK_EX | LOCK_NB) == 0) {
    ::flock(file_.get(), LOCK_UN);
    sharing_ = Sharing::none;
  }
  return sharing_ == Sharing::none;
}

// The child of a PIPE device is about to run its command. That is worth waiting as long as a copy would take.
bool Image::outwait_children() {
  constexpr Duration kPause = 100us;
  if (has_file_to_itself()) return true;
  const Instant last = BootClock::now() + kCopyOfPage * static_cast<int64_t>(size() / kPage);
  while (sharing_ == Sharing::until_unlocked && !has_file_to_itself() && BootClock::now() < last)
    std::this_thread::sleep_for(kPause);
  return sharing_ == Sharing::none;
}

}  // namespace larch::gtm::rewind
