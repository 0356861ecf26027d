#include "core/manifests/share.h"

#include <google/protobuf/arena.h>

#include "base/bytes.h"

namespace shardkeep {

std::shared_ptr<const wire::Manifest> share(const wire::Manifest& manifest,
                                            Revision /*changed_at*/) {
  // A long manifest has tens of thousands of parts. On an arena they are copied and freed together.
  google::protobuf::ArenaOptions options;
  options.max_block_size = 16 * kKiB;
  const auto arena = std::make_shared<google::protobuf::Arena>(options);
  auto* copy = google::protobuf::Arena::CreateMessage<wire::Manifest>(arena.get());
  *copy = manifest;
  return {arena, copy};
}

}  // namespace shardkeep
