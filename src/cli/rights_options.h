#pragma once

#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <optional>
#include <string>
#include <vector>

#include "rights/rights.h"
#include "tree/zwr.h"

namespace larch::cli {

// The options by which `larch init` and `larch rights` name a certificate's rights.
class RightsOptions {
 public:
  void add_to(CLI::App& command) {
    const std::vector<std::vector<CLI::Option*>> kinds = {
        {command.add_flag("--read-only", read_only_, "An agent may read everything, and change nothing")},
        {command.add_option("--read", read_, "An agent may read this subtree, or `all`; may be repeated"),
         command.add_option("--write", write_, "An agent may read, write and lock this subtree; likewise")},
        {command.add_flag("--watch", watch_, "An operator may only watch, and sees no data")},
        {command.add_flag("--backup", backup_, "An operator may watch, and make backups")},
        {command.add_flag("--everything", everything_, "No limit")}};
    for (CLI::Option* subtrees : kinds[1]) subtrees->type_name("REF")->allow_extra_args(false);
    for (auto kind = kinds.begin(); kind != kinds.end(); ++kind) {
      for (auto earlier = kinds.begin(); earlier != kind; ++earlier) {
        for (CLI::Option* option : *kind) {
          for (CLI::Option* other : *earlier) option->excludes(other);
        }
      }
    }
  }

  // None if no option was given. Throws Error.
  std::optional<std::string> text() const {
    if (everything_) return "";
    if (read_only_) return "read all";
    if (watch_ || backup_) return watch_ ? "watch" : "backup";
    std::vector<std::string> clauses;
    if (!read_.empty()) clauses.push_back("read " + list_of(read_));
    if (!write_.empty()) clauses.push_back("write " + list_of(write_));
    if (clauses.empty()) return std::nullopt;
    return Rights::parse(fmt::to_string(fmt::join(clauses, "; ")))->text();
  }

  static std::string list_of(std::vector<std::string> references) {
    for (std::string& each : references) each = format_reference(parse_lock_name(each));
    return fmt::to_string(fmt::join(references, ","));
  }

 private:
  bool read_only_ = false;
  bool watch_ = false;
  bool backup_ = false;
  bool everything_ = false;
  std::vector<std::string> read_;
  std::vector<std::string> write_;
};

}  // namespace larch::cli
