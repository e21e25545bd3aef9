#include "recovery/copy/fetch.h"

#include <fstream>
#include <nlohmann/json.hpp>

#include "base/codec.h"
#include "base/file.h"
#include "base/log.h"
#include "recovery/copy/sources.h"
#include "recovery/log/log_piece.h"
#include "storage/scrub/parity.h"

namespace larch::recovery {
namespace fs = std::filesystem;
namespace {

constexpr Duration kPauseWithoutRoom = 5s;
constexpr Duration kBetweenLooks = 250ms;
constexpr Duration kBetweenTries = 500ms;  // About as long as Raft pauses.
constexpr Duration kBetweenReports = 30s;
constexpr Duration kPatienceOfOneTry = 2s;
constexpr Duration kBetweenGlances = 2s;
constexpr Duration kGlance = 250ms;
constexpr uint64_t kUsualCopyRate = 200 << 20;
constexpr Duration kLongestWaitForSource = 15min;
// Pieces of log are sized to take about this long, so that they suit a distant link and a thin one.
constexpr Duration kTimeForPiece = 500ms;
constexpr Duration kLeastTimeout = 5s;
constexpr Duration kMostTimeout = 2min;
constexpr uint64_t kLeastPieceBytes = 16 << 10;

// No fault of the source in use.
struct SourceIsBack : std::runtime_error {
  using std::runtime_error::runtime_error;
};

uint64_t bytes_in(const storage::Path& folder) {
  uint64_t bytes = 0;
  std::error_code missing;
  for (const auto& file : fs::directory_iterator(folder, missing)) {
    if (const uint64_t size = file.file_size(missing); !missing) bytes += size;
  }
  return bytes;
}

Duration time_to_copy(const storage::Path& folder) {
  return std::clamp<Duration>(1s * (bytes_in(folder) / kUsualCopyRate), kPatienceOfOneTry,
                              kLongestWaitForSource);
}

}  // namespace

Fetch::Fetch(storage::DataFolder& folder, const consensus::FetchSnapshot& wanted,
             std::shared_ptr<net::Tls> tls, Memory& memory, std::stop_token stop)
    : folder_(folder),
      wanted_(wanted),
      memory_(memory),
      stop_(std::move(stop)),
      client_({{wanted.from, wanted.address}}, std::move(tls)) {
  look_around();
}

void Fetch::look_around() {
  cluster_ = admin::summarize(client_.survey(), admin::Leading::is_elected);
  // A server can't stand during a fetch, and it may have to. The next fetch goes on where this one was.
  if (!cluster_.leader) throw std::runtime_error("no leader answers");
  if (!is_in_a_hurry()) return;
  // One whose disk hangs still answers, and is then as good as dead.
  for (admin::ServerStatus& server : cluster_.servers) {
    if (server.id != folder_.server() && !server.sound) server.verified = false;
  }
}

bool Fetch::is_in_a_hurry() const {
  return !memory_.lacks_room_for_two && commits_wait_for(cluster_, folder_.server());
}

bool Fetch::can_give(ServerId source) const {
  const admin::ServerStatus* status = cluster_.find(source);
  return source && status != nullptr && status->sound &&
         source_of_store(cluster_, folder_.server(), wanted_.at_least, source, /*may_wait=*/true) == source;
}

server::CatchUp::End Fetch::catch_up(consensus::EntryId store, const Apply& apply) {
  if (store.index == memory_.log_left_at) return server::CatchUp::End::copy;
  const Instant began = BootClock::now();
  server::CatchUp catch_up(began, store, wanted_, sources_of_log(cluster_, folder_.server()),
                           time_to_copy(folder_.store()->folder()) - memory_.fruitless);
  uint64_t piece_bytes = kLeastPieceBytes;
  uint64_t received = 0;
  Duration timeout = kLeastTimeout;
  Instant next_report = began;
  const auto on_silence = [&](Instant now) {
    const bool hurries = is_in_a_hurry();
    if (hurries && !memory_.missed) memory_.missed = catch_up.source();
    catch_up.on_silence(now, hurries ? kPatienceOfOneTry : Duration::max());
    std::this_thread::sleep_for(admin::kRetryPause);
    if (catch_up.source()) look_around();
  };
  for (ServerId source; (source = catch_up.source()) && !stop_.stop_requested();) {
    const Instant asked = BootClock::now();
    if (const admin::ServerStatus* status = cluster_.find(source); status == nullptr || !status->reachable) {
      on_silence(asked);
      continue;
    }
    const nlohmann::json wanted{{"first", catch_up.position().value}, {"bytes", piece_bytes}};
    const admin::Answer answer = client_.ask(source, "log_read", wanted.dump(), timeout);
    const Instant now = BootClock::now();
    const bool was_quick = answer.status == Status::ok && now - asked < kTimeForPiece;
    piece_bytes =
        std::clamp(was_quick ? 2 * piece_bytes : piece_bytes / 2, kLeastPieceBytes, kMaxLogPieceBytes);
    if (answer.status != Status::ok && answer.status != Status::view_lost) {
      // One entry may be too large for the link to bring in that time.
      if (now - asked >= timeout && timeout < kMostTimeout && client_.ask(source, "status").reached) {
        timeout *= 2;
        continue;
      }
      on_silence(now);
      continue;
    }
    LogPiece piece = answer.status == Status::ok ? codec::decode<LogPiece>(answer.body) : LogPiece{};
    std::vector<consensus::Entry> entries =
        catch_up.on_entries(now, std::move(piece.entries), piece.has_more);
    if (entries.empty()) continue;
    if (now >= next_report) {
      log::info("catching up from the log of server {}: at entry {} of at least {}", source.value,
                entries.front().index.value, wanted_.at_least.value);
      next_report = now + kBetweenReports;
    }
    received += answer.body.size();
    apply(std::move(entries));
    const Index reached = catch_up.position();
    if (reached < wanted_.at_least && is_copy_quicker(folder_.store()->space().stored, received,
                                                      reached - store.index, wanted_.at_least - reached)) {
      log::info("the rest of the log is larger than the store, so this server copies a store instead");
      memory_.log_left_at = reached;
      break;
    }
  }
  if (received > 0) {
    log::info("caught up to entry {} with {} bytes of log in {:.1f} s", catch_up.position().value, received,
              seconds_in(BootClock::now() - began));
  }
  if (catch_up.end() == server::CatchUp::End::install) {
    memory_.missed = {};
    fs::remove_all(parked_folder());
  }
  return catch_up.end();
}

void Fetch::swap_copies() {
  const storage::Path spare = folder_.checkpoints_folder() / "parking";
  storage::make_folder(folder_.checkpoints_folder());
  for (const storage::Path& each : {parked_folder(), folder_.incoming_folder()}) storage::make_folder(each);
  fs::rename(folder_.incoming_folder(), spare);
  storage::rename_durably(parked_folder(), folder_.incoming_folder());
  fs::rename(spare, parked_folder());
}

void Fetch::park_copy(ServerId source) {
  if (bytes_in(parked_folder()) >= bytes_in(folder_.incoming_folder())) return;
  swap_copies();
  memory_.missed = source;
}

// Unless the other copy has overtaken it. That is kept too, or a source that comes and goes would let neither
// finish.
void Fetch::resume_parked_copy() {
  if (bytes_in(parked_folder()) > bytes_in(folder_.incoming_folder())) {
    swap_copies();
    replace_file(folder_.source_file(), std::to_string(memory_.missed.value));
  }
  memory_.missed = {};
}

void Fetch::look_for_missed_source() {
  if (!memory_.missed || BootClock::now() < next_look_) return;
  if (client_.ask(memory_.missed, "status", "{}", kGlance).reached) look_around();
  next_look_ = BootClock::now() + kBetweenGlances;
  if (can_give(memory_.missed))
    throw SourceIsBack(fmt::format("server {} is back, and may be quicker", memory_.missed.value));
}

// A source gets no longer than copying again would take.
Duration Fetch::patience_left() const {
  return std::clamp(memory_.fruitful, time_to_copy(folder_.incoming_folder()), kLongestWaitForSource) -
         memory_.fruitless;
}

ServerId Fetch::choose_source() {
  if (can_give(memory_.missed)) resume_parked_copy();
  ServerId previous;
  if (exists(folder_.incoming_folder())) std::ifstream(folder_.source_file()) >> previous.value;
  const Duration patience = patience_left();
  // One that is back is left only once a whole try has given nothing.
  const ServerId preferred = patience > 0s || memory_.gave_last_time ? previous : ServerId{};
  for (const Instant deadline = BootClock::now() + patience;; look_around()) {
    const bool is_worth_a_wait = previous && BootClock::now() < deadline;
    const bool may_wait = is_worth_a_wait && !is_in_a_hurry();
    if (const ServerId source = source_of_store(cluster_, folder_.server(), wanted_.at_least, preferred,
                                                may_wait, memory_.failed)) {
      if (source == previous) return source;
      if (is_worth_a_wait && !may_wait) park_copy(previous);
      memory_.fruitful = memory_.fruitless = {};
      storage::make_folder(folder_.incoming_folder());
      replace_file(folder_.source_file(), std::to_string(source.value));
      return source;
    }
    if (!may_wait) throw std::runtime_error("no server has a sound store to give");
    pause_until(BootClock::now() + kBetweenLooks, stop_);
  }
}

void Fetch::copy_from(ServerId source, std::function<Index()> last_needed) {
  log::info("rebuilding this server from the files of server {}", source.value);
  memory_.gave_last_time = false;
  Instant progress = BootClock::now();
  const auto on_progress = [&] {
    const Instant before = std::exchange(progress, BootClock::now());
    memory_.fruitful += progress - before;
    memory_.gave_last_time = true;
    memory_.fruitless = {};
    look_for_missed_source();
  };
  try {
    copy_recent_checkpoint(ask_of(client_, source), wanted_.at_least,
                           {.keep_free = storage::kRoomToRun,
                            .patience = kPatienceOfOneTry,
                            .with_parity = true,
                            .stop = stop_,
                            .last_needed = std::move(last_needed),
                            .on_progress = on_progress},
                           folder_.incoming_folder());
  } catch (const NoRoomForCopy&) {
    if (exists(parked_folder())) {
      memory_.lacks_room_for_two = true;
      if (memory_.missed) resume_parked_copy();
      fs::remove_all(parked_folder());
    }
    memory_.log_left_at = {};
    folder_.log().trim_kept(0);
    // Each try has the source flush its store.
    pause_until(BootClock::now() + kPauseWithoutRoom, stop_);
    throw;
  } catch (const SourceIsBack&) {
    throw;
  } catch (const std::runtime_error&) {
    memory_.fruitless += BootClock::now() - progress + kBetweenTries;
    std::erase(memory_.failed, source);
    memory_.failed.push_back(source);
    throw;
  }
  memory_ = {};
  fs::remove_all(parked_folder());
}

void Fetch::copy_store(std::function<Index()> last_needed) {
  if (wanted_.ends_there) throw std::runtime_error("only the others' logs will do");
  copy_from(choose_source(), std::move(last_needed));
  const storage::Path incoming = folder_.incoming_folder();
  try {
    storage::describe_checkpoint(incoming);
  } catch (const storage::Damaged& damage) {
    // It has rotted since it arrived, and would not be read again.
    const std::optional<std::string> table = storage::table_named_in(damage.what());
    fs::remove_all(table ? incoming / *table : incoming);
    throw;
  }
}

}  // namespace larch::recovery
