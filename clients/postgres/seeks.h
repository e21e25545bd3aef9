#pragma once

#include "table.h"

// Conditions on subscripts. PostgreSQL tests every row again, so a seek may find too much, but never too
// little.
namespace larch_fdw {

enum class Relates { less = 1, at_most, equal, at_least, greater, among, like, starts_with };

struct Seek {
  size_t level;
  Relates relates;
  Expr* value;
};

// The column, if the expression is one that seeks can use. It looks through casts that change no value.
const Column* subscript_column(const Table& table, Index relation, Node* side);

// The seek for a condition on that relation, if there is one. It calls PostgreSQL unguarded.
std::optional<Seek> seek_for(PlannerInfo* root, const Table& table, Index relation, Expr* condition);

// The subscripts that may meet it, given the value.
Choice choice_for(const Column& column, Relates relates, Oid type, Datum value);

// Of an integer or a numeric. It calls PostgreSQL unguarded.
const char* number_text(Oid type, Datum value);

// Whether M's order of its subscripts is SQL's order of its values, with no two alike.
bool keeps_order(const Column& column);

}  // namespace larch_fdw
