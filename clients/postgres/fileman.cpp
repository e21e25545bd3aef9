#include "fileman.h"

#include "values.h"

namespace larch_fdw {
namespace {

// PostgreSQL allows 1,600. A file with more fields goes on in further tables.
constexpr size_t kMostFields = 1500;
constexpr std::string_view kBoolean = "11";
constexpr std::string_view kYear = "14";
constexpr std::string_view kUniversalTime = "15";

std::string piece_of(std::string_view value, int piece, const char* delimiter = "^") {
  return std::string(part_for({.piece = piece, .delimiter = delimiter}, value));
}

std::string sql_text(const std::string& text) {
  return postgres([&] { return quote_literal_cstr(text.c_str()); });
}

std::string sql_name(const std::string& name) {
  return postgres([&] { return quote_identifier(name.c_str()); });
}

// "DATE OF BIRTH" gives date_of_birth.
std::string name_for(std::string_view label) {
  std::string name;
  for (const unsigned char letter : label) {
    if (letter < 128 && std::isalnum(letter) != 0) {
      name += static_cast<char>(pg_ascii_tolower(letter));
    } else if (!name.empty() && name.back() != '_') {
      name += '_';
    }
  }
  if (name.ends_with('_')) name.pop_back();
  return name.empty() || larch::is_digit(name.front()) ? "n" + name : name;
}

// A name that is taken or too long gets its file's or field's number.
std::string take_name(std::set<std::string>& taken, const std::string& wanted, std::string number) {
  constexpr size_t kLongest = NAMEDATALEN - 1;
  std::ranges::replace_if(number, std::not_fn(larch::is_digit), '_');
  std::string name = wanted;
  for (std::string ending = "_" + number; name.size() > kLongest || !taken.insert(name).second; ending += '_')
    name = wanted.substr(0, kLongest - std::min(ending.size(), kLongest)) + ending;
  return name;
}

// A star marks a retired file or field, which leaves its name to a live one.
class Labels {
 public:
  void add(std::string_view label) {
    if (!label.starts_with('*')) live_.insert(name_for(label));
  }
  std::string name_of(std::string_view label, const std::string& number) const {
    const std::string name = name_for(label);
    return label.starts_with('*') && live_.contains(name) ? name_for(name + "_" + number) : name;
  }

 private:
  std::set<std::string> live_;
};

// ^DD(file,number,0) is label^type^codes^node;place^input transform.
struct Field {
  std::string number;
  std::string definition;

  std::string label() const { return piece_of(definition, 1); }
  std::string type() const { return piece_of(definition, 2); }
  bool has(char letter) const { return type().find(letter) != std::string::npos; }
  std::string node() const { return piece_of(piece_of(definition, 4), 1, ";"); }
  std::string place() const { return piece_of(piece_of(definition, 4), 2, ";"); }
  bool is_stored() const { return node().find_first_not_of(' ') != std::string::npos; }
  std::string subfile() const { return number_at(0); }
  std::string pointed_file() const { return has('P') ? number_at(type().find('P') + 1) : ""; }
  // FileMan 22.2 has further types, which it numbers in its file .81.
  std::string newer_type() const { return has('t') ? number_at(type().find('t') + 1) : ""; }

  // A date's transform asks for a time with T or R among the flags of %DT.
  bool is_only_date() const {
    constexpr std::string_view kFlags = "%DT=\"";
    const size_t start = definition.find(kFlags);
    if (start == std::string::npos || definition.find(kFlags, start + 1) != std::string::npos) return false;
    const size_t end = definition.find_first_of("\"TR", start + kFlags.size());
    return end != std::string::npos && definition[end] == '"' && definition[end + 1] != '_';
  }

 private:
  std::string number_at(size_t start) const {
    const std::string rest = type().substr(start);
    const std::string digits = rest.substr(0, rest.find_first_not_of(".0123456789"));
    return larch::Number::canonical(digits) ? digits : "";
  }
};

struct File {
  std::string label;
  std::string root;  // Such as ^DIC(5,
  std::string table;
};

class Importer {
 public:
  Importer(const Options& server, std::string server_name, const Options& options)
      : instants_(Instants::of(GetActiveSnapshot())),
        instant_(instants_->on(server_with(server))),
        server_name_(std::move(server_name)),
        options_(options),
        encoding_(encoding_in(options.contains("encoding") ? options : server)),
        misfit_is_null_(misfit_is_null_in(options.contains("misfit") ? options : server)) {
    const std::vector<Source> sources{{only("0").begin}, {only("0").begin + only("GL").begin}};
    Labels labels;
    std::vector<std::string> numbers;
    for (Rows rows(instant_, "DIC", {positive_numbers()}, sources, traffic_); rows.next();) {
      if (rows.value(0).empty() || rows.value(1).empty()) continue;
      const std::string label = piece_of(rows.value(0), 1);
      files_[numbers.emplace_back(rows.key().last_subscript())] = {label, rows.value(1)};
      labels.add(label);
    }
    for (const std::string& number : numbers)
      files_[number].table = take_name(tables_, labels.name_of(files_[number].label, number), number);
  }

  // By their numbers or names, with commas between, or "all".
  std::vector<std::string> import(const std::string& wanted) && {
    const auto add_named = [&](const std::string& name) {
      bool has_found = false;
      const std::optional<std::string> label = stored_form_of(larch::upper_case(name), encoding_);
      for (const auto& [number, file] : files_) {
        if (number != name && file.table != name && file.label != label) continue;
        has_found = true;
        if (!add_file(number, file)) {
          throw Failure{ERRCODE_FDW_SCHEMA_NOT_FOUND,
                        fmt::format("file {} has no fields in ^DD, or no root in ^DIC", number)};
        }
      }
      return has_found;
    };
    if (wanted == "all" && !files_.empty()) {
      for (const auto& [number, file] : files_) add_file(number, file);
    } else if (!add_named(wanted)) {
      for (int piece = 1; piece <= std::ranges::count(wanted, ',') + 1; ++piece) {
        const std::string name = piece_of(wanted, piece, ",");
        if (add_named(name)) continue;
        throw Failure{
            ERRCODE_FDW_SCHEMA_NOT_FOUND, fmt::format("^DIC has no file \"{}\"", name),
            R"(Give files by their names or numbers, such as "PATIENT" or "2,200", or give "all".)"};
      }
    }
    return std::move(statements_);
  }

 private:
  // Where a file's or a multiple's entries are.
  struct Place {
    std::string table;
    std::string root;
    std::vector<std::string> keys;   // The columns of the entries above.
    std::vector<std::string> files;  // And their files.
    std::optional<int64_t> rows;
  };

  static Choice positive_numbers() { return {{only("0").end, all_numbers().end}}; }

  std::vector<Field> fields_of(const std::string& file) {
    const std::vector<Source> sources{{only("0").begin}};
    std::vector<Field> fields;
    for (Rows rows(instant_, "DD", {{only(file)}, positive_numbers()}, sources, traffic_); rows.next();)
      fields.push_back({rows.key().last_subscript(), rows.value(0)});
    return fields;
  }

  // The header counts the entries, if the agent may read it.
  std::optional<int64_t> count_in_header(const larch::Key& header) {
    try {
      larch::Ticket answer = instant_.request({.root = header, .limit = 1});
      const larch::Result page = await(answer);
      const std::string count = page.nodes.empty() ? "" : piece_of((*page.nodes.begin()).value, 4);
      int64_t rows = 0;
      std::from_chars(count.data(), count.data() + count.size(), rows);
      if (rows > 0) return rows;
    } catch (const larch::Error& error) {
      if (error.status() != larch::Status::denied) throw;
    }
    return {};
  }

  bool add_file(const std::string& number, const File& file) {
    if (imported_.contains(number)) return true;
    larch::Key header;
    try {
      header = larch::parse_reference(file.root + "0)");
      larch::check_node(header.bytes);
    } catch (const larch::Error&) {
      return false;
    }
    const std::vector<Field> fields = fields_of(number);
    if (fields.empty() || header.last_subscript() != "0") return false;
    imported_.insert(number);
    std::string root = larch::format_reference(header);
    root.resize(root.size() - std::string_view("0)").size());
    add_tables({.table = file.table, .root = root, .files = {number}, .rows = count_in_header(header)},
               fields);
    return true;
  }

  void on_misfit_code(const Field& field) const {
    const std::string message =
        fmt::format("a meaning in the set of field {}, {}, is not valid {} text", field.number,
                    name_for(field.label()), pg_encoding_to_char(encoding_));
    if (!misfit_is_null_)
      throw Failure{ERRCODE_CHARACTER_NOT_IN_REPERTOIRE, message,
                    "Import with the option encoding, such as 'LATIN1'."};
    postgres([&] { ereport(WARNING, errmsg("%s, so its code is shown", message.c_str())); });
  }

  std::string codes_of(const Field& field) const {
    const std::string listed = piece_of(field.definition, 3);
    std::vector<std::string> pairs;
    for (int piece = 1; piece <= std::ranges::count(listed, ';') + 1; ++piece) {
      const std::string pair = piece_of(listed, piece, ";");
      if (pair.find(':') == std::string::npos || pair.ends_with(':')) continue;
      const auto text = text_from(pair, encoding_);
      text ? void(pairs.emplace_back(*text)) : on_misfit_code(field);
    }
    return fmt::to_string(fmt::join(pairs, ";"));
  }

  // The type and options of a field's column, or nothing if it has no place in a value.
  std::string column_for(const Field& field) const {
    const std::string place = field.place();
    const auto is_count = [](const std::string& text) {
      return !text.empty() && text.size() < 9 && text[0] != '0' && std::ranges::all_of(text, larch::is_digit);
    };
    std::string options = "node " + sql_text(larch::format_literal(field.node()));
    if (is_count(place)) {
      options += ", piece " + sql_text(place);
    } else {
      const std::string first = place.starts_with('E') ? piece_of(place.substr(1), 1, ",") : "";
      const std::string last = piece_of(place, 2, ",");
      if (!is_count(first) || !is_count(last) || std::stoi(first) > std::stoi(last)) return "";
      options += ", extract " + sql_text(first + "," + last);
    }

    std::string type = "text";
    if (const std::string newer = field.newer_type(); newer == kUniversalTime) {
      type = "timestamptz";
      options += ", format 'universal'";
    } else if (newer == kBoolean) {
      const std::string codes = codes_of(field);
      options += ", codes " + sql_text(codes.empty() ? "1:YES;0:NO" : codes);
    } else if (!newer.empty() && newer != kYear) {
      return fmt::format("text OPTIONS ({})", options);
    } else if (const std::string pointed = field.pointed_file(); !pointed.empty()) {
      type = "numeric";
      const auto file = files_.find(pointed);
      if (file != files_.end()) options += ", points_to " + sql_text(file->second.table);
    } else if (field.has('D')) {
      type = field.is_only_date() ? "date" : "timestamp";
      options += ", format 'fileman'";
    } else if (field.has('N')) {
      type = "numeric";
    } else if (const std::string codes = field.has('S') ? codes_of(field) : ""; !codes.empty()) {
      options += ", codes " + sql_text(codes);
    }
    return fmt::format("{} OPTIONS ({})", type, options);
  }

  void add_tables(const Place& place, const std::vector<Field>& fields) {
    std::set<std::string> names{"ien", "tableoid", "xmin", "cmin", "xmax", "cmax", "ctid"};
    names.insert(place.keys.begin(), place.keys.end());
    const std::string key = take_name(names, place.table + "_ien", place.files.back());
    Labels labels;
    for (const Field& field : fields) labels.add(field.label());
    std::vector<std::string> columns;
    for (const Field& field : fields) {
      if (!field.is_stored()) continue;
      const std::string name = labels.name_of(field.label(), field.number);
      const std::string subfile = field.subfile();
      const std::string node = larch::format_literal(field.node());
      std::string column;
      if (subfile.empty()) {
        column = column_for(field);
      } else if (const std::vector<Field> below = fields_of(subfile); is_word_processing(below)) {
        column = fmt::format("text OPTIONS (node {}, format 'lines')", sql_text(node));
      } else if (!below.empty() && std::ranges::find(place.files, subfile) == place.files.end()) {
        Place inner = place;
        inner.table = take_name(tables_, place.table + "_" + name, subfile);
        inner.root += fmt::format("{},{},", key, node);
        inner.keys.push_back(key);
        inner.files.push_back(subfile);
        add_tables(inner, below);
      }
      if (column.empty()) continue;
      columns.push_back(sql_name(take_name(names, name, field.number)) + " " + column);
    }

    add_table(place, place.table, std::span(columns).first(std::min(kMostFields, columns.size())));
    for (size_t first = kMostFields; first < columns.size(); first += kMostFields) {
      add_table(place, take_name(tables_, place.table, std::to_string(first / kMostFields + 1)),
                std::span(columns).subspan(first, std::min(kMostFields, columns.size() - first)));
    }
  }

  static bool is_word_processing(const std::vector<Field>& fields) {
    const auto first = std::ranges::find(fields, ".01", &Field::number);
    return first != fields.end() && first->subfile().empty() && first->has('W');
  }

  void add_table(const Place& place, const std::string& name, std::span<const std::string> fields) {
    std::string text = fmt::format("CREATE FOREIGN TABLE {} (", sql_name(name));
    for (const std::string& key : place.keys) text += sql_name(key) + " numeric OPTIONS (above '0'), ";
    text += "ien numeric OPTIONS (above '0')";
    for (const std::string& field : fields) text += ", " + field;
    text += fmt::format(") SERVER {} OPTIONS (global {}, delimiter '^'", sql_name(server_name_),
                        sql_text(place.root + "ien)"));
    if (place.rows) text += fmt::format(", rows '{}'", *place.rows);
    for (const auto& [option, value] : options_) text += fmt::format(", {} {}", option, sql_text(value));
    statements_.push_back(text + ")");
  }

  const std::shared_ptr<Instants> instants_;
  Instant& instant_;
  const std::string server_name_;
  const Options& options_;
  const int encoding_;
  const bool misfit_is_null_;
  Traffic traffic_;
  std::map<std::string, File> files_;
  std::set<std::string> imported_;
  std::set<std::string> tables_;
  std::vector<std::string> statements_;
};

}  // namespace

List* import_files(ImportForeignSchemaStmt* statement, Oid server) {
  const ForeignServer* foreign = GetForeignServer(server);
  return entry([&] {
    Options options = options_in(statement->options);
    for (const auto& [name, value] : options) {
      if (name == "counts" || name == "encoding" || name == "misfit") continue;
      throw Failure{ERRCODE_FDW_INVALID_OPTION_NAME, fmt::format("there is no option \"{}\" here", name),
                    "The options are: counts, encoding, misfit."};
    }
    const Options of_server = options_in(foreign->options);
    // FileMan's places are those of $EXTRACT.
    if (!of_server.contains("counts")) options.emplace("counts", "characters");
    List* list = NIL;
    for (const std::string& text :
         Importer(of_server, foreign->servername, options).import(statement->remote_schema))
      list = postgres([&] { return lappend(list, pstrdup(text.c_str())); });
    return list;
  });
}

}  // namespace larch_fdw
