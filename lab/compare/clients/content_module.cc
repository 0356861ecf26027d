// The load generator's block contents, for ctypes.
#include "content.h"

using namespace shardkeep::load;

extern "C" {

ContentIds* content_ids(uint32_t writer) { return new ContentIds(writer); }

ContentId content_fill(ContentIds* ids, std::byte* block, size_t bytes) {
  const ContentId id = ids->next(bytes);
  fill(id, {block, bytes});
  return id;
}

ContentId content_identify(const std::byte* block, size_t bytes) {
  return identify({block, bytes});
}
}
