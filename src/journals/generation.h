#pragma once

#include "journals/records.h"
#include "net/descriptor.h"

// Reads the journals of a running GT.M or YottaDB site.
namespace larch::journals {

struct Header {
  Time created{};
  uint64_t first_number = 0;  // As Record::number.
  uint64_t end_number = 0;    // One past the last, once it is closed.
  uint64_t sure_bytes = 0;    // It has whole records at least this far.
  uint32_t salt = 0;
  bool is_open = false;
  bool is_retired = false;  // The site will never write to it again.
  std::string database;
  std::string previous;  // The path of the generation before, if any.
};

struct Recovered : std::runtime_error {
  using runtime_error::runtime_error;
};

// One journal file, which may still be growing. Its calls throw std::runtime_error, naming the file.
class Generation {
 public:
  explicit Generation(std::string path);

  const Header& header() const { return header_; }
  const std::string& path() const { return path_; }
  // The next update or commit, or none for now. A transaction that was under way then comes again.
  std::optional<Record> next();
  // Whether next() last gave none because the site has closed the file. It may yet open it again.
  bool has_ended() const { return has_ended_; }
  // Of one that has no more for now: whether its database has gone on without it, or is set to.
  bool is_left_behind() const;
  bool is_at(const std::string& path) const;
  [[noreturn]] void fail(std::string_view cause) const;

 private:
  std::string read_at(uint64_t offset, size_t bytes) const;
  void read_header();
  void refill();
  bool has_only_filler(uint64_t from, uint64_t to) const;
  std::string_view next_in_buffer();
  std::string_view next_in_file();
  std::string_view await_record();

  std::string path_;
  net::Descriptor file_;
  Header header_;
  uint64_t offset_;
  uint64_t checked_offset_ = offset_;  // The site may yet write over what lies between the two.
  uint64_t doubted_offset_ = 0;        // Where it last seemed to be damaged.
  uint64_t buffer_offset_ = offset_;
  std::string buffer_;
  bool is_in_transaction_ = false;
  bool has_ended_ = false;
};

}  // namespace larch::journals
