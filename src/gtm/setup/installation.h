#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "gtm/setup/settings.h"
#include "gtm/setup/shared_folder.h"

namespace larch::gtm {

// The folder of `mumps`, made absolute. An empty one means Debian's package. Throws std::runtime_error.
std::filesystem::path find_gtm(std::filesystem::path folder);

// An installed GT.M, whose tools it runs. Everything throws std::runtime_error.
class Installation {
 public:
  // The tools' input and output are kept in the workplace of `shared`.
  Installation(std::filesystem::path folder, const SharedFolder& shared);

  const std::filesystem::path& folder() const { return folder_; }
  const std::filesystem::path& workplace() const { return shared_.workplace(); }
  std::string build() const;  // Of its engine.
  // Where GT.M's own utility routines are.
  std::filesystem::path routines(bool utf8) const;

  // Runs a tool, in M mode unless that environment says otherwise. Returns whether it exited 0.
  bool succeeds(std::vector<std::string> command, Environment environment,
                const std::string& input = "") const;
  // A tool may exit 0 after failing, so this also expects `product` to exist.
  void run(const std::vector<std::string>& command, const Environment& environment, const std::string& input,
           const std::filesystem::path& product) const;

 private:
  std::filesystem::path folder_;
  std::filesystem::path home_;  // Of `mumps` itself. The folder `utf8` has only a link to it.
  const SharedFolder& shared_;
};

// With nothing but that environment. Returns whether it exited 0, and throws if it couldn't start.
bool run_program(std::vector<std::string> command, const Environment& environment,
                 const std::filesystem::path& folder, const std::filesystem::path& input,
                 const std::filesystem::path& log);

}  // namespace larch::gtm
