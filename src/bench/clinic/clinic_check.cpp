#include <fmt/core.h>

#include <algorithm>
#include <set>

#include "bench/clinic/clinic.h"
#include "bench/loader.h"

namespace larch::bench {
namespace {

using Subscripts = std::vector<std::string>;

// What the database holds of one order.
struct FoundOrder {
  OrderRecord record;
  int64_t fields = 0;
  int64_t index_entries = 0;
  int64_t deliveries = 0;
  int64_t messages = 0;
  bool in_chart = false;

  const char* flaw() const {
    if (fields != kOrderFields) return "lacks a field";
    if (index_entries != 3) return "lacks an index entry";
    if (!in_chart) return "isn't in its chart";
    if (record.run != 0 && deliveries + messages == 0) return "lost its message";
    return nullptr;
  }
};

// Reads every node once, and keeps about 100 bytes for each order.
class FinalCheck {
 public:
  FinalCheck(const ClinicData& data, Report& report, bool saves_may_break)
      : data_(data), report_(report), saves_may_break_(saves_may_break) {}

  Task<> run(Terminal& terminal) {
    // Orders' numbers collate before the indexes' names, so every order is known before its index entries.
    co_await scan(terminal, keys::kOrders, &FinalCheck::visit_order_file);
    co_await scan(terminal, keys::kQueue, &FinalCheck::visit_message);
    co_await scan(terminal, keys::kCharts, &FinalCheck::visit_chart);
    end_chart();
    if (charts_ != data_.patients())
      report_.fail(fmt::format("{} of {} charts are there", charts_, data_.patients()));
    if (names_ != (data_.layout().indexed ? data_.patients() : 0))
      report_.fail(fmt::format("the index has {} names", names_));
    co_await scan(terminal, keys::kFiles, &FinalCheck::visit_file);
    end_file();
    co_await scan(terminal, keys::kAudit, &FinalCheck::visit_audit_row);
    if (audit_rows_ < report_[Count::audit_rows])
      report_.fail(fmt::format("{} of {} audit rows are there", audit_rows_, report_[Count::audit_rows]));
    compare_with_ledgers();
  }

  // Of all that it read.
  uint64_t digest() const { return digest_; }

 private:
  using Visitor = void (FinalCheck::*)(const Key&, const Subscripts&, std::string_view);

  struct Chart {
    int64_t patient = 0;
    int64_t doses = 0;
    int64_t entries = 0;
    int64_t nodes = 0;
  };

  Task<> scan(Terminal& terminal, std::string_view global, Visitor visit) {
    Page request{.root = Key::of(global)};
    for (bool more = true; more;) {
      Result page = co_await terminal.read(request);
      for (const NodeView& node : page.nodes) {
        const std::hash<std::string_view> hash;
        digest_ = hash_of(digest_, hash(node.key), hash(node.value));
        const Key key{std::string(node.key)};
        Subscripts subscripts = key.subscripts();
        if (global == keys::kCharts && std::ssize(subscripts) >= data_.layout().depth)
          subscripts.erase(subscripts.begin(), subscripts.begin() + data_.layout().depth - 1);
        subscripts.resize(4);
        try {
          (this->*visit)(key, subscripts, node.value);
        } catch (const WrongAnswer& error) {
          report_.fail(error.what());
        }
      }
      more = page.flag;
      request.after = std::move(page.key);
    }
  }

  FoundOrder* find(std::string_view number_text) {
    const int64_t number = leading_number(number_text);
    const auto found = std::partition_point(orders_.begin(), orders_.end(), [&](const FoundOrder& order) {
      return order.record.number < number;
    });
    return found != orders_.end() && found->record.number == number ? &*found : nullptr;
  }

  void visit_order_file(const Key& key, const Subscripts& subscripts, std::string_view value) {
    if (key.depth() == 1) return;  // The header or the counter.
    if (key.depth() == 3) return visit_index_entry(key, subscripts);
    const int64_t number = leading_number(subscripts[0]);
    if (subscripts[1] == "0") orders_.push_back({OrderRecord::parse(number, value)});
    expect(!orders_.empty() && orders_.back().record.number == number, "a field has no order", key);
    if (subscripts[1] == "SENT") {
      orders_.back().deliveries = leading_number(value);
      return;
    }
    ++orders_.back().fields;
    expect(subscripts[1] == "0" || value == data_.order_field(number, leading_number(subscripts[1])),
           "wrong value", key);
  }

  void visit_index_entry(const Key& key, const Subscripts& subscripts) {
    FoundOrder* order = find(subscripts[2]);
    if (order == nullptr) wrong_answer("an index entry is orphaned", key);
    const auto entries = data_.index_entries(order->record);
    expect(std::find(entries.begin(), entries.end(), key) != entries.end(),
           "an index entry isn't its order's", key);
    ++order->index_entries;
  }

  void visit_message(const Key& key, const Subscripts& subscripts, std::string_view value) {
    FoundOrder* order = find(subscripts[1]);
    if (order == nullptr || order->record.text() != value) wrong_answer("a message has no order", key);
    ++order->messages;
  }

  void visit_chart(const Key& key, const Subscripts& subscripts, std::string_view value) {
    if (subscripts[0] == "B") {
      ++names_;
      const int64_t named = leading_number(subscripts[2]);
      return expect(key == data_.name(named).append(named), "a name isn't its patient's", key);
    }
    if (subscripts[1] == "DRAFT") return expect(saves_may_break_, "a draft was left behind", key);
    const int64_t patient = leading_number(subscripts[0]);
    if (patient != chart_.patient) {
      end_chart();
      chart_ = {patient};
    }
    const int64_t entry = leading_number(subscripts[2]);
    if (entry > chart_.entries) return expect(saves_may_break_, "an entry is beyond its chart's count", key);
    ++chart_.nodes;
    if (subscripts[1] == "0") {
      expect(value == data_.identity(patient), "wrong value", key);
    } else if (subscripts[1] == "DOSE") {
      chart_.doses = leading_number(value);
    } else if (entry == 0) {
      chart_.entries = leading_number(value);
    } else {
      visit_entry_field(key, entry, leading_number(subscripts[3]), value);
    }
  }

  void visit_entry_field(const Key& key, int64_t entry, int64_t field, std::string_view value) {
    const std::string_view text = field == 0 ? after_first_piece(value) : value;
    expect(text == data_.entry_field(chart_.patient, entry, field), "wrong value", key);
    if (field != 0 || entry < data_.loaded_entries(chart_.patient)) return;
    FoundOrder* order = find(value);
    if (order == nullptr || order->record.patient != chart_.patient || order->record.entry != entry) {
      wrong_answer("an entry's order is lost", key);
    }
    order->in_chart = true;
  }

  void end_chart() {
    if (chart_.patient == 0) return;
    ++charts_;
    if (chart_.entries < data_.loaded_entries(chart_.patient) ||
        chart_.nodes != ClinicActions::kHeaderReads + chart_.entries * kEntryFields) {
      report_.fail(fmt::format("the chart of patient {} lacks a node", chart_.patient));
    }
    const int64_t extra_doses = chart_.doses - data_.doses_due(chart_.patient, chart_.entries);
    if (extra_doses < 0) report_.fail(fmt::format("patient {} lost a dose", chart_.patient));
    if (extra_doses > 0) extra_doses_[chart_.patient] = extra_doses;
  }

  void visit_file(const Key& /*key*/, const Subscripts& subscripts, std::string_view value) {
    if (subscripts[1] != "0") {
      --uncounted_records_;
      return;
    }
    end_file();
    uncounted_records_ = leading_number(value);
  }

  void end_file() {
    if (uncounted_records_ > 0 || (uncounted_records_ < 0 && !saves_may_break_))
      report_.fail("a file's header disagrees with its records");
  }

  void visit_audit_row(const Key& /*key*/, const Subscripts& subscripts, std::string_view /*value*/) {
    if (leading_number(subscripts[0]) == run_) ++audit_rows_;
  }

  void compare_with_ledgers() {
    std::set<int64_t> interrupted;
    for (const auto& [part, ledger] : report_.parts)
      interrupted.insert(ledger.interrupted.begin(), ledger.interrupted.end());

    std::map<int, Ledger> found;
    for (const FoundOrder& order : orders_) {
      const OrderRecord& record = order.record;
      const auto part = static_cast<int>(record.part);
      const bool vouched_for =
          record.run == run_ && report_.parts.contains(part) && !interrupted.contains(record.number);
      if (vouched_for) found[part].add(record.number);
      if (const char* flaw = order.flaw();
          flaw != nullptr && (vouched_for || record.run == 0 || !saves_may_break_)) {
        report_.fail(fmt::format("order {} {}", record.number, flaw));
      } else if (!order.in_chart) {
        --extra_doses_[record.patient];  // A broken save may have counted its dose.
      }
      if (order.deliveries + order.messages > 1 && !saves_may_break_) {
        report_.fail(fmt::format("the message of order {} was doubled", record.number));
      }
    }
    for (const auto& [patient, extra] : extra_doses_) {
      if (extra > 0)
        report_.fail(fmt::format("the dose counter of patient {} is {} too high", patient, extra));
    }
    for (const auto& [part, ledger] : report_.parts) {
      if (found[part].saves != ledger.saves || found[part].checksum != ledger.checksum) {
        report_.fail(fmt::format("the {} orders that part {} saved are not the {} on file", ledger.saves,
                                 part, found[part].saves));
      }
    }
  }

  const ClinicData& data_;
  Report& report_;
  bool saves_may_break_;
  int64_t run_ = report_.settings.contains("run") ? leading_number(report_.settings.at("run")) : -1;
  uint64_t digest_ = 0;
  int64_t names_ = 0;
  int64_t uncounted_records_ = 0;  // The header's count, less the records seen.
  uint64_t audit_rows_ = 0;
  std::vector<FoundOrder> orders_;  // By number.
  Chart chart_;
  int64_t charts_ = 0;
  std::map<int64_t, int64_t> extra_doses_;  // By patient.
};

}  // namespace

void check_clinic(Target& target, Report& report, bool allow_lost_sessions) {
  const ClinicData data = loaded_clinic(target);
  const auto check_into = [&](Report& findings) {
    FinalCheck check(data, findings, allow_lost_sessions);
    with_session(target, [&](Terminal& terminal) { return check.run(terminal); });
    return check.digest();
  };
  Report checked = report;
  const uint64_t digest = check_into(checked);
  // Not every target has views, so the pages are of many instants. A save between two looks like a loss.
  if (Report again;
      checked[Count::failed_checks] > report[Count::failed_checks] && check_into(again) != digest)
    return report.fail("the database changed while it was checked: end every load, and check it again");
  report = std::move(checked);
  report.final_check_done = true;
}

}  // namespace larch::bench
