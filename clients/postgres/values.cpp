#include "values.h"

namespace larch_fdw {
namespace {

constexpr int kFilemanEpoch = 1700;

std::optional<int64_t> integer_in(std::string_view text) {
  int64_t integer = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), integer);
  return error == std::errc() && end == text.end() ? std::optional(integer) : std::nullopt;
}

bool is_digits(std::string_view text) { return std::ranges::all_of(text, larch::is_digit); }

struct Moment {
  int64_t day;  // As a DateADT.
  int64_t second;
};

// YYYMMDD.HHMMSS, with years from 1700 and no trailing zeros. An unknown month or day is 00.
std::optional<Moment> fileman_moment(std::string_view text) {
  const std::string_view date = text.substr(0, text.find('.'));
  const std::string_view time = text.substr(std::min(date.size() + 1, text.size()));
  if (date.size() != 7 || time.size() > 6 || !is_digits(date) || !is_digits(time)) return {};
  const int64_t number = *integer_in(date);
  const int64_t clock = *integer_in(std::string(time).append(6 - time.size(), '0'));
  const int year = kFilemanEpoch + number / 10000;
  const int month = number / 100 % 100;
  const int day = number % 100;
  if (month > MONTHS_PER_YEAR || (month == 0 && day != 0) || (day == 0 && clock != 0)) return {};
  if (day != 0 && day > day_tab[isleap(year)][month - 1]) return {};
  if (clock > 240000 || clock / 100 % 100 >= MINS_PER_HOUR || clock % 100 >= SECS_PER_MINUTE) return {};
  return Moment{date2j(year, std::max(month, 1), std::max(day, 1)) - POSTGRES_EPOCH_JDATE,
                clock / 10000 * SECS_PER_HOUR + clock / 100 % 100 * SECS_PER_MINUTE + clock % 100};
}

// The same in UTC. Three further digits say in which zone it was entered.
std::optional<Moment> universal_moment(std::string_view text) {
  constexpr size_t kWithoutZone = std::string_view("YYYMMDD.HHMMSS").size();
  const std::string_view zone = text.substr(std::min(kWithoutZone, text.size()));
  return zone.size() <= 3 && is_digits(zone) ? fileman_moment(text.substr(0, kWithoutZone)) : std::nullopt;
}

std::optional<Moment> horolog_moment(std::string_view text) {
  constexpr int64_t kLastDay = 2980013;  // In the year 9999.
  const size_t comma = text.find(',');
  const auto day = integer_in(text.substr(0, comma));
  const auto second = comma == std::string_view::npos ? 0 : integer_in(text.substr(comma + 1));
  if (!day || !second || *day < 0 || *day > kLastDay || *second < 0 || *second >= SECS_PER_DAY) return {};
  return Moment{date2j(1840, 12, 31) - POSTGRES_EPOCH_JDATE + *day, *second};
}

// Most values are these, and need neither a copy nor a parser of PostgreSQL's.
std::optional<Datum> whole_number_from(const Column& column, std::string_view bytes) {
  const auto integer = column.modifier < 0 && column.is_exact_number() ? integer_in(bytes) : std::nullopt;
  if (!integer) return {};
  if (column.type == NUMERICOID) return postgres([&] { return NumericGetDatum(int64_to_numeric(*integer)); });
  const bool fits = column.type == INT8OID || (column.type == INT4OID ? std::in_range<int32>(*integer)
                                                                      : std::in_range<int16>(*integer));
  return fits ? std::optional(Int64GetDatum(*integer)) : std::nullopt;
}

Datum varlena_from(std::string_view bytes) {
  return postgres([&] {
    return PointerGetDatum(cstring_to_text_with_len(bytes.data(), static_cast<int>(bytes.size())));
  });
}

// These hold nothing when they refuse their text.
bool has_plain_input(const Column& column) {
  static constexpr std::array<Oid, 16> kPlain{F_INT2IN,         F_INT4IN,      F_INT8IN,  F_NUMERIC_IN,
                                              F_FLOAT4IN,       F_FLOAT8IN,    F_BOOLIN,  F_VARCHARIN,
                                              F_BPCHARIN,       F_DATE_IN,     F_TIME_IN, F_TIMESTAMP_IN,
                                              F_TIMESTAMPTZ_IN, F_INTERVAL_IN, F_UUID_IN, F_ENUM_IN};
  return std::ranges::count(kPlain, column.input.fn_oid) > 0;
}

// Not a cancel, a lack of memory, or a check that is itself broken.
bool is_refusal_of_text(const PostgresError& error) {
  const int code = error.data->sqlerrcode;
  return error.is_about_data() || ERRCODE_TO_CATEGORY(code) == ERRCODE_INTEGRITY_CONSTRAINT_VIOLATION ||
         code == ERRCODE_SYNTAX_ERROR || code == ERRCODE_RAISE_EXCEPTION;
}

Datum in_subtransaction(const std::function<Datum()>& work) {
  MemoryContext context = CurrentMemoryContext;
  ResourceOwner owner = CurrentResourceOwner;
  const auto end_by = [&](void (*end)()) {
    postgres(end);
    MemoryContextSwitchTo(context);
    CurrentResourceOwner = owner;
  };
  postgres([] { BeginInternalSubTransaction(nullptr); });
  MemoryContextSwitchTo(context);
  Datum value = 0;
  try {
    value = work();
  } catch (...) {
    end_by(RollbackAndReleaseCurrentSubTransaction);
    throw;
  }
  end_by(ReleaseCurrentSubTransaction);
  return value;
}

// As M does, it counts a byte that is in no character as one.
size_t bytes_in_first(const Column& column, size_t count, std::string_view value) {
  if (!column.counts_characters || column.encoding != PG_UTF8 || count >= value.size())
    return std::min(count, value.size());
  size_t bytes = 0;
  for (; count > 0 && bytes < value.size(); --count) {
    const auto rest = static_cast<int>(value.size() - bytes);
    bytes += std::max(pg_encoding_verifymbchar(PG_UTF8, value.data() + bytes, rest), 1);
  }
  return bytes;
}

}  // namespace

std::string_view part_for(const Column& column, std::string_view value) {
  if (column.piece > 0) {
    for (int piece = 1; piece < column.piece; ++piece) {
      const size_t found = value.find(column.delimiter);
      if (found == std::string_view::npos) return {};
      value.remove_prefix(found + column.delimiter.size());
    }
    value = value.substr(0, value.find(column.delimiter));
  }
  value = value.substr(0, bytes_in_first(column, column.last, value));
  return value.substr(bytes_in_first(column, column.first - 1, value));
}

std::optional<std::string_view> text_from(std::string_view bytes, int encoding) {
  if (std::ranges::all_of(bytes, [](signed char byte) { return byte > 0; })) return bytes;
  const auto size = static_cast<int>(bytes.size());
  if (!pg_verify_mbstr(encoding, bytes.data(), size, /*noError=*/true)) return {};
  try {
    const char* text = postgres([&] { return pg_any_to_server(bytes.data(), size, encoding); });
    return text == bytes.data() ? bytes : std::string_view(text);
  } catch (const PostgresError& error) {
    if (!error.is_about_data()) throw;
    return {};
  }
}

std::optional<std::string> stored_form_of(std::string_view text, int encoding) try {
  const char* bytes =
      postgres([&] { return pg_server_to_any(text.data(), static_cast<int>(text.size()), encoding); });
  return std::string(bytes == text.data() ? text : std::string_view(bytes));
} catch (const PostgresError& error) {
  if (!error.is_about_data()) throw;
  return {};
}

// PostgreSQL begins no subtransaction in a parallel query.
bool can_outlast_misfit(const Column& column) {
  return !IsInParallelMode() || has_plain_input(column) || column.is_text();
}

std::optional<Datum> datum_from(Column& column, std::string_view bytes, bool goes_on) {
  if (column.format != Format::plain) {
    const auto moment = column.format == Format::fileman     ? fileman_moment(bytes)
                        : column.format == Format::universal ? universal_moment(bytes)
                                                             : horolog_moment(bytes);
    if (!moment) return {};
    if (column.type == DATEOID) return DateADTGetDatum(static_cast<DateADT>(moment->day));
    return TimestampGetDatum(moment->day * USECS_PER_DAY + moment->second * USECS_PER_SEC);
  }
  if (column.type == BYTEAOID) return varlena_from(bytes);
  auto text = text_from(bytes, column.encoding);
  if (!text) return {};
  if (const auto code = column.codes.find(*text); code != column.codes.end()) text = code->second;
  if (column.is_text() && column.modifier < 0) return varlena_from(*text);
  if (const auto number = whole_number_from(column, *text)) return number;
  const auto parse = [&] {
    return postgres([&] {
      return InputFunctionCall(&column.input, pnstrdup(text->data(), text->size()), column.input_parameter,
                               column.modifier);
    });
  };
  try {
    return goes_on && !has_plain_input(column) ? in_subtransaction(parse) : parse();
  } catch (const PostgresError& error) {
    if (!is_refusal_of_text(error)) throw;
    return {};
  }
}

int64_t fileman_day(int64_t day) {
  const int64_t julian = std::clamp<int64_t>(day + POSTGRES_EPOCH_JDATE, date2j(kFilemanEpoch, 1, 1),
                                             date2j(kFilemanEpoch + 1000, 1, 1));
  int year = 0;
  int month = 0;
  int day_of_month = 0;
  j2date(static_cast<int>(julian), &year, &month, &day_of_month);
  return (year - kFilemanEpoch) * 10000 + month * 100 + day_of_month;
}

}  // namespace larch_fdw
