#include "native_session.h"

#include <fmt/core.h>

#include <future>
#include <thread>

#include "../text.h"

namespace rig {

using namespace larch;

NativeSession::NativeSession(Client& client, Record& record, std::string tag, Timeout give_up_after)
    : RecordedSession(record, std::move(tag)),
      session_(client.start_session({.give_up_after = give_up_after})) {}

Outcome NativeSession::record_outcome(int64_t number, Outcome outcome) {
  record_answer(number, fmt::format("{} {}", name_of(outcome.status), outcome.answer));
  return outcome;
}

std::vector<Outcome> NativeSession::run_together(const std::vector<Step>& steps, Timeout cancel_after) {
  std::vector<std::future<Outcome>> answers;
  for (const Step& step : steps) {
    const Key root = step.cell.root(tag_);
    const Call call = call_of(root, step.text);
    const int64_t number = record_call(step);
    if (std::holds_alternative<Command>(call)) record_.flush();
    const auto answer = std::make_shared<std::promise<Outcome>>();
    answers.push_back(answer->get_future());
    session_.submit(call, [this, root, call, number, answer](const Result& result) {
      answer->set_value(
          record_outcome(number, {result.status, result.ok() ? answer_of(root, call, result) : ""}));
    });
  }
  if (cancel_after && answers.front().wait_for(*cancel_after) == std::future_status::timeout) {
    session_.cancel_lock();
  }
  std::vector<Outcome> outcomes;
  outcomes.reserve(answers.size());
  for (auto& answer : answers) outcomes.push_back(answer.get());
  return outcomes;
}

Outcome NativeSession::run_one(const Step& step) {
  if (step.text.starts_with("walk")) return walk(step);
  const Key root = step.cell.root(tag_);
  const Call call = call_of(root, step.text);
  const auto* read = std::get_if<Read>(&call);
  if (read == nullptr) return run({step}).front();
  const int64_t number = record_call(step);
  const std::optional<Result> copy = session_.try_read(*read);
  const Result result = copy ? *copy : session_.read(*read);
  if (copy) note("copy");
  return record_outcome(number, {result.status, result.ok() ? answer_of(root, call, result) : ""});
}

std::vector<Outcome> NativeSession::run_deferred(const std::vector<Step>& steps,
                                                 std::chrono::microseconds gap) {
  struct Made {
    int64_t number = 0;
    Outcome outcome;
    bool awaited = false;  // If not, its outcome stands only if the barrier succeeds.
  };
  Session deferring = session_.deferring();
  std::vector<Made> calls;
  for (const Step& step : steps) {
    const Key root = step.cell.root(tag_);
    Call call = call_of(root, step.text);
    Made& made = calls.emplace_back(Made{record_call(step)});
    record_.flush();
    const auto outcome_of = [&](const Result& result) {
      return Outcome{result.status, result.ok() ? answer_of(root, call, result) : ""};
    };
    if (const auto* read = std::get_if<Read>(&call)) {
      made.outcome = outcome_of(deferring.read(*read));
    } else if (deferring.try_execute(std::get<Command>(call))) {
      note("deferred");
    } else {
      made.outcome = outcome_of(session_.execute(std::get<Command>(call)));
      made.awaited = true;
      // Its answer waits for the barrier. Were we killed before that, a later write would seem to have passed
      // it.
      if (made.outcome.status == Status::unavailable && !spans_written(std::get<Command>(call)).empty())
        note(fmt::format("refused {}", made.number));
    }
    std::this_thread::sleep_for(gap);
  }
  const bool acknowledged = deferring.start_barrier().take({}).value().ok();
  std::vector<Outcome> outcomes;
  outcomes.reserve(calls.size());
  for (const Made& made : calls) {
    const bool stands = acknowledged || made.awaited;
    outcomes.push_back(record_outcome(made.number, stands ? made.outcome : Outcome{Status::outcome_unknown}));
  }
  return outcomes;
}

Outcome NativeSession::walk(const Step& step) {
  const Key root = step.cell.root(tag_);
  const int64_t number = record_call(step);
  try {
    std::string listing;
    Walk pages = session_.walk(std::get<Page>(std::get<Read>(call_of(root, step.text))));
    while (const std::optional<Nodes> page = pages.next_page()) listing += listing_of(root, *page);
    return record_outcome(number, {Status::ok, abridged(listing)});
  } catch (const Error& error) {
    return record_outcome(number, {error.status()});
  }
}

void NativeSession::abandon() {
  note("abandon");
  session_.abandon();
}

bool NativeSession::ended() const {
  const SessionState state = session_.state();
  return state == SessionState::expired || state == SessionState::closed;
}

void NativeSession::record_state() {
  const int64_t before = record_.now();
  const SessionState state = session_.state();
  if (state == SessionState::live) record_.add(before, number_, "live");
  if (state == SessionState::expired) note("expired");
}

}  // namespace rig
