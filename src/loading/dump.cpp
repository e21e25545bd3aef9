#include "loading/dump.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <iostream>

#include "base/check.h"
#include "client/submit.h"
#include "extract/parser.h"

namespace larch::loading {
namespace {

// What a file's header counts until the end, so that `larch load` refuses one that was never finished.
constexpr uint64_t kTooManyNodes = 99'999'999'999'999;

void for_each_page(Session& session, ViewId view, const std::vector<Key>& roots, bool values,
                   const std::function<void(const Result&)>& visit) {
  Instant renewed = BootClock::now();
  for (const Key& root : roots) {
    const auto fetch = [&](Key after) {
      return submit(session,
                    Read(Page{.root = root, .after = std::move(after), .values = values, .view = view}));
    };
    for (auto pending = fetch({}); pending.valid();) {
      const Result page = or_throw(pending.get());
      if (const Instant now = BootClock::now(); now - renewed >= RenewView::kEvery) {
        renewed = now;
        session.execute(RenewView{view});  // If one fails, the next will do.
      }
      if (page.flag) pending = fetch(page.key);
      visit(page);
    }
  }
}

uint64_t count_nodes(Session& session, ViewId view, const std::vector<Key>& roots) {
  uint64_t nodes = 0;
  for_each_page(session, view, roots, /*values=*/false, [&](const Result& page) {
    for ([[maybe_unused]] const NodeView& node : page.nodes) ++nodes;
  });
  return nodes;
}

// Where standard output stands, if what goes there can be written over later.
std::optional<off_t> place_in_file() {
  struct stat file {};
  if (fstat(STDOUT_FILENO, &file) != 0 || !S_ISREG(file.st_mode)) return std::nullopt;
  if ((fcntl(STDOUT_FILENO, F_GETFL) & O_APPEND) != 0) return std::nullopt;
  const off_t place = lseek(STDOUT_FILENO, 0, SEEK_CUR);
  return place < 0 ? std::nullopt : std::optional(place);
}

void write_over(off_t place, std::string_view header) {
  if (pwrite(STDOUT_FILENO, header.data(), header.size(), place) != std::ssize(header)) {
    throw std::system_error(errno, std::generic_category(),
                            "can't write over the extract's header, so send it through a pipe");
  }
}

// The blanks follow the date, which no two extracts share anyway. MUPIP looks at the end of each line.
std::string widened(std::string header, size_t size) {
  LARCH_CHECK(header.size() <= size);
  header.insert(header.rfind(' '), size - header.size(), ' ');
  return header;
}

}  // namespace

std::vector<Key> outermost(std::vector<Key> roots) {
  if (roots.empty()) return {Key()};
  std::sort(roots.begin(), roots.end());
  std::vector<Key> kept;
  for (Key& root : roots) {
    check_node(root.bytes);
    if (kept.empty() || !kept.back().contains(root)) kept.push_back(std::move(root));
  }
  return kept;
}

uint64_t dump(Session& session, std::vector<Key> roots, Dialect dialect, const OnProgress& on_progress) {
  roots = outermost(std::move(roots));
  const Result opened = or_throw(session.execute(OpenView{}));
  const ViewId view{opened.number};
  // The count must come first, since `mupip load` takes no trailer and a pipe can't be rewound.
  const std::optional<off_t> place = place_in_file();
  const std::string position = opened.value.value_or("");
  const std::string header =
      extract::zwr_header(dialect, place ? kTooManyNodes : count_nodes(session, view, roots), position);
  extract::write(std::cout, header);
  if (place) write_over(*place, header);  // If the file system can only append, that shows now.
  uint64_t nodes = 0;
  std::string text;
  for_each_page(session, view, roots, /*values=*/true, [&](const Result& page) {
    text.clear();
    for (const NodeView& node : page.nodes) {
      extract::append_zwr_line(node, text, dialect);
      ++nodes;
    }
    extract::write(std::cout, text);
    on_progress(nodes);
  });
  if (place) write_over(*place, widened(extract::zwr_header(dialect, nodes, position), header.size()));
  session.execute(CloseView{view});  // The extract is whole even if this fails.
  return nodes;
}

}  // namespace larch::loading
