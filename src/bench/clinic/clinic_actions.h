#pragma once

#include "bench/clinic/clinic_data.h"
#include "bench/clinic/known.h"
#include "bench/task.h"
#include "bench/terminal.h"

namespace larch::bench {

enum class Style : uint8_t {
  serial,     // One call at a time, as an M program makes them.
  pipelined,  // Pages and atomic groups.
};

struct ChartHeader {
  int64_t entries = 0;
  int64_t doses = 0;
};

struct OrderNumber {
  int64_t number = 0;
  // If not zero, the file's header is still locked, and the save has to store this count in it.
  int64_t unsaved_header = 0;
};

// What the clinic's programs do, for every thread of one process. Each action checks every answer, and throws
// WrongAnswer at the first that is wrong.
class ClinicActions {
 public:
  static constexpr int64_t kHeaderReads = 3;
  static constexpr int64_t kReadsPerEntry = 2 + 4 * kEntryFields;
  // Beyond reading the chart: the lock, the save, and the delivery of its message.
  static constexpr int64_t kOtherRequestsPerEdit = 1 + 24 + 5;

  static constexpr int64_t kTangledRequests = 7 + 2 * 5;

  // With `saves_may_break`, a session may have been lost halfway through a save.
  ClinicActions(const ClinicData& data, Style style, bool tangled_saves, bool saves_may_break);

  virtual ~ClinicActions() = default;

  // By name, if the layout has that index.
  Task<> look_up(Terminal& terminal, int64_t patient);

  // Reads the header and the newest entries, and the dictionary's definition of each field.
  virtual Task<ChartHeader> read_chart(Terminal& terminal, int64_t patient, int64_t entries);

  // Called once the patient's lock is granted and its chart read, and just before the lock is let go.
  void claim(int64_t patient, const ChartHeader& header);
  void release(int64_t patient) { editing_[patient] = false; }

  Task<OrderNumber> number_by_increment(Terminal& terminal);
  virtual Task<OrderNumber> number_under_header_lock(Terminal& terminal);
  // Writes the order, queues its message and unlocks the patient.
  virtual Task<> save(Terminal& terminal, OrderRecord order, ChartHeader opened, int64_t lane,
                      int64_t unsaved_header);

  // Delivers the lane's first message. False if it had none.
  virtual Task<bool> deliver(Terminal& terminal, int64_t lane);
  Task<> change_definition(Terminal& terminal, int64_t file, int64_t field);

 protected:
  static constexpr int64_t kByIncrement = 0;
  static constexpr int64_t kByHeader = 1;
  static int64_t definition_number(int64_t file, int64_t field) { return (file - 1) * kEntryFields + field; }

  // `known` is from before the request was made.
  void check_header(int64_t patient, std::string_view identity, const ChartHeader& header, int64_t known);
  void check_field(int64_t patient, int64_t entry, int64_t field, std::string_view value) const;
  int64_t check_definition(int64_t file, int64_t field, std::string_view value, int64_t known);

  const ClinicData& data_;
  bool saves_may_break_;
  KnownValues entry_counts_;
  KnownValues versions_{kDefinitions};
  KnownValues order_counts_{1};  // By increment, and under the header's lock.

 private:
  Task<ChartHeader> read_header(Terminal& terminal, int64_t patient);
  Task<> walk_entries(Terminal& terminal, int64_t patient, int64_t newest, int64_t count);
  Task<> page_entries(Terminal& terminal, int64_t patient, int64_t newest, int64_t count);
  Task<int64_t> write_serially(Terminal& terminal, std::vector<Update> updates, OrderRecord order);
  Task<> begin_tangle(Terminal& terminal, OrderRecord order);
  Task<> read_between_writes(Terminal& terminal, OrderRecord order, Set last);
  Task<> end_tangle(Terminal& terminal, OrderRecord order);
  Task<int64_t> write_atomically(Terminal& terminal, std::vector<Update> updates, OrderRecord order,
                                 int64_t unsaved_header);

  void check_definitions(int64_t file, const Nodes& page, const std::array<int64_t, kEntryFields>& known);

  Style style_;
  bool tangled_saves_;
  std::vector<std::atomic<bool>> editing_;
};

}  // namespace larch::bench
