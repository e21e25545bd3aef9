#pragma once

#include "storage/data_folder.h"

// A list of lost writes is true of the epoch for which it was made. A rival promotion may overtake that
// epoch, and keep more. Each server corrects its lists once it has applied the epoch that won.
namespace larch::recovery {

inline constexpr std::string_view kMayHaveSurvived =
    "; Some may have survived, so look before you enter them again.";

// A list's second line. Epochs are named by their terms.
struct ListBasis {
  consensus::EntryId last;  // The server's deposits come after it.
  Term own_epoch;
  Term next_epoch;

  std::string to_line() const;
};

std::string last_line_of_list(uint64_t writes, uint64_t actions, bool has_gap);

// Without what that history has kept. Empty if it has kept everything.
std::string corrected(const std::string& list, const consensus::Epochs& epochs);
// A failure is logged, and the next start tries again.
void correct_lists(storage::DataFolder& folder, const consensus::Epochs& epochs);

}  // namespace larch::recovery
