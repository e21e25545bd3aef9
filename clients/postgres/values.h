#pragma once

#include "table.h"

// Between M's bytes and PostgreSQL's values.
namespace larch_fdw {

// The column's piece or extract of a node's value.
std::string_view part_for(const Column& column, std::string_view value);

// None if the bytes, which are not empty, are no value of the column's type. Unless it `goes_on`, the caller
// must then fail the statement: a type's input may run any code, and only an abort cleans up after that.
std::optional<Datum> datum_from(Column& column, std::string_view bytes, bool goes_on);
bool can_outlast_misfit(const Column& column);

// In the database's encoding, or none if the bytes are not text. It may refer to them.
std::optional<std::string_view> text_from(std::string_view bytes, int encoding);

// The reverse. None if the encoding has no such text.
std::optional<std::string> stored_form_of(std::string_view text, int encoding);

// FileMan's number for a day, which is counted as a DateADT is.
int64_t fileman_day(int64_t day);

}  // namespace larch_fdw
