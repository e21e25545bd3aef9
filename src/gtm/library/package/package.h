#pragma once

#include <map>
#include <variant>

#include "gtm/library/process.h"
#include "tree/zwr.h"

namespace larch::gtm {

// What M lacks, on the process's session. References are as $NAME writes them. A call that fails throws
// Error.
class Package {
 public:
  struct Found {
    std::string reference;  // Empty at the end.
    std::string value;
  };

  explicit Package(Process& process);

  // The globals of the next call that the program's global directory doesn't send to Larch.
  void set_elsewhere(std::vector<std::string> globals) { elsewhere_ = std::move(globals); }

  Key node(std::string_view reference) const { return parse(reference, &Scanner::reference); }

  void begin();
  void add_step(const std::function<void(Atomic&)>& add);  // If that throws, so will the commit.
  bool commit();                                           // False if a condition failed.
  std::string_view sum(long position) const;               // Of the last group's increments, from 1.

  void merge(std::string_view destination, std::string_view source);
  bool share(std::string_view name, Instant deadline);
  void unshare(std::string_view name);

  long open_walk(std::string_view root);
  // A restart can't take a walk back, so one that has moved since the TSTART fails.
  void on_transaction(bool is_restart);
  const Found& next(long walk);  // It lasts until the next call. A walk closes at its end, or if it fails.
  void close_walk(long walk) { walks_.erase(walk); }

 private:
  struct OpenWalk {
    Walk walk;
    Result page{.flag = true};
    Nodes::Iterator place{{}};
    bool has_moved_in_transaction = false;
    bool has_lost_place = false;
  };

  Key parse(std::string_view text, Key (Scanner::*part)()) const;
  void check_outside_transaction() const;
  bool advance(long walk, OpenWalk& open);

  Process& process_;
  const Dialect dialect_;
  std::vector<std::string> elsewhere_;
  std::variant<Error, Atomic> group_;
  std::vector<std::string> sums_;
  std::map<long, OpenWalk> walks_;
  long last_walk_ = 0;
  Found found_;
};

}  // namespace larch::gtm
