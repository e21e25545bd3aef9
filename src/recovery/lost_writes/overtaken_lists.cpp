#include "recovery/lost_writes/overtaken_lists.h"

#include <fmt/core.h>

#include <fstream>
#include <sstream>

#include "base/file.h"
#include "base/log.h"
#include "base/planted.h"

namespace larch::recovery {
namespace {

using consensus::Epoch;
using consensus::Epochs;

// None unless the list's epoch was overtaken. Those of earlier releases don't say.
std::optional<ListBasis> overtaken_basis_of(std::istream& list, const Epochs& epochs) {
  std::string line;
  std::getline(std::getline(list, line), line);
  ListBasis basis;
  // NOLINTNEXTLINE(cert-err34-c): the line is our own.
  if (std::sscanf(line.c_str(),
                  "; It had reached entry %lu of term %lu, in an epoch of term %lu. The next had %lu.",
                  &basis.last.index.value, &basis.last.term.value, &basis.own_epoch.value,
                  &basis.next_epoch.value) != 4)
    return std::nullopt;
  const bool is_forgotten = epochs.all.size() == Epochs::kMost && basis.next_epoch < epochs.all.front().term;
  if (is_forgotten || epochs.current().term <= basis.next_epoch ||
      std::ranges::count(epochs.all, basis.next_epoch, &Epoch::term) > 0 || planted(Bug::keep_overtaken_list))
    return std::nullopt;
  return basis;
}

// All zero if the server's own epoch was overtaken too.
Epoch epoch_after(Term own, const Epochs& epochs) {
  Term before;
  for (const Epoch& epoch : epochs.all) {
    if (std::exchange(before, epoch.term) == own && (own || epoch.number == 1)) return epoch;
  }
  return {};
}

// The last of the list's entries that the winner has. The leader of a later term had all that was
// acknowledged.
Index kept_by(const Epoch& winner, consensus::EntryId last) {
  if (last.term < winner.follows_term || winner.lost_nothing.value) return last.index + 1;
  return std::min(last.index, last.term == winner.follows_term ? winner.follows : winner.committed);
}

}  // namespace

std::string ListBasis::to_line() const {
  return fmt::format("; It had reached entry {} of term {}, in an epoch of term {}. The next had {}.",
                     last.index.value, last.term.value, own_epoch.value, next_epoch.value);
}

std::string corrected(const std::string& list, const Epochs& epochs) {
  std::istringstream lines(list);
  std::optional<ListBasis> basis = overtaken_basis_of(lines, epochs);
  if (!basis) return list;
  // With a gap, the deposits can't be told from the entries.
  const bool has_gap = list.ends_with("INCOMPLETE\n");
  const Epoch winner = has_gap ? Epoch{} : epoch_after(basis->own_epoch, epochs);
  const Index kept = kept_by(winner, basis->last);
  basis->next_epoch = winner.term ? winner.term : epochs.current().term;
  std::string text = fmt::format("{}\n{}\n", list.substr(0, list.find('\n')), basis->to_line());
  if (!winner.begins_at_commit() || kept != winner.follows) text += fmt::format("{}\n", kMayHaveSurvived);

  uint64_t writes = 0;
  uint64_t actions = 0;
  bool is_lost = true;
  for (std::string line; std::getline(lines, line) && lines.peek() != EOF;) {
    const size_t entry = line.find(" entry ");
    if (line.starts_with("; An operator") || line.starts_with("; This server")) {
      is_lost = kept < basis->last.index;
      actions += is_lost && line.starts_with("; An") ? 1 : 0;
    } else if (line.starts_with("; ") && std::isdigit(line[2]) != 0 && entry != std::string::npos) {
      is_lost = std::stoull(line.substr(line.find_first_of("0123456789", entry))) > kept.value;
    } else if (line.starts_with("; UNCONFIRMED")) {
      is_lost = true;
    }
    if (!is_lost || line == kMayHaveSurvived) continue;
    writes += line.empty() || line.starts_with(';') ? 0 : 1;
    if (!line.empty() || !text.ends_with("\n\n")) text += line + '\n';
  }
  if (writes + actions == 0 && !has_gap) return "";
  return text + last_line_of_list(writes, actions, has_gap) + '\n';
}

std::string last_line_of_list(uint64_t writes, uint64_t actions, bool has_gap) {
  return fmt::format("; {} lost writes{}{}", writes,
                     actions > 0 ? fmt::format(", and {} operators' actions", actions) : "",
                     has_gap ? ", but the list is INCOMPLETE" : "");
}

void correct_lists(storage::DataFolder& folder, const Epochs& epochs) {
  for (const storage::Path& path : folder.lost_writes_files()) {
    std::ifstream file(path);
    if (path.extension() != ".txt" || !overtaken_basis_of(file, epochs)) continue;
    try {
      const std::string left = corrected(read_file(path), epochs);
      left.empty() ? void(remove(path)) : replace_file(path, left, status(path).permissions());
      log::warning("another epoch has kept {} of the writes in {}", left.empty() ? "all" : "some",
                   path.string());
    } catch (const std::exception& error) {
      log::warning("{} may list writes that another epoch has kept: {}", path.string(), error.what());
    }
  }
}

}  // namespace larch::recovery
