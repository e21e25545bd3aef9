#include "gtm/library/rewind/pages.h"

#include <fcntl.h>
#include <linux/userfaultfd.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/syscall.h>

#include <algorithm>
#include <array>
#include <cstdlib>
#include <string_view>
#include <system_error>

#include "net/descriptor.h"

namespace larch::gtm::rewind {
namespace {

net::Descriptor open_page_map() {
  net::Descriptor file(::open("/proc/self/pagemap", O_RDONLY | O_CLOEXEC));
  expect(static_cast<bool>(file), "/proc/self/pagemap");
  return file;
}

uint64_t address_of(Memory memory) { return reinterpret_cast<uintptr_t>(memory.data()); }

void free_copies(Memory memory) {
  // A call-out may have locked some, such as those of a key. That advice needs Linux 5.18.
  expect(::madvise(memory.data(), memory.size(), MADV_DONTNEED_LOCKED) == 0 ||
             ::madvise(memory.data(), memory.size(), MADV_DONTNEED) == 0,
         "madvise");
}

// Any kernel says of each page whether it is still the file's.
class PageMap final : public WrittenPages {
 public:
  void watch(Memory /*newly_mapped*/) override {}
  void discard(Memory memory) override { free_copies(memory); }

  void list(Memory memory, const std::function<void(Memory)>& found) override {
    std::array<uint64_t, 1024> buffer;
    while (!memory.empty()) {
      const std::span entries = std::span(buffer).first(std::min(buffer.size(), memory.size() / kPage));
      const auto offset = static_cast<off_t>(address_of(memory) / kPage * sizeof(uint64_t));
      expect(::pread(file_.get(), entries.data(), entries.size_bytes(), offset) ==
                 static_cast<ssize_t>(entries.size_bytes()),
             "/proc/self/pagemap");
      for (auto first = entries.begin();
           (first = std::find_if(first, entries.end(), is_copy)) != entries.end();) {
        const auto end = std::find_if_not(first, entries.end(), is_copy);
        found(memory.subspan((first - entries.begin()) * kPage, (end - first) * kPage));
        first = end;
      }
      memory = memory.subspan(entries.size() * kPage);
    }
  }

 private:
  static bool is_copy(uint64_t entry) {
    constexpr uint64_t kPresentOrSwapped = 3ULL << 62;
    constexpr uint64_t kOfFile = 1ULL << 61;
    return (entry & kPresentOrSwapped) != 0 && (entry & kOfFile) == 0;
  }

  const net::Descriptor file_ = open_page_map();
};

// Since Linux 6.7 the page table alone can tell, by a write protection that the kernel lifts unasked.
class Tracker final : public WrittenPages {
 public:
  Tracker() : faults_(static_cast<int>(::syscall(SYS_userfaultfd, O_CLOEXEC | UFFD_USER_MODE_ONLY))) {
    constexpr uint64_t kProtectsUnpopulated = 1 << 13;
    constexpr uint64_t kLiftsProtection = 1 << 15;
    uffdio_api wanted{.api = UFFD_API, .features = kProtectsUnpopulated | kLiftsProtection};
    expect(faults_ && ::ioctl(faults_.get(), UFFDIO_API, &wanted) == 0, "userfaultfd");
  }

  void watch(Memory newly_mapped) override {
    uffdio_register range{{address_of(newly_mapped), newly_mapped.size()}, UFFDIO_REGISTER_MODE_WP};
    expect(::ioctl(faults_.get(), UFFDIO_REGISTER, &range) == 0, "UFFDIO_REGISTER");
    protect(newly_mapped);
  }

  void discard(Memory memory) override {
    free_copies(memory);
    protect(memory);
  }

  void list(Memory memory, const std::function<void(Memory)>& found) override {
    std::array<Found, 128> ranges;
    Scan scan{.start = address_of(memory),
              .end = address_of(memory) + memory.size(),
              .ranges = ranges.data(),
              .most_ranges = ranges.size()};
    for (; scan.start < scan.end; scan.start = scan.reached) {
      const int count = ::ioctl(file_.get(), _IOWR('f', 16, Scan), &scan);
      expect(count >= 0, "PAGEMAP_SCAN");
      for (const Found& range : std::span(ranges).first(count)) found({range.start, range.end});
    }
  }

 private:
  // PAGEMAP_SCAN is newer than Debian 12's headers.
  static constexpr uint64_t kIsWritten = 2;
  struct Found {
    uint8_t *start, *end;
    uint64_t categories;
  };
  struct Scan {
    uint64_t size = sizeof(Scan), flags = 0, start = 0, end = 0, reached = 0;
    Found* ranges = nullptr;
    uint64_t most_ranges = 0, most_pages = 0, inverted = 0, all_of = kIsWritten, any_of = 0,
             shown = kIsWritten;
  };

  void protect(Memory memory) const {
    uffdio_writeprotect range{{address_of(memory), memory.size()}, UFFDIO_WRITEPROTECT_MODE_WP};
    expect(::ioctl(faults_.get(), UFFDIO_WRITEPROTECT, &range) == 0, "UFFDIO_WRITEPROTECT");
  }

  const net::Descriptor file_ = open_page_map();
  const net::Descriptor faults_;
};

}  // namespace

void expect(bool succeeded, const char* call) {
  if (!succeeded) throw std::system_error(errno, std::generic_category(), call);
}

std::unique_ptr<WrittenPages> find_written_pages() {
  const char* variable = std::getenv("larch_gtm_image");  // NOLINT(concurrency-mt-unsafe)
  const std::string_view way = variable != nullptr ? variable : "";
  try {
    if (way != "compared") return std::make_unique<Tracker>();
  } catch (const std::system_error&) {
    if (way == "tracked") throw;
  }
  return std::make_unique<PageMap>();
}

}  // namespace larch::gtm::rewind
