#include "recovery/backups/folder_key.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <openssl/crypto.h>
#include <sys/file.h>

#include <algorithm>
#include <fstream>

#include "base/check.h"
#include "base/file.h"
#include "base/log.h"
#include "storage/files/as_owner.h"
#include "storage/files/checksum.h"

namespace larch::recovery {
namespace fs = std::filesystem;
namespace {

using storage::Checksum;
using storage::Cipher;
using storage::Path;
using storage::Secret;
using storage::Secrets;

constexpr std::array kKeyCopies{"folder-key-1", "folder-key-2"};
constexpr std::string_view kKeyFormat = "larch folder key 1\n";
constexpr std::string_view kFormatOfSeveralKeys = "larch folder key 2\n";
// It stands where a plain folder has its files, so that no earlier release can add any.
constexpr std::string_view kNotice = "These backups are encrypted. Give their key with --key-file.\n";
constexpr size_t kMostKeyFileBytes = 4096;

Secret key_in(const Path& file) {
  std::string text(kMostKeyFileBytes, '\0');
  std::ifstream in(file);
  text.resize(in.read(text.data(), std::ssize(text)).gcount());
  if (!in.is_open() || in.bad())
    throw std::system_error(errno, std::generic_category(), "can't read the key file " + file.string());
  const auto no_key = [&](std::string_view cause) {
    return std::runtime_error(fmt::format(
        "the key file {} {}. A key is 64 hexadecimal digits, as `openssl rand -hex 32` prints them",
        file.string(), cause));
  };
  if (text.starts_with("\xff\xfe") || text.starts_with("\xfe\xff"))
    throw no_key("is in UTF-16; save it as ASCII");
  if (text.starts_with("\xef\xbb\xbf")) text.erase(0, 3);
  std::erase_if(text, [](unsigned char each) { return std::isspace(each) != 0; });
  if (text.empty()) throw no_key("is empty");
  if (const size_t at = text.find_first_not_of("0123456789abcdefABCDEF"); at != std::string::npos)
    throw no_key(fmt::format("has something else after {} digits", at));
  Secret key{};
  if (text.size() != 2 * key.size()) throw no_key(fmt::format("has {} digits", text.size()));
  LARCH_CHECK(OPENSSL_hexstr2buf_ex(key.data(), key.size(), nullptr, text.c_str(), '\0') == 1);
  return key;
}

Cipher wrapping_in(const Path& key_file, const Path& folder) {
  const Secret key = key_in(key_file);
  std::error_code no_path;  // A pipe has none.
  const Path within = canonical(key_file, no_path).lexically_relative(weakly_canonical(absolute(folder)));
  if (!within.empty() && *within.begin() != "..") {
    throw std::runtime_error(fmt::format("the key file {} is inside {}, and would go wherever the backups do",
                                         key_file.string(), folder.string()));
  }
  if (is_regular_file(key_file) &&
      (status(key_file).permissions() & fs::perms::others_read) != fs::perms::none)
    log::warning("every user may read the key file {}; run chmod o-r on it", key_file.string());
  return {{key}, kKeyFormat};
}

void check_not_plain(const Path& folder) {
  if (is_encrypted(folder) || !is_directory(folder)) return;
  for (const Path& each : fs::directory_iterator(folder)) {
    const std::string name = each.filename();
    const bool is_log = name.starts_with("log-") && exists(each / "head");
    if (name != FolderKey::kPlainFiles && !name.starts_with("backup-0") && !is_log) continue;
    throw std::runtime_error(
        fmt::format("{} is not encrypted, so it takes no --key-file or LARCH_KEY_FILE. To begin encrypting, "
                    "start a new folder",
                    folder.string()));
  }
}

std::string bytes_of(const Secrets& keys) {
  return {reinterpret_cast<const char*>(keys.data()), keys.size() * sizeof(Secret)};
}

Secrets keys_in(std::string_view bytes) {
  Secrets keys(bytes.size() / sizeof(Secret));
  std::copy_n(bytes.data(), keys.size() * sizeof(Secret), reinterpret_cast<char*>(keys.data()));
  return keys;
}

// The encrypted keys. None if the copy is missing or damaged, which the checksum tells from a wrong key.
std::optional<std::string> wrapped_in(const Path& copy) {
  std::string text;
  try {
    if (exists(copy)) text = read_file(copy);
  } catch (const std::system_error& error) {
    if (error.code() != std::errc::io_error) throw;
  }
  const std::string record = text.substr(std::min(text.size(), Checksum::kDigits));
  if (!text.starts_with(Checksum::of(record))) return std::nullopt;
  if (!record.starts_with(kKeyFormat) && !record.starts_with(kFormatOfSeveralKeys))
    throw std::runtime_error(copy.parent_path().string() + " was encrypted by a later version of Larch");
  return record.substr(kKeyFormat.size());
}

size_t most_keys_in(const Path& folder) {
  size_t bytes = Cipher::kAddedBytes;
  for (const char* name : kKeyCopies) bytes = std::max(bytes, wrapped_in(folder / name).value_or("").size());
  return (bytes - Cipher::kAddedBytes) / sizeof(Secret);
}

// None if the folder has no key yet. A change that was cut short has left more in one copy, which `next` may
// open. Without them, what they have encrypted would pass for damage.
Secrets read_copies(const Path& folder, const Cipher& wrapping, std::string& flaw,
                    const Cipher* next = nullptr) {
  Secrets keys;
  std::string faults;
  bool has_any = false;
  bool opens_any = false;
  for (const char* name : kKeyCopies) {
    const Path copy = folder / name;
    const std::optional<std::string> wrapped = wrapped_in(copy);
    std::optional<std::string> bytes = wrapped ? wrapping.decrypt(*wrapped) : std::nullopt;
    has_any |= wrapped.has_value();
    opens_any |= bytes.has_value();
    if (!bytes)
      faults +=
          fmt::format("{} {}. ", copy.string(), wrapped ? "is for another key" : "is missing or damaged");
    if (!bytes && wrapped && next != nullptr) bytes = next->decrypt(*wrapped);
    Secrets fewer = keys_in(bytes.value_or(""));
    if (fewer.size() > keys.size()) fewer.swap(keys);
    if (!fewer.empty() && fewer.size() < keys.size())
      faults += "One copy of the folder's key is out of date. ";
    if (!std::equal(fewer.rbegin(), fewer.rend(), keys.rbegin()))
      throw storage::Damaged(fmt::format("{} or {} is another folder's", copy.string(), kKeyCopies[0]));
  }
  if (has_any && !opens_any)
    throw std::runtime_error(fmt::format("that is not the key of {}", folder.string()));
  if (!has_any && exists(folder / FolderKey::kEncryptedFiles))
    throw storage::Damaged(faults +
                           "Nothing can be read without one of them; take it from a copy of the folder");
  if (keys.size() < most_keys_in(folder))
    throw std::runtime_error(faults + "Finish the change to that key, with `larch backup --new-key-file`");
  if (has_any && !faults.empty())
    flaw = faults + "`larch backup --new-key-file` mends that, also with the same key";
  return keys;
}

// The folders of their logs. Throws if one that is running doesn't.
std::vector<Path> archives_that_listen(const Path& folder) {
  std::vector<Path> logs;
  for (const Path& each : fs::directory_iterator(folder)) {
    if (each.filename().native().starts_with("log-") && Handover::is_awaited(each)) logs.push_back(each);
  }
  return logs;
}

void write_copies(const Path& folder, const Secrets& keys, const Cipher& wrapping) {
  for (const char* name : kKeyCopies) {
    const std::string record =
        std::string(keys.size() > 1 ? kFormatOfSeveralKeys : kKeyFormat) + wrapping.encrypt(bytes_of(keys));
    replace_file(folder / name, Checksum::of(record) + record,
                 fs::perms::owner_read | fs::perms::owner_write);
    storage::sync_folder(folder);
  }
}

}  // namespace

bool is_encrypted(const Path& folder) {
  std::error_code unknown;
  const Path notice = folder / FolderKey::kPlainFiles;
  if (exists(folder / FolderKey::kEncryptedFiles, unknown)) return true;
  return std::ranges::any_of(kKeyCopies, [&](const char* copy) { return exists(folder / copy, unknown); }) ||
         (file_size(notice, unknown) == kNotice.size() && read_file(notice) == kNotice);
}

void check_outside_encrypted_folders(const Path& place) {
  // A link may lead into such a folder, or out of one. This user may have no way through the parents.
  std::error_code unknown;
  for (const Path& whole : {absolute(place).lexically_normal(), weakly_canonical(absolute(place), unknown)}) {
    for (Path folder = whole; folder.has_relative_path(); folder = folder.parent_path()) {
      if (!is_encrypted(folder)) continue;
      throw std::runtime_error(fmt::format("{} would have data in the clear, inside the encrypted folder {}",
                                           place.string(), folder.string()));
    }
  }
}

FolderKey::FolderKey(Path folder, const Path& key_file)
    : folder_(std::move(folder)), wrapping_(wrapping_in(key_file, folder_)) {
  check_not_plain(folder_);
  if (is_directory(folder_ / kEncryptedFiles)) {
    against_changes_.emplace(folder_ / kEncryptedFiles, O_RDONLY | O_DIRECTORY);
    ::flock(against_changes_->descriptor(), LOCK_SH);
  }
  if (const Secrets keys = read_copies(folder_, wrapping_, flaw_); !keys.empty())
    storage::encrypt_under(folder_, keys);
  if (!flaw_.empty()) log::warning("{}", flaw_);
}

// A plain backup that begins meanwhile makes its folder of files first, so only one of the two gets that
// name.
void FolderKey::create() const {
  if (!exists(folder_ / kPlainFiles)) {
    check_not_plain(folder_);
    replace_file(folder_ / kPlainFiles, kNotice);
  }
  if (storage::is_under_a_key(folder_) && exists(folder_ / kEncryptedFiles)) return;
  const storage::File lock = storage::lock_folder(folder_);
  check_not_plain(folder_);
  std::string flaw;
  Secrets keys = read_copies(folder_, wrapping_, flaw);
  if (keys.empty() || !flaw.empty()) {
    if (keys.empty()) keys = {storage::random_secret()};
    write_copies(folder_, keys, wrapping_);
  }
  LARCH_CHECK(read_copies(folder_, wrapping_, flaw) == keys);
  storage::encrypt_under(folder_, keys);
}

void FolderKey::refresh() const {
  heed();
  std::string flaw;
  if (most_keys_in(folder_) > storage::keys_over(folder_).size())
    storage::encrypt_under(folder_, read_copies(folder_, wrapping_, flaw));
}

// A change writes the copies, and then looks for listeners. So it finds this one, or this finds its copies.
void FolderKey::listen(const Path& log_folder) {
  handover_.emplace(log_folder);
  refresh();
  against_changes_.reset();
}

void FolderKey::heed() const {
  const Secrets given = keys_in(handover_ ? handover_->take() : "");
  if (given.size() > storage::keys_over(folder_).size()) storage::encrypt_under(folder_, given);
}

void FolderKey::change(const Path& folder, const Path& key_file, const Path& new_key_file) {
  const Cipher old_wrapping = wrapping_in(key_file, folder);
  check_not_plain(folder);
  const Cipher wrapping = wrapping_in(new_key_file, folder);
  if (!is_encrypted(folder)) throw std::runtime_error(folder.string() + " holds no encrypted backups");
  const storage::AsOwner as_owner(folder / kEncryptedFiles);
  const storage::File lock = storage::lock_folder(folder);
  std::optional<storage::File> against_readers;
  if (exists(folder / kEncryptedFiles)) against_readers = storage::lock_folder(folder / kEncryptedFiles);
  std::string flaw;
  Secrets keys = read_copies(folder, old_wrapping, flaw, &wrapping);
  if (keys.empty()) throw std::runtime_error(folder.string() + " has no key yet");
  const bool is_same_key = wrapping.decrypt(old_wrapping.encrypt("a test")).has_value();
  if (!is_same_key) {
    archives_that_listen(folder);
    keys.insert(keys.begin(), storage::random_secret());
  }
  write_copies(folder, keys, wrapping);
  storage::encrypt_under(folder, keys);
  if (keys.size() == 1) return;
  for (const Path& log : archives_that_listen(folder)) Handover::give(log, bytes_of(keys));
}

}  // namespace larch::recovery
