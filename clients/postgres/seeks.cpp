#include "seeks.h"

#include "values.h"

namespace larch_fdw {
namespace {

static_assert(static_cast<int>(Relates::less) == BTLessStrategyNumber &&
              static_cast<int>(Relates::greater) == BTGreaterStrategyNumber);

bool can_seek(const Column& column, Relates relates, Oid type, Oid collation) {
  const Column value{.type = type};
  const bool is_equality = relates == Relates::equal || relates == Relates::among;
  if (column.is_exact_number()) return value.is_exact_number();
  if (column.format == Format::fileman) return value.is_time() && relates != Relates::among;
  if (column.type == BYTEAOID) return type == BYTEAOID && is_equality;
  // M puts numbers before all other text, so no range of text is a range of subscripts.
  return column.is_text() && value.is_text() && (is_equality || relates >= Relates::like) &&
         OidIsValid(collation) && get_collation_isdeterministic(collation);
}

std::optional<Relates> meaning_of(Oid operation, Oid type) {
  const Oid function = get_opcode(operation);
  if (function == F_TEXTLIKE) return Relates::like;
  if (function == F_STARTS_WITH) return Relates::starts_with;
  const int strategy =
      get_op_opfamily_strategy(operation, lookup_type_cache(type, TYPECACHE_BTREE_OPFAMILY)->btree_opf);
  return strategy == 0 ? std::nullopt : std::optional(static_cast<Relates>(strategy));
}

// None if no subscript is that value.
std::optional<std::string> subscript_equal_to(const Column& column, Oid type, Datum value) {
  if (column.is_exact_number()) {
    const std::string_view text = postgres([&] { return number_text(type, value); });
    if (!larch::is_digit(text.back())) return {};  // NaN or an infinity.
    try {
      return larch::Number::read(text).text();
    } catch (const larch::Error&) {
      return {};
    }
  }
  const varlena* whole = postgres([&] { return PG_DETOAST_DATUM_PACKED(value); });
  std::string_view bytes(VARDATA_ANY(whole), VARSIZE_ANY_EXHDR(whole));
  try {
    const char* converted = column.type == BYTEAOID ? bytes.data() : postgres([&] {
      return pg_server_to_any(bytes.data(), static_cast<int>(bytes.size()), column.encoding);
    });
    if (converted != bytes.data()) bytes = converted;
  } catch (const PostgresError& error) {
    if (!error.is_about_data()) throw;
    return {};
  }
  return bytes.empty() ? std::nullopt : std::optional(std::string(bytes));
}

Choice choice_among(const Column& column, Datum list) {
  Oid type = InvalidOid;
  Datum* values = nullptr;
  bool* are_null = nullptr;
  int count = 0;
  postgres([&] {
    ArrayType* array = DatumGetArrayTypeP(list);
    type = ARR_ELEMTYPE(array);
    int16 size = 0;
    bool is_by_value = false;
    char alignment = 0;
    get_typlenbyvalalign(type, &size, &is_by_value, &alignment);
    deconstruct_array(array, type, size, is_by_value, alignment, &values, &are_null, &count);
  });
  Choice choice;
  for (int index = 0; index < count; ++index) {
    if (are_null[index]) continue;
    if (const auto subscript = subscript_equal_to(column, type, values[index]))
      choice.push_back(only(*subscript));
  }
  std::ranges::sort(choice, {}, &larch::Span::begin);
  choice.erase(std::unique(choice.begin(), choice.end()), choice.end());
  return choice;
}

Choice choice_starting(std::string_view start) {
  if (start.empty()) return {all_subscripts()};
  Choice choice;
  const bool may_be_number = start.find_first_not_of("-.0123456789") == std::string_view::npos;
  if (may_be_number) choice.push_back(all_numbers());
  std::string first(start);
  if (may_be_number) {  // Then it would not be encoded as text, but this is, just before it.
    --first.back();
    first += '\xff';
  }
  choice.push_back({only(first).begin, only(std::string(start).append(larch::kMaxKeyBytes, '\xff')).end});
  return choice;
}

// Midnight ends the day before, and an unknown day sorts before the first, so this has a day to spare.
Choice choice_of_days(Relates relates, Oid type, Datum value) {
  const int64_t day = type == DATEOID ? DatumGetDateADT(value) : DatumGetTimestamp(value) / USECS_PER_DAY;
  larch::Span span = all_subscripts();
  // The division rounds early times upwards.
  const int64_t spare = type == DATEOID || day > 0 ? 1 : 2;
  if (relates >= Relates::equal) span.begin = only(std::to_string(fileman_day(day - spare))).begin;
  if (relates <= Relates::equal) span.end = only(std::to_string(fileman_day(day + 1))).begin;
  return {span};
}

}  // namespace

const Column* subscript_column(const Table& table, Index relation, Node* side) {
  if (IsA(side, RelabelType)) side = reinterpret_cast<Node*>(castNode(RelabelType, side)->arg);
  if (IsA(side, FuncExpr)) {
    const FuncExpr* cast = castNode(FuncExpr, side);
    if (cast->funcid != F_NUMERIC_INT8 && cast->funcid != F_NUMERIC_INT4 && cast->funcid != F_NUMERIC_INT2)
      return nullptr;
    side = static_cast<Node*>(linitial(cast->args));
  }
  if (!IsA(side, Var)) return nullptr;
  const Var* var = castNode(Var, side);
  if (var->varno != static_cast<int>(relation) || var->varlevelsup != 0 || var->varattno <= 0) return nullptr;
  const Column& column = table.columns[var->varattno - 1];
  // A modifier may round or trim, so that unequal subscripts are equal values.
  return column.level && column.modifier < 0 && column.codes.empty() ? &column : nullptr;
}

std::optional<Seek> seek_for(PlannerInfo* root, const Table& table, Index relation, Expr* condition) {
  const bool is_list = IsA(condition, ScalarArrayOpExpr) && castNode(ScalarArrayOpExpr, condition)->useOr;
  if (!is_list && !IsA(condition, OpExpr)) return {};
  List* sides = is_list ? castNode(ScalarArrayOpExpr, condition)->args : castNode(OpExpr, condition)->args;
  Oid operation = is_list ? castNode(ScalarArrayOpExpr, condition)->opno : castNode(OpExpr, condition)->opno;
  if (list_length(sides) != 2) return {};
  auto* own = static_cast<Node*>(linitial(sides));
  auto* value = static_cast<Node*>(lsecond(sides));
  if (!is_list && subscript_column(table, relation, own) == nullptr) {
    std::swap(own, value);
    operation = get_commutator(operation);
  }
  const Column* column = subscript_column(table, relation, own);
  if (column == nullptr || !OidIsValid(operation)) return {};
  if (bms_is_member(static_cast<int>(relation), pull_varnos(root, value)) ||
      contain_volatile_functions(value) || contain_subplans(value)) {
    return {};
  }
  auto relates = meaning_of(operation, exprType(own));
  if (!relates || (is_list && relates != Relates::equal)) return {};
  if (is_list) relates = Relates::among;
  const Oid type = is_list ? get_element_type(exprType(value)) : exprType(value);
  if (!can_seek(*column, *relates, type, exprInputCollation(reinterpret_cast<Node*>(condition)))) return {};
  return Seek{*column->level, *relates, reinterpret_cast<Expr*>(value)};
}

Choice choice_for(const Column& column, Relates relates, Oid type, Datum value) {
  if (relates == Relates::among) return choice_among(column, value);
  if (column.format == Format::fileman) return choice_of_days(relates, type, value);
  const auto subscript = subscript_equal_to(column, type, value);
  if (relates == Relates::equal) return subscript ? Choice{only(*subscript)} : Choice();
  larch::Span span = all_subscripts();
  if (!subscript) return {span};
  if (relates == Relates::starts_with) return choice_starting(*subscript);
  if (relates == Relates::like)
    return choice_starting(std::string_view(*subscript).substr(0, subscript->find_first_of("%_\\")));
  const larch::Span exact = only(*subscript);
  if (relates > Relates::equal) span.begin = relates == Relates::greater ? exact.end : exact.begin;
  if (relates < Relates::equal) span.end = relates == Relates::less ? exact.begin : exact.end;
  return {span};
}

const char* number_text(Oid type, Datum value) {
  if (type == NUMERICOID) return DatumGetCString(DirectFunctionCall1(numeric_out, value));
  if (type == INT8OID) return psprintf(INT64_FORMAT, DatumGetInt64(value));
  return psprintf("%d", type == INT4OID ? DatumGetInt32(value) : DatumGetInt16(value));
}

bool keeps_order(const Column& column) {
  return column.is_exact_number() && column.modifier < 0 && column.codes.empty() && !column.misfit_is_null;
}

}  // namespace larch_fdw
