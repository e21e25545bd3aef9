#include "storage/gaps/surveyor.h"

#include <latch>

#include "base/codec.h"

namespace larch::storage {
namespace {

constexpr size_t kMostWaitingSurveys = 64;
constexpr Duration kNoteInterval = 1s;

}  // namespace

Surveyor::Surveyor(GapCache& gaps, Store store, std::optional<std::string> last_note)
    : gaps_(gaps),
      store_(std::move(store)),
      note_(std::move(last_note).value_or(codec::encode(std::vector<std::string>()))),
      thread_(WorkerOptions{.name = "larch-survey", .most_waiting = kMostWaitingSurveys}) {
  std::latch begun(1);  // Once in hand, a chore can't be crowded out by later ones.
  thread_->submit([this, &begun, positions = codec::decode<std::vector<std::string>>(note_)] {
    begun.count_down();
    for (const std::string& position : positions) {
      if (!stopping_) survey(position);
    }
    if (!stopping_) next_note_ = {};
  });
  begun.wait();
}

Surveyor::~Surveyor() {
  stopping_ = true;
  thread_.reset();
  if (next_note_ != kNever) note_gaps();
}

void Surveyor::survey_later(std::string_view position) {
  thread_->submit([this, position = std::string(position)] { survey(position); });
}

void Surveyor::survey(const std::string& position) {
  gaps_.begin_survey(position);
  gaps_.end_survey(store_.gap_around(position));
  if (BootClock::now() >= next_note_) note_gaps();
}

void Surveyor::note_gaps() {
  next_note_ = BootClock::now() + kNoteInterval;
  std::string ends = codec::encode(gaps_.gaps_for([] {})->ends());
  if (ends == note_) return;
  note_ = std::move(ends);
  store_.keep_note(note_);
}

}  // namespace larch::storage
