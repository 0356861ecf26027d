// What a resume waits for before it asks for its first block (journal/decisions/log/takeover.md).
#include "tests/scenarios/scenario.h"

namespace shardkeep::sim {
namespace {

constexpr uint32_t kCriticalFirst = 2;

Shape roomy(uint32_t extent_records) {
  return {.arena_bytes = 8 * kMiB, .limits = {.extent_records = extent_records}};
}

ScriptedSession fill(Scenario& s, uint32_t blocks) {
  ScriptedSession a = s.create("a", {.critical_first = kCriticalFirst});
  for (uint32_t index = 0; index < blocks; ++index) {
    const Future<uint32_t> appended = a.append(std::to_string(index));
    const bool goes_on = index % 64 != 63 && index + 1 < blocks;
    EXPECT_TRUE(goes_on || appended.ok());
  }
  s.wait(100ms);
  return a;
}

std::shared_ptr<int> count_headers_sent_to(Scenario& s, Host& host) {
  auto headers = std::make_shared<int>(0);
  s.network().tap([headers, &host](const Packet& packet) {
    if (packet.reply && packet.to == &host) *headers += packet.reply->listing().held_size();
  });
  return headers;
}

TEST(Resume, AsksForItsFirstBlockAfterThreeRoundTripsWhateverTheSessionsSize) {
  for (const uint32_t blocks : {1, 100, 4000, 30'000}) {
    Scenario s(roomy(4096));
    fill(s, blocks);
    EXPECT_EQ(cost_of_the_first_get(s).round_trips, 3) << blocks;
  }
}

TEST(Resume, TakesNoMoreRoundTripsAfterEarlierResumes) {
  Scenario s(roomy(64));
  fill(s, 200);
  for (const char* host : {"b", "c", "d"}) ASSERT_TRUE((*s.resume(host)).append(host).ok());
  EXPECT_EQ(cost_of_the_first_get(s).round_trips, 3);
}

TEST(Resume, TakesNoMoreRoundTripsWithThreeRacksSilentAndAFourthNodeFrozen) {
  Scenario s(roomy(64));
  fill(s, 200);
  const std::vector<Host*> failed = s.slots(0, 4);
  // A dead seed is the next test's subject, so these nodes still reach etcd and serve a lookup.
  const GatePtr silent =
      s.hold(from(s.client("cold").host()) & to(failed) & ~requests(Request::kLookup));
  EXPECT_EQ(cost_of_the_first_get(s).round_trips, 3);
}

TEST(Resume, GetsPastADeadSeedWithinAFewRoundTrips) {
  Scenario s;
  s.create("a");
  const Host* seed = nullptr;
  const GatePtr dead = s.hold([&](const Packet& packet) {
    if (!seed && packet.from->name == "b") seed = packet.to;
    return packet.to == seed;
  });
  const Duration round_trip = 2 * s.network().conditions().delay;
  const Future<ScriptedSession> b = s.resume("b");
  s.wait(10 * round_trip);
  EXPECT_TRUE(b.is_ready() && b.ok());
}

TEST(Resume, WithAClockThatIsBehindCostsOneRefusal) {
  Scenario s;
  s.create("a");
  s.wait(10s);
  s.client("behind").restart(-500'000);
  ASSERT_TRUE((*s.resume("b")).append("b0").ok());
  EXPECT_THAT((*s.resume("behind")).blocks(), ElementsAre("b0"));
  EXPECT_EQ(s.world().count("mark.refusals"), 1);
}

TEST(Resume, FetchesEachHeaderOnce) {
  Scenario s(roomy(256));
  fill(s, 1000);
  const auto headers = count_headers_sent_to(s, s.client("b").host());
  ASSERT_TRUE(s.resume("b").ok());
  s.wait(100ms);
  EXPECT_LT(*headers, 1100);  // A roll leaves some records behind that are not in the log.
}

TEST(Resume, TurnsToAnotherSlotIfOneFallsSilentAfterItsOutline) {
  Scenario s(roomy(256));
  fill(s, 100);
  const Host* first = nullptr;
  const GatePtr silent = s.hold(requests(Request::kList) & [&](const Packet& packet) {
    if (!first && packet.request->list().has_only()) first = packet.to;
    return packet.to == first;
  });
  const Future<ScriptedSession> resumed = s.resume("b");
  ASSERT_TRUE(resumed.ok());
  ScriptedSession b = *resumed;
  EXPECT_NE(first, nullptr);
  ASSERT_FALSE(b.handle().log().last_gap());
  EXPECT_EQ(*b.read(99), "99");
}

TEST(Resume, FollowsPagesThatLongNamesCutShort) {
  Scenario s(roomy(4096));
  ScriptedSession a = s.create("a");
  const auto name = [](int i) { return fmt::format("{:x<{}}", i, kMaxNameBytes); };
  for (int i = 0; i < 600; ++i) ASSERT_TRUE(a.append("x", {.name = name(i)}).ok());
  const auto headers = count_headers_sent_to(s, s.client("b").host());
  ScriptedSession b = *s.resume("b");
  EXPECT_EQ(b.handle().log().table().find(name(511)), 511);
  EXPECT_EQ(*headers, 600);
}

TEST(Resume, OnTheLastOwnersClientListsOnlyWhatOthersHaveWrittenSince) {
  Scenario s(roomy(256));
  fill(s, 1000).close();
  ScriptedSession b = *s.resume("b");
  ASSERT_TRUE(b.truncate(999).ok() && b.append("appended").ok() && b.write(7, "written").ok());
  const auto headers = count_headers_sent_to(s, s.client("a").host());
  ScriptedSession a = *s.resume("a");
  EXPECT_LE(*headers, 3 * std::ssize(s.holders()));
  EXPECT_EQ(*a.read(7), "written");
  EXPECT_EQ(*a.read(8), "8");
  EXPECT_EQ(*a.read(999), "appended");
}

TEST(Resume, OnTheLastOwnersClientShowsNothingOfADeletedSessionOfTheSameName) {
  for (const bool looks_up_a_stale_manifest : {false, true}) {
    Scenario s;
    ScriptedSession a = s.create("a");
    ASSERT_TRUE(a.append("old 0").ok() && a.append("old 1").ok());
    a.close();
    std::vector<Pending> frozen;
    if (looks_up_a_stale_manifest) frozen = s.freeze_copies_of_the_manifest();
    ASSERT_TRUE(ScriptedSession::remove(s.client("b"), kName).ok());
    ScriptedSession b = s.create("b");
    ASSERT_TRUE(b.append("new 0").ok() && b.append("new 1").ok());
    const Future<ScriptedSession> again = s.resume("a");
    ASSERT_EQ(again.outcome(), "ok");
    EXPECT_THAT((*again).blocks(), ElementsAre("new 0", "new 1"));
  }
}

TEST(Resume, ThatHasBackedOffIsNotStarvedByLaterOnesWhoseClockIsAhead) {
  Scenario s;
  ASSERT_TRUE(s.create("a").append("kept").ok());
  s.client("ahead").restart(200'000);
  s.wait(10s);
  const auto compete = [&](int times, Duration gap) {
    for (int i = 0; i < times; ++i) {
      (*s.resume("ahead")).close();
      s.wait(gap);
    }
  };

  // While its link is slow it loses every race, and its backoff grows.
  s.client("b").host().extra_delay = 20ms;
  const Future<ScriptedSession> resumed = s.resume("b");
  compete(200, 10ms);
  ASSERT_FALSE(resumed.is_ready());
  s.client("b").host().extra_delay = 0s;
  compete(80, 100ms);
  EXPECT_TRUE(resumed.is_ready());
  EXPECT_EQ(resumed.outcome(), "ok");
}

// The call's marks are overtaken by a resume twice, so that it backs off. It must then get through
// between resumes that come a hundred times a second.
template <typename Call>
void expect_not_starved(Call call) {
  Scenario s;
  ScriptedSession owner = s.create("a");
  ASSERT_TRUE(owner.append("kept").ok());
  // Six slots hear no more marks, so that no majority agrees and a reader has to write.
  GatePtr behind = s.hold(requests(Request::kAccept) & to(s.slots(0, 6)));
  GatePtr late = s.hold(requests(Request::kAccept) & from(s.client("b").host()));
  (*s.resume("c")).close();
  const auto called = call(s);
  for (int i = 0; i < 2; ++i) {
    ASSERT_TRUE(s.until_held(late));
    (*s.resume("c")).close();
    late->release();
    s.wait(2ms);
  }
  late.reset();
  for (int i = 0; i < 3; ++i) (void)s.resume("c").wait();
  behind.reset();
  for (int i = 0; i < 500 && !called.is_ready(); ++i, s.wait(10ms)) (void)s.resume("c");
  EXPECT_TRUE(called.is_ready());
  EXPECT_EQ(called.outcome(), "ok");
}

TEST(Open, ThatHasBackedOffIsNotStarvedByResumes) {
  expect_not_starved([](Scenario& s) { return s.open("b"); });
}

TEST(Delete, ThatHasBackedOffIsNotStarvedByResumes) {
  expect_not_starved([](Scenario& s) { return ScriptedSession::remove(s.client("b"), kName); });
}

}  // namespace
}  // namespace shardkeep::sim
