#pragma once

#include <atomic>
#include <filesystem>
#include <memory>

#include "base/threads/mutex.h"
#include "net/descriptor.h"
#include "usage/visit.h"

// A *will* is a file beside the agent's socket, which says what the cluster must be told if its process ends
// first. The process keeps it locked, and deletes it once it is needless. The agent, or its next start,
// carries out any that it finds unlocked. docs/internals/access.md has the layout.
namespace larch::usage {

std::filesystem::path folder_of_wills(const std::filesystem::path& socket);

struct Clause {
  static constexpr size_t kMostBytes = 16 << 10;

  std::chrono::microseconds written{};  // By the machine's time of day.
  Visit noted;                          // A part of a visit. The first has the owner.
  wire::Credentials silent;             // Instead, a session whose process it is that has gone.
  LARCH_OPEN_FIELDS(written, noted, silent)
};

// Any thread may use one. If it can't be written, it warns once, and the program goes on.
class Will {
 public:
  explicit Will(const std::filesystem::path& folder);
  ~Will();
  Will(const Will&) = delete;
  Will& operator=(const Will&) = delete;

  // One reason to keep it. It is left for the agent unless every share was settled.
  class Share {
   public:
    Share() = default;
    explicit Share(std::shared_ptr<Will> will) : will_(std::move(will)) {}
    Share(Share&&) = default;
    Share& operator=(Share&& other) noexcept {
      will_.swap(other.will_);
      return *this;
    }
    ~Share() {
      if (will_) will_->is_left_ = true;
    }

    void add(Clause clause) const;
    void settle() { will_.reset(); }

   private:
    std::shared_ptr<Will> will_;
  };

 private:
  const std::filesystem::path path_;
  net::Descriptor file_;
  std::atomic<bool> is_left_ = false;
};

// Those of one client. Any thread may use it.
class Wills {
 public:
  void use_agent(const std::filesystem::path& socket);
  Will::Share make();
  // In the one for the notes of about this second.
  Will::Share join();
  void on_tick();

 private:
  Mutex mutex_;
  std::filesystem::path folder_ ABSL_GUARDED_BY(mutex_);
  std::vector<std::weak_ptr<Will>> joined_ ABSL_GUARDED_BY(mutex_);
  bool wants_another_ ABSL_GUARDED_BY(mutex_) = false;
};

// Those that are whole, up to any damage.
std::vector<Clause> clauses_in(std::string_view file);

}  // namespace larch::usage
