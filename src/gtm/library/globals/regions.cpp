#include "gtm/library/globals/regions.h"

#include <algorithm>
#include <memory>

#include "gtm/library/engine/sockets.h"
#include "gtm/library/guards/gld_format.h"
#include "gtm/library/guards/interrupts.h"

namespace larch::gtm {
namespace {

Process* process = nullptr;
Runs* runs = nullptr;
void (*serve_reference)(Access, Value*) = nullptr;
MakeReference* next_reference = nullptr;
OpenRegion* next_open = nullptr;

// The engine runs on after static objects have been destroyed.
std::vector<void*>& own_regions = *new std::vector<void*>;
bool last_answer_was_own = false;

std::string& prepared_error = *new std::string;
void* region_before_error = nullptr;

void open_region(void* region, void* file) {
  or_raise([region] {
    runs->cut("region");
    runs->end_guard();
    std::erase(own_regions, region);
    last_answer_was_own = false;
  });
  next_open(region, file);
  if (!last_answer_was_own) return;
  const SignalsPostponed postponed;
  own_regions.push_back(region);
  // The server's reply has only 15 bits for it.
  static_cast<gld::Region*>(region)->largest_record = kMaxValueBytes;
}

void make_reference(Access access, uint8_t reply, Value* value) {
  const bool is_own = std::ranges::find(own_regions, process->interpreter().region()) != own_regions.end();
  if (is_own && !process->is_forked()) return serve_reference(access, value);
  next_reference(access, reply, value);
}

std::string answer(Conversation& conversation, std::string_view frame) try {
  if (process->is_forked()) return {};
  // A stop may be served before the error is raised, which is then no answer to the exit handler.
  if (process->is_exiting()) prepared_error.clear();
  if (!prepared_error.empty()) {
    process->interpreter().region() = region_before_error;
    return std::exchange(prepared_error, {});
  }
  std::string reply = conversation.answer(frame);
  last_answer_was_own = conversation.leads_to_larch();
  return reply;
} catch (const Runs::Leave&) {
  return {};  // The engine is rewound as it asks for this.
}

}  // namespace

bool has_opened_region() { return !own_regions.empty(); }

std::vector<std::string_view> names_of_open_regions() {
  std::vector<std::string_view> names;
  for (void* region : own_regions) {
    const std::string_view name = static_cast<gld::Region*>(region)->name.view();
    if (std::ranges::count(names, name) == 0) names.push_back(name);
  }
  return names;
}

void checkpoint_or_rewind() { runs->at_edge(); }

void prepare_error(const Error& error) {
  if (!own_regions.empty()) prepared_error = error_reply(error);
}

// The engine raises whatever error a server gives it, so it is made to ask.
void raise_prepared_error() {
  if (prepared_error.empty()) return;
  if (has_raising_event()) {
    prepared_error.clear();
    serve_raising_event();
  }
  region_before_error = std::exchange(process->interpreter().region(), own_regions.front());
  Value unused{};
  next_reference(Access::get, 0, &unused);
}

void intercept_regions(Process& this_process, Transactions& transactions, void (*serve)(Access, Value*)) {
  process = &this_process;
  runs = &transactions.runs();
  serve_reference = serve;
  rewind::keep_values(prepared_error, region_before_error);
  const Engine& engine = process->engine();
  const Layout& layout = process->interpreter().layout();
  next_open = engine.redirect_calls(layout.opening_calls, open_region);
  next_reference = engine.redirect_calls(layout.reference_calls, make_reference);
  intercept_sockets(engine, [&transactions] {
    return [conversation = std::make_shared<Conversation>(*process, transactions)](std::string_view frame) {
      return answer(*conversation, frame);
    };
  });
}

}  // namespace larch::gtm
