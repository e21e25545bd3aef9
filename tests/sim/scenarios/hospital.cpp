#include "sim/scenarios/hospital.h"

#include <algorithm>

namespace larch::sim::hospital {
namespace {

constexpr int64_t kRecordsAtFirst = 4;

struct File {
  Key root;
  std::string indexes;  // The fields that have one.
  std::string audited;
};

// A field is a letter, or a digit for a text. As in VistA, some globals hold both fixed tables and busy
// files.
const std::map<std::string, File>& files() {
  static const std::map<std::string, File> all{
      {"USER", {Key::of("PERSON", 1), "N"}},
      {"NAMES", {Key::of("PERSON", 2), "NP"}},
      {"ITEM", {Key::of("CLINIC", 1), "N"}},
      {"VITAL", {Key::of("CLINIC", 2), "NPWI"}},
      {"ALLERGY", {Key::of("CLINIC", 3), "NP", "S"}},
      {"CONSULT", {Key::of("CLINIC", 4), "NPWIS"}},
      {"PATIENT", {Key::of("PAT"), "NW1", "123456789"}},
      {"ORDER", {Key::of("ORDER"), "NPWIS"}},
      {"NOTE", {Key::of("NOTE"), "NPWIS1"}},
      {"VISIT", {Key::of("VISIT"), "NPWI"}},
      {"PROVIDER", {Key::of("PROVIDER"), "NP"}},
      {"ENCOUNTER", {Key::of("ENCOUNTER"), "NPW"}},
      {"ENROLMENT", {Key::of("ENROLMENT"), "NPS"}},
      {"SPECIMEN", {Key::of("SPECIMEN"), "NPW"}},
      {"APPOINTMENT", {Key::of("APPOINTMENT"), "NPWI", "S"}},
      {"CHANGE", {Key::of("CHANGE"), "NW"}},
      {"SIGNON", {Key::of("SIGNON"), "NWS"}},
      {"MESSAGE", {Key::of("MESSAGE"), "NW"}},
      {"ALERT", {Key::of("ALERT"), "NPW"}},
      {"BODY", {Key::of("MESSAGES", 1), "NW"}},
      {"ENVELOPE", {Key::of("MESSAGES", 2), "NWS"}},
  };
  return all;
}

int64_t number_in(const std::string& text) { return text.empty() ? 0 : std::stoll(text); }

// NOLINTBEGIN(misc-no-recursion): a change to a patient adds a record, which is not audited.
class Terminal {
 public:
  Terminal(Mumps& m, Desk& desk) : m_(m), desk_(desk) {}

  static const std::vector<std::pair<std::string, void (Terminal::*)()>>& actions() {
    static const std::vector<std::pair<std::string, void (Terminal::*)()>> all{
        {"signon", &Terminal::signon},       {"register", &Terminal::enrol},
        {"lookup", &Terminal::lookup},       {"address", &Terminal::edit<'1'>},
        {"phone", &Terminal::edit<'6'>},     {"vital", &Terminal::vital},
        {"visit", &Terminal::visit},         {"note", &Terminal::note},
        {"amend", &Terminal::amend},         {"notesign", &Terminal::notesign},
        {"order", &Terminal::order<1>},      {"ordersign", &Terminal::ordersign},
        {"lab", &Terminal::order<3>},        {"labsign", &Terminal::labsign},
        {"consult", &Terminal::order<3>},    {"consultsign", &Terminal::consultsign},
        {"allergy", &Terminal::allergy},     {"book", &Terminal::book},
        {"cancel", &Terminal::cancel},       {"reindex", &Terminal::reindex_note},
        {"add", &Terminal::add_vital},       {"delete", &Terminal::delete_vital},
        {"insert", &Terminal::insert_vital}, {"task", &Terminal::queue_task},
        {"mail", &Terminal::mail},           {"alert", &Terminal::alert},
        {"message", &Terminal::message},     {"send", &Terminal::send},
        {"prefer", &Terminal::prefer},       {"signoff", &Terminal::signoff}};
    return all;
  }
  // It is none of the thirty.
  void arrive() {
    for (int64_t place = m_.clock(1s) / 1s * 1'000'000;; ++place) {
      const Key entry = Key::of("LOG", place);
      lock(entry);
      const bool is_free = !m_.has(entry);
      if (is_free) m_.set(entry, "token");
      m_.unlock({entry});
      if (is_free) return signon();
    }
  }
  int manage(int most) {
    const Key ready = Key::of("QUEUE", "READY");
    int moved = 0;
    for (; moved < most && m_.has(Key::of("QUEUE", "DUE")); ++moved) {
      m_.set(Key::of("QUEUE", "ALIVE"), now());
      const Key entry = take_task(Key::of("QUEUE", "DUE"));
      advance(entry, "ready");
      under(ready, [&] { m_.set(ready.child(entry.parent().last_subscript(), entry.last_subscript()), ""); });
      lock(Key::of("QUEUE", "IDLE"));
      m_.ask(Order{Key::of("QUEUE", "IDLE", "")});
      m_.unlock_all();
    }
    return moved;
  }
  int work(int most) {
    const Key idle = Key::of("QUEUE", "IDLE");
    int ran = 0;
    while (ran < most && m_.has(Key::of("QUEUE", "READY"))) {
      const Key entry = take_task(Key::of("QUEUE", "READY"));
      if (entry.empty()) continue;
      under(idle, [&] { m_.kill(idle.child(m_.job())); });
      advance(entry, "done");
      m_.kill(Key::of("TASK", entry.last_subscript()));
      m_.unlock_all();
      under(idle, [&] { m_.set(idle.child(m_.job()), ""); });
      ++ran;
    }
    return ran;
  }

 private:
  // ZHTERM
  void lock(const Key& name) {
    while (!m_.lock({name}, desk_.lock_timeout)) continue;
  }
  void under(const Key& name, const Task& work) {
    lock(name);
    work();
    m_.unlock({name});
  }
  std::string now() { return std::to_string(m_.clock(1s) / 1s); }
  int64_t count(const Key& counter) {
    const int64_t number = number_in(m_.get(counter)) + 1;
    m_.set(counter, std::to_string(number));
    return number;
  }
  Key scratch(std::string_view use) const { return Key::of("TMP", m_.job(), use); }
  Key own() const { return Key::of("JOB", m_.job()); }
  Key busy(std::string_view with) const { return Key::of("BUSY", with, desk_.patient); }
  Key record_in(const std::string& file) const {
    return files().at(file).root.child(file == "PATIENT" ? desk_.patient : desk_.last.at(file));
  }

  // ZHFILE
  std::string get(const std::string& file, char field) {
    m_.get(Key::of("DD", file));
    m_.has(record_in(file));
    return m_.get(record_in(file).child(std::string(1, field)));
  }
  void index(const std::string& file, char field, const std::string& value, bool sets) {
    const File& about = files().at(file);
    if (value.empty() || about.indexes.find(field) == std::string::npos) return;
    const Key entry = about.root.child(fmt::format("X{}", field), value, record_in(file).last_subscript());
    sets ? m_.set(entry, "") : m_.kill(entry);
  }
  void put(const std::string& file, char field, const std::string& value) {
    m_.compute(desk_.step);
    if (field == 'P') get("PATIENT", 'N');
    index(file, field, get(file, field), false);
    m_.set(record_in(file).child(std::string(1, field)), value);
    index(file, field, value, true);
    if (files().at(file).audited.find(field) == std::string::npos) return;
    audit(file);
    if (field < '1' || field > '7') return;
    next_number("CHANGE");
    add("CHANGE", 0);
    reindex("CHANGE");
    if (field <= '5') queue_task();
  }
  int64_t claim_after(const Key& root, Duration timeout) {
    for (int64_t number = number_in(m_.get(root.child(0))) + 1;; ++number) {
      if (m_.has(root.child(number)) || !m_.lock({root.child(number)}, timeout)) continue;
      if (!m_.has(root.child(number))) return number;
      m_.unlock({root.child(number)});
    }
  }
  void audit(const std::string& file) {
    const Key root = Key::of("AUDIT", file);
    m_.get(root.child(0));
    const std::string time = now();
    const int64_t entry = claim_after(root, 0s);
    m_.set(root.child(entry, 0), "changed");
    m_.unlock({root.child(entry)});
    m_.set(root.child(0), std::to_string(entry));
    m_.set(root.child("D", time, entry), "");
    m_.set(root.child(entry, 0), m_.get(root.child(entry, 0)) + time);
  }
  // It chooses the number under the header's lock, or else `hopes` for one before that.
  void add(const std::string& file, int texts, bool hopes = false) {
    const Key& root = files().at(file).root;
    const Key staged = scratch("ADD").child(file);
    const bool has_patient = files().at(file).indexes.find('P') != std::string::npos;
    const std::string fields = std::string(has_patient ? "PSI" : "SI") + std::string("123456789", texts);
    m_.kill(staged);
    for (const char field : fields)
      m_.set(staged.child(int64_t{field}), std::to_string(field == 'P' ? desk_.patient : 1));
    if (!hopes) lock(root.child(0));
    const int64_t number = desk_.last[file] = claim_after(root, hopes ? 3s : 0s);
    if (file == "PATIENT") desk_.patient = number;
    if (desk_.times_its_adds) m_.clock(1us);
    if (hopes) lock(root.child(0));
    const int64_t highest = number_in(m_.get(root.child(0)));
    const std::string time = now();
    m_.set(root.child(number, "N"), "name");
    m_.set(root.child(0), std::to_string(std::max(highest, number)));
    m_.unlock({root.child(0)});
    index(file, 'N', "name", true);
    index(file, 'W', time, true);
    m_.unlock({root.child(number)});
    for (const char field : fields) put(file, field, m_.get(staged.child(int64_t{field})));
    m_.kill(staged);
  }
  void insert(const std::string& file, int texts) { add(file, texts, /*hopes=*/true); }
  void list(const std::string& file, int64_t node, int entries, bool locks) {
    const Key list = record_in(file).child("L", node);
    for (; entries > 0; --entries) {
      if (locks) lock(list.child(0));
      const int64_t entry = count(list.child(0));
      m_.set(list.child(entry), get(file, 'N'));
      if (locks) m_.unlock({list.child(0)});
    }
  }
  void listed(const std::string& file) {
    under(record_in(file), [&] { list(file, 3, 2, false); });
  }
  void text(const std::string& file, int64_t node, bool merges) {
    const Key text = record_in(file).child("T", node);
    m_.set(scratch("TEXT").child(1), "a line");
    m_.kill(text);
    merges ? m_.merge({text, scratch("TEXT")}) : m_.set(text.child(1), m_.get(scratch("TEXT").child(1)));
    m_.kill(scratch("TEXT"));
  }
  void indexes(const std::string& file, bool sets) {
    for (const char field : files().at(file).indexes) index(file, field, get(file, field), sets);
  }
  void reindex(const std::string& file) {
    under(record_in(file), [&] {
      indexes(file, false);
      indexes(file, true);
    });
  }

  // ZHKERN and ZHTASK
  void event(const std::string& file) {
    m_.compute(desk_.step);
    m_.set(scratch("EVENT").child(1),
           m_.get(Key::of("PAR", 1)) + m_.get(files().at("ITEM").root.child(1, "N")));
    m_.set(scratch("EVENT").child(2), get(file, 'P') + get(file, 'S'));
    m_.kill(scratch("EVENT"));
  }
  void next_number(std::string_view name) {
    under(Key::of("PAR", "SITE", name), [&] { count(Key::of("PAR", "SITE", name)); });
  }
  void post(const Key& box) {
    under(box, [&] { m_.set(box.child(count(box.child(0))), "new"); });
  }
  void queue_task() {
    const std::string time = now();
    lock(Key::of("TASK", 0));
    const int64_t task = count(Key::of("TASK", 0));
    under(Key::of("TASK", task), [&] {
      m_.set(Key::of("TASK", task, "STATE"), "new");
      m_.unlock({Key::of("TASK", 0)});
      m_.set(Key::of("TASK", task, "STATE"), "scheduled");
      under(Key::of("QUEUE", "DUE"), [&] { m_.set(Key::of("QUEUE", "DUE", time, task), ""); });
    });
  }
  // Removes a list's first entry, and leaves its task locked.
  Key take_task(const Key& list) {
    m_.compute(desk_.step);
    Key entry;
    under(list, [&] {
      const Key time = m_.ask(Order{list.child("")}).key;
      if (time.empty()) return;
      entry = m_.ask(Order{time.child("")}).key;
      if (entry.empty()) return;
      lock(Key::of("TASK", entry.last_subscript()));
      m_.kill(entry);
    });
    return entry;
  }
  void advance(const Key& entry, const std::string& step) {
    m_.compute(2 * desk_.step);
    const Key state = Key::of("TASK", entry.last_subscript(), "STATE");
    m_.set(state, m_.get(state) + step);
  }
  void mail() {
    add("MESSAGE", 1);
    text("MESSAGE", 2, false);
    list("MESSAGE", 3, 2, true);
    post(Key::of("BOX", "MAIL", desk_.user));
    post(Key::of("BOX", "MAIL", 1));
    event("MESSAGE");
  }
  void alert() {
    insert("ALERT", 0);
    list("ALERT", 2, 2, true);
    post(Key::of("BOX", "ALERT", 1));
    event("ALERT");
  }

  // ZHACT
  void signon() {
    m_.print("Access code: ");
    m_.get(files().at("USER").root.child(desk_.user, "N"));
    m_.print("Verify code: ");
    add("SIGNON", 1);
    m_.print("Welcome");
    m_.set(own().child("SESSION"), "token");
    m_.has(own().child("MENU"));
    event("SIGNON");
  }
  void signoff() {
    m_.get(own().child("SESSION"));
    under(record_in("SIGNON"), [&] { put("SIGNON", 'S', "ended"); });
    event("SIGNON");
    m_.kill(own());
  }
  void enrol() {
    under(header_of("PATIENT"), [&] {
      add("PATIENT", 0);
      insert("NAMES", 3);
      for (const char field : std::string("12346789")) {
        put("PATIENT", field, "text");
        event("PATIENT");
      }
      add("ENROLMENT", 4);
    });
    listed("ENROLMENT");
    event("ENROLMENT");
  }
  void lookup() {
    m_.set(own().child("PATIENT"), std::to_string(desk_.patient));
    event("PATIENT");
    chart();
  }
  void chart() {
    get("PATIENT", '1');
    const Key& orders = files().at("ORDER").root;
    const Key newest = m_.ask(Order{orders.child("XP", desk_.patient, ""), /*reverse=*/true}).key;
    if (!newest.empty()) m_.get(orders.child(newest.last_subscript(), "S"));
  }
  template <char First>
  void edit() {
    under(record_in("PATIENT"), [&] {
      for (char field = First; field <= '7'; ++field) put("PATIENT", field, "edited");
    });
    event("PATIENT");
  }
  void vital() {
    insert("VITAL", 0);
    list("VITAL", 2, 2, true);
    event("VITAL");
  }
  void visit() {
    under(busy("VISIT"), [&] {
      event("PATIENT");
      insert("VISIT", 3);
    });
    add("PROVIDER", 1);
    add("ENCOUNTER", 1);
    list("VISIT", 2, 2, true);
    queue_task();
    event("VISIT");
  }
  void note() {
    event("VISIT");
    add("NOTE", 9);
    listed("NOTE");
    text("NOTE", 4, true);
    list("NOTE", 5, 2, true);
    text("NOTE", 2, false);
    event("NOTE");
  }
  void amend() {
    under(record_in("NOTE").child("T", 2), [&] { text("NOTE", 2, false); });
    get("NOTE", 'P');
  }
  void notesign() {
    under(record_in("NOTE"), [&] { put("NOTE", 'S', "signed"); });
    list("NOTE", 6, 2, false);
    event("NOTE");
  }
  template <int Texts>
  void order() {
    if (!desk_.is_ordering && m_.lock({busy("ORDERS")}, 0s)) {
      desk_.is_ordering = true;
      m_.set(busy("ORDERS").child(0), "token");
      chart();
    }
    add("ORDER", Texts);
    list("ORDER", 2, 2, false);
    event("ORDER");
  }
  void sign_order(const Task& then) {
    under(record_in("ORDER"), [&] { put("ORDER", 'S', "signed"); });
    count(record_in("PATIENT").child("DOSES"));
    list("ORDER", 3, 2, false);
    then();
    event("ORDER");
    m_.kill(busy("ORDERS"));
    m_.unlock({busy("ORDERS")});
    desk_.is_ordering = false;
  }
  void ordersign() {
    sign_order([] {});
  }
  void labsign() {
    sign_order([&] {
      next_number("SPECIMEN");
      add("SPECIMEN", 2);
      list("SPECIMEN", 2, 2, false);
    });
  }
  void consultsign() {
    sign_order([&] {
      add("CONSULT", 6);
      listed("CONSULT");
      post(Key::of("BOX", "ALERT", 1));
    });
  }
  void allergy() {
    under(busy("ALLERGY"), [&] {
      event("PATIENT");
      insert("ALLERGY", 0);
      list("ALLERGY", 2, 2, true);
      event("ALLERGY");
    });
  }
  void diary(std::string_view kind) {
    post(Key::of("DIARY", get("APPOINTMENT", 'I'), kind));
    m_.set(record_in("PATIENT").child(kind, desk_.last.at("APPOINTMENT")), "token");
  }
  void book() {
    under(record_in("PATIENT"), [&] {
      event("PATIENT");
      insert("APPOINTMENT", 2);
      list("APPOINTMENT", 2, 2, true);
      diary("BOOKED");
      add("ENCOUNTER", 2);
      event("APPOINTMENT");
    });
  }
  void cancel() {
    m_.print("Reason: ");
    m_.get(Key::of("PAR", 1));
    m_.print("Remarks: ");
    event("APPOINTMENT");
    m_.print("Cancelling");
    const auto work = [&] {
      under(record_in("PATIENT"), [&] {
        put("APPOINTMENT", 'S', "cancelled");
        list("APPOINTMENT", 3, 2, true);
        diary("CANCELLED");
        queue_task();
      });
      return true;
    };
    desk_.uses_transactions ? m_.transaction(Mumps::Restarts::as_needed, work) : void(work());
    event("APPOINTMENT");
  }
  void reindex_note() {
    reindex("NOTE");
    event("NOTE");
  }
  void add_vital() {
    add("VITAL", 2);
    event("VITAL");
  }
  void delete_vital() {
    event("VITAL");
    under(record_in("VITAL"), [&] {
      indexes("VITAL", false);
      m_.kill(record_in("VITAL"));
    });
  }
  void insert_vital() {
    insert("VITAL", 0);
    event("VITAL");
  }
  void message() {
    add("BODY", 0);
    text("BODY", 2, true);
    add("ENVELOPE", 0);
    list("ENVELOPE", 2, 2, true);
    for (int64_t setting = 1; setting <= 32; ++setting)
      under(Key::of("LINK", setting % 3), [&] { m_.get(Key::of("PAR", 1)); });
    post(Key::of("LINK", "OUT"));
  }
  void send() {
    for (const std::string_view name : {"BODIES", "QUEUED", "SENT"}) {
      const Key counter = Key::of("SENT", name);
      m_.set(counter.child(m_.update(Increment{counter}).value.value()), m_.get(Key::of("PAR", 1)));
    }
  }
  void prefer() { m_.set(Key::of("PAR", "CHOICE", desk_.user), m_.get(Key::of("PAR", 1))); }

  Mumps& m_;
  Desk& desk_;
};
// NOLINTEND(misc-no-recursion)

}  // namespace

std::vector<Update> initial_nodes() {
  std::vector<Update> nodes{Set{Key::of("PAR", 1), "1"}};
  for (const auto& [name, file] : files()) {
    nodes.emplace_back(Set{Key::of("DD", name), name});
    nodes.emplace_back(Set{file.root.child(0), std::to_string(kRecordsAtFirst)});
    for (int64_t record = 1; record <= kRecordsAtFirst; ++record)
      nodes.emplace_back(Set{file.root.child(record, "N"), "old"});
  }
  return nodes;
}

std::vector<std::string> thirty_actions() {
  std::vector<std::string> names;
  for (const auto& [name, action] : Terminal::actions()) names.push_back(name);
  return names;
}

Key header_of(const std::string& file) { return files().at(file).root.child(0); }

Desk act(Mumps& m, Desk desk, const std::string& action) {
  Terminal terminal(m, desk);
  const auto found =
      std::ranges::find(Terminal::actions(), action, [](const auto& each) { return each.first; });
  action == "arrive" ? terminal.arrive() : (terminal.*found->second)();
  m.print("+");
  return desk;
}

int manage_tasks(Mumps& m, int most) {
  Desk desk;
  return Terminal(m, desk).manage(most);
}

int run_tasks(Mumps& m, int most) {
  Desk desk;
  return Terminal(m, desk).work(most);
}

}  // namespace larch::sim::hospital
