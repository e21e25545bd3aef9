#include "storage/sync_writer.h"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <sys/resource.h>

#include <csignal>

#include "unit/storage/scratch.h"

namespace larch::storage {
namespace {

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
