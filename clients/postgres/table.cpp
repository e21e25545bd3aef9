#include "table.h"

#include "values.h"

namespace larch_fdw {
namespace {

[[noreturn]] void refuse_option(std::string_view name, std::string_view cause) {
  throw Failure{ERRCODE_FDW_INVALID_ATTRIBUTE_VALUE, fmt::format("option \"{}\": {}", name, cause)};
}

// Gives the option's value, if it has one, to `take`, which may throw larch::Error.
template <class Take>
void with_option(const Options& options, std::string_view name, const Take& take) {
  const auto found = options.find(name);
  try {
    if (found != options.end()) take(std::string_view(found->second));
  } catch (const larch::Error& error) {
    refuse_option(name, error.what());
  }
}

void require(bool holds, const char* cause) {
  if (!holds) throw larch::Error(larch::Status::invalid, cause);
}

// For an option whose text meets stored bytes.
template <class Take>
void with_stored_form(const Options& options, std::string_view name, const Take& take) {
  with_option(options, name, [&](std::string_view text) {
    const std::optional<std::string> bytes = stored_form_of(text, encoding_in(options));
    require(bytes.has_value(), "it has a character that the encoding lacks");
    take(std::string_view(*bytes));
  });
}

template <class Integer>
Integer count_in(std::string_view text, Integer least = 1) {
  Integer count = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), count);
  require(error == std::errc() && end == text.end() && count >= least, "expected a positive whole number");
  return count;
}

std::string subscript_in(larch::Scanner& scanner) {
  std::string subscript = scanner.literal();
  require(!subscript.empty(), "a subscript can't be empty");
  return subscript;
}

struct Pattern {
  std::string global;
  std::vector<std::pair<std::string, bool>> subscripts;  // Each with whether it names a column.
};

Pattern pattern_in(std::string_view text) {
  larch::Scanner scanner(text);
  Pattern pattern{std::string(scanner.global_name())};
  larch::Key shortest = larch::Key::of(pattern.global);
  if (scanner.skip('(')) {
    do {
      scanner.skip(' ');
      const std::string_view rest = scanner.rest();
      const bool is_column = !rest.empty() && std::isalpha(static_cast<unsigned char>(rest.front())) != 0;
      std::string subscript = is_column ? std::string(scanner.word()) : subscript_in(scanner);
      while (is_column && scanner.skip('_')) subscript.append("_").append(scanner.word());
      shortest.append(is_column ? "0" : subscript);
      pattern.subscripts.emplace_back(std::move(subscript), is_column);
    } while (scanner.skip(','));
    scanner.expect(')');
  }
  scanner.expect_end();
  larch::check_node(shortest.bytes);
  return pattern;
}

std::string node_in(std::string_view text) {
  larch::Scanner scanner(text);
  larch::Key key;
  do {
    key.append(subscript_in(scanner));
  } while (scanner.skip(','));
  scanner.expect_end();
  return key.bytes;
}

Options codes_in(std::string_view text) {
  Options codes;
  while (!text.empty()) {
    const std::string_view pair = text.substr(0, text.find(';'));
    text.remove_prefix(std::min(pair.size() + 1, text.size()));
    const size_t colon = pair.find(':');
    require(colon != std::string_view::npos, "expected codes such as M:MALE;F:FEMALE");
    codes.emplace(pair.substr(0, colon), pair.substr(colon + 1));
  }
  return codes;
}

void take_options(const Options& options, Column& column) {
  with_stored_form(options, "node", [&](auto text) { column.source.below = node_in(text); });
  with_option(options, "piece", [&](auto text) { column.piece = count_in<int>(text); });
  with_stored_form(options, "delimiter", [&](auto text) {
    require(!text.empty(), "it can't be empty");
    column.delimiter = text;
  });
  with_option(options, "extract", [&](auto text) {
    const size_t comma = text.find(',');
    require(comma != std::string_view::npos, "expected the first and last places, such as 1,245");
    column.first = count_in<size_t>(text.substr(0, comma));
    column.last = count_in<size_t>(text.substr(comma + 1));
    require(column.first <= column.last, "the first place is after the last");
  });
  with_option(options, "format", [&](auto text) {
    require(text == "fileman" || text == "universal" || text == "horolog" || text == "lines",
            "expected fileman, universal, horolog or lines");
    column.source.is_lines = text == "lines";
    if (text == "fileman") column.format = Format::fileman;
    if (text == "universal") column.format = Format::universal;
    if (text == "horolog") column.format = Format::horolog;
  });
  with_option(options, "counts", [&](auto text) {
    require(text == "bytes" || text == "characters", "expected bytes or characters");
    column.counts_characters = text == "characters";
  });
  with_option(options, "above", [&](auto text) {
    require(larch::Number::canonical(text).has_value(), "expected a number as M writes it, such as 0");
    column.above = text;
  });
  with_option(options, "codes", [&](auto text) { column.codes = codes_in(text); });
  column.misfit_is_null = misfit_is_null_in(options);
  column.encoding = encoding_in(options);
}

Column column_of(Oid relation, const FormData_pg_attribute& attribute, const Options& inherited) {
  Column column;
  if (attribute.attisdropped) return column;
  column.name = NameStr(attribute.attname);
  column.type = attribute.atttypid;
  column.modifier = attribute.atttypmod;
  Options options = options_in(postgres([&] {
    Oid input = InvalidOid;
    getTypeInputInfo(column.type, &input, &column.input_parameter);
    fmgr_info(input, &column.input);
    column.is_number = TypeCategory(column.type) == TYPCATEGORY_NUMERIC;
    return GetForeignColumnOptions(relation, attribute.attnum);
  }));
  options.insert(inherited.begin(), inherited.end());
  take_options(options, column);
  const bool is_universal = column.format == Format::universal;
  if (column.format != Format::plain && (is_universal ? column.type != TIMESTAMPTZOID : !column.is_time())) {
    refuse_option("format", fmt::format("column \"{}\" must be a {}", column.name,
                                        is_universal ? "timestamptz" : "date or a timestamp"));
  }
  return column;
}

Choice subscripts_for(const Column& column) {
  // Indexes lie beside records, so a column of numbers passes text by.
  larch::Span span = column.is_number || column.format == Format::fileman ? all_numbers() : all_subscripts();
  if (column.above) span.begin = only(*column.above).end;
  return {span};
}

// A cursor goes only forwards, and reads all that is below a node of lines.
void check_lines(const Table& table) {
  for (const Column& lines : table.columns) {
    if (!lines.source.is_lines) continue;
    for (const Column& other : table.columns) {
      if (other.source.below.size() > lines.source.below.size() &&
          other.source.below.starts_with(lines.source.below)) {
        refuse_option("node",
                      fmt::format(R"(column "{}" lies among the lines of "{}")", other.name, lines.name));
      }
    }
  }
}

}  // namespace

Options options_in(List* list) {
  Options options;
  for (int index = 0; index < list_length(list); ++index) {
    DefElem* option = list_nth_node(DefElem, list, index);
    options.emplace(option->defname, postgres([&] { return defGetString(option); }));
  }
  return options;
}

Server server_with(const Options& options) {
  Server server;
  with_option(options, "agent", [&](auto text) {
    require(text.starts_with('/'), "expected the whole path of an agent's socket");
    server.agents = text;
  });
  with_option(options, "timeout",
              [&](auto text) { server.timeout = std::chrono::seconds(count_in<int>(text)); });
  return server;
}

// No two strings of bytes are the same text in these, so a seek finds all that a scan would.
int encoding_in(const Options& options) {
  int encoding = PG_UTF8;
  with_option(options, "encoding", [&](auto text) {
    encoding = pg_valid_server_encoding(std::string(text).c_str());
    require(encoding == PG_UTF8 || (encoding > PG_SQL_ASCII && pg_encoding_max_length(encoding) == 1),
            "expected UTF8, or an encoding of single bytes such as LATIN1 or WIN1252");
  });
  return encoding;
}

bool misfit_is_null_in(const Options& options) {
  bool is_null = false;
  with_option(options, "misfit", [&](auto text) {
    require(text == "error" || text == "null", "expected error or null");
    is_null = text == "null";
  });
  return is_null;
}

void validate(const Options& options, Oid catalog) {
  std::vector<std::string_view> known;
  if (catalog == ForeignServerRelationId) known = {"agent", "timeout"};
  if (catalog == ForeignTableRelationId) known = {"global", "rows"};
  if (catalog == AttributeRelationId)
    known = {"node", "piece", "extract", "format", "codes", "above", "points_to"};
  if (!known.empty()) known.insert(known.end(), {"delimiter", "counts", "encoding", "misfit"});
  for (const auto& [name, value] : options) {
    if (std::ranges::find(known, name) != known.end()) continue;
    throw Failure{ERRCODE_FDW_INVALID_OPTION_NAME, fmt::format("there is no option \"{}\" here", name),
                  known.empty() ? "" : fmt::format("The options are: {}.", fmt::join(known, ", "))};
  }
  Column column;
  take_options(options, column);
  server_with(options);
  with_option(options, "global", pattern_in);
  with_option(options, "rows", [](auto text) { count_in<int64_t>(text, 0); });
  if (catalog == ForeignTableRelationId && !options.contains("global"))
    refuse_option("global", "a table needs one, such as '^PAT(id)'");
}

Table::Table(Oid relation) {
  const ForeignTable* foreign = postgres([&] { return GetForeignTable(relation); });
  Options options = options_in(foreign->options);
  options.merge(options_in(postgres([&] { return GetForeignServer(foreign->serverid)->options; })));
  server = server_with(options);
  with_option(options, "rows", [&](auto text) { rows = count_in<int64_t>(text, 0); });

  TupleDesc attributes = postgres([&] {
    Relation opened = table_open(relation, NoLock);
    TupleDesc copy = CreateTupleDescCopy(RelationGetDescr(opened));
    table_close(opened, NoLock);
    return copy;
  });
  name = postgres([&] { return get_rel_name(relation); });
  for (int index = 0; index < attributes->natts; ++index)
    columns.push_back(column_of(relation, *TupleDescAttr(attributes, index), options));

  reference = options.at("global");
  Pattern pattern;
  with_stored_form(options, "global", [&](auto text) { pattern = pattern_in(text); });
  global = pattern.global;
  for (const auto& [subscript, is_column] : pattern.subscripts) {
    if (!is_column) {
      levels.push_back({{only(subscript)}});
      continue;
    }
    const auto column = std::ranges::find(columns, subscript, &Column::name);
    if (column == columns.end() || column->level) {
      refuse_option("global", fmt::format(R"(table "{}" has no {}column "{}")", name,
                                          column == columns.end() ? "" : "second ", subscript));
    }
    if (column->source != Source() || column->piece != 0 || column->first != Column().first ||
        column->last != Column().last) {
      refuse_option("global",
                    fmt::format(R"(column "{}" can't be both a subscript and part of a value)", subscript));
    }
    column->level = levels.size();
    levels.push_back({subscripts_for(*column), column - columns.begin()});
  }
  check_lines(*this);
}

}  // namespace larch_fdw
