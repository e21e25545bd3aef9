#pragma once

#include <array>
#include <optional>
#include <vector>

#include "base/time.h"
#include "gtm/library/rewind/pages.h"
#include "net/descriptor.h"

namespace larch::gtm::rewind {

// All the memory that the engine writes, but for its stack.
//
// The checkpoint is kept in a file in memory, of which the image is a private mapping. So a page exists twice
// only while it is *warm*: it has been written, and the kernel has made a copy. Saving and restoring touch
// only those. A warm page can be written with no fault, so it is cooled only once it has stopped changing.
// Memory that has never been saved is ordinary memory. Everything may throw std::system_error.
class Image {
 public:
  enum Part : uint8_t { kVariables, kBooks, kHeap, kCode };

  explicit Image(Memory variables);  // It only reserves addresses.

  Memory room(Part part) const { return regions_[part].room; }
  // Makes that much usable, from the start of its room. Returns false if there is no memory.
  bool extend(Part part, size_t size);
  size_t size() const;
  // Gives pages back to the system. Not while there is a checkpoint.
  void release(Memory unused);

  void open();  // Before the first save.
  void save();
  Duration cost_of_save() const;
  void restore();
  // If much exists twice, frees the saved copies of the warm pages. Not while there is a checkpoint.
  void shed();

  // A child sees the file through each page that is not warm, so the file must not change while it lives.
  void before_fork();
  void after_fork(bool is_child);

 private:
  struct Region {
    Memory room;
    int protection = 0;
    size_t offset = 0;  // In the file.
    size_t usable = 0;
    Memory saved;                 // A shared mapping of as much as is in the file.
    std::vector<uint8_t> warmth;  // For each of those pages, or 0 if it is not warm.
  };

  bool has_file_to_itself();
  bool outwait_children();  // False if one still shares the file.
  void move_to_new_file();
  void add_to_file(Region& region);
  void find_warm_pages();
  void cool(Region& region, uint8_t up_to);
  std::vector<uint8_t> contents() const;

  std::array<Region, 4> regions_;
  net::Descriptor file_;
  std::unique_ptr<WrittenPages> written_;
  bool can_shed_ = false;  // A private copy outlasts a hole in the file.
  std::optional<long> faults_when_listed_;
  long faults_when_saved_ = 0;
  enum class Sharing : uint8_t { none, until_unlocked, for_good } sharing_ = Sharing::none;
  void* childs_lock_ = nullptr;
  // With $larch_gtm_check_image, a plain copy.
  std::optional<std::vector<uint8_t>> expected_;
};

}  // namespace larch::gtm::rewind
