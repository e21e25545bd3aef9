#pragma once

#include <CLI/CLI.hpp>
#include <filesystem>
#include <memory>
#include <stdexcept>
#include <string>

#include "cli/instead_of.h"
#include "config/config.h"

namespace larch::cli {

// How an operator's command finds its cluster.
class ClusterOptions {
 public:
  static std::shared_ptr<ClusterOptions> add_to(CLI::App& command) {
    auto options = std::make_shared<ClusterOptions>();
    CLI::Option* file = command.add_option("--config", options->file_, "The cluster's configuration file")
                            ->type_name("FILE")
                            ->envname("LARCH_CONFIG")
                            ->capture_default_str();
    CLI::Option* dir = command
                           .add_option("--dir", options->dir_,
                                       "The folder of a cluster from `larch up`, in place of --config")
                           ->type_name("DIR");
    use_instead_of(dir, file);
    return options;
  }

  config::Config load() const {
    if (!dir_.empty()) return config::load(dir_ + "/larch.toml");
    if (std::error_code error; !std::filesystem::exists(file_, error) && !error) {
      throw std::runtime_error("can't read " + file_ +
                               ": No such file or directory. Name the cluster's file with --config or "
                               "LARCH_CONFIG, or give --dir for a cluster from `larch up`");
    }
    return config::load(file_);
  }

 private:
  std::string file_ = config::kDefaultFile;
  std::string dir_;
};

}  // namespace larch::cli
