#include "tree/operations.h"
#include "tree/subscript.h"
#include "unit/tree/generators.h"
#include "unit/tree/model.h"

namespace larch {
namespace {

using namespace std::string_literals;

Status status_of_node(const Key& key) {
  return status_of([&] { check_node(key.bytes); });
}

TEST(Key, ByteOrderIsCollationOrder) {
  for_all([] {
    const model::Path a = {"A", any_text(), any_text()};
    const model::Path b = {"A", between(0, 3) == 0 ? a[1] : any_text()};
    RC_ASSERT((model::key_at(a) < model::key_at(b)) == model::Collation()(a, b));
    RC_ASSERT(model::key_at(b).contains(model::key_at(a)) == (a[1] == b[1]));
  });
}

template <class Subscript>
constexpr bool kIsSubscript = requires(Key key, Subscript subscript) {
  key.append(subscript);
};

TEST(Key, NoSubscriptTurnsIntoAnother) {
  EXPECT_FALSE(kIsSubscript<double>);
  EXPECT_FALSE(kIsSubscript<float>);
  EXPECT_FALSE(kIsSubscript<char>);
  EXPECT_EQ(Key::of("A", uint8_t{7}, size_t{8}, -9), Key::of("A", "7", "8", "-9"));
  EXPECT_EQ(Key::of("A", UINT64_MAX - 15), Key::of("A", "18446744073709551600"));
}

TEST(Key, GivesBackItsSubscripts) {
  for_all([] {
    const std::vector subscripts = {any_text(), any_text()};
    const Key key = Key::of("A", subscripts[0], subscripts[1]);
    check_lock_name(key);
    RC_ASSERT(key.subscripts() == subscripts);
    RC_ASSERT(key.last_subscript() == subscripts[1]);
    RC_ASSERT(key.parent().bytes == Key::of("A", subscripts[0]).bytes);
    RC_ASSERT(key.depth() == 2U);
  });
}

TEST(Key, AnIntegerIsTheSameSubscriptAsItsText) {
  for_all([](int64_t any) {
    for (const int64_t integer : {any / 10, any / 10 * 10})
      RC_ASSERT(Key::of("A", integer).bytes == Key::of("A", std::to_string(integer)).bytes);
  });
}

TEST(Key, AnIntegerThatWouldSortAsAStringIsRefused) {
  EXPECT_EQ(status_of([] { Key::of("A", 1'800'000'000'000'000'009); }), Status::limit);
  EXPECT_EQ(status_of([] { Key::of("A", INT64_MIN); }), Status::limit);
  EXPECT_EQ(status_of([] { Key::of("A", UINT64_MAX); }), Status::limit);
}

TEST(Key, NoNodeHasTwoKeys) {
  for_all([] {
    std::string encoded;
    subscript::encode(any_text(), encoded);
    encoded[static_cast<size_t>(between(0, static_cast<int>(encoded.size()) - 1))] =
        static_cast<char>(between(1, 255));
    if (between(0, 1) == 0) encoded += text_of("\1\2\x11\xfe\xff", 1);
    std::string again;
    subscript::encode(subscript::decode(encoded), again);
    RC_ASSERT(subscript::well_formed(encoded) == (again == encoded));
  });
  EXPECT_EQ(status_of_node({"A\0\xff"
                            "12\0"s}),
            Status::invalid);
}

TEST(Key, IsEncodedAsInGtm) {
  EXPECT_EQ(Key::of("x", 0, 25, "-.75", "a\0"s).bytes,
            "x\0\x80\0\xc0\x26\0\x41\x89\xff\0\xff"
            "a\1\1\0"s);
}

TEST(Key, EachLimitIsExact) {
  EXPECT_EQ(status_of_node(Key::of(std::string(31, 'N'))), Status::ok);
  EXPECT_EQ(status_of_node(Key::of(std::string(32, 'N'))), Status::limit);
  EXPECT_EQ(status_of_node(Key::of("K", std::string(1014, 's'))), Status::ok);
  EXPECT_EQ(status_of_node(Key::of("K", std::string(1015, 's'))), Status::limit);
  Key deep = Key::of("K");
  for (size_t depth = 0; depth < kMaxSubscripts; ++depth) deep.append(1);
  EXPECT_EQ(status_of_node(deep), Status::ok);
  EXPECT_EQ(status_of_node(deep.child(1)), Status::limit);
}

TEST(Key, AnAncestorKeepsItsClosingZeroAndABareNameHasNoneBelowIt) {
  const Key name = Key::of("A");
  const Key deep = Key::of("A", 1, "x");
  EXPECT_EQ(ancestor_of(deep.bytes, 0), name.bytes);
  EXPECT_EQ(ancestor_of(deep.bytes, 1), name.child(1).bytes);
  EXPECT_EQ(ancestor_or_self(deep.bytes, 1), name.child(1).bytes);
  EXPECT_EQ(ancestor_of(name.bytes, 1), "");
  EXPECT_EQ(ancestor_or_self(name.bytes, 1), name.bytes);
  EXPECT_EQ(ancestor_of("A", 0), "");
  EXPECT_EQ(ancestor_or_self("", 1), "");
}

TEST(Key, BadNamesAndMalformedBytesAreInvalid) {
  for (const char* name : {"", "1A", "A%", "A_B", "^A", "$A", "\xe9"}) {
    EXPECT_EQ(status_of_node(Key::of(name)), Status::invalid) << name;
  }
  for (const std::string& bytes : {""s, "A"s, "A\0\0"s, "A\0\xff\0"s, "A\0\xbf\0"s, "A\0\xff\1\0"s}) {
    EXPECT_EQ(status_of_node({bytes}), Status::invalid);
  }
}

TEST(Key, AnEmptySubscriptOnlyStartsAnOrderOrQueryOrNamesALock) {
  EXPECT_EQ(status_of([] { check(Get{Key::of("A", "")}); }), Status::invalid);
  EXPECT_EQ(status_of([] { check(Order{Key::of("A", "")}); }), Status::ok);
  EXPECT_EQ(status_of([] { check(Query{Key::of("A", "", 1)}); }), Status::invalid);
  EXPECT_EQ(status_of([] { check_lock_name(Key::of(local_lock_name("A"), "", 1)); }), Status::ok);
}

}  // namespace
}  // namespace larch
