#include "server/reads/pursuit.h"

#include <absl/container/btree_map.h>

#include <algorithm>

#include "base/planted.h"
#include "fill/packing.h"
#include "fill/pointers.h"
#include "server/reads/read_job.h"
#include "server/rights/reading.h"

namespace larch::server {
namespace {

constexpr size_t kMostLeads = 4 * fill::kMaxRecords;  // Many name the same record.

bool is_record(const Key& key) try {
  check(Read{Get{key}});
  return key.depth() > 0;
} catch (const Error&) {
  return false;
}

std::optional<fill::Pursuit> pursuit_in(const wire::FillRequest& request) try {
  auto pursuit = codec::decode<fill::Pursuit>(request.pursuit);
  const auto is_sound = [](const fill::Rule& rule) {
    return rule.parts.size() <= kMaxSubscripts + 1 && rule.file.bytes.size() <= kMaxKeyBytes;
  };
  if (pursuit.rules.size() > fill::kMaxRules || pursuit.leads.size() > kMostLeads ||
      !std::ranges::all_of(pursuit.rules, is_sound)) {
    return std::nullopt;
  }
  return pursuit;
} catch (const codec::Malformed&) {
  return std::nullopt;
}

class Pursuer {
 public:
  Pursuer(Reader& tree, fill::Pursuit&& pursuit, std::vector<fill::Stop>&& stops)
      : tree_(tree),
        pursuit_(std::move(pursuit)),
        budget_(std::min<size_t>(pursuit_.budget, kMaxFillBytes)),
        findings_{.stops = std::move(stops)} {}

  void start_at(const Key& root, const Nodes& nodes) {
    follow(root, nodes, {.source = fill::Origin::kRoot, .step = pursuit_.step});
  }

  void run(const RightsPtr& rights, wire::Fill& fill) {
    std::vector<Key> records;
    const size_t most = std::min<size_t>(pursuit_.most_records, fill::kMaxRecords);
    for (size_t next = 0; next < pursuit_.leads.size() && records.size() < most && budget_ > 0; ++next) {
      fill::Lead lead = std::move(pursuit_.leads[next]);
      if (!is_record(lead.record)) continue;
      Span span = Span::subtree(lead.record);
      if (span.overlaps(fill.span) || overlaps_found(span)) continue;
      if (!is_readable(rights, span) && !planted(Bug::pursue_past_rights)) continue;
      fill::Findings::Record found{lead.origin};
      std::optional<Nodes> nodes = read(std::move(span), found);
      if (!nodes) continue;
      const auto source = static_cast<uint32_t>(fill::Origin::kFirstFound + records.size());
      follow(lead.record, *nodes, {.source = source, .step = lead.origin.step});
      found_.emplace(lead.record.bytes, *std::move(nodes));
      findings_.records.push_back(std::move(found));
      records.push_back(std::move(lead.record));
    }
    if (records.empty() && !findings_.is_cut && findings_.stops.empty()) return;
    Nodes all;
    for (const auto& [record, nodes] : found_) all.packed += nodes.packed;
    findings_.packed = fill::pack(all);
    fill.findings = codec::encode(findings_);
    fill.records = std::move(records);
  }

 private:
  bool overlaps_found(const Span& span) const {
    const auto after = found_.lower_bound(span.begin);
    return (after != found_.end() && span.contains(after->first)) ||
           (after != found_.begin() && span.begin.starts_with(std::prev(after)->first));
  }

  // One that is too large halves the budget, so that at most twice that is ever read.
  std::optional<Nodes> read(Span span, fill::Findings::Record& record) {
    Nodes nodes;
    const std::string begin = span.begin;
    const std::unique_ptr<Cursor> cursor = tree_.cursor(std::move(span));
    for (bool found = cursor->seek(begin); found; found = cursor->next()) {
      if (record.origin.head_bytes != 0 && nodes.packed.size() >= record.origin.head_bytes) {
        record.end = cursor->key();
        break;
      }
      if (nodes.packed.size() + cursor->key().size() + cursor->value().size() > budget_) {
        budget_ /= 2;
        findings_.is_cut = true;
        return std::nullopt;
      }
      nodes.add({cursor->key(), true, cursor->value()});
    }
    budget_ -= std::min(budget_, nodes.packed.size());
    return nodes;
  }

  void follow(const Key& record, const Nodes& nodes, fill::Origin origin) {
    if (pursuit_.rules.empty()) return;
    starts_.clear();
    for (codec::Decoder rest(nodes.packed); !rest.done(); rest.next<NodeView>())
      starts_.push_back(static_cast<uint32_t>(nodes.packed.size() - rest.rest().size()));
    for (const fill::Rule& rule : pursuit_.rules) {
      if (pursuit_.leads.size() == kMostLeads) return;
      rule.follow(record, {nodes.packed, starts_}, [&](Key&& named, uint32_t rank) {
        origin.rule = rule.id;
        origin.rank = rank;
        origin.head_bytes = rule.head_bytes;
        if (pursuit_.leads.size() < kMostLeads) pursuit_.leads.push_back({std::move(named), origin});
      });
    }
  }

  Reader& tree_;
  fill::Pursuit pursuit_;
  size_t budget_;
  absl::btree_map<std::string, Nodes> found_;
  fill::Findings findings_;
  std::vector<uint32_t> starts_;
};

}  // namespace

void pursue(Reader& tree, const RightsPtr& rights, const wire::FillRequest& request, const Nodes& nodes,
            const Key& landing, Itineraries* itineraries, wire::Fill& fill) {
  std::optional<fill::Pursuit> pursuit = pursuit_in(request);
  if (!pursuit) return;
  Key root{std::string(ancestor_of(landing.bytes, size_t{request.file_depth} + 1))};
  if (root.empty()) root = pursuit->root;
  std::vector<fill::Stop> stops;
  if (itineraries != nullptr) {
    if (pursuit->itinerary) itineraries->add(*std::exchange(pursuit->itinerary, {}));
    if (!pursuit->root.empty()) stops = itineraries->after(pursuit->root, rights);
  }
  Pursuer pursuer(tree, *std::move(pursuit), std::move(stops));
  if (is_record(root)) pursuer.start_at(root, nodes);
  pursuer.run(rights, fill);
}

}  // namespace larch::server
