#include "bulk/load.h"

#include <fmt/core.h>
#include <gmock/gmock.h>
#include <sys/resource.h>

#include <csignal>
#include <map>
#include <random>

#include "bulk/merging.h"
#include "bulk/reading.h"
#include "extract/pieces.h"
#include "recovery/log/replay.h"
#include "unit/storage/scratch.h"

namespace larch::bulk {
namespace {

using Tree = std::map<std::string, std::string>;

class BulkLoad : public testing::Test {
 protected:
  void add_file(const std::string& text) {
    options_.files.push_back(scratch_ / fmt::format("file-{}", options_.files.size()));
    replace_file(options_.files.back(), text);
  }

  // As one parser reads them. An error is the value of the empty key.
  Tree expected() const {
    Tree tree;
    for (const std::string& path : options_.files) {
      const storage::File file(path, O_RDONLY);
      extract::Parser parser(extract::source_of(file.descriptor()));
      try {
        while (auto node = parser.next()) tree[node->key.bytes] = node->value;
      } catch (const Error& error) {
        return {{"", fmt::format("{}: line {}: {}", path, parser.line_number(), error.what())}};
      }
    }
    return tree;
  }

  Tree loaded() try {
    Progress progress;
    recovery::ScratchStore store(archive_, load(options_, archive_, progress), scratch_.path());
    Tree tree;
    const auto cursor = store.store().cursor(Span::subtree({}));
    for (bool found = cursor->seek(""); found; found = cursor->next())
      tree.emplace(cursor->key(), cursor->value());
    return tree;
  } catch (const Error& error) {
    return {{"", error.what()}};
  }

  Tree expect_as_one_parser(const std::string& text) {
    options_.files.clear();
    add_file(text);
    Tree tree = loaded();
    EXPECT_EQ(tree, expected());
    return tree;
  }

  static std::string lines(int first, int count, const std::function<std::string(int)>& line) {
    std::string text;
    for (int number = first; number < first + count; ++number) text += line(number);
    return text;
  }
  static std::string sorted(int first, int count) {
    return lines(first, count, [](int n) { return fmt::format("^A({})=\"value {}\"\n", n, n * 7919); });
  }
  std::string shuffled(int count) {
    return lines(0, count,
                 [&](int /*n*/) { return fmt::format("^A({})={}\n", random_() % count, random_()); });
  }

  std::vector<storage::Path> tables_in_work() const {
    return storage::files_ending(scratch_.path(), ".table");
  }

  const storage::Scratch scratch_;
  const recovery::Archive archive_{scratch_ / "backups"};
  Options options_{.threads = 4,
                   .memory_bytes = 128 << 10,
                   .least_piece_bytes = 1,
                   .table_bytes = 8 << 10,
                   .between_saves = {}};
  std::mt19937 random_{1};  // NOLINT(cert-msc32-c,cert-msc51-cpp)
};

TEST_F(BulkLoad, TheLastValueWinsInAnyOrderAndThroughManyPasses) {
  add_file(shuffled(6000));
  add_file(sorted(5000, 9000));
  add_file("Nothing\nZWR\n");
  add_file(shuffled(3000) + "^%(1)=1\n^zz=2\n^A(9000)=3\n");
  EXPECT_EQ(loaded(), expected());
  EXPECT_GT(expected().size(), 9000U);
  EXPECT_THAT(tables_in_work(), testing::IsEmpty());
}

TEST_F(BulkLoad, AnExtractOfNothingMakesAnEmptyBackup) {
  EXPECT_EQ(expect_as_one_parser("Nothing\nZWR\n"), Tree());
}

TEST_F(BulkLoad, PiecesAreRightEvenWhereEveryValueLooksLikeAReference) {
  const auto pair = [](int n) { return fmt::format("^A({})\n^B({})\n", n, n); };
  EXPECT_EQ(expect_as_one_parser("Label\n2-MAR-2026 10:00:00\n" + lines(0, 9000, pair)).size(), 9000U);
}

TEST_F(BulkLoad, PiecesAreRightAmongBlankLongAndOddLines) {
  const auto pair = [&](int n) {
    const std::string value(n % 500 == 0 ? 20000 : random_() % 3, '*');
    return fmt::format("^A{}\r\n{}\r\n{}", n, value,
                       random_() % 4 == 0 ? "" : "*\r\n*\r\n" + std::string(random_() % 4, '\n'));
  };
  EXPECT_EQ(expect_as_one_parser("\xef\xbb\xbf" + lines(1, 4000, pair) + "***DONE***").size(), 4000U);
}

TEST_F(BulkLoad, AByteInOnePieceDecidesTheCharacterSetOfLaterOnes) {
  const std::string ambiguous = "^B=$C(200)\n";
  const std::string telling = "^C=\"\xe9\"\n";
  EXPECT_GT(
      expect_as_one_parser(sorted(0, 2000) + telling + sorted(0, 2000) + ambiguous + sorted(0, 2000)).size(),
      1U);
  EXPECT_TRUE(expect_as_one_parser(sorted(0, 2000) + ambiguous + sorted(0, 2000) + telling).contains(""));
}

TEST_F(BulkLoad, ErrorsAreThoseOfOneParser) {
  const std::string whole = extract::zwr_header(Dialect::extract, 6000) + sorted(0, 6000);
  EXPECT_EQ(expect_as_one_parser(whole).size(), 6000U);
  for (const std::string& bad : {whole.substr(0, whole.size() - 1), whole.substr(0, whole.rfind('^')),
                                 sorted(0, 3000) + "^A(\n" + sorted(0, 3000) + "junk\n", std::string()})
    EXPECT_TRUE(expect_as_one_parser(bad).contains(""));
}

TEST_F(BulkLoad, AGlobalThatEndedInAnEarlierPieceCannotComeAgain) {
  const auto global = [](const char* name) {
    return lines(0, 3000, [name](int n) { return fmt::format("^{}({})\nx\n", name, n); });
  };
  const std::string whole = "label\n05-JAN-2027  10:52:00\n" + global("A") + global("B") + global("C");
  EXPECT_EQ(expect_as_one_parser(whole + global("D")).size(), 12000U);
  for (const char* again : {"^A(9)\nnone\n", "^B(9)\nnone\n", "^C(9)\nnone\n"})
    EXPECT_THAT(expect_as_one_parser(whole + again + global("D"))[""], testing::HasSubstr("out of order"));
}

TEST_F(BulkLoad, GuessesAreRightInOrdinaryFiles) {
  add_file(sorted(0, 1000));
  add_file(lines(0, 1000, [](int n) { return fmt::format("^A({})\n{}\n", n, n % 3 == 0 ? "" : "text"); }));
  for (const std::string& path : options_.files) {
    const storage::File file(path, O_RDONLY);
    extract::Parser parser(extract::source_of(file.descriptor()));
    for (uint64_t offset = 100; offset < file.size(); offset += 97) {
      while (parser.offset() < offset) parser.next();
      ASSERT_EQ(extract::guess_place(file.descriptor(), {}, offset).value().offset, parser.offset());
    }
  }
}

TEST_F(BulkLoad, AfterABadLineIsMendedOnlyItsFileIsReadAgain) {
  add_file(sorted(0, 5000));
  add_file("^OLD=1\n" + sorted(9000, 5000) + "junk\n");
  ASSERT_TRUE(loaded().contains(""));
  replace_file(options_.files.back(), "^NEW=1\n" + sorted(9000, 5000) + "^J=1\n");
  Workshop workshop(archive_.folder() / "larch-loading", inputs_of(options_), options_);
  EXPECT_TRUE(workshop.stock().files[0].is_read);
  EXPECT_FALSE(workshop.stock().files[1].reached);
  EXPECT_EQ(loaded(), expected());
}

TEST_F(BulkLoad, WorkThatHasLostATableIsDoneAgain) {
  add_file(sorted(0, 5000));
  add_file("junk\n");
  ASSERT_TRUE(loaded().contains(""));
  options_.files.pop_back();
  std::filesystem::remove(tables_in_work().at(0));
  EXPECT_EQ(loaded(), expected());
}

TEST_F(BulkLoad, WorkWithABadBlockIsDoneAgain) {
  add_file(shuffled(5000));
  add_file("junk\n");
  ASSERT_TRUE(loaded().contains(""));
  options_.files.pop_back();
  for (const storage::Path& table : tables_in_work()) storage::flip_byte(table, 10);
  EXPECT_EQ(loaded(), expected());
}

TEST_F(BulkLoad, SoIsWorkThatNoMergeWouldRead) {
  add_file(sorted(0, 5000));
  add_file("junk\n");
  ASSERT_TRUE(loaded().contains(""));
  options_.files.pop_back();
  for (const storage::Path& table : tables_in_work()) storage::flip_byte(table, 10);
  EXPECT_EQ(loaded(), expected());
}

TEST_F(BulkLoad, AFewStrayNodesRewriteOnlyTheTablesThatTheyFallIn) {
  add_file(sorted(0, 20000));
  add_file("^A(5)=1\n^A(19990)=1\n");
  Progress progress;
  Workshop workshop(scratch_ / "work", inputs_of(options_), options_);
  read_inputs(inputs_of(options_), options_, workshop, progress);
  const std::vector<storage::Path> before = tables_in_work();
  merge_all(options_, workshop, progress);
  EXPECT_GT(before.size(), 10U);
  EXPECT_EQ(std::ranges::count_if(before, [](const storage::Path& table) { return !exists(table); }), 3);
}

TEST_F(BulkLoad, ItGoesOnAfterWritesFailAtEveryStage) {
  add_file(shuffled(8000));
  options_.table_bytes = 64 << 10;
  std::signal(SIGXFSZ, SIG_IGN);
  rlimit usual{};
  getrlimit(RLIMIT_FSIZE, &usual);
  std::set<bool> stages;
  for (rlimit limit{2000, usual.rlim_max}; stages.size() < 2 && limit.rlim_cur < 20000;
       limit.rlim_cur += 500) {
    Progress progress;
    setrlimit(RLIMIT_FSIZE, &limit);
    EXPECT_THROW(load(options_, archive_, progress), std::system_error);
    setrlimit(RLIMIT_FSIZE, &usual);
    stages.insert(progress.is_merging);
  }
  EXPECT_EQ(stages.size(), 2U);
  EXPECT_THAT(archive_.numbers(), testing::IsEmpty());
  EXPECT_EQ(loaded(), expected());
}

}  // namespace
}  // namespace larch::bulk
