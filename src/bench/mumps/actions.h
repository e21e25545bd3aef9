#pragma once

#include "bench/clinic/clinic_actions.h"
#include "bench/mumps/session.h"

namespace larch::bench::mumps {

// The routine that is ZBCHART.m for charts at that depth.
std::string chart_routine(int depth);

// Has each terminal's process run ZBCHART.m, and checks its screens as the other styles check their answers.
class Actions final : public ClinicActions {
 public:
  Actions(const ClinicData& data, bool saves_may_break)
      : ClinicActions(data, Style::serial, false, saves_may_break) {}

  Task<ChartHeader> read_chart(Terminal& terminal, int64_t patient, int64_t entries) override;
  Task<OrderNumber> number_under_header_lock(Terminal& terminal) override;
  Task<> save(Terminal& terminal, OrderRecord order, ChartHeader opened, int64_t lane,
              int64_t unsaved_header) override;
  Task<bool> deliver(Terminal& terminal, int64_t lane) override;

 private:
  // Of the definitions, when an action began. One that is older on its screen is stale.
  using Versions = std::vector<int64_t>;

  Versions known_versions() const;
  void check_dictionary(Screen& screen, int64_t file, int64_t field, const Versions& known);
  void check_save(Screen screen, const OrderRecord& order, ChartHeader opened, const Versions& known);
  std::string entry(std::string_view label) const;
};

}  // namespace larch::bench::mumps
