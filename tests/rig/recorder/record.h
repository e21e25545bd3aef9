#pragma once

#include <cstdint>
#include <fstream>
#include <mutex>
#include <string>

namespace rig {

// The file that one recorder writes. Any thread may add a line.
class Record {
 public:
  Record(const std::string& path, const std::string& agents);

  // Microseconds of Unix time, which after the start follow the boot clock and so never jump.
  int64_t now() const;
  void add(int64_t time, int session, const std::string& event);
  void add(int session, const std::string& event) { add(now(), session, event); }
  // What is flushed outlasts this process.
  void flush();

 private:
  const int64_t boot_time_;
  std::mutex mutex_;
  std::ofstream file_;
};

}  // namespace rig
