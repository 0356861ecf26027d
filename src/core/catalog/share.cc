#include "core/catalog/share.h"

namespace shardkeep {

std::shared_ptr<const wire::Manifest> share(const wire::Manifest& manifest,
                                            Revision /*changed_at*/) {
  return std::make_shared<const wire::Manifest>(manifest);
}

}  // namespace shardkeep
