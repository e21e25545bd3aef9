#include "recovery/backups/folder_key.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <openssl/crypto.h>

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

constexpr std::array kKeyCopies{"folder-key-1", "folder-key-2"};
constexpr std::string_view kKeyFormat = "larch folder key 1\n";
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
  return {key, kKeyFormat};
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
  if (const std::optional<Secret> key = read_copies(flaw_)) storage::encrypt_under(folder_, *key);
  if (!flaw_.empty()) log::warning("{}", flaw_);
}

// None if the folder has no key yet. The checksum tells damage from a wrong key.
std::optional<Secret> FolderKey::read_copies(std::string& flaw) const {
  std::optional<Secret> key;
  std::string faults;
  bool is_wrong_key = false;
  for (const char* name : kKeyCopies) {
    const Path copy = folder_ / name;
    std::string text;
    try {
      if (exists(copy)) text = read_file(copy);
    } catch (const std::system_error& error) {
      if (error.code() != std::errc::io_error) throw;
    }
    const std::string record = text.substr(std::min(text.size(), Checksum::kDigits));
    const bool is_whole = text.starts_with(Checksum::of(record));
    if (is_whole && !record.starts_with(kKeyFormat))
      throw std::runtime_error(folder_.string() + " was encrypted by a later version of Larch");
    const auto bytes = is_whole ? wrapping_.decrypt(record.substr(kKeyFormat.size())) : std::nullopt;
    Secret found{};
    if (bytes && bytes->size() == found.size()) {
      std::ranges::copy(*bytes, found.begin());
      if (key && key != found)
        throw storage::Damaged(fmt::format("{} or {} is another folder's", copy.string(), kKeyCopies[0]));
      key = found;
      continue;
    }
    is_wrong_key = is_wrong_key || is_whole;
    faults +=
        fmt::format("{} {}. ", copy.string(), is_whole ? "is for another key" : "is missing or damaged");
  }
  if (key && !faults.empty())
    flaw = faults + "`larch backup --new-key-file` mends that, also with the same key";
  if (key) return key;
  if (is_wrong_key) throw std::runtime_error(fmt::format("that is not the key of {}", folder_.string()));
  if (!exists(folder_ / kEncryptedFiles)) return std::nullopt;
  throw storage::Damaged(faults +
                         "Nothing can be read without one of them; take it from a copy of the folder");
}

void FolderKey::write_copies(const Secret& key, const Cipher& wrapping) const {
  for (const char* name : kKeyCopies) {
    const std::string record =
        std::string(kKeyFormat) + wrapping.encrypt({reinterpret_cast<const char*>(key.data()), key.size()});
    replace_file(folder_ / name, Checksum::of(record) + record,
                 fs::perms::owner_read | fs::perms::owner_write);
    storage::sync_folder(folder_);
  }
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
  const std::optional<Secret> found = read_copies(flaw);
  const Secret key = found.value_or(storage::random_secret());
  if (!found || !flaw.empty()) write_copies(key, wrapping_);
  LARCH_CHECK(read_copies(flaw) == key);
  storage::encrypt_under(folder_, key);
}

void FolderKey::change_to(const Path& key_file) const {
  const Cipher wrapping = wrapping_in(key_file, folder_);
  if (!is_encrypted(folder_)) throw std::runtime_error(folder_.string() + " holds no encrypted backups");
  const storage::AsOwner as_owner(folder_ / kEncryptedFiles);
  const storage::File lock = storage::lock_folder(folder_);
  std::string flaw;
  const std::optional<Secret> key = read_copies(flaw);
  if (!key) throw std::runtime_error(folder_.string() + " has no key yet");
  write_copies(*key, wrapping);
}

}  // namespace larch::recovery
