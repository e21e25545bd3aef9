#include "sim/watches/place_watch.h"

namespace larch::sim {

void PlaceWatch::on_entry(Term term, state::Entry& entry) {
  if (entry.starts_term) place_ = {term};
  entry.follows = place_;
  if (entry.starts_term || entry.is_rafts) return;
  for (const state::Input& input : entry.inputs) {
    const auto* note = std::get_if<state::Note>(&input.what);
    if (std::get_if<state::Stamp>(note) == nullptr && std::get_if<state::LongTerm>(note) == nullptr)
      ++place_.input;
  }
}

void PlaceWatch::on_outcome(const state::Outcome& outcome, const std::vector<SessionId>& ended) {
  writers_.clear();
  outcome.writes.for_each([this](const state::Writes::Write& write) {
    writers_[{write.author.session, write.author.number}] = write.author.place;
  });
  if (std::exchange(expired_, outcome.counts.expiries) == outcome.counts.expiries) return;
  for (const SessionId session : ended) expiries_.emplace_back(place_, session);
}

void PlaceWatch::on_reply(const wire::Reply& reply, Version latest) {
  const auto writer = writers_.find({reply.session, reply.number});
  if (writer != writers_.end() && state::uses_number(reply)) versions_[writer->second] = latest;
}

}  // namespace larch::sim
