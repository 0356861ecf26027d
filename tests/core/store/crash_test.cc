// A killed process leaves its arena as it was after some instruction. These tests run a script in a
// child, one instruction at a time, and start a store from every state that the arena goes through.
#include <sys/mman.h>
#include <sys/ptrace.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <cstring>
#include <functional>

#include "tests/core/store/rig.h"

namespace shardkeep {
namespace {

using Step = std::function<void(Store&)>;

// Every kind of change, and the reuse of every kind of memory.
std::vector<Step> script() {
  const auto must = [](bool done) {
    if (!done) std::abort();
  };
  return {
      [=](Store& s) { must(s.adopt(kKey, state_of("s"))); },
      [=](Store& s) { must(put(s, kKey, 0, 70)); },
      [=](Store& s) { must(s.set_vote(kKey, promise_of(1))); },
      [=](Store& s) { must(put(s, kKey, 1, 0)); },
      [=](Store& s) { must(s.set_vote(kKey, promise_of(2))); },
      [=](Store& s) { must(s.set_vote(kKey, promise_of(3))); },
      [=](Store& s) { must(put(s, kKey, 2, 30)); },
      [=](Store& s) { s.drop_fragment(kKey, record(0)); },
      [=](Store& s) { must(s.adopt(kOtherKey, state_of("t"))); },
      [=](Store& s) { must(put(s, kOtherKey, 3, 70)); },
      [=](Store& s) { s.erase_record(kKey, record(2)); },
      [=](Store& s) { must(put(s, kKey, 0, 70)); },
      [=](Store& s) { s.erase(kKey); },
      [=](Store& s) { must(s.adopt(kKey, state_of("u"))); },
      [=](Store& s) { must(put(s, kKey, 4, 20)); },
  };
}

// Memory that a child process and its parent both see.
struct Shared {
  alignas(8) std::byte arena[kMinArenaBytes];
  Witness witness;
  volatile size_t steps_done;
};

class Crash : public testing::Test {
 protected:
  ~Crash() override { munmap(shared_, sizeof(Shared)); }

  // Calls `look` with each new state of the arena and the witness. False if this system forbids
  // tracing.
  bool trace(const std::function<void()>& work,
             const std::function<void(std::vector<std::byte>)>& look) {
    const pid_t child = fork();
    if (child == 0) {
      if (ptrace(PTRACE_TRACEME, 0, nullptr, nullptr) != 0) _exit(1);
      raise(SIGSTOP);
      work();
      _exit(0);
    }
    int status = 0;
    waitpid(child, &status, 0);
    if (!WIFSTOPPED(status)) return false;
    std::vector<std::byte> last(shared_->arena, std::end(shared_->arena));
    Witness last_witness = shared_->witness;
    do {
      if (std::memcmp(last.data(), shared_->arena, last.size()) != 0 ||
          std::memcmp(&last_witness, &shared_->witness, sizeof(Witness)) != 0) {
        last_witness = shared_->witness;
        last.assign(shared_->arena, std::end(shared_->arena));
        look(last);
      }
      ptrace(PTRACE_SINGLESTEP, child, nullptr, nullptr);
      waitpid(child, &status, 0);
    } while (WIFSTOPPED(status) && WSTOPSIG(status) == SIGTRAP && !HasFailure());
    EXPECT_TRUE(HasFailure() || WIFEXITED(status));
    if (WIFSTOPPED(status)) {
      kill(child, SIGKILL);
      waitpid(child, &status, 0);
    }
    return true;
  }

  // What a restart finds. It also checks that the store works, and that no memory has leaked.
  Contents recover(std::vector<std::byte> arena) {
    Witness witness = shared_->witness;
    auto opened = rig_.open(arena, witness);
    if (!opened) return {opened.error().message};
    Store& store = **opened;
    const Contents found = contents_of(store);

    const HoldingKey fresh{ExtentId{99}, 0};
    EXPECT_TRUE(store.adopt(fresh, state_of("fresh")) && put(store, fresh, 9, 64));
    store.erase(fresh);
    EXPECT_EQ(contents_of(store), found);
    while (!store.holdings().empty()) store.erase(store.holdings().begin()->first);
    EXPECT_EQ(store.memory_use().header_bytes() + store.memory_use().fragment_bytes(), 0);
    EXPECT_EQ(store.memory_use().headers(), 0);
    return found;
  }

  // Whether a start on this arena, with the witness as it is now, would serve as `incarnation`.
  bool goes_on_as(Incarnation incarnation, std::vector<std::byte> arena) {
    Witness witness = shared_->witness;
    return rig_.open(arena, witness) && witness.incarnation() == incarnation;
  }

  StoreRig rig_{kMinArenaBytes};
  Shared* shared_ = static_cast<Shared*>(
      mmap(nullptr, sizeof(Shared), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0));
};

// The one state between two steps is a record's header without its fragment.
bool lies_between(const Contents& found, const Contents& before, const Contents& after) {
  if (found == before || found == after) return true;
  const auto& [less, more] =
      before.size() < after.size() ? std::tie(before, after) : std::tie(after, before);
  Contents missing;
  std::ranges::set_difference(more, found, std::inserter(missing, missing.end()));
  return std::ranges::includes(found, less) && std::ranges::includes(more, found) &&
         missing.size() == 1 && missing.begin()->starts_with("fragment");
}

TEST_F(Crash, AfterAnyInstructionLeavesEveryFinishedChangeAndNothingHalfDone) {
  const auto steps = script();
  std::vector<Contents> expected = {{}};
  for (const Step& step : steps) {
    step(*rig_.store);
    expected.push_back(contents_of(*rig_.store));
  }

  int states = 0;
  const auto work = [&] {
    const auto store = *rig_.open(shared_->arena, shared_->witness);
    for (const Step& step : steps) {
      step(*store);
      shared_->steps_done = shared_->steps_done + 1;
    }
  };
  const auto look = [&](std::vector<std::byte> arena) {
    ++states;
    const size_t done = shared_->steps_done;
    if (done > 0) {
      EXPECT_TRUE(goes_on_as(shared_->witness.incarnation(), arena)) << "in step " << done;
    }
    const Contents found = recover(std::move(arena));
    EXPECT_TRUE(lies_between(found, expected[done], expected.at(done + 1)))
        << "in step " << done << ": " << testing::PrintToString(found);
  };
  if (!trace(work, look)) GTEST_SKIP() << "ptrace is not allowed here";
  fmt::print("restarted from {} states\n", states);
  EXPECT_GT(states, 200);
}

TEST_F(Crash, WhileFragmentsAreMovedTogetherLosesNoneOfThem) {
  const auto size_of = [](uint32_t number) { return number % 2 == 0 ? 64 : 64 * number; };
  const auto store = *rig_.open(shared_->arena, shared_->witness);
  ASSERT_TRUE(store->adopt(kKey, state_of("s")));
  for (uint32_t number = 0; number < 6; ++number)
    ASSERT_TRUE(put(*store, kKey, number, size_of(number)));
  const Bytes filler = store->receive_buffer(store->largest_free_bytes(), Purpose::kNewData);
  for (uint32_t number = 0; number < 6; number += 2) store->erase_record(kKey, record(number));
  const Contents expected = contents_of(*store);

  int states = 0;
  const auto work = [&] {
    if (store->receive_buffer(192, Purpose::kNewData).size() == 0) std::abort();
  };
  const auto look = [&](std::vector<std::byte> arena) {
    ++states;
    EXPECT_TRUE(goes_on_as(shared_->witness.incarnation(), arena));
    EXPECT_EQ(recover(std::move(arena)), expected);
  };
  if (!trace(work, look)) GTEST_SKIP() << "ptrace is not allowed here";
  EXPECT_GT(states, 20);
}

TEST_F(Crash, WhileEntriesAreMovedDownLosesNoneOfThem) {
  const auto store = *rig_.open(shared_->arena, shared_->witness);
  ASSERT_TRUE(store->adopt(kOtherKey, state_of("t")));
  for (uint32_t number = 0; number < 8; ++number) ASSERT_TRUE(put(*store, kOtherKey, number, 0));
  ASSERT_TRUE(store->adopt(kKey, state_of("s")) && store->set_vote(kKey, promise_of(1)));
  ASSERT_TRUE(put(*store, kKey, 0, 64));
  store->erase(kOtherKey);
  const size_t size = store->largest_free_bytes() + 256;
  const Contents expected = contents_of(*store);

  int states = 0;
  const auto work = [&] {
    if (store->receive_buffer(size, Purpose::kNewData).size() == 0) std::abort();
  };
  const auto look = [&](std::vector<std::byte> arena) {
    ++states;
    EXPECT_TRUE(goes_on_as(shared_->witness.incarnation(), arena));
    EXPECT_EQ(recover(std::move(arena)), expected);
  };
  if (!trace(work, look)) GTEST_SKIP() << "ptrace is not allowed here";
  EXPECT_GT(states, 20);
}

TEST_F(Crash, WhileFragmentsMakeWayForTheTableLosesNoneOfThem) {
  const auto store = *rig_.open(shared_->arena, shared_->witness);
  ASSERT_TRUE(store->adopt(kKey, state_of("s")) && put(*store, kKey, 0, 256));
  ASSERT_TRUE(put(*store, kKey, 1, store->largest_free_bytes() - kKiB));
  ASSERT_TRUE(put(*store, kKey, 2, 256, Purpose::kRepair));
  const std::string name(200, 't');
  uint64_t slots = 100;
  while (store->adopt({ExtentId{slots}, 0}, state_of(name))) ++slots;
  store->drop_fragment(kKey, record(0));
  const Contents expected = contents_of(*store);

  int states = 0;
  const auto work = [&] {
    // No entry of this size fits even then, so nothing changes but the fragment's place.
    if (store->adopt(kOtherKey, state_of(std::string(1000, 'u')))) std::abort();
  };
  const auto look = [&](std::vector<std::byte> arena) {
    ++states;
    Witness witness = shared_->witness;
    const auto opened = rig_.open(arena, witness);
    ASSERT_TRUE(opened);
    EXPECT_EQ(witness.incarnation(), shared_->witness.incarnation());
    EXPECT_EQ(contents_of(**opened), expected);
  };
  if (!trace(work, look)) GTEST_SKIP() << "ptrace is not allowed here";
  EXPECT_GT(states, 10);
}

TEST_F(Crash, WhileRecoveringFromAnotherChangesNothingThatTheNextStartFinds) {
  Store& store = *rig_.store;
  ASSERT_TRUE(store.adopt(kKey, state_of("s")) && store.adopt(kOtherKey, state_of("t")));
  for (uint32_t i = 0; i < 4; ++i) ASSERT_TRUE(put(store, i % 2 ? kKey : kOtherKey, i, 50));
  // Leaves two versions of one holding, and records that have lost theirs.
  const auto earlier = rig_.memory;
  const Place old_version = store.find(kKey)->entry;
  ASSERT_TRUE(store.set_vote(kKey, promise_of(1)));
  std::memcpy(&rig_.memory[old_version.offset()], &earlier[old_version.offset()], 16);
  erase_entry(rig_.memory, rig_.witness, store.find(kOtherKey)->entry);
  std::ranges::copy(rig_.memory, shared_->arena);
  store.erase(kOtherKey);

  int states = 0;
  const auto look = [&](std::vector<std::byte> arena) {
    ++states;
    EXPECT_EQ(recover(std::move(arena)), contents_of(store));
  };
  if (!trace([&] { (void)rig_.open(shared_->arena, shared_->witness); }, look)) {
    GTEST_SKIP() << "ptrace is not allowed here";
  }
  EXPECT_GE(states, 10);
}

TEST_F(Crash, WhileStartingFromAnOldCopyNeverMakesThatCopyCount) {
  ASSERT_TRUE(rig_.store->adopt(kKey, state_of("s")));
  std::ranges::copy(rig_.memory, shared_->arena);
  ASSERT_TRUE(rig_.store->set_vote(kKey, promise_of(1)));
  shared_->witness = rig_.witness;

  int states = 0;
  const auto look = [&](std::vector<std::byte> arena) {
    ++states;
    EXPECT_FALSE(goes_on_as(rig_.witness.incarnation(), std::move(arena)));
  };
  if (!trace([&] { (void)rig_.open(shared_->arena, shared_->witness); }, look)) {
    GTEST_SKIP() << "ptrace is not allowed here";
  }
  EXPECT_GE(states, 3);
}

TEST(Witness, AfterAHalfMadeChangeMatchesOnlyTheStateThatTheNextStartFound) {
  for (const uint64_t found : {4, 5}) {
    Witness witness;
    witness.begin(4, Incarnation{1});
    witness.prepare(1);
    EXPECT_TRUE(witness.begin(found, Incarnation{2}));
    EXPECT_FALSE(witness.begin(found ^ 1, Incarnation{3}));
  }
}

}  // namespace
}  // namespace shardkeep
