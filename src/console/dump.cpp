#include "console/dump.h"

#include <algorithm>

#include "console/submit.h"
#include "extract/parser.h"

namespace larch::console {
namespace {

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

uint64_t dump(Session& session, std::vector<Key> roots, Dialect dialect, std::ostream& out,
              const OnProgress& on_progress) {
  roots = outermost(std::move(roots));
  const Result opened = or_throw(session.execute(OpenView{}));
  const ViewId view{opened.number};
  // The count must come first, since `mupip load` takes no trailer and a pipe can't be rewound.
  uint64_t total = 0;
  for_each_page(session, view, roots, /*values=*/false, [&](const Result& page) {
    for ([[maybe_unused]] const NodeView& node : page.nodes) ++total;
  });
  extract::write(out, extract::zwr_header(dialect, total, opened.value.value_or("")));
  uint64_t nodes = 0;
  std::string text;
  for_each_page(session, view, roots, /*values=*/true, [&](const Result& page) {
    text.clear();
    for (const NodeView& node : page.nodes) {
      extract::append_zwr_line(node, text, dialect);
      ++nodes;
    }
    extract::write(out, text);
    on_progress(nodes);
  });
  session.execute(CloseView{view});  // The extract is whole even if this fails.
  return nodes;
}

}  // namespace larch::console
