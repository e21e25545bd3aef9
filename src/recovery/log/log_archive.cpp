#include "recovery/log/log_archive.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/utsname.h>
#include <zstd.h>

#include <regex>

#include "base/check.h"
#include "base/codec.h"
#include "base/log.h"
#include "base/random.h"
#include "state/clock_jump.h"
#include "storage/files/checksum.h"
#include "storage/files/sealed.h"

namespace larch::recovery {
namespace fs = std::filesystem;
namespace {

using storage::Checksum;
using storage::Damaged;
using storage::File;
using storage::Path;

constexpr const char* kHead = "head";
constexpr const char* kParted = "parted";
constexpr const char* kJumped = "jumped";
constexpr uint32_t kFormatWithoutFingerprint = 1;
constexpr size_t kSizeDigits = 8;
constexpr size_t kHeaderBytes = kSizeDigits + Checksum::kDigits;

Path segment_path(const Path& folder, Index first) { return folder / fmt::format("{:016}.log", first.value); }

std::map<Index, Path> segments_in(const Path& folder) {
  std::map<Index, Path> segments;
  if (!fs::is_directory(folder)) return segments;
  const std::regex pattern("[0-9]{16}\\.log");
  for (const auto& file : fs::directory_iterator(folder)) {
    const std::string name = file.path().filename();
    if (std::regex_match(name, pattern)) segments[{std::stoull(name)}] = file.path();
  }
  return segments;
}

std::string header_of(std::string_view body) {
  return fmt::format("{:08x}{}", body.size(), Checksum::of(body));
}

std::string compressed(std::string_view bytes) {
  std::string out(ZSTD_compressBound(bytes.size()), '\0');
  out.resize(ZSTD_compress(out.data(), out.size(), bytes.data(), bytes.size(), ZSTD_CLEVEL_DEFAULT));
  return out;
}

std::string expanded(std::string_view bytes) {
  std::string out(ZSTD_getFrameContentSize(bytes.data(), bytes.size()), '\0');
  out.resize(ZSTD_decompress(out.data(), out.size(), bytes.data(), bytes.size()));
  return out;
}

struct Missing : Damaged {
  using Damaged::Damaged;
};

std::string damage_at(Index index, const std::string& cause) {
  return fmt::format("the archived log is damaged at entry {}: {}", index.value, cause);
}

std::string place_of(const Path& folder) {
  utsname machine{};
  ::uname(&machine);
  return fmt::format("{}:{}", machine.nodename, fs::canonical(folder).string());
}

void write_head(const Path& folder, const LogHead& head) {
  storage::write_sealed(folder / kHead, codec::encode(head));
}

}  // namespace

LogHead read_log_head(const Path& folder) {
  if (!fs::is_directory(folder)) {
    throw std::runtime_error(
        fmt::format("there is no {}; `larch backup --follow` archives the log there", folder.string()));
  }
  if (!fs::exists(folder / kHead)) throw Damaged((folder / kHead).string() + " is missing");
  std::string bytes = storage::read_sealed(folder / kHead);
  const auto format = codec::Decoder(bytes).next<uint32_t>();
  if (format == kFormatWithoutFingerprint) {
    bytes += codec::encode(Fingerprint{}) + codec::encode(std::vector<Gap>()) + codec::encode(std::string());
  } else if (format != LogHead().format) {
    throw std::runtime_error(
        fmt::format("{} is in format {}, and this version of Larch reads up to format {}", folder.string(),
                    format, LogHead().format));
  }
  auto head = codec::decode<LogHead>(bytes);
  if (head.gaps.empty() && head.unbroken_from != head.began)
    head.gaps.push_back({.resumes = head.unbroken_from});
  return head;
}

Index first_archived(const Path& folder) {
  const std::map<Index, Path> segments = segments_in(folder);
  return segments.empty() ? Index{1} : segments.begin()->first;
}

std::vector<Index> first_entries_of_files(const Path& folder) {
  std::vector<Index> firsts;
  for (const auto& [first, path] : segments_in(folder)) firsts.push_back(first);
  return firsts;
}

// A head in format 1 tells only where its last gap ends. Before that, a file was left short only at a gap.
std::vector<Gap> gaps_in(const Path& folder) {
  std::vector<Gap> gaps = read_log_head(folder).gaps;
  if (gaps.empty() || gaps.front().after) return gaps;
  const Index told = gaps.front().resumes;
  const std::map<Index, Path> segments = segments_in(folder);
  std::vector<Gap> found;
  for (auto file = segments.begin(); file != segments.end() && file->first < told; ++file) {
    const Index next = std::next(file) == segments.end() ? told : std::min(told, std::next(file)->first);
    if (next != told && fs::file_size(file->second) >= kSegmentBytes) continue;
    Index last = file->first;
    LogReader log(folder, last);
    try {
      while (last + 1 < next) last = log.next().value().entry.index;
    } catch (const Missing&) {
      found.push_back({last, next});
    }
  }
  if (!found.empty() && found.back().resumes == told) gaps.erase(gaps.begin());
  gaps.insert(gaps.begin(), found.begin(), found.end());
  return gaps;
}

std::optional<Fingerprint> archived_fingerprint(const Path& folder, Index index) {
  return fingerprint_at(index, [&](Index wanted) -> std::optional<consensus::Entry> {
    std::optional<DatedEntry> dated = LogReader(folder, wanted).next();
    return dated ? std::optional(std::move(dated->entry)) : std::nullopt;
  });
}

bool has_parted(const Path& folder) { return fs::exists(folder / kParted); }

std::optional<state::WallTime> time_counted_in(const consensus::Entry& entry) {
  if (entry.payload.empty()) return state::WallTime{};
  const auto elapsed = codec::decode<state::Entry>(entry.payload.view()).elapsed;
  // A new leader's time stands still at first.
  return elapsed > 0s && elapsed < state::kMaxTick ? std::optional(elapsed) : std::nullopt;
}

bool tells_of_jump(const consensus::Entry& entry) {
  if (entry.payload.view().find(state::kActOfClockJump) == std::string_view::npos) return false;
  return std::ranges::any_of(
      codec::decode<state::Entry>(entry.payload.view()).inputs, [](const state::Input& input) {
        const auto* act = std::get_if<state::Act>(std::get_if<state::Note>(&input.what));
        return act != nullptr && act->what == state::kActOfClockJump;
      });
}

Index last_jump_in(const Path& folder) try {
  return fs::exists(folder / kJumped) ? codec::decode<Index>(storage::read_sealed(folder / kJumped))
                                      : Index{};
} catch (const Damaged&) {
  return {UINT64_MAX};
}

void drop_log_before(const Path& folder, Index index) {
  const std::map<Index, Path> segments = segments_in(folder);
  if (segments.size() < 2) return;
  index = std::min(index, read_log_head(folder).segment);  // A later file may be a torn write.
  Path previous;
  for (const auto& [first, path] : segments) {
    if (first > index) return;
    if (!previous.empty()) fs::remove(previous);
    previous = path;
  }
}

LogWriter::LogWriter(Path folder, uint64_t segment_bytes)
    : folder_(std::move(folder)), segment_bytes_(segment_bytes) {
  storage::make_folder(folder_);
  lock_ = storage::lock_folder(folder_);
  const std::string place = place_of(folder_);
  if (segments_in(folder_).empty() && !fs::exists(folder_ / kHead))
    write_head(folder_, {.archive = random_number(), .place = place});
  head_ = read_log_head(folder_);
  drop_torn_writes();
  if (std::exchange(head_.format, LogHead().format) == kFormatWithoutFingerprint) {
    if (head_.segment) head_.fingerprint = archived_fingerprint(folder_, head_.last.index).value();
    head_.place = place;
  }
  if (const std::string before = std::exchange(head_.place, place); before != place) {
    log::warning("this archive was at {}. If none follows there now, run `larch backup --unfollow`", before);
    head_.archive = random_number();
    write_head(folder_, head_);
  }
}

void LogWriter::drop_torn_writes() const {
  for (const auto& [first, path] : segments_in(folder_)) {
    if (first > head_.segment) fs::remove(path);
  }
  if (!head_.segment) return;
  const Path last = segment_path(folder_, head_.segment);
  if (!fs::exists(last) || fs::file_size(last) < head_.bytes)
    throw Damaged(last.string() + " is missing, or has been cut short");
  fs::resize_file(last, head_.bytes);
}

void LogWriter::note_parting() const { storage::write_sealed(folder_ / kParted, {}); }

void LogWriter::note_jumps(const std::vector<DatedEntry>& entries) const {
  Term term = head_.last.term;
  state::WallTime before = head_.time;
  for (const auto& [time, entry] : entries) {
    if (!entry.term) continue;  // A link of the record of access.
    const bool leaps = entry.term == term && time - before > Setback::kLeast;
    if (tells_of_jump(entry) || (leaps && time_counted_in(entry)))
      storage::write_sealed(folder_ / kJumped, codec::encode(entry.index));
    term = entry.term;
    before = time;
  }
}

void LogWriter::append(const std::vector<DatedEntry>& entries, Setbacks setbacks, Fingerprint fingerprint) {
  const Index first = entries.at(0).entry.index;
  LARCH_CHECK(first > head_.last.index);
  LogHead head = head_;
  if (!head.began) head.began = first;
  if (!head.segment || first != head.last.index + 1) head.unbroken_from = first;
  if (head.segment && head.unbroken_from == first) head.gaps.push_back({head.last.index, first});
  if (head.unbroken_from == first || head.bytes >= segment_bytes_) {
    head.segment = first;
    head.bytes = 0;
  }
  note_jumps(entries);
  const File file = File::raw(segment_path(folder_, head.segment), O_WRONLY | O_CREAT);
  std::string body = compressed(codec::encode(entries));
  if (const auto cipher = storage::Cipher::of(file.path()))
    body = cipher->encrypt(body, std::to_string(head.bytes));
  file.write(head.bytes, header_of(body) + body);
  file.sync();
  if (head.bytes == 0) storage::sync_folder(folder_);

  head.bytes += kHeaderBytes + body.size();
  head.last = entries.back().entry.id();
  head.time = entries.back().time;
  head.setbacks = std::move(setbacks);
  head.fingerprint = fingerprint;
  fs::remove(folder_ / kParted);
  write_head(folder_, head);
  head_ = head;
}

LogReader::LogReader(Path folder, Index first) : folder_(std::move(folder)), next_(first) {
  try {
    head_ = read_log_head(folder_);
  } catch (const Damaged& damage) {
    head_trouble_ = damage.what();
  }
  segments_ = segments_in(folder_);
}

const LogHead& LogReader::head() const {
  if (!head_) throw Damaged(head_trouble_);
  return *head_;
}

const consensus::Entry* LogReader::peek() {
  if (head_ && next_ > head_->last.index) return nullptr;
  while (ready_.empty()) read_frame();
  const consensus::Entry& entry = ready_.front().entry;
  if (entry.index != next_)
    fail(fmt::format("{} holds entry {} in its place", file_->path().string(), entry.index.value));
  return &entry;
}

std::optional<DatedEntry> LogReader::next() {
  if (peek() == nullptr) return std::nullopt;
  DatedEntry dated = std::move(ready_.front());
  ready_.pop_front();
  ++next_;
  return dated;
}

void LogReader::read_frame() {
  if (!file_ || offset_ == file_->size()) open_segment();
  const std::string header = file_->read(offset_, kHeaderBytes);
  const uint64_t size = std::strtoull(header.substr(0, kSizeDigits).c_str(), nullptr, 16);
  std::string body = file_->read(offset_ + kHeaderBytes, std::min(size, file_->size()));
  if (header != header_of(body))
    fail(fmt::format("{} fails its checksum at byte {}", file_->path().string(), offset_));
  if (cipher_) {
    std::optional<std::string> clear = cipher_->decrypt(body, std::to_string(offset_));
    if (!clear) fail(fmt::format("{} fails its authentication at byte {}", file_->path().string(), offset_));
    body = std::move(*clear);
  }
  offset_ += kHeaderBytes + size;
  for (DatedEntry& dated : codec::decode<std::vector<DatedEntry>>(expanded(body))) {
    if (dated.entry.index >= next_) ready_.push_back(std::move(dated));
  }
}

void LogReader::open_segment() {
  const auto later = segments_.upper_bound(next_);
  if (later == segments_.begin()) {
    for (const Gap& gap : head_ ? head_->gaps : std::vector<Gap>()) {
      if (!gap.has(next_)) continue;
      throw Missing(
          fmt::format("the archive has a gap: entries {} to {} are missing, as they were never archived. "
                      "Only a later backup "
                      "leads past it. Until there is one, restore a backup alone, or a moment before the gap",
                      gap.after.value + 1, gap.resumes.value - 1));
    }
    const Index through = later == segments_.end() ? head().last.index : later->first - 1;
    throw Missing(damage_at(
        next_, fmt::format("entries {} to {} are missing, which would be {}{}", next_.value, through.value,
                           file_ ? "at the end of " + file_->path().string() + " or in " : "in ",
                           file_ ? segment_path(folder_, next_).string() : folder_.string())));
  }
  file_ = File::raw(std::prev(later)->second, O_RDONLY);
  cipher_ = storage::Cipher::of(file_->path());
  offset_ = 0;
  segments_.erase(segments_.begin(), later);
}

void LogReader::fail(const std::string& cause) const { throw Damaged(damage_at(next_, cause)); }

}  // namespace larch::recovery
