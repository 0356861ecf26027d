// A node takes a member's name only with what that member had, or on the operator's word (R23).
#include <list>

#include "sim/cluster/mistaken_start.h"
#include "tests/scenarios/rollback.h"
#include "wire/disk.pb.h"

namespace shardkeep::sim {
namespace {

using testing::Each;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Not;
using enum Mistake::Disk;

enum class Medium : uint8_t { kMemory, kDisks };

class Site : public Scenario {
 public:
  explicit Site(Medium medium) : Scenario(shape_with(medium)) {}

  void fill() {
    ASSERT_TRUE(create("a").append("a0", kCritical).ok());
    wait(10s);  // For the stamps.
  }
  void expect_it_whole() {
    const Future<ScriptedSession> resumed = resume("after");
    ASSERT_EQ(resumed.outcome(), "ok");
    EXPECT_THAT((*resumed).blocks(), ElementsAre("a0"));
    EXPECT_TRUE(manifest(kName)->recoveries() == 0 || manifest(kName)->recoveries_were_exact());
  }
  void expect_all_refused(const std::function<Mistake(Node&)>& mistake_of) {
    std::list<MistakenStart> starts;
    for (Node& node : nodes()) starts.emplace_back(node, mistake_of(node));
    wait(10s);
    for (const MistakenStart& start : starts) {
      EXPECT_FALSE(start.has_ever_registered());
      EXPECT_THAT(start.refusals(), Not(IsEmpty()));
    }
  }
  [[nodiscard]] bool joins(Node& node) {
    world().run_until([&] { return node.server().has_registered() || is_refused(node); }, 1min);
    return node.server().has_registered();
  }

 private:
  static bool is_refused(Node& node) { return !node.server().refusal().empty(); }
  static Shape shape_with(Medium medium) {
    Shape shape{.racks = 3, .disk_bytes = medium == Medium::kDisks ? 8 * kMiB : 0};
    shape.server.founding.set_tolerance(1);
    return shape;
  }
};

void check_each_pair_of(const std::vector<Mistake>& mistakes, Medium medium, bool cuts_power) {
  for (const Mistake& first : mistakes) {
    for (const Mistake& second : mistakes) {
      SCOPED_TRACE(first.text() + ", and then " + second.text());
      Site s(medium);
      s.fill();
      for (Node& node : s.nodes()) cuts_power ? node.power_off() : node.crash();
      s.expect_all_refused([&](Node&) { return first; });
      s.expect_all_refused([&](Node&) { return second; });
      for (Node& node : s.nodes()) node.power_on();
      s.expect_it_whole();
    }
  }
}

TEST(MistakenStarts, OfAllNodesCostNothingWithoutDisks) {
  check_each_pair_of({{.has_wrong_dir = true},
                      {.has_wrong_arena = true},
                      {.has_wrong_arena = true, .disk = kElsewhere},
                      {.has_wrong_dir = true, .disk = kElsewhere}},
                     Medium::kMemory, /*cuts_power=*/false);
}

TEST(MistakenStarts, OfAllNodesCostNothingWithDisks) {
  for (const bool cuts_power : {false, true}) {
    check_each_pair_of({{.has_wrong_dir = true},
                        {.has_wrong_dir = true, .disk = kElsewhere},
                        {.has_wrong_dir = true, .disk = kLeftOut},
                        {.disk = kElsewhere},
                        {.disk = kLeftOut},
                        {.has_wrong_arena = true, .disk = kLeftOut}},
                       Medium::kDisks, cuts_power);
  }
}

// With a disk the arena is only a cache, so such a start is accepted.
TEST(MistakenStarts, WithAnotherCacheLeaveTheDisksTheirVotes) {
  Site s(Medium::kDisks);
  s.fill();
  GatePtr no_end = s.hold(requests(Request::kEnd));
  for (Node& node : s.nodes()) node.crash();
  for (Node& node : s.nodes()) {
    const MistakenStart start(node, {.has_wrong_arena = true});
    ASSERT_TRUE(s.world().run_until([&] { return start.has_ever_registered(); }));
  }
  no_end->break_off();
  no_end.reset();
  for (Node& node : s.nodes()) node.start();
  s.expect_it_whole();
}

class OldCopies : public testing::Test {
 protected:
  OldCopies() {
    s_.wait(10s);
    for (Node& node : s_.nodes()) copies_[&node] = node.drive().image();
    s_.fill();
    for (Node& node : s_.nodes()) node.power_off();
  }
  Mistake copy_for(Node& node) { return {.disk = kElsewhere, .found_elsewhere = copies_[&node]}; }

  Site s_{Medium::kDisks};
  std::map<Node*, DiskImage> copies_;
};

TEST_F(OldCopies, AnOldCopyOfTheDisksCostsNothing) {
  s_.expect_all_refused([this](Node& node) { return copy_for(node); });
  for (Node& node : s_.nodes()) node.power_on();
  s_.expect_it_whole();
}

TEST_F(OldCopies, AnOldCopyCallsNoSlotGoneWhileEtcdIsAway) {
  const wire::Extent extent = open_extent(*s_.manifest(kName));
  Node& node = *s_.holders()[0];
  Request request;
  *request.mutable_peek()->mutable_slot() = slot_ref(extent, 0);
  s_.stop_etcd();
  const MistakenStart start(node, copy_for(node));
  s_.wait(5s);
  EXPECT_EQ(ask(s_.client("b"), node, request).status(), wire::Reply::UNAVAILABLE);
  EXPECT_THAT(start.refusals(), IsEmpty());
}

TEST_F(OldCopies, AnOldCopyIsNotAdmittedByAReadOfAFullEtcd) {
  Node& node = *s_.holders()[0];
  Request request;
  *request.mutable_peek()->mutable_slot() = slot_ref(open_extent(*s_.manifest(kName)), 0);
  s_.etcd().fill();
  const MistakenStart start(node, copy_for(node));
  for (int i = 0; i < 100; ++i, s_.wait(100ms))
    ASSERT_NE(ask(s_.client("b"), node, request).status(), wire::Reply::NO_SLOT);
}

TEST_F(OldCopies, AnOldCopyThatKeepsTryingHoldsUpNoForget) {
  Node& node = s_.nodes()[0];
  for (Node& other : s_.nodes()) {
    if (&other != &node) other.power_on();
  }
  const MistakenStart attempts(node, copy_for(node));
  s_.wait(30s);
  ASSERT_FALSE(attempts.has_ever_registered());
  ASSERT_TRUE(forget(s_, {&node}));
  EXPECT_TRUE(s_.world().run_until([&] { return attempts.has_ever_registered(); }, 1min));
}

TEST(UncountedStamps, OfAnEarlierReleaseLockNoDiskOutAfterARollbackOfEtcd) {
  Site s(Medium::kDisks);
  s.fill();
  for (Node& node : s.nodes()) {
    node.power_off();
    DiskImage image = node.drive().image();
    wire::DiskLabel label;
    ASSERT_TRUE(label.ParseFromString(image.index.at("L")));
    label.clear_stamp_count();
    image.index["L"] = label.SerializeAsString();
    node.drive().set_image(image);
    node.power_on();
    node.crash();
    node.flags().may_replace = false;
    wire::Stored earlier;
    earlier.set_value("12345");
    const std::string key = key_prefix("shardkeep", s.id()) + DiskStamp::key_of(node.id());
    s.etcd().commit({.writes = {{key, earlier.SerializeAsString()}}});
  }
  go_through_a_rollback(s, s.etcd().keys().revision());
  EXPECT_THAT(recovered_blocks(s), ElementsAre("a0"));
}

// As `replace_identity`, but nobody has said that the member's data is gone.
void put_a_new_machine_in_place_of(Node& node) {
  node.power_off();
  node.replace_identity();
  node.flags().may_replace = false;
}

TEST(NewMachines, JoinOnceTheirMemberIsForgotten) {
  Site s(Medium::kMemory);
  s.fill();
  Node& node = s.nodes()[0];
  put_a_new_machine_in_place_of(node);
  node.power_on();
  ASSERT_FALSE(s.joins(node));
  EXPECT_THAT(node.server().refusal(), HasSubstr("`shardkeep forget " + node.name() + "`"));
  node.crash();
  ASSERT_TRUE(forget(s, {&node}));
  node.start();
  EXPECT_TRUE(s.joins(node));
  s.expect_it_whole();
}

TEST(NewMachines, AreNotKeptOutByTheirOwnAttemptsDuringTheForget) {
  for (const Mistake& mistake :
       {Mistake{.has_wrong_dir = true, .disk = kElsewhere}, Mistake{.disk = kLeftOut}}) {
    Site s(Medium::kDisks);
    Node& node = s.nodes()[0];
    node.power_off();
    const MistakenStart attempts(node, mistake);
    ASSERT_TRUE(forget(s, {&node}));
    EXPECT_THAT(attempts.refusals(), Each(HasSubstr("shardkeep forget")));
  }
}

TEST(NewMachines, ASuccessorKeepsItsNameOverARollbackOfEtcd) {
  for (const bool runs_meanwhile : {false, true}) {
    Site s(Medium::kMemory);
    s.fill();
    const Revision backup = s.etcd().keys().revision();
    Node& node = s.nodes()[0];
    put_a_new_machine_in_place_of(node);
    ASSERT_TRUE(forget(s, {&node}));
    node.power_on();
    ASSERT_TRUE(s.joins(node));
    s.wait(1min);
    if (runs_meanwhile) {
      roll_etcd_back(s, backup);
      s.wait(5s);
      ASSERT_TRUE(accept_rollback(s, {.without_newer_nodes = true}).ok());
    } else {
      go_through_a_rollback(s, backup);
    }
    EXPECT_TRUE(s.joins(node));
    EXPECT_THAT(recovered_blocks(s), ElementsAre("a0"));
  }
}

TEST(NewMachines, DoNotLoseTheirNameToTheOldOneThatBootsAgain) {
  Site s(Medium::kMemory);
  Node& old = s.nodes()[0];
  old.power_off();
  ASSERT_TRUE(forget(s, {&old}));
  Node successor(s.world(), s.etcd(), old.flags(), old.settings(), s.shape().arena_bytes);
  successor.change_host("successor", old.rack());
  successor.start();
  ASSERT_TRUE(s.joins(successor));
  successor.crash();
  old.power_on();
  EXPECT_FALSE(s.joins(old));
  EXPECT_EQ(s.member(old.name())->node(), raw(successor.id()));
}

class LostDisk : public testing::Test {
 protected:
  LostDisk() {
    s_.fill();
    node_.power_off();
  }
  // As a service does, which tries until the operator has acted.
  void expect_a_start_only_after_a_forget() {
    node_.flags().may_replace = false;
    node_.restore_power();
    node_.ask_whether_it_is_forgotten();
    ASSERT_TRUE(node_.try_start().is(ErrorCode::kUnavailable));
    ASSERT_TRUE(forget(s_, {&node_}));
    node_.ask_whether_it_is_forgotten();
    ASSERT_TRUE(node_.try_start().ok());
    ASSERT_TRUE(s_.joins(node_));
  }
  void put_in_a_blank_drive() {
    node_.remove_disk();
    node_.add_disk(8 * kMiB);
  }

  Site s_{Medium::kDisks};
  Node& node_ = s_.nodes()[0];
  const DiskImage lost_ = node_.drive().image();
};

TEST_F(LostDisk, IsReplacedWithOneForgetEvenIfThePowerFailsAtTheRegistration) {
  put_in_a_blank_drive();
  expect_a_start_only_after_a_forget();
  power_cycle({&node_});
  EXPECT_TRUE(s_.joins(node_));
  s_.expect_it_whole();
}

TEST_F(LostDisk, ThatTurnsUpAgainIsAnOldCopy) {
  put_in_a_blank_drive();
  expect_a_start_only_after_a_forget();
  s_.wait(30s);
  node_.crash();
  const MistakenStart start(node_, {.disk = kElsewhere, .found_elsewhere = lost_});
  s_.wait(10s);
  EXPECT_FALSE(start.has_ever_registered());
}

TEST_F(LostDisk, ThatWasGivenUpNeverSpeaksForItsVotesAgain) {
  node_.remove_disk();
  expect_a_start_only_after_a_forget();
  node_.crash();
  node_.add_disk(8 * kMiB);
  node_.drive().set_image(lost_);
  node_.start();
  s_.wait(30s);
  EXPECT_EQ(s_.world().count("disk.doubted"), 1);
}

}  // namespace
}  // namespace shardkeep::sim
