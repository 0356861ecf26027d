#include <sys/mman.h>

#include <algorithm>
#include <csignal>

#include "tests/io/net/rig.h"

namespace shardkeep::net {
namespace {

constexpr size_t kFileBytes = 16 * kMiB;

// Answers a Get with that range of a mapped file.
struct FileService : Service {
  FileService() {
    EXPECT_EQ(ftruncate(descriptor, kFileBytes), 0);
    void* start = mmap(nullptr, kFileBytes, PROT_READ | PROT_WRITE, MAP_SHARED, descriptor, 0);
    memory = {static_cast<std::byte*>(start), kFileBytes};
    std::ranges::copy(pattern(kFileBytes), memory.begin());
  }
  ~FileService() override {
    munmap(memory.data(), memory.size());
    close(descriptor);
  }

  Bytes receive_buffer_for(const wire::Request&, size_t) override { return {}; }
  void handle(const wire::Request& request, Bytes, Responder respond) override {
    respond({}, {memory.subspan(request.get().offset(), request.get().length())});
  }

  int descriptor = memfd_create("mapped", MFD_CLOEXEC);
  ByteSpan memory;
};

class MappedFileTest : public Rig {
 protected:
  MappedFileTest() { std::signal(SIGPIPE, SIG_IGN); }

  FileService file;
};

TEST_F(MappedFileTest, RangesOfEverySizeArriveIntactAmongEachOther) {
  const auto serving = *loop.listen("127.0.0.1:0", file, {file.descriptor, file.memory});
  std::deque<std::vector<std::byte>> receive_buffers;
  for (const size_t size : {kFileBytes, 1UL, 64 * kKiB, 64 * kKiB - 1, 3 * kMiB + 7, 256 * kKiB}) {
    wire::Request request = numbered(0);
    request.mutable_get()->set_offset(kFileBytes - size);
    request.mutable_get()->set_length(size);
    start(at_port(serving->port()), request,
          {.receive_buffer = receive_buffers.emplace_back(size)});
  }
  for (size_t i = 0; i < receive_buffers.size(); ++i) {
    EXPECT_EQ(await(calls[i]).status(), wire::Reply::OK);
    EXPECT_TRUE(std::ranges::equal(receive_buffers[i], file.memory.last(receive_buffers[i].size())))
        << i;
  }
}

TEST_F(MappedFileTest, APayloadFromOtherMemoryIsCopiedAsEver) {
  const auto serving = *loop.listen("127.0.0.1:0", echo, {file.descriptor, file.memory});
  const auto sent = pattern(kMiB, 2);
  std::vector<std::byte> received(sent.size());
  await(
      start(at_port(serving->port()), numbered(0), {.payload = sent, .receive_buffer = received}));
  EXPECT_TRUE(received == sent);
}

}  // namespace
}  // namespace shardkeep::net
