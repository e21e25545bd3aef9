#include "bench/clinic/clinic_actions.h"

namespace larch::bench {
namespace {

std::string_view text_in(const Result& result) { return result.value ? *result.value : std::string_view(); }

}  // namespace

ClinicActions::ClinicActions(const ClinicData& data, Style style, bool tangled_saves, bool saves_may_break)
    : data_(data),
      saves_may_break_(saves_may_break),
      entry_counts_(data.patients()),
      style_(style),
      tangled_saves_(tangled_saves),
      editing_(data.patients() + 1) {}

Task<> ClinicActions::look_up(Terminal& terminal, int64_t patient) {
  if (!data_.layout().indexed) co_return;
  const Key name = data_.name(patient);
  const Result found = co_await terminal.next(name.child(""));
  expect(found.key == name.child(patient), "the index missed a patient", name);
}

Task<ChartHeader> ClinicActions::read_chart(Terminal& terminal, int64_t patient, int64_t entries) {
  const ChartHeader header = co_await read_header(terminal, patient);
  if (style_ == Style::serial) {
    co_await walk_entries(terminal, patient, header.entries, entries);
  } else {
    co_await page_entries(terminal, patient, header.entries, entries);
  }
  co_return header;
}

Task<ChartHeader> ClinicActions::read_header(Terminal& terminal, int64_t patient) {
  const int64_t known = entry_counts_.at(patient);
  std::array<Key, kHeaderReads> keys = {data_.identity_key(patient), data_.entry_count(patient),
                                        data_.doses(patient)};
  std::vector<Result> results;
  if (style_ == Style::serial) {
    for (Key& key : keys) results.push_back(co_await terminal.get(std::move(key)));
  } else {
    std::vector<Terminal::Request> requests;
    requests.reserve(keys.size());
    for (Key& key : keys) requests.emplace_back(Read(Get{std::move(key)}));
    results = co_await terminal.pipeline(std::move(requests));
  }
  const ChartHeader header{number_in(results[1]), number_in(results[2])};
  check_header(patient, text_in(results[0]), header, known);
  co_return header;
}

void ClinicActions::check_header(int64_t patient, std::string_view identity, const ChartHeader& header,
                                 int64_t known) {
  if (identity != data_.identity(patient)) wrong_answer("wrong value", data_.identity_key(patient));
  if (header.entries < std::max(known, data_.loaded_entries(patient)))
    wrong_answer("stale or lost count of entries", data_.entry_count(patient));
  // A save counts its dose before its entry, and the counter was read last.
  if (header.doses < data_.doses_due(patient, header.entries))
    wrong_answer("stale or lost dose", data_.doses(patient));
  entry_counts_.learn(patient, header.entries);
}

// Entries up to the header's count are whole and never change, so even a view knows every answer.
Task<> ClinicActions::walk_entries(Terminal& terminal, int64_t patient, int64_t newest, int64_t count) {
  const Key entries = data_.entries(patient);
  Key entry_key = entries.child(newest + 1);
  for (int64_t entry = newest; entry > newest - count; --entry) {
    Result found = co_await terminal.previous(std::move(entry_key));
    entry_key = entries.child(entry);
    expect(found.key == entry_key, "order missed an entry", entry_key);
    const int64_t file = data_.file_of(patient, entry);
    Key field_key = entry_key.child("");
    for (int64_t field = 0; field < kEntryFields; ++field) {
      found = co_await terminal.next(std::move(field_key));
      field_key = entry_key.child(field);
      expect(found.key == field_key, "order missed a field", field_key);
      const Result value = co_await terminal.get(std::move(found.key));
      check_field(patient, entry, field, text_in(value));

      const int64_t known = versions_.at(definition_number(file, field));
      const Result definition = co_await terminal.get(keys::definition(file, field));
      check_definition(file, field, text_in(definition), known);
      const Result screen = co_await terminal.data(keys::screen(file, field));
      if (screen.number != (data_.has_screen(file, field) ? 1 : 0))
        wrong_answer("wrong data", keys::screen(file, field));
    }
    found = co_await terminal.next(std::move(field_key));
    expect(found.key.empty(), "order found a field that was never written", entry_key);
  }
}

Task<> ClinicActions::page_entries(Terminal& terminal, int64_t patient, int64_t newest, int64_t count) {
  const Key entries = data_.entries(patient);
  Page fields{.root = entries,
              .after = entries.child(newest + 1),
              .reverse = true,
              .limit = static_cast<uint32_t>(count * kEntryFields)};
  int64_t seen = 0;
  while (fields.limit > 0) {
    Result page = co_await terminal.read(fields);
    for (const NodeView& node : page.nodes) {
      const int64_t entry = newest - seen / kEntryFields;
      const int64_t field = kEntryFields - 1 - seen++ % kEntryFields;
      expect(fields.limit-- > 0 && node.key == entries.child(entry, field).bytes, "a page has the wrong node",
             entries);
      check_field(patient, entry, field, node.value);
    }
    expect(page.flag || fields.limit == 0, "a page ended early", entries);
    fields.after = std::move(page.key);
  }

  // Which definitions are needed depends on the entries, so they take a second trip.
  std::vector<Terminal::Request> requests;
  std::vector<std::array<int64_t, kEntryFields>> known(count);
  for (int64_t back = 0; back < count; ++back) {
    const int64_t file = data_.file_of(patient, newest - back);
    requests.emplace_back(Read(Page{.root = Key::of(keys::kDictionary, file)}));
    for (int64_t field = 0; field < kEntryFields; ++field) {
      known[back][field] = versions_.at(definition_number(file, field));
    }
  }
  const std::vector<Result> files = co_await terminal.pipeline(std::move(requests));
  for (int64_t back = 0; back < count; ++back) {
    check_definitions(data_.file_of(patient, newest - back), files[back].nodes, known[back]);
  }
}

void ClinicActions::check_field(int64_t patient, int64_t entry, int64_t field, std::string_view value) const {
  if ((field == 0 ? after_first_piece(value) : value) != data_.entry_field(patient, entry, field)) {
    wrong_answer("wrong value", data_.entries(patient).child(entry, field));
  }
}

int64_t ClinicActions::check_definition(int64_t file, int64_t field, std::string_view value, int64_t known) {
  const int64_t version = leading_number(value);
  if (version < known || after_first_piece(value) != data_.definition(file, field, version)) {
    wrong_answer("stale or wrong definition", keys::definition(file, field));
  }
  versions_.learn(definition_number(file, field), version);
  return version;
}

void ClinicActions::check_definitions(int64_t file, const Nodes& page,
                                      const std::array<int64_t, kEntryFields>& known) {
  int64_t field = 0;
  Key wanted = keys::definition(file, field);
  for (const NodeView& node : page) {
    if (node.key != wanted.bytes) continue;
    check_definition(file, field, node.value, known[field]);
    if (++field == kEntryFields) return;
    wanted = keys::definition(file, field);
  }
  wrong_answer("a page missed a definition", wanted);
}

void ClinicActions::claim(int64_t patient, const ChartHeader& header) {
  // A lost session's lock ends before it knows, and its save may have counted a dose but no entry.
  if (saves_may_break_) return;
  if (editing_[patient].exchange(true)) wrong_answer("two sessions hold one lock", data_.chart(patient));
  if (header.doses != data_.doses_due(patient, header.entries)) {
    wrong_answer("under the lock, doses and entries disagree", data_.chart(patient));
  }
}

Task<OrderNumber> ClinicActions::number_by_increment(Terminal& terminal) {
  const int64_t known = order_counts_.at(kByIncrement);
  const int64_t count = number_in(co_await terminal.increment(keys::order_counter()));
  if (count <= known) wrong_answer("an increment repeated a number", keys::order_counter());
  order_counts_.learn(kByIncrement, count);
  co_return OrderNumber{data_.order_by_increment(count)};
}

Task<OrderNumber> ClinicActions::number_under_header_lock(Terminal& terminal) {
  const Key header = keys::order_header();
  co_await terminal.lock(header);
  const int64_t known = order_counts_.at(kByHeader);
  const int64_t count = number_in(co_await terminal.get(header)) + 1;
  expect(count > known, "stale read under a lock", header);
  if (style_ == Style::pipelined) co_return OrderNumber{data_.order_by_header(count), count};
  co_await terminal.set(header, std::to_string(count));
  terminal.once_acknowledged([this, count] { order_counts_.learn(kByHeader, count); });
  co_await terminal.unlock(header);
  co_return OrderNumber{data_.order_by_header(count)};
}

Task<> ClinicActions::save(Terminal& terminal, OrderRecord order, ChartHeader opened, int64_t lane,
                           int64_t unsaved_header) {
  std::vector<Update> updates;
  data_.add_order(order, updates);
  data_.add_entry(order, updates);
  updates.emplace_back(Increment{data_.doses(order.patient)});
  updates.emplace_back(Set{data_.entry_count(order.patient), std::to_string(order.entry)});
  updates.emplace_back(Set{keys::lane(lane).append(order.number), order.text()});
  int64_t doses = 0;
  if (style_ == Style::serial) {
    doses = co_await write_serially(terminal, std::move(updates), order);
  } else {
    doses = co_await write_atomically(terminal, std::move(updates), order, unsaved_header);
  }
  if (doses != opened.doses + 1) wrong_answer("a dose was doubled or lost", data_.doses(order.patient));
}

Task<int64_t> ClinicActions::write_serially(Terminal& terminal, std::vector<Update> updates,
                                            OrderRecord order) {
  int64_t doses = 0;
  if (tangled_saves_) co_await begin_tangle(terminal, order);
  for (size_t at = 0; at < updates.size(); ++at) {
    const Result result = co_await terminal.execute(updates[at]);
    if (std::holds_alternative<Increment>(updates[at])) {
      doses = number_in(result);
    } else if (tangled_saves_ && at % 4 == 1) {
      co_await read_between_writes(terminal, order, std::get<Set>(updates[at]));
    }
  }
  if (tangled_saves_) co_await end_tangle(terminal, order);
  terminal.once_acknowledged([this, order] { entry_counts_.learn(order.patient, order.entry); });
  // FileMan reads a file's header back after adding to it.
  const int64_t entries = number_in(co_await terminal.get(data_.entry_count(order.patient)));
  if (entries != order.entry)
    wrong_answer("a session can't read its own write", data_.entry_count(order.patient));
  release(order.patient);
  co_await terminal.unlock(data_.chart(order.patient));
  co_await terminal.barrier();
  co_return doses;
}

// As a program does that calls a library, which can't know what its caller has locked.
Task<> ClinicActions::begin_tangle(Terminal& terminal, OrderRecord order) {
  co_await terminal.lock(data_.chart(order.patient));
  co_await terminal.lock(data_.entries(order.patient).append(order.entry));
  co_await terminal.set(data_.draft(order.patient).append(order.entry), order.text());
}

Task<> ClinicActions::read_between_writes(Terminal& terminal, OrderRecord order, Set last) {
  const int64_t file = data_.file_of(order.patient, order.entry);
  const int64_t known = versions_.at(definition_number(file, 0));
  const Result definition = co_await terminal.get(keys::definition(file, 0));
  check_definition(file, 0, text_in(definition), known);
  // Its consumer may already have killed a message.
  if (last.key.name() == keys::kQueue) co_return;
  const Result written = co_await terminal.get(last.key);
  expect(written.value == last.value, "a session can't read its own write", last.key);
}

Task<> ClinicActions::end_tangle(Terminal& terminal, OrderRecord order) {
  const Key draft = data_.draft(order.patient);
  co_await terminal.kill(draft);
  const Result left = co_await terminal.data(draft);
  expect(left.number == 0, "a session can't read its own kill", draft);
  co_await terminal.unlock(data_.entries(order.patient).append(order.entry));
  co_await terminal.unlock(data_.chart(order.patient));
}

Task<int64_t> ClinicActions::write_atomically(Terminal& terminal, std::vector<Update> updates,
                                              OrderRecord order, int64_t unsaved_header) {
  const Condition unchanged{data_.entry_count(order.patient), Test::equals, std::to_string(order.entry - 1)};
  Unlock unlock{{data_.chart(order.patient)}};
  if (unsaved_header != 0) {
    updates.emplace_back(Set{keys::order_header(), std::to_string(unsaved_header)});
    unlock.names.push_back(keys::order_header());
  }
  std::vector<Terminal::Request> requests;
  requests.emplace_back(Command(Atomic{{unchanged}, std::move(updates)}));
  requests.emplace_back(Command(std::move(unlock)));
  release(order.patient);
  const std::vector<Result> results = co_await terminal.pipeline(std::move(requests));
  entry_counts_.learn(order.patient, order.entry);
  order_counts_.learn(kByHeader, unsaved_header);
  co_return results[0].nodes.empty() ? 0 : leading_number((*results[0].nodes.begin()).value);
}

Task<bool> ClinicActions::deliver(Terminal& terminal, int64_t lane) {
  const Result first = co_await terminal.next(keys::lane(lane).append(""));
  if (first.key.empty()) co_return false;
  const int64_t order = leading_number(first.key.last_subscript());
  const Result message = co_await terminal.get(first.key);
  const Result record = co_await terminal.get(keys::order_field(order, 0));
  expect(message.value && message.value == record.value, "a message doesn't match its order", first.key);
  const int64_t deliveries = number_in(co_await terminal.increment(keys::deliveries(order)));
  expect(deliveries == 1 || saves_may_break_, "a message was delivered twice", first.key);
  co_await terminal.kill(first.key);
  co_return true;
}

Task<> ClinicActions::change_definition(Terminal& terminal, int64_t file, int64_t field) {
  const int64_t known = versions_.at(definition_number(file, field));
  const Result old = co_await terminal.get(keys::definition(file, field));
  const int64_t version = check_definition(file, field, text_in(old), known) + 1;
  co_await terminal.set(keys::definition(file, field), data_.versioned_definition(file, field, version));
  versions_.learn(definition_number(file, field), version);
}

}  // namespace larch::bench
