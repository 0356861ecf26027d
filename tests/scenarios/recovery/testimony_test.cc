#include "core/paxos/testimony.h"

#include <gtest/gtest.h>

namespace shardkeep {
namespace {

using Kind = Ruling::Kind;

constexpr uint64_t kOpen = 1;
constexpr uint64_t kNamed = 2;
constexpr uint64_t kOther = 3;

wire::Mark roll_after(uint32_t records) {
  wire::Mark mark;
  mark.mutable_last_run()->set_end(records);
  mark.set_closed(true);
  mark.mutable_successor()->mutable_extent()->set_id(kNamed);
  return mark;
}

wire::Mark record_after(uint32_t entrance) {
  wire::Mark mark;
  mark.mutable_last_run()->set_end(1);
  mark.mutable_entrance()->set_end(entrance);
  return mark;
}

wire::Mark deletion() {
  wire::Mark mark;
  mark.set_closed(true);
  mark.set_deletion(true);
  return mark;
}

// A letter for each slot: it votes, has ended its vote, is silent or is gone. On a disk, `w` is a
// warm vote and `c` a cold one, and the capitals are such votes that have ended.
Testimony said(uint64_t extent, std::string_view slots, wire::Mark highest = {}, int holding = 1) {
  Testimony testimony{.extent = extent,
                      .quorum = {static_cast<int>(slots.size()), slots.size() == 14 ? 3 : 1},
                      .highest = std::move(highest),
                      .holding_highest = (1U << holding) - 1};
  for (size_t slot = 0; slot < slots.size(); ++slot) {
    const auto is = [&](std::string_view any) { return any.find(slots[slot]) != any.npos; };
    testimony.voting[slot] = is("vwc");
    testimony.ended[slot] = is("eWC");
    testimony.silent[slot] = is("s");
    testimony.cold[slot] = is("cC");
    testimony.on_disk[slot] = is("wcWC");
  }
  return testimony;
}

struct Case {
  std::string story;
  Testimonies all;
  Ruling ruling;
};

TEST(Testimony, DecidesARecovery) {
  const wire::Mark roll = roll_after(3);
  const std::vector<Case> cases{
      {"half have testified", {said(kOpen, "eegg")}, {Kind::kCut, 0, true}},
      {"a majority may have avoided them", {said(kOpen, "eeggg")}, {Kind::kCut}},
      {"votes that go on prove nothing", {said(kOpen, "vvgg")}, {Kind::kCut}},
      {"all are gone", {said(kOpen, "gggg")}, {Kind::kCut}},
      {"one may remember more", {said(kOpen, "esgg")}, {Kind::kAwait, 0}},
      {"an owner may be in a successor",
       {said(kOpen, "gggg"), said(kOther, "sssv")},
       {Kind::kAwait, 1}},
      {"that successor can be fenced", {said(kOpen, "gggg"), said(kOther, "ssvv")}, {Kind::kCut}},
      {"the named successor may have records",
       {said(kOpen, "eegg", roll), said(kOther, "eeee"), said(kNamed, "eees")},
       {Kind::kAwait, 2}},
      {"it has, and they follow the mark",
       {said(kOpen, "gsss", roll), said(kNamed, "vsss", record_after(3))},
       {Kind::kFollow, 1, true}},
      {"they follow other records",
       {said(kOpen, "eegg", roll), said(kNamed, "eeee", record_after(4))},
       {Kind::kCut}},
      {"it has none", {said(kOpen, "eegg", roll), said(kNamed, "eegg")}, {Kind::kCut, 0, true}},
      {"it may have had some", {said(kOpen, "eegg", roll), said(kNamed, "eggg")}, {Kind::kCut}},
      {"etcd lacks it", {said(kOpen, "eeee", roll)}, {Kind::kCut}},
      {"a majority remember a deletion", {said(kOpen, "gggg", deletion(), 3)}, {Kind::kDelete}},
      {"nothing can have followed it", {said(kOpen, "eegg", deletion())}, {Kind::kDelete}},
      {"it may have failed", {said(kOpen, "eggg", deletion(), 2)}, {Kind::kCut}},
      {"half may forget their ends", {said(kOpen, "WWgg")}, {Kind::kCut}},
      {"a warm majority on disks", {said(kOpen, "WWWWWWWWgggggg")}, {Kind::kCut, 0, true}},
      {"a cold majority", {said(kOpen, "WWWWWWWCCCgggg")}, {Kind::kCut}},
      {"all but t", {said(kOpen, "CCCCCCCCCCCggg")}, {Kind::kCut, 0, true}},
      {"a cold majority remember a deletion",
       {said(kOpen, "CCCCCCCCCCgggg", deletion(), 10)},
       {Kind::kCut}},
      {"disks of a successor may forget",
       {said(kOpen, "gggg"), said(kOther, "ssww")},
       {Kind::kAwait, 1}},
  };
  for (const Case& each : cases) EXPECT_EQ(rule_on_recovery(each.all), each.ruling) << each.story;
}

TEST(Testimony, DecidesADeletion) {
  const std::vector<Case> cases{
      {"no majority can form", {said(kOpen, "ssgg")}, {Kind::kDelete}},
      {"a majority can be fenced", {said(kOpen, "vvvs")}, {Kind::kDelete}},
      {"one more vote would do", {said(kOpen, "vvsg")}, {Kind::kAwait, 0}},
      {"all are silent", {said(kOpen, "ssss")}, {Kind::kAwait, 0}},
      {"a successor is silent", {said(kOpen, "gggg"), said(kOther, "sssv")}, {Kind::kAwait, 1}},
      {"it can be fenced", {said(kOpen, "gggg"), said(kOther, "ssvv")}, {Kind::kDelete}},
      {"a cold majority is no quorum", {said(kOpen, "ccccccccccssss")}, {Kind::kAwait, 0}},
      {"too many disks are blank", {said(kOpen, "cccccccccsgggg")}, {Kind::kDelete}},
  };
  for (const Case& each : cases) EXPECT_EQ(rule_on_deletion(each.all), each.ruling) << each.story;
}

TEST(Testimony, ShowsAFenceOnlyIfNoExtentCanHaveAMajority) {
  EXPECT_TRUE(are_fenced({said(kOpen, "sveg"), said(kOther, "ssee")}));
  EXPECT_FALSE(are_fenced({said(kOpen, "gggg"), said(kOther, "ssve")}));
}

TEST(Testimony, ShowsAFenceOnlyIfItHoldsAgainstDisksThatForgetTheirEnds) {
  EXPECT_FALSE(are_fenced({said(kOpen, "WWWWWWWsssssss")}));
  EXPECT_TRUE(are_fenced({said(kOpen, "CCCCCCCCssssss")}));
  EXPECT_FALSE(are_fenced({said(kOpen, "gggCCCCsssssss")}));
  EXPECT_TRUE(are_fenced({said(kOpen, "ggggCCCsssssss")}));
}

}  // namespace
}  // namespace shardkeep
