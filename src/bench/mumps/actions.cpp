#include "bench/mumps/actions.h"

#include <array>

namespace larch::bench::mumps {
namespace {

// As ZBCHART.m makes them.
constexpr size_t kReadsInSave = 42;
constexpr size_t kCommandsInSave = 32;

// Runs one of a terminal's programs.
class [[nodiscard]] Run {
 public:
  Run(Terminal& terminal, std::string input) : terminal_(terminal), input_(std::move(input)) {}

  static bool await_ready() { return false; }
  void await_suspend(std::coroutine_handle<> caller) {
    dynamic_cast<Session&>(terminal_.session()).run(input_, [this, caller](Result result) {
      result_ = std::move(result);
      caller.resume();
    });
  }
  Screen await_resume() {
    Terminal::refuse_unless_timeout(result_);
    return Screen(result_.value.value_or(""));
  }

 private:
  Terminal& terminal_;
  std::string input_;
  Result result_;
};

// `file` in ZBCHART.m, of an entry's first field less its order number.
int64_t file_named_by(std::string_view text) {
  constexpr std::array kMostFiles = {1, 3, 6, 12, 25, 50, 100, 200};
  static_assert(kMostFiles.back() == kDictionaryFiles);
  return (text[0] * 128 + text[1]) % kMostFiles.at(text[2] % kMostFiles.size()) + 1;
}

}  // namespace

std::string chart_routine(int depth) { return fmt::format("ZBCHART{}", depth); }

std::string Actions::entry(std::string_view label) const {
  return fmt::format("{}^{}", label, chart_routine(data_.layout().depth));
}

Actions::Versions Actions::known_versions() const {
  Versions known(kDefinitions);
  for (int64_t number = 0; number < kDefinitions; ++number) known[number] = versions_.at(number);
  return known;
}

void Actions::check_dictionary(Screen& screen, int64_t file, int64_t field, const Versions& known) {
  check_definition(file, field, screen.next(), known[definition_number(file, field)]);
  if (screen.next() != (data_.has_screen(file, field) ? "1" : "0"))
    wrong_answer("wrong data", keys::screen(file, field));
}

Task<ChartHeader> Actions::read_chart(Terminal& terminal, int64_t patient, int64_t entries) {
  const int64_t known_entries = entry_counts_.at(patient);
  const Versions known = known_versions();
  Screen screen = co_await Run(terminal, line_of(entry("read"), patient, entries));
  terminal.ran(kHeaderReads + entries * kReadsPerEntry, 0);

  const std::string_view identity = screen.next();
  const ChartHeader header{leading_number(screen.next()), leading_number(screen.next())};
  check_header(patient, identity, header, known_entries);
  for (int64_t number = header.entries; number > header.entries - entries; --number) {
    const Key key = data_.entries(patient).append(number);
    expect(screen.next() == std::to_string(number), "order missed an entry", key);
    const int64_t file = file_named_by(data_.entry_field(patient, number, 0));
    for (int64_t field = 0; field < kEntryFields; ++field) {
      expect(screen.next() == std::to_string(field), "order missed a field", key);
      check_field(patient, number, field, screen.next());
      check_dictionary(screen, file, field, known);
    }
    expect(screen.next().empty(), "order found a field that was never written", key);
  }
  terminal.record(Wait::chart_in_m, leading_number(screen.next()) * 1us);
  co_return header;
}

Task<OrderNumber> Actions::number_under_header_lock(Terminal& terminal) {
  const int64_t known = order_counts_.at(kByHeader);
  Screen screen = co_await Run(terminal, line_of(entry("number")));
  terminal.ran(1, 1);
  const int64_t count = leading_number(screen.next()) + 1;
  expect(count > known, "stale read under a lock", keys::order_header());
  co_return OrderNumber{data_.order_by_header(count), count};
}

Task<> Actions::save(Terminal& terminal, OrderRecord order, ChartHeader opened, int64_t lane,
                     int64_t unsaved_header) {
  // What the user has typed: the fields of the order and of the entry, and what the order is indexed by.
  std::vector<Update> updates;
  data_.add_order(order, updates);
  updates.resize(kOrderFields);
  data_.add_entry(order, updates);
  std::vector<std::string> typed;
  typed.reserve(updates.size());
  for (Update& update : updates) typed.push_back(std::move(std::get<Set>(update).value));
  for (const Key& index : data_.index_entries(order)) typed.push_back(index.subscripts().at(1));

  const Versions known = known_versions();
  release(order.patient);
  const std::string input = line_of(entry("save"), order.patient, order.entry, order.number, lane,
                                    unsaved_header, fmt::to_string(fmt::join(typed, "\t")));
  Screen screen = co_await Run(terminal, input);
  terminal.ran(kReadsInSave, kCommandsInSave + (unsaved_header != 0 ? 2 : 0));
  check_save(std::move(screen), order, opened, known);
  entry_counts_.learn(order.patient, order.entry);
  order_counts_.learn(kByHeader, unsaved_header);
}

void Actions::check_save(Screen screen, const OrderRecord& order, ChartHeader opened, const Versions& known) {
  const std::string_view first_field = data_.entry_field(order.patient, order.entry, 0);
  const int64_t file = file_named_by(first_field);
  const Key record = keys::order_field(order.number, 0);
  const Key count = data_.entry_count(order.patient);
  const auto reads_back = [&](std::string_view written, const Key& key) {
    expect(screen.next() == written, "a session can't read its own write", key);
  };

  check_dictionary(screen, file, 0, known);
  expect(screen.next() == "0", "an order's number was taken twice", record);
  for (int64_t field = 1; field < kOrderFields; ++field) check_dictionary(screen, file, field, known);
  reads_back(order.text(), record);
  expect(leading_number(screen.next()) == opened.entries, "a chart changed under its lock", count);
  for (int64_t field = 1; field < kEntryFields; ++field) check_dictionary(screen, file, field, known);
  reads_back(fmt::format("{}^{}", order.number, first_field), data_.entries(order.patient));
  for (int64_t index = 1; index <= 3; ++index) {
    check_dictionary(screen, file, index, known);
    reads_back(order.text(), record);
  }
  expect(leading_number(screen.next()) == opened.doses + 1, "a dose was doubled or lost",
         data_.doses(order.patient));
  reads_back(std::to_string(order.entry), count);
}

Task<bool> Actions::deliver(Terminal& terminal, int64_t lane) {
  Screen screen = co_await Run(terminal, line_of(entry("deliver"), lane));
  const bool found = !screen.done();
  terminal.ran(found ? 3 : 1, found ? 2 : 0);
  if (!found) co_return false;
  const Key key = keys::lane(lane).append(screen.next());
  const std::string_view message = screen.next();
  expect(message == screen.next(), "a message doesn't match its order", key);
  expect(screen.next() == "1" || saves_may_break_, "a message was delivered twice", key);
  co_return true;
}

}  // namespace larch::bench::mumps
