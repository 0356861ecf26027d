// The rule by which repair frees (R13), one record at a time.
#include <gtest/gtest.h>

#include <string>

#include "core/repair/scan/freeing.h"

namespace shardkeep::repair {
namespace {

// One letter for each slot.
//   #  its node has the copy, and stays      .  its node has none
//   x  its node has the copy, and goes       X  the same, beside a node that has it and stays
//   ?  a silent node goes                    Q  the same, beside a node that has it and stays
//   s  a silent node stays                   g  a guest has the copy, and stays
Copies copies_in(const std::string& slots) {
  const auto where = [&](std::string_view letters) {
    SlotMask mask;
    for (size_t slot = 0; slot < slots.size(); ++slot)
      mask[slot] = letters.find(slots[slot]) != std::string_view::npos;
    return mask;
  };
  return {.staying = where("#XQg"),
          .going = where("xX"),
          .going_unseen = where("?Q"),
          .unseen = where("s"),
          .guests = where("g")};
}

constexpr Need kBulk{.wanted = 10, .least = 8};
constexpr Need kCritical{.wanted = 12, .least = 8};
constexpr Need kHeader{.wanted = 10, .least = 1};

struct Row {
  const char* name;
  Need need;
  std::string slots;
  std::string needed;  // A caret under each slot whose copy must not go.
};

// clang-format off
const Row kRows[] = {
    {"ASupersededVersionGoesEverywhere",        {},         "xxxxxxxxxx??", ""},
    {"ADemotedBlockIsTrimmed",                  kBulk,      "##########xx", ""},
    {"ACriticalOneIsNot",                       kCritical,  "##########xx",
                                                            "          ^^"},
    {"ATrimDoesNotCountACorruptFragment",       kBulk,      "####.#####xx",
                                                            "          ^^"},
    {"NorOneOnASilentNode",                     kBulk,      "####s#####x.",
                                                            "          ^"},
    {"NorAGuests",                              kBulk,      "#########x....g",
                                                            "         ^"},
    {"TwoCopiesDoNotCountOnEachOther",          kBulk,      "#########xx.",
                                                            "         ^^"},
    {"AHolderGoesOnceItsSlotIsCopied",          kBulk,      "X#########..", ""},
    {"EvenIfTheBlockIsLost",                    kBulk,      "X###sss.....", ""},
    {"ButNotForACopyThatIsMissing",             kBulk,      "x#########..",
                                                            "^"},
    {"NotEvenOfALostBlock",                     kBulk,      "x###........",
                                                            "^"},
    {"ANodeThatHasNothingGoes",                 kBulk,      "#######.....", ""},
    {"ASilentHolderGoesOnceItsSlotIsRebuilt",   kBulk,      "Q#######....", ""},
    {"ButNotBefore",                            kBulk,      "?#########..",
                                                            "^"},
    {"ASilentSpareGoesIfTheBlockIsWhole",       kBulk,      "##########.?", ""},
    {"AndStaysIfItIsNot",                       kBulk,      "##...#####.?",
                                                            "           ^"},
    {"AndIfTheOthersWereNotAsked",              kBulk,      "ssssssssss.?",
                                                            "           ^"},
    {"SilentNodesStayIfTogetherTheyCouldHelp",  kBulk,      "#####?s?....",
                                                            "     ^ ^"},
    {"AndGoIfTheyCouldNot",                     kBulk,      "####?s?.....", ""},
    {"OneSilentNodeMayHaveAMissingHeader",      kHeader,    "...?........",
                                                            "   ^"},
    {"AnUndecidedRecordMovesWithItsSlot",       kEveryCopy, "X###########", ""},
    {"AndNoOtherSlotsStandInForIt",             kEveryCopy, "x###########?",
                                                            "^           ^"},
};
// clang-format on

class StillNeeded : public testing::TestWithParam<Row> {};

TEST_P(StillNeeded, Table) {
  const SlotMask needed = still_needed(GetParam().need, copies_in(GetParam().slots));
  std::string carets;
  for (int slot = 0; slot < kMaxSlots; ++slot) {
    if (needed[slot]) carets.append(slot - carets.size(), ' ').append("^");
  }
  EXPECT_EQ(carets, GetParam().needed);
}

INSTANTIATE_TEST_SUITE_P(Freeing, StillNeeded, testing::ValuesIn(kRows),
                         [](const auto& row) { return row.param.name; });

// Every way to fill five slots. Whatever the silent nodes turn out to have, freeing what the rule
// allows must not take a usable record below what it had, or else below what it wants.
TEST(StillNeededOnAllInputs, LeavesARecordWholeOrAsItWas) {
  const std::string letters = "#.xX?Qs";
  constexpr Need kNeed{.wanted = 3, .least = 2};
  constexpr int kSlots = 5;
  for (size_t code = 0; code < 7UL * 7 * 7 * 7 * 7; ++code) {
    std::string slots;
    for (size_t rest = code; slots.size() < kSlots; rest /= 7) slots += letters[rest % 7];
    const Copies copies = copies_in(slots);
    const SlotMask kept = still_needed(kNeed, copies);
    for (unsigned bits = 0; bits < 1U << kSlots; ++bits) {
      const SlotMask hidden = SlotMask(bits) & (copies.going_unseen | copies.unseen);
      const auto before = static_cast<int>((copies.staying | copies.going | hidden).count());
      const SlotMask left =
          copies.staying | ((copies.going | hidden) & kept) | (hidden & copies.unseen);
      if (before < kNeed.least) continue;
      ASSERT_GE(static_cast<int>(left.count()), std::min(before, kNeed.wanted)) << slots;
    }
  }
}

}  // namespace
}  // namespace shardkeep::repair
