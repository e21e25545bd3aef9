#include "gtm/library/rewind/routine_files.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <cstdio>

#include "base/planted.h"
#include "gtm/library/engine/signals.h"
#include "gtm/library/rewind/segments.h"
#include "gtm/library/rewind/settle.h"

namespace larch::gtm::rewind {
namespace {

// One or the other.
struct File {
  int descriptor = -1;
  FILE* stream = nullptr;

  bool operator==(const File&) const = default;
};

class OpenFiles final : public State {
 public:
  // It was opened since the checkpoint, so no rewind can leave its position wrong.
  bool is_new(File file) const { return std::ranges::find(open_, file) != open_.end(); }
  void add(File file) { open_.push_back(file); }
  void remove(File file) { std::erase(open_, file); }

  void save() override {}
  void restore() override {
    for (; !open_.empty(); open_.pop_back()) {
      const File& file = open_.back();
      if (planted(Bug::rewind_leaks_file)) continue;
      (void)(file.stream != nullptr ? std::fclose(file.stream) : ::close(file.descriptor));
    }
  }
  void drop() override { open_.clear(); }

 private:
  std::vector<File> open_;
};
OpenFiles& files = *new OpenFiles;

// YottaDB also seeds $RANDOM from a file.
bool is_harmless(std::string_view path) {
  return path.ends_with(".o") || path.ends_with(".m") || path == "/dev/urandom";
}

File open_and_note(const auto& open) {
  File file;
  int error = 0;
  {
    const SignalsPostponed postponed;
    file = open();
    error = errno;
    if (file != File{} && has_checkpoint()) files.add(file);
  }
  errno = error;
  return file;
}

int open_descriptor(const char* path, int flags) {
  return open_and_note([&] { return File{.descriptor = ::open(path, flags)}; }).descriptor;
}

FILE* open_stream(const char* path, const char* mode) {
  return open_and_note([&] { return File{.stream = std::fopen(path, mode)}; }).stream;
}

// A rewind must not come between forgetting a file and closing it.
int close_descriptor(int descriptor) {
  const SignalsPostponed postponed;
  files.remove({.descriptor = descriptor});
  return ::close(descriptor);
}

int close_stream(FILE* stream) {
  const SignalsPostponed postponed;
  files.remove({.stream = stream});
  return std::fclose(stream);
}

Hook barrier_unless(std::string_view import, bool (*passes)(Call&), auto* replacement) {
  return [=](Call& call) {
    if (!passes(call) || !has_checkpoint()) return barrier(import);
    before_routines();
    if (replacement != nullptr) call.target = reinterpret_cast<void*>(replacement);
  };
}

bool names_routine(Call& call) { return is_harmless(call.argument<const char*>(0)); }

bool opens_routine(Call& call) {
  note_opening(call.argument<const char*>(0));
  return (call.argument<int>(1) & (O_ACCMODE | O_CREAT | O_TRUNC)) == O_RDONLY && names_routine(call);
}

bool opens_source(Call& call) {
  return std::string_view(call.argument<const char*>(1)) == "r" && names_routine(call);
}

bool is_new(File file) {
  const SignalsPostponed postponed;
  return files.is_new(file);
}

bool has_descriptor(Call& call) { return is_new({.descriptor = call.argument<int>(0)}); }

template <size_t Place>
bool has_stream(Call& call) {
  return is_new({.stream = call.argument<FILE*>(Place)});
}

}  // namespace

Hook hook_for_routine_files(std::string_view import) {
  void* const same = nullptr;
  if (import == "stat64") return barrier_unless(import, names_routine, same);
  if (import == "open64" || import == "__open64_2")
    return barrier_unless("open", opens_routine, open_descriptor);
  if (import == "read" || import == "lseek64" || import == "fstat64")
    return barrier_unless(import, has_descriptor, same);
  if (import == "close") return barrier_unless(import, has_descriptor, close_descriptor);
  if (import == "fopen64") return barrier_unless(import, opens_source, open_stream);
  if (import == "feof" || import == "ferror" || import == "clearerr" || import == "fileno")
    return barrier_unless(import, has_stream<0>, same);
  if (import == "fgets") return barrier_unless(import, has_stream<2>, same);
  if (import == "fread") return barrier_unless(import, has_stream<3>, same);
  if (import == "fclose") return barrier_unless(import, has_stream<0>, close_stream);
  return nullptr;
}

State& routine_files() { return files; }

}  // namespace larch::gtm::rewind
