// The exports that a release has written can be imported.
#include <gmock/gmock.h>

#include "app/client/export_format.h"
#include "coding/checksum.h"
#include "tests/formats/golden.h"

namespace shardkeep::export_format {
namespace {

using Blocks = std::vector<std::tuple<std::string, std::string, bool>>;  // Data, name and pin.

const Blocks kBlocks{{"first", "prompt", true}, {"", "", false}, {"third", "", false}};

// By format.
const std::vector<SessionOptions> kOptions{
    {.critical_first = 1, .critical_last = 2, .ttl = std::chrono::minutes(10), .evictable = true},
    {.forkable = true}};

ByteView view_of(const std::string& text) { return std::as_bytes(std::span(text)); }
std::string text_in(ByteView bytes) {
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}

TEST(ThisRelease, WritesItsGoldenExports) {
  std::vector<golden::Line> lines;
  for (const SessionOptions& options : kOptions) {
    Encoder encoder;
    encoder.begin(options);
    for (const auto& [data, name, is_pinned] : kBlocks) {
      encoder.announce(data.size(), checksum(view_of(data)), is_pinned, name);
      encoder.add(view_of(data));
    }
    encoder.end();
    lines.push_back({golden::hex(text_in(encoder.take()))});
  }
  golden::write_lines("exports.txt", lines);
}

class GoldenExports : public testing::TestWithParam<const char*> {};

TEST_P(GoldenExports, HaveTheirOptionsAndBlocks) {
  const auto lines = golden::read_lines(std::string(GetParam()) + "/exports.txt");
  ASSERT_EQ(lines.size(), kOptions.size());
  for (size_t format = 0; format < lines.size(); ++format) {
    const std::string bytes = golden::unhex(lines[format][0]);
    Decoder decoder;
    Blocks blocks;
    for (ByteView input = view_of(bytes); !input.empty();) {
      const Result<std::optional<Entry>> entry = decoder.next(input);
      ASSERT_TRUE(entry.ok()) << entry.error().message;
      if (!*entry) continue;
      const BlockToAppend& block = (*entry)->block;
      blocks.emplace_back(text_in(block.data), block.name, block.critical == true);
    }
    EXPECT_TRUE(decoder.check_end().ok());
    EXPECT_EQ(decoder.options(), kOptions[format]);
    EXPECT_EQ(blocks, kBlocks);
  }
}

INSTANTIATE_TEST_SUITE_P(Releases, GoldenExports, testing::Values("0.4.0"));

}  // namespace
}  // namespace shardkeep::export_format
