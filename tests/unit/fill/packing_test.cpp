#include "fill/packing.h"

#include <gmock/gmock.h>
#include <lz4.h>
#include <rapidcheck/gtest.h>

#include <map>
#include <random>

#include "tree/key.h"

namespace larch::fill {
namespace {

Nodes chart(int64_t count, const std::function<std::string()>& value) {
  Nodes nodes;
  for (int64_t entry = 0; entry < count; ++entry) nodes.add({Key::of("PAT", 7, entry).bytes, true, value()});
  return nodes;
}
Nodes chart(int64_t count) {
  return chart(count, [] { return "3150101^ASPIRIN^81 MG"; });
}

// These three follow docs/internals/wire-format.md, and not the code.
template <class... Fields>
std::string encoded(const Fields&... fields) {
  return (codec::encode(fields) + ...);
}
std::string step(size_t shared, const std::string& rest, size_t value_bytes) {
  return encoded(shared, rest, value_bytes);
}
std::string packed(const std::string& columns, size_t full_size = 0) { return encoded(full_size, columns); }
std::string plain(const std::string& steps, const std::string& values) {
  return packed(encoded(steps, values));
}

std::string block_of(const std::string& bytes) {
  const int size = static_cast<int>(bytes.size());
  std::string block(LZ4_compressBound(size), '\0');
  block.resize(LZ4_compress_default(bytes.data(), block.data(), size, LZ4_compressBound(size)));
  return block;
}

RC_GTEST_PROP(Packing, AnyNodesComeBack, (const std::map<std::string, std::string>& tree)) {
  Nodes nodes;
  for (const auto& [key, value] : tree) nodes.add({"A" + key, true, value});
  RC_ASSERT(unpack(pack(nodes)) == nodes);
}

TEST(Packing, FollowsItsSpecification) {
  Nodes nodes;
  nodes.add({"ab", true, "1"});
  nodes.add({"acd", true, "23"});
  EXPECT_EQ(pack(nodes), plain(step(0, "ab", 1) + step(1, "cd", 2), "123"));
}

TEST(Packing, ShrinksEvenValuesThatDoNotCompress) {
  std::mt19937 random(1);
  const Nodes noise = chart(100, [&] {
    std::string value(500, '\0');
    for (char& byte : value) byte = static_cast<char>(random());
    return value;
  });
  EXPECT_LT(pack(noise).size(), noise.packed.size());
  EXPECT_LT(pack(chart(100)).size(), chart(100).packed.size() / 4);
}

TEST(Packing, RefusesWhatIsMalformed) {
  ASSERT_TRUE(unpack(plain(step(0, "b", 1), "1")));
  EXPECT_FALSE(unpack(plain(step(1, "b", 1), "1")));
  EXPECT_FALSE(unpack(plain(step(0, "b", 2), "1")));
  EXPECT_FALSE(unpack(plain(step(0, "b", 0), "1")));
  EXPECT_FALSE(unpack(plain(step(0, "b", 0) + step(0, "a", 0), "")));
  EXPECT_FALSE(unpack(plain(step(0, "b", 0) + step(1, "", 0), "")));

  const std::string columns = encoded(step(0, "a", 99), std::string(99, 'x'));
  ASSERT_TRUE(unpack(packed(block_of(columns), columns.size())));
  for (const size_t lie : {columns.size() - 1, columns.size() + 1, ~size_t{0}})
    EXPECT_FALSE(unpack(packed(block_of(columns), lie)));
  EXPECT_FALSE(unpack(packed(std::string(50, '\xff'), 1000)));

  const std::string whole = pack(chart(200));
  for (size_t size = 0; size < whole.size(); ++size) EXPECT_FALSE(unpack(whole.substr(0, size)));
}

TEST(Packing, RefusesWhatWouldGrowTooLarge) {
  const auto one_value = [](size_t bytes) {
    const std::string columns = encoded(step(0, "a", bytes), std::string(bytes, 'x'));
    return packed(block_of(columns), columns.size());
  };
  EXPECT_TRUE(unpack(one_value(kMaxUnpackedBytes / 2)));
  EXPECT_FALSE(unpack(one_value(kMaxUnpackedBytes)));

  std::string ever_longer_keys;
  for (size_t size = 0; size < 100'000; ++size) ever_longer_keys += step(size, "a", 0);
  EXPECT_FALSE(unpack(plain(ever_longer_keys, "")));
}

}  // namespace
}  // namespace larch::fill
