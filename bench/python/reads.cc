// The C++ half of reads.py. For each line of input, it reads the session in that way, and then
// prints an empty line. With no input, it streams the session once, as `shardkeep get` does.
#include <iostream>
#include <vector>

#include "shardkeep/client.h"

using namespace shardkeep;

// A failed call throws when its value is asked for.
int main(int argc, char** argv) {
  if (argc != 2) return 2;
  Client client = *Client::connect({});
  Session session = *client.open(argv[1]);
  const auto stream = [&] {
    for (BlockStream all = session.blocks(); *all.next();) continue;
  };
  if (std::cin.peek() == EOF) return stream(), 0;

  const size_t block_bytes = session.info(0)->size;
  const uint32_t blocks = session.size();
  std::vector<std::byte> memory(blocks * block_bytes);
  std::vector<BlockToRead> batch(blocks);
  for (uint32_t index = 0; index < blocks; ++index) {
    batch[index] = {index, std::span(memory).subspan(index * block_bytes, block_bytes)};
  }
  for (std::string way; std::cin >> way; std::cout << std::endl) {
    if (way == "restore") {
      *session.restore(memory);
    } else if (way == "read_batch") {
      for (const auto& result : session.read_batch(batch)) *result;
    } else {
      stream();
    }
  }
}
