// Whatever keeps the disks busy, every other kind of read gets its share.
#include <deque>

#include "tests/scenarios/operated.h"

namespace shardkeep::sim {
namespace {

// The caches hold next to nothing, and a disk reads some thirty fragments a second.
class BusyDisks : public Operated {
 protected:
  void SetUp() override {
    start({.racks = 16, .disk_bytes = 64 * kMiB});
    ScriptedSession quiet = write("s", 4, {.critical_first = 1});
    written_["s"] = Texts(4, block_);
    quiet.client().crash();
  }

  ScriptedSession write(const std::string& name, int blocks, CreateOptions options = {}) {
    ScriptedSession session = *ScriptedSession::create(cluster().client(name), name, options);
    for (int i = 0; i < blocks; ++i) EXPECT_TRUE(session.append(block_).ok());
    return session;
  }

  void slow_the_disks() {
    for (Node& node : cluster().nodes()) node.drive().limit_reads_to(4'000'000);
  }

  // Has every fragment of a large session loaded, and each again once that has been answered.
  void keep_reading(wire::Priority priority) {
    write("large", 64).client().crash();
    slow_the_disks();
    const ArenaSnapshot stored(cluster());
    const wire::Manifest large = manifest("large");
    for (const auto& fragment : stored.fragments()) {
      const wire::Extent* extent = find_extent(large, fragment.extent);
      if (!extent || fragment.size == 0) continue;
      Reader& reader = readers_.emplace_back(holders_of(cluster(), *extent)[fragment.slot]);
      reader.request.set_priority(priority);
      wire::Get& get = *reader.request.mutable_get();
      get.mutable_slot()->set_extent(extent->id());
      get.mutable_slot()->set_slot(fragment.slot);
      get.set_number(fragment.record.number);
      get.set_ballot(raw(fragment.record.ballot));
      read(reader);
    }
    run_for(5s);
  }

  // Their untrimmed blocks take a disk longer to verify than a truncation waits for a pass.
  void keep_truncating() {
    slow_the_disks();
    create_owners_beside_the_racks_that_fail();
    for (Owner& owner : owners_) {
      for (int block = 0; block < 24; ++block) owner.session.append(block_);
      take_back_a_block(owner);
    }
    run_for(20s);
  }

  void fail_two_racks_and_a_third_after(Duration span) {
    const std::vector<Node*> nodes = holders_of(cluster(), manifest("s").extents(0));
    nodes[0]->power_off();
    nodes[1]->power_off();
    run_for(span);
    nodes[2]->power_off();
    readers_.clear();
    for (Owner& owner : owners_) owner.session.client().crash();
    for (Node& node : cluster().nodes()) node.drive().limit_reads_to(0);
    run_for(5s);
  }

  Duration time_to_resume() {
    const Duration began = cluster().world().now();
    ScriptedSession heir = *ScriptedSession::resume(cluster().client("heir"), "s");
    const Future<std::optional<Block>> first(cluster().world());
    Handle& handle = heir.handle();
    handle.next(handle.open_stream(Blocks::kCritical, {}), kScriptTimeout, first.callback());
    EXPECT_EQ(first.outcome(), "ok");
    return cluster().world().now() - began;
  }

  uint64_t reads_ = 0;

 private:
  struct Reader {
    Node* node;
    Request request = {};
    Pending call = {};
  };
  struct Owner {
    ScriptedSession session;
    Pending timer = {};
  };

  // A session that needs repair trims nothing meanwhile.
  void create_owners_beside_the_racks_that_fail() {
    const std::vector<Node*> nodes = holders("s");
    steer([](wire::Steer& s) { s.set_paused(true); });
    for (Node* node : {nodes[0], nodes[1]}) node->crash();
    run_for(10s);
    for (int i = 0; i < 8; ++i)
      owners_.emplace_back(write(std::to_string(i), 0, {.critical_last = 2}));
    for (Node* node : {nodes[0], nodes[1]}) node->start();
    run_for(10s);
    steer([](wire::Steer& s) { s.set_paused(false); });
  }

  void read(Reader& reader) {
    const auto again = [this, &reader](const wire::Reply& reply) {
      if (reply.status() == wire::Reply::OK) ++reads_;
      reader.call = reading().runtime().clock.after(1ms, [this, &reader] { read(reader); });
    };
    reader.call = reading().call(reader.node->host().address, reader.request, {}, again);
  }
  Process& reading() { return cluster().client("reader").process(); }

  void take_back_a_block(Owner& owner) {
    owner.session.append("kept");
    const Future<uint32_t> last = owner.session.append("taken back");
    when_ready(owner, last, [this, &owner, last] {
      if (!last.ok()) return take_back_a_block(owner);
      when_ready(owner, owner.session.truncate(*last),
                 [this, &owner] { take_back_a_block(owner); });
    });
  }
  void when_ready(Owner& owner, const Future<uint32_t>& call, const std::function<void()>& then) {
    owner.timer = owner.session.client().process().runtime().clock.after(
        250ms, [=, this, &owner] { call.is_ready() ? then() : when_ready(owner, call, then); });
  }

  const std::string block_ = text_of("block", kMiB);
  std::deque<Reader> readers_;
  std::deque<Owner> owners_;
};

class BusyWithReads : public BusyDisks, public testing::WithParamInterface<wire::Priority> {};

TEST_P(BusyWithReads, StillGiveBlocksTheirMarginBack) {
  keep_reading(GetParam());
  const uint64_t before = reads_;
  fail_two_racks_and_a_third_after(1min);
  expect_intact("s");
  EXPECT_GT(reads_ - before, 8 * 60 * 15) << "the readers keep half of eight disks";
}

INSTANTIATE_TEST_SUITE_P(Priorities, BusyWithReads,
                         testing::Values(wire::PACED, wire::RESUME_CRITICAL, wire::RESUME_BULK));

TEST_F(BusyDisks, ThatVerifyForTrimsStillGiveBlocksTheirMarginBack) {
  keep_truncating();
  fail_two_racks_and_a_third_after(1min);
  expect_intact("s");
}

TEST_F(BusyDisks, ThatVerifyForTrimsHoldUpNoResume) {
  keep_truncating();
  EXPECT_LT(time_to_resume(), 2s);
}

}  // namespace
}  // namespace shardkeep::sim
