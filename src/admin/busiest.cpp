#include "admin/busiest.h"

#include <fmt/core.h>

#include <cmath>
#include <map>
#include <nlohmann/json.hpp>

#include "admin/listings.h"
#include "tree/zwr.h"
#include "usage/board.h"

namespace larch::admin {
namespace {

using nlohmann::json;

constexpr double kSecondsInMinute = 60;

wire::Effort in_a_minute(wire::Effort effort, Duration period) {
  const double scale = kSecondsInMinute / seconds_in(std::max<Duration>(period, 1s));
  for (const usage::Measure measure : usage::kMeasures)
    effort.*measure = static_cast<uint64_t>(std::min(static_cast<double>(effort.*measure) * scale, 1e15));
  return effort;
}

json rates_of(const wire::Effort& effort) {
  const auto rate = [](uint64_t amount, double unit = 1) {
    return std::round(static_cast<double>(amount) / unit / kSecondsInMinute * 100) / 100;
  };
  return {{"reads_per_s", rate(effort.reads)},
          {"writes_per_s", rate(effort.writes)},
          {"waiting", rate(effort.lock_wait_us, 1e6)},
          {"rewinds_per_s", rate(effort.rewinds)}};
}

Row with_rates(Row row, const wire::Effort& effort) {
  add_rates(rates_of(effort), row);
  return row;
}

// A client may send any bytes.
std::string m_name(std::string_view text) { return std::string(Scanner(text).word()); }

std::string format_global(std::string_view name) {
  return name.starts_with(kLocalLockMark) ? m_name(name.substr(1)) : '^' + m_name(name);
}

}  // namespace

Busiest fetch_busiest(Client& client, const std::vector<ServerId>& servers) {
  std::vector<Pending> calls;
  calls.reserve(servers.size());
  for (const ServerId server : servers) calls.push_back(client.start(server, "usage", "{}", 1s));
  std::map<uint64_t, std::pair<usage::Posting, wire::Usage>> newest;
  for (const Pending& call : calls) {
    const Answer answer = call();
    if (answer.status != Status::ok) continue;
    for (codec::Decoder decoder(answer.body); !decoder.done();) {
      auto posting = decoder.next<usage::Posting>();
      auto report = codec::decode<wire::Usage>(posting.usage);
      const auto [kept, is_new] = newest.try_emplace(report.agent);
      if (is_new || posting.age < kept->second.first.age)
        kept->second = {std::move(posting), std::move(report)};
    }
  }

  Busiest busiest;
  std::map<std::string, wire::Effort> globals;
  for (const auto& [agent, each] : newest) {
    const wire::Usage& report = each.second;
    busiest.machines.push_back(
        {report.machine, each.first.certificate, in_a_minute(report.total, report.period)});
    busiest.waits.add(report.waits);
    for (const wire::SessionEffort& row : report.sessions)
      busiest.sessions.push_back({row.session, in_a_minute(row.effort, report.period), m_name(row.routine)});
    for (const wire::GlobalEffort& row : report.globals)
      usage::add(globals[format_global(row.name)], in_a_minute(row.effort, report.period));
  }
  for (const auto& [name, effort] : globals) busiest.globals.push_back({name, effort});
  return busiest;
}

std::string format_waits(const usage::Waits& waits) {
  std::vector<Row> rows = {{"WAIT", "COUNT", "P50 MS", "P99 MS", "LONGEST MS"}};
  for (const usage::WaitKind& kind : usage::kWaitKinds) {
    const Histogram& all = waits.of(kind.wait);
    Row& row = rows.emplace_back(Row{std::string(kind.name), std::to_string(all.count())});
    for (const Duration wait : {all.percentile(50), all.percentile(99), all.longest()})
      row.push_back(all.empty() ? "-" : fmt::format("{:.1f}", 1000 * seconds_in(wait)));
  }
  return format_table(std::move(rows));
}

std::string format_busiest(Client& client, ServerId leader, Busiest busiest, size_t most) {
  usage::keep_busiest(busiest.machines, most);
  usage::keep_busiest(busiest.globals, most);
  usage::keep_busiest(busiest.sessions, 8 * most);  // Some have ended.
  if (busiest.machines.empty()) return "";

  json ids = json::array();
  for (const wire::SessionEffort& row : busiest.sessions) ids.push_back(row.session.value);
  std::string text;
  if (const Answer open = client.ask(leader, "sessions", json{{"ids", ids}}.dump());
      open.status == Status::ok)
    text = format_sessions(with_efforts(json::parse(open.body).at("rows").dump(), busiest.sessions), most) +
           '\n';

  std::vector<Row> machines = {with_headings_of_rates({"MACHINE", "CERTIFICATE"})};
  for (const Busiest::Machine& row : busiest.machines)
    machines.push_back(with_rates({row.name, row.certificate}, row.effort));
  std::vector<Row> globals = {with_headings_of_rates({"GLOBAL"})};
  for (const wire::GlobalEffort& row : busiest.globals) globals.push_back(with_rates({row.name}, row.effort));
  return text + format_table(machines) + '\n' + format_table(globals) + '\n';
}

std::string with_efforts(const std::string& sessions, std::vector<wire::SessionEffort> efforts) {
  constexpr size_t kMostRanked = 2048;
  usage::keep_busiest(efforts, kMostRanked);
  std::map<uint64_t, json> rest;
  for (json& row : json::parse(sessions)) {
    const uint64_t id = row.at("id");
    rest[id] = std::move(row);
  }
  for (const auto& [id, row] : rest) efforts.push_back({SessionId{id}});
  json rows = json::array();
  for (const wire::SessionEffort& each : efforts) {
    auto found = rest.extract(each.session.value);
    if (!found) continue;
    found.mapped().update(rates_of(each.effort));
    found.mapped()["routine"] = each.routine;
    rows.push_back(std::move(found.mapped()));
  }
  return rows.dump(-1, ' ', /*ensure_ascii=*/true);  // Or a label could steer the terminal.
}

}  // namespace larch::admin
