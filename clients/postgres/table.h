#pragma once

#include "rows.h"

// What the options of a foreign table, its columns and its server say. docs/sql.md describes them.
namespace larch_fdw {

using Options = std::map<std::string, std::string, std::less<>>;

enum class Format { plain, fileman, universal, horolog };

struct Column {
  std::string name;  // Empty if it was dropped.
  Oid type = InvalidOid;
  int32 modifier = -1;
  bool is_number = false;
  FmgrInfo input{};
  Oid input_parameter = InvalidOid;

  std::optional<size_t> level;  // If it holds a subscript. If not, it holds part of the source.
  std::optional<std::string> above;
  Source source;
  int piece = 0;  // Zero is the whole value.
  std::string delimiter = "^";
  size_t first = 1;  // Of its extract.
  size_t last = larch::kMaxValueBytes * 1024;
  bool counts_characters = false;

  Format format = Format::plain;
  Options codes;
  int encoding = PG_UTF8;
  bool misfit_is_null = false;

  bool is_text() const { return type == TEXTOID || type == VARCHAROID; }
  bool is_time() const { return type == DATEOID || type == TIMESTAMPOID; }
  bool is_exact_number() const {
    return type == INT2OID || type == INT4OID || type == INT8OID || type == NUMERICOID;
  }
};

struct Level {
  Choice choice;
  std::optional<size_t> column;
};

struct Table {
  explicit Table(Oid relation);

  std::string name;
  Server server;
  std::string reference;
  std::string global;
  std::vector<Level> levels;
  std::vector<Column> columns;
  std::optional<double> rows;
};

Options options_in(List* list);
Server server_with(const Options& options);
int encoding_in(const Options& options);
bool misfit_is_null_in(const Options& options);
void validate(const Options& options, Oid catalog);

}  // namespace larch_fdw
