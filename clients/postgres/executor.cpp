#include "executor.h"

#include "planner.h"
#include "seeks.h"
#include "values.h"

namespace larch_fdw {
namespace {

// Makes a table's rows into tuples, with only the needed columns filled.
class Tuples {
 public:
  Tuples(Oid relation, std::optional<std::vector<size_t>> needed) : table_(relation) {
    for (size_t index = 0; index < table_.columns.size(); ++index) {
      const Column& column = table_.columns[index];
      if (needed ? !std::ranges::binary_search(*needed, index) : column.name.empty()) continue;
      needed_.push_back({index});
      if (!column.level) sources_.push_back(column.source);
    }
    std::ranges::sort(sources_);
    sources_.erase(std::unique(sources_.begin(), sources_.end()), sources_.end());
    for (Needed& each : needed_)
      each.source = std::ranges::lower_bound(sources_, table_.columns[each.column].source) - sources_.begin();
  }

  const Table& table() const { return table_; }
  const Traffic& traffic() const { return traffic_; }
  std::vector<Choice> every_row() const {
    std::vector<Choice> levels;
    for (const Level& level : table_.levels) levels.push_back(level.choice);
    return levels;
  }

  void begin(std::shared_ptr<Instants> instants, std::vector<Choice> levels) {
    rows_.reset();
    instants_ = std::move(instants);
    rows_.emplace(instants_->on(table_.server), table_.global, std::move(levels), sources_, traffic_);
  }
  bool next() { return rows_->next(); }

  // With `is_sample`, a value that doesn't fit is null.
  void fill(Datum* values, bool* are_null, bool is_sample) {
    std::fill_n(are_null, table_.columns.size(), true);
    for (const Needed& each : needed_) {
      Column& column = table_.columns[each.column];
      if (column.level) subscript_ = larch::subscript::decode(rows_->subscript(*column.level));
      const std::string_view bytes = column.level ? subscript_ : part_for(column, rows_->value(each.source));
      if (bytes.empty()) continue;
      const bool goes_on = (column.misfit_is_null || is_sample) && can_outlast_misfit(column);
      const std::optional<Datum> value = datum_from(column, bytes, goes_on);
      if (!value && !goes_on) throw_misfit(column, bytes);
      values[each.column] = value.value_or(0);
      are_null[each.column] = !value;
    }
  }

 private:
  struct Needed {
    size_t column = 0;
    size_t source = 0;
  };

  // The value is left out, since errors go to logs.
  [[noreturn]] void throw_misfit(const Column& column, std::string_view bytes) const {
    std::string node;
    larch::append_reference(rows_->key().bytes + column.source.below, node, larch::Dialect::utf8_listing);
    const std::string part = column.level       ? fmt::format("subscript {} of ", *column.level + 1)
                             : column.piece > 0 ? fmt::format("piece {} of ", column.piece)
                                                : "";
    const bool is_text = column.format != Format::plain || text_from(bytes, column.encoding);
    const std::string type = postgres([&] { return format_type_with_typemod(column.type, column.modifier); });
    const std::string wanted =
        is_text ? "a valid " + type : fmt::format("valid {} text", pg_encoding_to_char(column.encoding));
    throw Failure{
        is_text ? ERRCODE_INVALID_TEXT_REPRESENTATION : ERRCODE_CHARACTER_NOT_IN_REPERTOIRE,
        fmt::format(R"({}{} is not {}, for column "{}" of "{}")", part, node, wanted, column.name,
                    table_.name),
        column.misfit_is_null
            ? "For such a type, misfit 'null' needs max_parallel_workers_per_gather = 0."
            : fmt::format("Mend the data, or give the column, table or server the option {}misfit 'null'.",
                          is_text ? "" : "encoding, such as 'LATIN1', or ")};
  }

  Table table_;
  std::vector<Needed> needed_;
  std::vector<Source> sources_;
  Traffic traffic_;
  std::shared_ptr<Instants> instants_;
  std::optional<Rows> rows_;
  std::string subscript_;
};

List* plan_part(const ForeignScanState* node, PlanPart part) {
  return static_cast<List*>(list_nth(castNode(ForeignScan, node->ss.ps.plan)->fdw_private, part));
}

class Scan {
 public:
  explicit Scan(ForeignScanState* node)
      : node_(node),
        instants_(Instants::of(node->ss.ps.state->es_snapshot)),
        tuples_(RelationGetRelid(node->ss.ss_currentRelation), needed_by(node)),
        values_(postgres([&] {
          return ExecInitExprList(castNode(ForeignScan, node->ss.ps.plan)->fdw_exprs, &node->ss.ps);
        })) {}

  static Scan& of(const ForeignScanState* node) { return *static_cast<Scan*>(node->fdw_state); }
  const Tuples& tuples() const { return tuples_; }
  void restart() { has_begun_ = false; }

  TupleTableSlot* next() {
    TupleTableSlot* slot = node_->ss.ss_ScanTupleSlot;
    postgres([&] { ExecClearTuple(slot); });
    if (!has_begun_) tuples_.begin(instants_, sought());
    has_begun_ = true;
    if (!tuples_.next()) return slot;
    tuples_.fill(slot->tts_values, slot->tts_isnull, /*is_sample=*/false);
    return ExecStoreVirtualTuple(slot);
  }

 private:
  static std::vector<size_t> needed_by(const ForeignScanState* node) {
    List* list = plan_part(node, needed_columns);
    std::vector<size_t> needed(list_length(list));
    for (int index = 0; index < list_length(list); ++index) needed[index] = list_nth_int(list, index);
    return needed;
  }

  std::vector<Choice> sought() {
    std::vector<Choice> levels = tuples_.every_row();
    for (int index = 0; index < list_length(values_); ++index) {
      ExprState* expression = list_nth_node(ExprState, values_, index);
      bool is_null = false;
      const Datum value =
          postgres([&] { return ExecEvalExpr(expression, node_->ss.ps.ps_ExprContext, &is_null); });
      const Oid type = postgres([&] { return exprType(reinterpret_cast<Node*>(expression->expr)); });
      const int level = list_nth_int(plan_part(node_, seek_levels), index);
      const auto relates = static_cast<Relates>(list_nth_int(plan_part(node_, seek_relations), index));
      const Column& column = tuples_.table().columns.at(tuples_.table().levels.at(level).column.value());
      levels[level] = common_to(levels[level], is_null ? Choice() : choice_for(column, relates, type, value));
    }
    return levels;
  }

  ForeignScanState* const node_;
  const std::shared_ptr<Instants> instants_;
  Tuples tuples_;
  List* const values_;
  bool has_begun_ = false;
};

void explain(ForeignScanState* node, ExplainState* output) {
  const Tuples& tuples = Scan::of(node).tuples();
  const Table& table = tuples.table();
  ExplainPropertyText("Global", table.reference.c_str(), output);
  List* names = NIL;
  for (int level = 0; level < std::ssize(table.levels); ++level) {
    if (list_member_int(plan_part(node, seek_levels), level))
      names = lappend(names, pstrdup(table.columns[*table.levels[level].column].name.c_str()));
  }
  if (names != NIL) ExplainPropertyList("Seeks", names, output);
  if (!output->analyze) return;
  ExplainPropertyInteger("Requests", nullptr, tuples.traffic().requests, output);
  ExplainPropertyInteger("Nodes Passed", nullptr, tuples.traffic().nodes, output);
}

int sample(Relation relation, int /*log_level*/, HeapTuple* kept, int room, double* rows, double* dead_rows) {
  TupleDesc attributes = RelationGetDescr(relation);
  auto* values = static_cast<Datum*>(palloc(attributes->natts * sizeof(Datum)));
  auto* are_null = static_cast<bool*>(palloc(attributes->natts * sizeof(bool)));
  MemoryContext lasting = CurrentMemoryContext;
  MemoryContext of_row = AllocSetContextCreate(lasting, "larch_fdw row", ALLOCSET_DEFAULT_SIZES);
  Tuples* tuples = entry([&] { return make_in_context<Tuples>(RelationGetRelid(relation), std::nullopt); });
  entry([&] { tuples->begin(Instants::of(GetActiveSnapshot()), tuples->every_row()); });
  const auto most = static_cast<uint64>(room);
  uint64 seen = 0;
  for (; entry([&] { return tuples->next(); }); ++seen) {
    const uint64 place = seen < most ? seen : pg_prng_uint64_range(&pg_global_prng_state, 0, seen);
    if (place >= most) continue;
    MemoryContextSwitchTo(of_row);
    entry([&] { tuples->fill(values, are_null, /*is_sample=*/true); });
    MemoryContextSwitchTo(lasting);
    if (seen >= most) heap_freetuple(kept[place]);
    kept[place] = heap_form_tuple(attributes, values, are_null);
    MemoryContextReset(of_row);
  }
  *rows = static_cast<double>(seen);
  *dead_rows = 0;
  return static_cast<int>(std::min(seen, most));
}

}  // namespace

void add_scanning(FdwRoutine& routine) {
  routine.BeginForeignScan = [](ForeignScanState* node, int /*flags*/) {
    node->fdw_state = entry([&] { return make_in_context<Scan>(node); });
  };
  routine.IterateForeignScan = [](ForeignScanState* node) {
    return entry([&] { return Scan::of(node).next(); });
  };
  routine.ReScanForeignScan = [](ForeignScanState* node) { Scan::of(node).restart(); };
  routine.EndForeignScan = [](ForeignScanState* /*node*/) {};
  routine.ExplainForeignScan = explain;
  routine.AnalyzeForeignTable = [](Relation /*relation*/, AcquireSampleRowsFunc* sampler,
                                   BlockNumber* pages) {
    *sampler = sample;
    *pages = 1;  // So the planner can tell that it has been analysed.
    return true;
  };
}

}  // namespace larch_fdw
