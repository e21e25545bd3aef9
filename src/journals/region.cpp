#include "journals/region.h"

#include <fmt/core.h>

#include <filesystem>

#include "admin/times.h"
#include "journals/chain.h"

namespace larch::journals {
namespace {

constexpr Duration kLongestSwitch = 5s;

Generation first_generation(const std::string& path, Time since, std::optional<Place> place) {
  if (!place) return first_since(path, since);
  const std::string sought = "the one last followed, which began at " + admin::format_time(place->generation);
  return search_back(path, sought, [&](const Header& header) {
    return header.created == place->generation && header.salt == place->salt &&
           (header.is_open || place->next_number <= header.end_number);
  });
}

}  // namespace

Region::Region(std::string path, Time since, std::optional<Place> place)
    : path_(std::move(path)),
      since_(since),
      current_(first_generation(path_, since, place)),
      next_number_(place ? place->next_number : current_.header().first_number),
      latest_(place && current_.header().first_number > 1 ? current_.header().created : Time{}) {}

std::string Region::database_of(const std::string& path) { return open_newest(path).header().database; }

RecentSets Region::sets_since(Time time) const {
  RecentSets sets(time);
  Region again(path_, std::max(time, since_), std::nullopt);
  for (const Share* share = nullptr; (share = again.peek()) != nullptr && share->number < next_number_;
       again.take()) {
    for (const Part& part : share->parts) {
      if (!part.only_fires) sets.add(part.update, share->time);
    }
  }
  return sets;
}

const Share* Region::peek() {
  while (!read_share()) {
    const bool is_newest = current_.is_at(path_);
    // It may have grown just before it was renamed.
    if (is_newest || (!read_share() && !enter_next_generation())) {
      note_left_behind(!is_newest || current_.is_left_behind());
      return nullptr;
    }
  }
  note_left_behind(false);
  return &*share_;
}

void Region::note_left_behind(bool is_left) {
  left_since_ = is_left ? std::min(left_since_, BootClock::now()) : kNever;
  is_abandoned_ = is_left && BootClock::now() - left_since_ >= kLongestSwitch;
}

bool Region::read_share() {
  for (std::optional<Record> record; !is_whole_ && (record = current_.next());) add(std::move(*record));
  if (is_whole_) return true;
  if (share_ && current_.has_ended()) fail_for_commit();
  share_.reset();
  return false;
}

void Region::fail_for_commit() const {
  current_.fail(fmt::format("transaction {} has no commit", share_->number));
}

Share Region::take() {
  is_whole_ = false;
  next_number_ = share_->number + 1;
  latest_ = std::max(latest_, share_->time);
  return *std::exchange(share_, std::nullopt);
}

void Region::add(Record record) {
  if (record.number < next_number_) latest_ = std::max(latest_, record.time);
  if (record.number < next_number_ || record.time < since_) return;
  if (share_ && share_->number != record.number) fail_for_commit();
  if (!share_) share_ = {record.time, record.number, record.token};
  if (record.part) share_->parts.push_back(std::move(*record.part));
  if (record.kind == Record::Kind::commit) share_->regions = record.regions;
  is_whole_ = record.kind != Record::Kind::part;
}

bool Region::enter_next_generation() {
  if (!std::filesystem::exists(path_)) return false;
  if (!current_.has_ended())
    current_.fail(
        "it was replaced without being closed, so load the site again, into a new cluster and from a later "
        "backup");
  Generation next = search_back(path_, "the updates made before then", [&](const Header& header) {
    return current_.is_at(path_of_previous(header, path_));
  });
  if (next.header().first_number != current_.header().end_number)
    next.fail(
        "some updates before it were not journaled, so load the site again, into a new cluster and from a "
        "later backup");
  current_ = std::move(next);
  note_left_behind(false);
  next_number_ = current_.header().first_number;
  return true;
}

}  // namespace larch::journals
