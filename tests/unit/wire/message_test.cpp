#include "wire/message.h"

#include <gtest/gtest.h>

namespace larch::wire {
namespace {

using namespace std::string_literals;

Message sample() { return Request{{3}, {{7}, 300}, {2}, {1}, Update(Set{Key::of("a", 1), "hi"})}; }

TEST(Wire, TheDocumentedExampleIsWhatIsSent) {
  std::string frame;
  append_frame(frame, sample());
  EXPECT_EQ(frame, "\x12\0\0\0\x03\x03\x07\xac\x02\x02\x01\0\0\x05\x61\0\xbf\x11\0\x02hi"s);
}

TEST(Wire, AFrameSplitAnywhereWaitsForTheRest) {
  std::string frame;
  append_frame(frame, sample());
  for (size_t size = 0; size < frame.size(); ++size) {
    std::string_view part(frame.data(), size);
    EXPECT_FALSE(take_frame(part));
    EXPECT_EQ(part.size(), size);
  }
  std::string_view whole = frame;
  EXPECT_EQ(encode(take_frame(whole).value_or(Resend{})), encode(sample()));
  EXPECT_TRUE(whole.empty());
}

TEST(Wire, AMessageCutShortOrTooLongIsMalformed) {
  const std::string bytes = encode(sample());
  for (size_t size = 0; size < bytes.size(); ++size) {
    EXPECT_THROW(decode(bytes.substr(0, size)), codec::Malformed) << size;
  }
  EXPECT_THROW(decode(bytes + "x"), codec::Malformed);
}

TEST(Wire, AFrameOfALaterKindIsSkipped) {
  std::string frames = "\x03\0\0\0\x7f\x01x"s;
  append_frame(frames, sample());
  std::string_view rest = frames;
  EXPECT_EQ(encode(take_frame(rest).value_or(Resend{})), encode(sample()));
}

TEST(Wire, ACommandOfALaterKindKeepsItsPlaceInTheSessionAndFails) {
  const auto request = std::get<Request>(decode("\x03\x03\x07\xac\x02\x02\x01\x70\x03new"s));
  EXPECT_EQ(request.number.value, 2);
  EXPECT_FALSE(is_valid(request.command));
  EXPECT_FALSE(is_valid(std::get<Request>(decode(encode(request))).command));
}

TEST(Wire, AStatusOfALaterReleaseIsARefusalWithItsMessage) {
  std::string bytes = codec::encode(Result::failure(Status::limit, "no right"));
  bytes.front() = '\x70';
  EXPECT_EQ(codec::decode<Result>(bytes), Result::failure(Status::invalid, "no right"));
}

struct TagAlone {
  uint64_t tag = 0;
  LARCH_OPEN_FIELDS(tag)
};

TEST(Wire, AMessageMayHaveMoreOrFewerFieldsThanItsReaderKnows) {
  const std::string longer = codec::encode(AdminCall{{7}, std::string(300, 'v'), "{}"});
  EXPECT_EQ(codec::decode<TagAlone>(longer).tag, 7);
  const auto shorter = codec::decode<AdminCall>(codec::encode(TagAlone{7}));
  EXPECT_EQ(shorter.tag.value, 7);
  EXPECT_EQ(shorter.verb, "");
}

TEST(Wire, TheCountedSizeIsTheEncodedSize) {
  for (const size_t size : {0, 120, 127, 128, 20'000}) {
    const AdminCall call{{7}, std::string(size, 'v'), "{}"};
    EXPECT_EQ(codec::size_of(call), codec::encode(call).size()) << size;
  }
}

TEST(Wire, ImpossibleCountsAreMalformed) {
  std::string servers = encode(RevokedServers{});
  servers.back() = '\x7f';
  EXPECT_THROW(decode(servers), codec::Malformed);
}

TEST(Wire, AnOversizedFrameIsRefusedBeforeItArrives) {
  std::string_view header = "\xff\xff\xff\x7f";
  EXPECT_THROW(take_frame(header), codec::Malformed);
}

TEST(Wire, NumbersSurviveAtTheirExtremes) {
  for (const int64_t number : {INT64_MIN, int64_t{-1}, int64_t{0}, INT64_MAX}) {
    EXPECT_EQ(codec::decode<int64_t>(codec::encode(number)), number);
  }
  EXPECT_EQ(codec::decode<uint64_t>(codec::encode(UINT64_MAX)), UINT64_MAX);
  EXPECT_THROW(codec::decode<uint32_t>(codec::encode(uint64_t{1} << 32)), codec::Malformed);
}

TEST(Wire, TheSpansThatAGroupWritesDoNotOverlap) {
  Atomic group{.updates = std::vector<Update>(1000, Kill{Key::of("b")})};
  for (const char* name : {"c", "b", "a", "c"}) group.updates.emplace_back(Set{Key::of(name, 1)});
  EXPECT_EQ(spans_written(group), (std::vector{Span::node(Key::of("a", 1)), Span::subtree(Key::of("b")),
                                               Span::node(Key::of("c", 1))}));
}

}  // namespace
}  // namespace larch::wire
