// Offers the planner a scan, and one for each way to seek by a join. Nothing here has a destructor, so it
// calls PostgreSQL unguarded.
#include "planner.h"

#include "seeks.h"

namespace larch_fdw {
namespace {

// In the planner's units, where handling a row is 0.01. A trip between machines takes as long as 1,000 rows.
constexpr Cost kTripCost = 20;
constexpr Cost kRowCost = 0.01;
// Until ANALYZE says otherwise. Too many is the safer guess, since it leads to seeks.
constexpr double kRowsOfUnknownTable = 1e6;

const Table& table_of(const RelOptInfo* relation) { return *static_cast<Table*>(relation->fdw_private); }

std::optional<Seek> seek_in(PlannerInfo* root, const RelOptInfo* relation, const RestrictInfo* condition) {
  if (condition->pseudoconstant) return {};
  return seek_for(root, table_of(relation), relation->relid, condition->clause);
}

// With no statistics the planner takes any column to have 200 values, and any range to be a 200th, and so
// never seeks for long. It is nearer the truth that the first subscript numbers the records.
const Column* record_number(const RelOptInfo* relation) {
  if (relation->pages > 0) return nullptr;
  const Table& table = table_of(relation);
  const auto first =
      std::ranges::find_if(table.levels, [](const Level& level) { return level.column.has_value(); });
  return first == table.levels.end() ? nullptr : &table.columns[*first->column];
}

double records_in_range(PlannerInfo* root, const RelOptInfo* relation) {
  const Column* column = record_number(relation);
  double lowest =
      column != nullptr && column->above ? std::strtod(column->above->c_str(), nullptr) : -HUGE_VAL;
  double highest = HUGE_VAL;
  for (int index = 0; index < list_length(relation->baserestrictinfo); ++index) {
    const auto seek = seek_in(root, relation, list_nth_node(RestrictInfo, relation->baserestrictinfo, index));
    if (!seek || column == nullptr || seek->level != column->level || !column->is_exact_number()) continue;
    if (seek->relates > Relates::greater || !IsA(seek->value, Const)) continue;
    const Const* bound = castNode(Const, seek->value);
    if (bound->constisnull) continue;
    const double value = std::strtod(number_text(bound->consttype, bound->constvalue), nullptr);
    if (seek->relates >= Relates::equal) lowest = std::max(lowest, value);
    if (seek->relates <= Relates::equal) highest = std::min(highest, value);
  }
  return highest - lowest + 1;
}

void estimate_size(PlannerInfo* root, RelOptInfo* relation, Oid id) {
  relation->fdw_private = entry([&] { return make_in_context<Table>(id); });
  if (relation->tuples < 0) relation->tuples = table_of(relation).rows.value_or(kRowsOfUnknownTable);
  set_baserel_size_estimates(root, relation);
  relation->rows = clamp_row_est(std::min(relation->rows, records_in_range(root, relation)));
}

get_relation_stats_hook_type earlier_statistics = nullptr;

bool estimate_column(PlannerInfo* root, RangeTblEntry* entry, AttrNumber number, VariableStatData* data) {
  const RelOptInfo* relation = data->rel;
  if (relation != nullptr && relation->fdwroutine != nullptr && relation->fdw_private != nullptr &&
      relation->fdwroutine->GetForeignRelSize == estimate_size &&
      root->simple_rte_array[relation->relid] == entry && number > 0 &&
      record_number(relation) == &table_of(relation).columns[number - 1]) {
    data->isunique = true;
  }
  return earlier_statistics != nullptr && earlier_statistics(root, entry, number, data);
}

List* order_of(PlannerInfo* root, RelOptInfo* relation) {
  const Table& table = table_of(relation);
  List* keys = NIL;
  for (const Level& level : table.levels) {
    if (!level.column) continue;
    const Column& column = table.columns[*level.column];
    if (!keeps_order(column)) break;
    Var* var = makeVar(static_cast<int>(relation->relid), static_cast<AttrNumber>(*level.column + 1),
                       column.type, -1, InvalidOid, 0);
    List* key = build_expression_pathkey(root, reinterpret_cast<Expr*>(var), nullptr,
                                         lookup_type_cache(column.type, TYPECACHE_LT_OPR)->lt_opr,
                                         relation->relids, /*create_it=*/false);
    if (key == NIL) break;
    if (!EC_MUST_BE_REDUNDANT(linitial_node(PathKey, key)->pk_eclass))
      keys = list_concat_unique_ptr(keys, key);
  }
  return truncate_useless_pathkeys(root, relation, keys);
}

void offer_path(PlannerInfo* root, RelOptInfo* relation, Relids outer) {
  const Table& table = table_of(relation);
  const ParamPathInfo* joined = get_baserel_parampathinfo(root, relation, outer);
  List* conditions = list_concat_copy(relation->baserestrictinfo, joined ? joined->ppi_clauses : NIL);

  // Only the conditions on leading subscripts are sure to save reading.
  List* leading = NIL;
  double roots = 1;
  bool is_listed = true;
  for (size_t level = 0; level < table.levels.size() && is_listed; ++level) {
    is_listed = !table.levels[level].column;
    for (int index = 0; index < list_length(conditions); ++index) {
      RestrictInfo* condition = list_nth_node(RestrictInfo, conditions, index);
      const auto seek = seek_in(root, relation, condition);
      if (!seek || seek->level != level) continue;
      leading = lappend(leading, condition);
      if (seek->relates == Relates::among)
        roots *= estimate_array_length(reinterpret_cast<Node*>(seek->value));
      is_listed = is_listed || seek->relates == Relates::equal || seek->relates == Relates::among;
    }
  }
  const double read = clamp_row_est(
      relation->tuples *
      clauselist_selectivity(root, leading, static_cast<int>(relation->relid), JOIN_INNER, nullptr));
  QualCost tests{};
  cost_qual_eval(&tests, conditions, root);
  const Cost start = kTripCost + tests.startup;
  const Cost total = start + std::sqrt(roots) + read * (kRowCost + cpu_tuple_cost + tests.per_tuple);
  add_path(relation, reinterpret_cast<Path*>(create_foreignscan_path(
                         root, relation, nullptr, joined ? joined->ppi_rows : relation->rows, start, total,
                         outer == nullptr ? order_of(root, relation) : NIL, outer, nullptr, NIL)));
}

bool is_column(PlannerInfo* /*root*/, RelOptInfo* relation, EquivalenceClass* /*all*/,
               EquivalenceMember* member, void* column) {
  return subscript_column(table_of(relation), relation->relid, reinterpret_cast<Node*>(member->em_expr)) ==
         column;
}

List* with_set(List* sets, Relids set) {
  for (int index = 0; index < list_length(sets); ++index) {
    if (bms_equal(static_cast<Relids>(list_nth(sets, index)), set)) return sets;
  }
  return lappend(sets, set);
}

void offer_paths(PlannerInfo* root, RelOptInfo* relation, Oid /*id*/) {
  constexpr int kMostPaths = 32;
  const Table& table = table_of(relation);
  List* joins = list_copy(relation->joininfo);
  for (const Level& level : table.levels) {
    if (!level.column || !relation->has_eclass_joins) continue;
    joins =
        list_concat(joins, generate_implied_equalities_for_column(
                               root, relation, is_column, const_cast<Column*>(&table.columns[*level.column]),
                               relation->lateral_referencers));
  }
  // The sets of other tables that a seek may take its values from.
  List* sets = lappend(NIL, relation->lateral_relids);
  for (int index = 0; index < list_length(joins); ++index) {
    RestrictInfo* join = list_nth_node(RestrictInfo, joins, index);
    if (!join_clause_is_movable_to(join, relation) || !seek_in(root, relation, join)) continue;
    Relids others = bms_difference(join->clause_relids, relation->relids);
    const int combined = list_length(sets) < kMostPaths ? list_length(sets) : 1;
    for (int set = 0; set < combined; ++set)
      sets = with_set(sets, bms_union(static_cast<Relids>(list_nth(sets, set)), others));
  }
  for (int set = 0; set < list_length(sets); ++set)
    offer_path(root, relation, static_cast<Relids>(list_nth(sets, set)));
}

ForeignScan* make_plan(PlannerInfo* root, RelOptInfo* relation, Oid /*id*/, ForeignPath* /*path*/,
                       List* targets, List* conditions, Plan* outer) {
  List* values = NIL;
  List* levels = NIL;
  List* relations = NIL;
  for (int index = 0; index < list_length(conditions); ++index) {
    const auto seek = seek_in(root, relation, list_nth_node(RestrictInfo, conditions, index));
    if (!seek) continue;
    values = lappend(values, seek->value);
    levels = lappend_int(levels, static_cast<int>(seek->level));
    relations = lappend_int(relations, static_cast<int>(seek->relates));
  }

  List* tests = extract_actual_clauses(conditions, /*pseudoconstant=*/false);
  Bitmapset* used = nullptr;
  pull_varattnos(reinterpret_cast<Node*>(relation->reltarget->exprs), relation->relid, &used);
  pull_varattnos(reinterpret_cast<Node*>(tests), relation->relid, &used);
  const auto uses = [&](int number) {
    return bms_is_member(number - FirstLowInvalidHeapAttributeNumber, used);
  };
  List* needed = NIL;
  const auto& columns = table_of(relation).columns;
  for (int index = 0; index < std::ssize(columns); ++index) {
    if (!columns[index].name.empty() && (uses(0) || uses(index + 1))) needed = lappend_int(needed, index);
  }
  return make_foreignscan(targets, tests, relation->relid, values,
                          lappend(lappend(lappend(NIL, needed), levels), relations), NIL, NIL, outer);
}

}  // namespace

void add_planning(FdwRoutine& routine) {
  routine.GetForeignRelSize = estimate_size;
  routine.GetForeignPaths = offer_paths;
  routine.GetForeignPlan = make_plan;
}

void hook_statistics() { earlier_statistics = std::exchange(get_relation_stats_hook, estimate_column); }

}  // namespace larch_fdw
