#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "bench/report.h"

namespace larch::bench {
namespace {

using Json = nlohmann::json;

constexpr int kFormat = 1;
constexpr std::array<const char*, kWaits> kWaitNames = {
    "view", "open",   "save",     "contended_open", "start_delay", "chart_in_m", "hand_over",
    "trip", "get",    "data",     "order",          "page",        "set",        "increment",
    "kill", "atomic", "try_lock", "lock",           "unlock"};
constexpr std::array<const char*, kCounts> kCountNames = {
    "requests",   "reads",           "local_reads",       "hand_overs",    "save_calls",
    "audit_rows", "abandoned_opens", "unstarted_actions", "lost_sessions", "failed_checks"};

double share(uint64_t part, uint64_t whole) {
  return whole == 0 ? 0 : static_cast<double>(part) / static_cast<double>(whole);
}
double per_second(const Report& report, Count count) {
  return report[count] == 0 ? 0 : static_cast<double>(report[count]) / seconds_in(report.measured);
}

Json describe(const Histogram& waits) {
  return {{"count", waits.count()},
          {"p50_ms", milliseconds_in(waits.percentile(50))},
          {"p99_ms", milliseconds_in(waits.percentile(99))},
          {"p999_ms", milliseconds_in(waits.percentile(99.9))},
          {"max_ms", milliseconds_in(waits.longest())},
          {"histogram", waits.packed()}};
}

Histogram histogram_in(const Json& packed) { return Histogram::unpack(packed.get<std::vector<uint64_t>>()); }

// By column, which keeps the result of a long run small.
Json describe_timeline(const Report& report) {
  Json timeline = {{"slot_ns", report.slot_width.count()}};
  for (const char* column : {"requests", "p50_ms", "p99_ms", "max_ms", "histograms"}) {
    timeline[column] = Json::array();
  }
  for (const TimeSlot& slot : report.timeline) {
    timeline["requests"].push_back(slot.requests);
    timeline["p50_ms"].push_back(milliseconds_in(slot.waits.percentile(50)));
    timeline["p99_ms"].push_back(milliseconds_in(slot.waits.percentile(99)));
    timeline["max_ms"].push_back(milliseconds_in(slot.waits.longest()));
    timeline["histograms"].push_back(slot.waits.packed());
  }
  return timeline;
}

double in_trips(Duration wait, const Report& report) {
  return seconds_in(wait) / seconds_in(report[Wait::trip].percentile(50));
}

std::string table_row(std::string_view name, const Histogram& waits, const Report& report) {
  if (waits.count() == 0) return "";
  std::string row = fmt::format("{:<15}{:>12}{:>11.4f}{:>11.4f}{:>11.4f}{:>11.4f}", name, waits.count(),
                                milliseconds_in(waits.percentile(50)), milliseconds_in(waits.percentile(99)),
                                milliseconds_in(waits.percentile(99.9)), milliseconds_in(waits.longest()));
  if (report[Wait::trip].count() > 0) {
    row += fmt::format("{:>11.2f}{:>11.2f}", in_trips(waits.percentile(50), report),
                       in_trips(waits.percentile(99), report));
  }
  return row + "\n";
}

std::string verdict(const Report& report) {
  if (report.passed()) {
    return report.final_check_done ? "checks passed: every answer, and the database at the end\n"
                                   : "checks passed: every answer\n";
  }
  std::string text = fmt::format("{} CHECKS FAILED:\n", report[Count::failed_checks]);
  for (const std::string& failure : report.failures) text += fmt::format("  {}\n", failure);
  return text;
}

}  // namespace

std::string to_text(const Report& report) {
  if (report.measured == Duration::zero()) return verdict(report);
  const Histogram requests = report.all_requests();
  std::string text = report.workload + ":";
  for (const auto& [name, value] : report.settings) text += fmt::format(" {}={}", name, value);
  text += fmt::format("\n{:<15}{:>12}{:>11}{:>11}{:>11}{:>11}{}\n", "wait (ms)", "count", "p50", "p99",
                      "p99.9", "max", report[Wait::trip].count() > 0 ? "  p50 trips  p99 trips" : "");
  for (size_t wait = 0; wait < kWaits; ++wait)
    text += table_row(kWaitNames[wait], report.waits[wait], report);
  text += table_row("any request", requests, report);
  if (report[Count::save_calls] > 0) {
    text += fmt::format("{:.1f} writes and lock calls in a save\n",
                        share(report[Count::save_calls], report[Wait::save].count()));
  }
  text += fmt::format("{:.0f} requests/s for {:g} s", per_second(report, Count::requests),
                      seconds_in(report.measured));
  if (report[Wait::chart_in_m].count() == 0) {
    text += fmt::format("; {:.1f}% of reads answered in the client's process",
                        100 * share(report[Count::local_reads], report[Count::reads]));
  }
  text += "\n";
  if (report[Count::hand_overs] > 0) {
    text += fmt::format("{:.0f} hand-overs/s\n", per_second(report, Count::hand_overs));
  }
  if (const uint64_t contended = report[Wait::contended_open].count(); contended > 0) {
    text += fmt::format("{:.1f}% of opens met another editor; {} gave up\n",
                        100 * share(contended, contended + report[Wait::open].count()),
                        report[Count::abandoned_opens]);
  }
  if (report[Count::unstarted_actions] > 0) {
    text += fmt::format("overloaded: {} actions never started\n", report[Count::unstarted_actions]);
  }
  text += fmt::format("longest stall {:.1f} ms; {} sessions lost\n", milliseconds_in(requests.longest()),
                      report[Count::lost_sessions]);
  return text + verdict(report);
}

std::string to_json(const Report& report) {
  const Histogram requests = report.all_requests();
  Json json = {{"format", kFormat},
               {"workload", report.workload},
               {"settings", report.settings},
               {"measured_ns", report.measured.count()},
               {"requests_per_s", per_second(report, Count::requests)},
               {"hand_overs_per_s", per_second(report, Count::hand_overs)},
               {"local_read_share", share(report[Count::local_reads], report[Count::reads])},
               {"longest_stall_ms", milliseconds_in(requests.longest())},
               {"passed", report.passed()},
               {"final_check_done", report.final_check_done},
               {"failures", report.failures},
               {"parts", Json::array()},
               {"timeline", describe_timeline(report)}};
  for (size_t count = 0; count < kCounts; ++count) json[kCountNames[count]] = report.counts[count];
  for (size_t wait = 0; wait < kWaits; ++wait) json["waits"][kWaitNames[wait]] = describe(report.waits[wait]);
  json["waits"]["request"] = describe(requests);
  if (report[Wait::trip].count() > 0) {
    const double trip_ms = milliseconds_in(report[Wait::trip].percentile(50));
    for (Json& wait : json["waits"]) {
      wait["p50_trips"] = wait["p50_ms"].get<double>() / trip_ms;
      wait["p99_trips"] = wait["p99_ms"].get<double>() / trip_ms;
    }
  }
  for (const auto& [part, ledger] : report.parts) {
    json["parts"].push_back({{"part", part},
                             {"saves", ledger.saves},
                             {"checksum", ledger.checksum},
                             {"interrupted", ledger.interrupted}});
  }
  return json.dump(-1, ' ', false, Json::error_handler_t::replace) + "\n";
}

Report report_from_json(const std::string& text) {
  const Json json = Json::parse(text);
  if (json.at("format") != kFormat) throw std::runtime_error("the result is in another version's format");
  Report report;
  json.at("workload").get_to(report.workload);
  json.at("settings").get_to(report.settings);
  json.at("failures").get_to(report.failures);
  report.measured = Duration(json.at("measured_ns").get<int64_t>());
  for (size_t count = 0; count < kCounts; ++count) json.at(kCountNames[count]).get_to(report.counts[count]);
  for (size_t wait = 0; wait < kWaits; ++wait) {
    report.waits[wait] = histogram_in(json.at("waits").at(kWaitNames[wait]).at("histogram"));
  }
  for (const Json& part : json.at("parts")) {
    Ledger& ledger = report.parts[part.at("part").get<int>()];
    part.at("saves").get_to(ledger.saves);
    part.at("checksum").get_to(ledger.checksum);
    part.at("interrupted").get_to(ledger.interrupted);
  }
  const Json& timeline = json.at("timeline");
  report.slot_width = Duration(timeline.at("slot_ns").get<int64_t>());
  for (size_t slot = 0; slot < timeline.at("requests").size(); ++slot) {
    report.timeline.push_back(
        {timeline.at("requests").at(slot).get<uint64_t>(), histogram_in(timeline.at("histograms").at(slot))});
  }
  return report;
}

}  // namespace larch::bench
