#include "journals/region.h"

#include <fmt/core.h>

#include <filesystem>
#include <functional>
#include <set>
#include <thread>

#include "admin/times.h"

namespace larch::journals {
namespace {

// The site renames the old generation before the new one takes its name.
Generation open_newest(const std::string& path) {
  for (const Instant deadline = BootClock::now() + 5s;; std::this_thread::sleep_for(10ms)) {
    try {
      return Generation(path);
    } catch (const std::system_error& error) {
      if (error.code() != std::errc::no_such_file_or_directory || BootClock::now() > deadline) throw;
    }
  }
}

// The folder may be mounted here under another name than at the site.
std::string path_of_previous(const Header& header, const std::string& newest) {
  const std::filesystem::path beside =
      std::filesystem::path(newest).replace_filename(std::filesystem::path(header.previous).filename());
  return beside != newest && exists(beside) ? beside.string() : header.previous;
}

Generation search_back(const std::string& newest, const std::string& sought,
                       const std::function<bool(const Header&)>& is_sought) {
  std::set<std::string> seen;
  Generation generation = open_newest(newest);
  while (!is_sought(generation.header())) {
    const Header& header = generation.header();
    const std::string previous = header.previous.empty() ? "" : path_of_previous(header, newest);
    if (previous.empty() || !std::filesystem::exists(previous) || !seen.insert(previous).second) {
      generation.fail(fmt::format("it begins at {} and {}, so the journals lack {}",
                                  admin::format_time(header.created),
                                  previous.empty() ? "follows no other" : previous + " is missing", sought));
    }
    generation = Generation(previous);
  }
  return generation;
}

Generation first_generation(const std::string& path, Time since, std::optional<Place> place) {
  if (!place) {
    return search_back(path, "the updates since " + admin::format_time(since), [&](const Header& header) {
      return header.created < since || header.first_number == 1;
    });
  }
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
      next_number_(place ? place->next_number : current_.header().first_number) {}

std::string Region::database_of(const std::string& path) { return open_newest(path).header().database; }

std::optional<Time> Region::first_update_from(const std::string& path, uint64_t number) {
  Header first;
  try {
    first =
        search_back(path, "", [&](const Header& header) { return header.first_number <= number; }).header();
  } catch (const std::runtime_error&) {
    return std::nullopt;
  }
  Region region(path, {}, Place{first.created, first.salt, number});
  const Share* share = region.peek();
  return share != nullptr ? share->time : Time::max();
}

const Share* Region::peek() {
  while (!read_share()) {
    if (current_.is_at(path_)) return nullptr;
    // It may have grown just before it was renamed.
    if (!read_share() && !enter_next_generation()) return nullptr;
  }
  return &*share_;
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
  return *std::exchange(share_, std::nullopt);
}

void Region::add(Record record) {
  if (record.number < next_number_ || record.time < since_) return;
  if (share_ && share_->number != record.number) fail_for_commit();
  if (!share_) share_ = {record.time, record.number, record.token};
  if (record.update) share_->ranked_updates.emplace_back(record.rank, std::move(*record.update));
  if (record.kind == Record::Kind::commit) share_->regions = record.regions;
  is_whole_ = record.kind != Record::Kind::part;
}

bool Region::enter_next_generation() {
  if (!std::filesystem::exists(path_)) return false;
  if (!current_.has_ended())
    current_.fail("it was replaced without being closed, so load the site again, from a later backup");
  Generation next = search_back(path_, "the updates made before then", [&](const Header& header) {
    return !header.previous.empty() && current_.is_at(path_of_previous(header, path_));
  });
  if (next.header().first_number != current_.header().end_number)
    next.fail("some updates before it were not journaled, so load the site again, from a later backup");
  current_ = std::move(next);
  next_number_ = current_.header().first_number;
  return true;
}

}  // namespace larch::journals
