#pragma once

#include <filesystem>
#include <string>
#include <string_view>
#include <vector>

// One question that is Larch's own, and not GNP's. With its answer, a process that knows only the port runs
// the library, and sends the port nothing more.
namespace larch::gnp {

struct Directions {
  std::filesystem::path socket;        // The agent's, from the root.
  std::vector<std::string> databases;  // The tree's names, beside the default.
};

// Without its length. No message of GNP starts with that byte.
inline constexpr std::string_view kWhereIsTheAgent = "\x7fLarch";

std::string directions_question();  // These two return a whole frame.
std::string directions_reply(const Directions& directions);
Directions parse_directions(std::string_view frame);  // Throws std::runtime_error.

}  // namespace larch::gnp
