#pragma once

#include "table.h"

// Between M's bytes and PostgreSQL's values.
namespace larch_fdw {

// The column's piece or bytes of a node's value.
std::string_view part_for(const Column& column, std::string_view value);

// None if the bytes, which are not empty, are no value of the column's type.
std::optional<Datum> datum_from(Column& column, std::string_view bytes);

// In the database's encoding, or none if the bytes are not text. It may refer to them.
std::optional<std::string_view> text_from(std::string_view bytes, int encoding);

// FileMan's number for a day, which is counted as a DateADT is.
int64_t fileman_day(int64_t day);

}  // namespace larch_fdw
