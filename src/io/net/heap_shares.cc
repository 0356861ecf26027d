#include "io/net/heap_shares.h"

#include "io/net/limits.h"

namespace shardkeep::net {

std::shared_ptr<HeapShares::Account> HeapShares::account_of(const std::string& tenant) {
  std::weak_ptr<Account>& known = ledger_->accounts[tenant];
  auto account = known.lock();
  if (!account) known = account = std::make_shared<Account>(ledger_, tenant);
  return account;
}

bool HeapShares::Account::has_room_for(size_t bytes) const {
  if (bytes_ + bytes > kMaxHeapOfATenantBytes) return false;
  return ledger_->bytes + bytes <= kMaxHeapOfAllTenantsBytes ||
         bytes_ + bytes <= kMaxHeapOfATenantBytes / (ledger_->accounts_in_use + 1);
}

void HeapShares::Account::change(size_t from_bytes, size_t to_bytes) {
  ledger_->accounts_in_use -= bytes_ > 0 ? 1 : 0;
  bytes_ += to_bytes - from_bytes;
  ledger_->bytes += to_bytes - from_bytes;
  ledger_->accounts_in_use += bytes_ > 0 ? 1 : 0;
}

void HeapCharge::set(const std::shared_ptr<HeapShares::Account>& account, size_t bytes) {
  if (account_) account_->change(bytes_, 0);
  if (account_ != account) account_ = account;
  bytes_ = bytes;
  if (account_) account_->change(0, bytes_);
}

}  // namespace shardkeep::net
