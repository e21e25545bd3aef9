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
  if (column.format == Format::fileman) return value.is_time() || type == TIMESTAMPTZOID;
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

// None if M has no such number.
std::optional<std::string> subscript_for(std::string_view number) try {
  if (!larch::is_digit(number.back())) return {};  // NaN or an infinity.
  return larch::Number::read(number).text();
} catch (const larch::Error&) {
  return {};
}

// None if no subscript is that value.
std::optional<std::string> subscript_equal_to(const Column& column, Oid type, Datum value) {
  if (column.is_exact_number()) return subscript_for(postgres([&] { return number_text(type, value); }));
  const varlena* whole = postgres([&] { return PG_DETOAST_DATUM_PACKED(value); });
  const std::string_view bytes(VARDATA_ANY(whole), VARSIZE_ANY_EXHDR(whole));
  if (bytes.empty()) return {};
  return column.type == BYTEAOID ? std::string(bytes) : stored_form_of(bytes, column.encoding);
}

// NOLINTNEXTLINE(misc-no-recursion): a list holds no list.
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
    std::ranges::move(choice_for(column, Relates::equal, type, values[index]), std::back_inserter(choice));
  }
  return larch::united(std::move(choice));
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
  const bool has_zone = type == TIMESTAMPTZOID;
  if (has_zone) value = postgres([&] { return DirectFunctionCall1(timestamptz_timestamp, value); });
  const int64_t day = type == DATEOID ? DatumGetDateADT(value) : DatumGetTimestamp(value) / USECS_PER_DAY;
  const int64_t shift = has_zone ? 1 : 0;  // A zone's clocks may be changed.
  larch::Span span = all_subscripts();
  // The division rounds early times upwards.
  const int64_t spare = type == DATEOID || day > 0 ? 1 : 2;
  if (relates >= Relates::equal) span.begin = only(std::to_string(fileman_day(day - spare - shift))).begin;
  if (relates <= Relates::equal) span.end = only(std::to_string(fileman_day(day + 1 + shift))).begin;
  return {span};
}

// A scale rounds each subscript, by at most half a unit.
Choice choice_of_rounded(const Column& column, Relates relates, Oid type, Datum value) {
  const int scale = (((column.modifier - VARHDRSZ) & 0x7ff) ^ 1024) - 1024;  // As numeric.c packs it.
  const auto moved_by = [&](const char* sign) {
    return subscript_for(postgres([&] {
      const auto number = [](const char* text) {
        return DirectFunctionCall3(numeric_in, CStringGetDatum(text), InvalidOid, Int32GetDatum(-1));
      };
      return number_text(NUMERICOID, DirectFunctionCall2(numeric_add, number(number_text(type, value)),
                                                         number(psprintf("%s5e%d", sign, -scale - 1))));
    }));
  };
  larch::Span span = all_subscripts();
  if (const auto least = moved_by("-"); least && relates >= Relates::equal) span.begin = only(*least).begin;
  if (const auto most = moved_by("+"); most && relates <= Relates::equal) span.end = only(*most).end;
  return {span};
}

// A length trims the blanks beyond it.
Choice choice_equal_to(const Column& column, const std::string& subscript) {
  Choice choice{only(subscript)};
  if (column.modifier >= 0 && std::ssize(subscript) >= column.modifier - VARHDRSZ)
    choice.push_back(choice_starting(subscript + ' ').front());
  return choice;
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
  return column.level && column.codes.empty() ? &column : nullptr;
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

// NOLINTNEXTLINE(misc-no-recursion)
Choice choice_for(const Column& column, Relates relates, Oid type, Datum value) {
  if (relates == Relates::among) return choice_among(column, value);
  if (column.format == Format::fileman) return choice_of_days(relates, type, value);
  if (column.type == NUMERICOID && column.modifier >= 0)
    return choice_of_rounded(column, relates, type, value);
  const auto subscript = subscript_equal_to(column, type, value);
  if (relates == Relates::equal) return subscript ? choice_equal_to(column, *subscript) : Choice();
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
