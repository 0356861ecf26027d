#include "io/access/vouchers.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/bytes.h"

namespace shardkeep {
namespace {

// Of a new manifest, beyond its first extent: the longest name, and fields of a later version.
constexpr size_t kMaxUnvouchedBytes = kKiB;

struct VoucherScope {
  const std::string& session;
  uint64_t session_id = 0;
  // This makes a voucher invalid once the session has been deleted.
  int64_t prepared_at = 0;
};

std::string statement_of(const VoucherScope& scope, wire::Extent extent) {
  extent.clear_mark();
  return fmt::format("{:x}.{}.{}.{}{}", scope.session_id, scope.prepared_at, scope.session.size(),
                     scope.session, extent.SerializeAsString());
}

bool redeem(const TokenKeys& keys, const VoucherScope& scope, wire::Extent& extent) {
  const std::string voucher = extent.voucher();
  extent.clear_voucher();
  return keys.is_vouched_for(statement_of(scope, extent), voucher);
}

}  // namespace

void add_voucher(const TokenKeys& keys, const wire::Prepare& asked, wire::Prepared& prepared) {
  const VoucherScope scope{asked.session(), asked.session_id(), prepared.revision()};
  prepared.mutable_extent()->set_voucher(keys.vouch_for(statement_of(scope, prepared.extent())));
}

bool redeem_vouchers(const TokenKeys& keys, wire::Create& create) {
  wire::Manifest& manifest = *create.mutable_manifest();
  const size_t first_bytes = manifest.extents().empty() ? 0 : manifest.extents(0).ByteSizeLong();
  if (manifest.ByteSizeLong() > first_bytes + kMaxUnvouchedBytes) return false;
  const VoucherScope scope{manifest.name(), manifest.id(), create.prepared_at()};
  return std::ranges::all_of(*manifest.mutable_extents(),
                             [&](wire::Extent& extent) { return redeem(keys, scope, extent); });
}

}  // namespace shardkeep
