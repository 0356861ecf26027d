// A cluster starts from the disks and the keys in etcd that a release has left, and has everything.
#include "tests/formats/golden.h"
#include "tests/scenarios/forks/keeping.h"

namespace shardkeep::sim {
namespace {

using golden::hex;
using golden::unhex;
using testing::IsEmpty;

Shape shape() { return {.racks = 9, .limits = {.extent_records = 4}, .disk_bytes = 8 * kMiB}; }

// It is large enough for the disks' files. The others go into the index.
std::string large_block() {
  std::string text;
  for (int i = 0; text.size() < 6400; ++i) text += std::to_string(i);
  return text;
}

std::vector<KvEntry> keys_in(Cluster& s) {
  const KeySpace& keys = s.etcd().keys();
  return keys.range({"a", "z"}, keys.revision()).entries;
}

void cut_the_power(Family& s) {
  for (Client& client : s.clients()) client.restart();
  for (Node& node : s.nodes()) node.power_off();
}

void restore_the_power(Family& s) {
  for (Node& node : s.nodes()) node.power_on();
  ASSERT_TRUE(s.world().run_until([&] { return s.is_ready(); }, 5min));
}

// What a reader would see of it, beyond its bytes.
golden::Line facts_of(Family& s, const std::string& name) {
  ScriptedSession session = *ScriptedSession::open(s.cold(), name);
  golden::Line line{"session", name, std::to_string(session.handle().generation()),
                    session.handle().label()};
  for (const auto& [block, is_critical, version] : descriptions(session))
    line.push_back(fmt::format("{}:{}:{}", block, is_critical, version));
  return line;
}

const Texts kSessions{kName, "child", "grandchild", "claimed", "published"};

void fill(Family& s) {
  ScriptedSession parent = s.parent({"a", large_block()}, {.owner = "host"});
  ASSERT_TRUE(parent.commit({.writes = {{0, "A"}}, .appends = {"c"}, .names = {"named"}}).ok());
  const Snapshot dropped = *parent.snapshot();
  ASSERT_TRUE((*s.fork(dropped, "child")).append("own").ok() && s.drop(dropped).ok());
  ASSERT_TRUE(parent.write(0, "listed").ok() && parent.snapshot({.label = "turn 2"}).ok());
  ASSERT_TRUE(parent.commit({.truncate = 1, .writes = {{0, "latest"}}}).ok());

  ScriptedSession retired = *s.fork(s.snapshots().at(0), "retired", {.forkable = true});
  ASSERT_TRUE(retired.write(2, "of the retired").ok());
  ASSERT_TRUE(s.fork(*retired.snapshot(), "grandchild").ok() && s.remove("retired").ok());

  ScriptedSession first = *ScriptedSession::create(s.cold(), "claimed");
  ASSERT_TRUE(first.append("bulk").ok());
  const ResumeOptions claim{.owner = "claimant", .if_generation = first.handle().generation()};
  ASSERT_TRUE(ScriptedSession::resume(s.cold(), "claimed", claim).ok());

  ScriptedSession draft = *ScriptedSession::create(s.cold(), "published", {.draft = true});
  ASSERT_TRUE(draft.append("drafted").ok());
  const Future<Ok> published(s.world());
  draft.handle().publish({.kind = Change::Kind::kNothing}, /*replaces=*/false, kScriptTimeout,
                         published.callback());
  ASSERT_TRUE(published.ok());
  s.wait(kFreeingTakes);
}

// The last power cut comes before the rolls, so that the votes on the disks are cold ones.
TEST(ThisRelease, WritesItsGoldenCluster) {
  Family s(shape());
  fill(s);
  std::vector<golden::Line> lines;
  for (const std::string& name : kSessions) lines.push_back(facts_of(s, name));
  cut_the_power(s);
  restore_the_power(s);
  cut_the_power(s);
  lines.push_back({"cluster", std::to_string(raw(s.id()))});
  lines.push_back({"revision", std::to_string(s.etcd().keys().revision())});
  for (const KvEntry& entry : keys_in(s))
    lines.push_back({"etcd", hex(entry.key), hex(entry.value)});
  for (Node& node : s.nodes()) {
    lines.push_back({"node", std::to_string(raw(node.id()))});
    const DiskImage& image = node.drive().image();
    for (const auto& [key, value] : image.index) lines.push_back({"index", hex(key), hex(value)});
    for (const auto& [number, bytes] : image.sectors) {
      if (bytes.find_first_not_of('\0') != std::string::npos)
        lines.push_back({"sector", std::to_string(number), hex(bytes)});
    }
  }
  golden::write_lines("cluster.txt", lines);
}

class GoldenCluster : public testing::TestWithParam<const char*> {
 protected:
  void SetUp() override {
    cut_the_power(s);
    s.wait(1min);
    for (const KvEntry& entry : keys_in(s)) s.etcd().commit({.writes = {{entry.key, {}}}});
    std::vector<DiskImage> images;
    for (const golden::Line& line : lines) {
      // The simulator draws etcd's id first, and the disks name that too.
      if (line[0] == "cluster") {
        ASSERT_EQ(raw(s.id()), std::stoull(line[1]));
      }
      while (line[0] == "revision" && s.etcd().keys().revision() < std::stoll(line[1]))
        s.etcd().commit({.writes = {{"~another's", "key"}}});
      if (line[0] == "etcd") s.etcd().commit({.writes = {{unhex(line[1]), unhex(line[2])}}});
      if (line[0] == "index") images.back().index[unhex(line[1])] = unhex(line[2]);
      if (line[0] == "sector") images.back().sectors[std::stoull(line[1])] = unhex(line[2]);
      if (line[0] != "node") continue;
      Node& node = s.nodes()[images.size()];
      node.replace_identity();
      node.flags().node = NodeId{std::stoull(line[1])};
      images.emplace_back();
    }
    for (size_t i = 0; i < images.size(); ++i) s.nodes()[i].drive().set_image(images[i]);
    restore_the_power(s);
  }

  void expect_the_forks() {
    EXPECT_THAT(s.blocks_of("child"), ElementsAre("A", large_block(), "c", "own"));
    EXPECT_THAT(s.blocks_of("grandchild"), ElementsAre("listed", large_block(), "of the retired"));
  }

  const std::vector<golden::Line> lines =
      golden::read_lines(std::string(GetParam()) + "/cluster.txt");
  Family s{shape()};
};

TEST_P(GoldenCluster, HasItsBlocksVersionsOwnersAndSnapshots) {
  for (const std::string& name : kSessions) {
    EXPECT_THAT(lines, testing::Contains(facts_of(s, name)));
    EXPECT_EQ(s.session(name)->recoveries(), 0) << name;
  }
  EXPECT_THAT(s.blocks_of(kName), ElementsAre("latest"));
  EXPECT_THAT(s.blocks_of("claimed"), ElementsAre("bulk"));
  EXPECT_THAT(s.blocks_of("published"), ElementsAre("drafted"));
  expect_the_forks();
  EXPECT_EQ(ScriptedSession::open(s.cold(), "retired").outcome(), "not_found");
  ASSERT_EQ(s.snapshots().size(), 1);
  EXPECT_EQ(s.snapshots()[0].label, "turn 2");
  EXPECT_THAT(s.blocks_of(s.snapshots()[0]), ElementsAre("listed", large_block(), "c"));
}

TEST_P(GoldenCluster, GoesOnFromEachSessionsGeneration) {
  for (const std::string& name : kSessions) {
    const uint64_t generation = std::stoull(facts_of(s, name)[2]);
    ScriptedSession owner = *ScriptedSession::resume(s.cold(), name, {.if_generation = generation});
    EXPECT_EQ(owner.handle().generation(), generation + 1);
    EXPECT_TRUE(owner.append("more").ok());
  }
}

TEST_P(GoldenCluster, KeepsSharedBlocksForAsLongAsAForkNeedsThem) {
  for (const char* name : {"claimed", "published", kName.c_str()}) ASSERT_TRUE(s.remove(name).ok());
  s.wait(2 * kFreeingTakes);
  expect_the_forks();
  for (const char* name : {"child", "grandchild"}) ASSERT_TRUE(s.remove(name).ok());
  s.wait(kFreeingTakes);
  EXPECT_THAT(session_keys_in(s), IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(Releases, GoldenCluster, testing::Values("0.4.0"));

}  // namespace
}  // namespace shardkeep::sim
