#include "storage/files/sync_writer.h"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/syscall.h>

#include <array>
#include <csignal>
#include <thread>

#include "unit/storage/scratch.h"

namespace larch::storage {
namespace {

// For the rest of this thread's life. False if the kernel has no such filters.
bool refuse_submissions(int error) {
  std::array<sock_filter, 4> steps{{BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr)),
                                    BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_io_submit, 0, 1),
                                    BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | error),
                                    BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW)}};
  const sock_fprog filter{steps.size(), steps.data()};
  return prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) == 0 &&
         prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &filter) == 0;
}

// With and without spinning.
class SyncWriterTest : public testing::TestWithParam<Duration> {
 protected:
  Scratch scratch_;
  const Path path_ = scratch_.path() / "file";
  SyncWriter writer_{GetParam()};
};
INSTANTIATE_TEST_SUITE_P(Spins, SyncWriterTest, testing::Values(Duration{}, Duration{1}, Spinner::kLong));

TEST_P(SyncWriterTest, EachWriteIsThereWhenItReturns) {
  const File file(path_, O_RDWR | O_CREAT);
  for (size_t round = 1; round <= 20; ++round) {
    const std::string bytes(round * 50'000, static_cast<char>('a' + round));
    writer_.write_and_sync(file, round, bytes);
    ASSERT_EQ(file.read(round, bytes.size() + 1), bytes);
  }
}

TEST_P(SyncWriterTest, ARefusedSubmissionIsNoDiskError) {
  const File file(path_, O_RDWR | O_CREAT);
  std::jthread([&] {
    if (!refuse_submissions(EAGAIN)) GTEST_SKIP() << "no seccomp";
    EXPECT_NO_THROW(writer_.write_and_sync(file, 0, "refused"));
    EXPECT_EQ(file.read(0, 100), "refused");
    EXPECT_THAT([&] { writer_.write_and_sync(File("/dev/null", O_WRONLY), 0, "x"); },
                testing::ThrowsMessage<std::system_error>(testing::HasSubstr("cannot sync")));
  }).join();
}

TEST_P(SyncWriterTest, AFailureNamesItsStepAndItsFile) {
  const File made(path_, O_RDWR | O_CREAT);
  const auto fails_with = [](const std::string& text) {
    return testing::ThrowsMessage<std::system_error>(testing::HasSubstr(text));
  };
  EXPECT_THAT([&] { writer_.write_and_sync(File(path_, O_RDONLY), 0, "x"); },
              fails_with("cannot write " + path_.string()));
  EXPECT_THAT([&] { writer_.write_and_sync(File("/dev/null", O_WRONLY), 0, "x"); },
              fails_with("cannot sync /dev/null"));
}

TEST_P(SyncWriterTest, AWriteThatFailsAfterItBeganIsAnError) {
  const std::string bytes(2000, 'x');
  rlimit limit{};
  getrlimit(RLIMIT_FSIZE, &limit);
  const rlimit half{bytes.size() / 2, limit.rlim_max};
  const File file(path_, O_RDWR | O_CREAT);
  const auto handler = std::signal(SIGXFSZ, SIG_IGN);
  setrlimit(RLIMIT_FSIZE, &half);
  EXPECT_THROW(writer_.write_and_sync(file, 0, bytes), std::system_error) << "cut short";
  EXPECT_THROW(writer_.write_and_sync(file, bytes.size(), bytes), std::system_error);
  setrlimit(RLIMIT_FSIZE, &limit);
  std::signal(SIGXFSZ, handler);
}

}  // namespace
}  // namespace larch::storage
