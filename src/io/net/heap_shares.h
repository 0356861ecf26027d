// The heap that a node's callers make it hold: requests that are arriving or unanswered, and
// replies that are unread. All of a tenant's connections share one account. So do all of an open
// cluster's.
#pragma once

#include <map>
#include <memory>
#include <string>

namespace shardkeep::net {

class HeapShares {
 public:
  class Account;

  // An account lasts as long as a connection or a charge has it, and may outlive this object.
  std::shared_ptr<Account> account_of(const std::string& tenant);

 private:
  struct Ledger {
    size_t bytes = 0;
    size_t accounts_in_use = 0;
    std::map<std::string, std::weak_ptr<Account>> accounts;
  };

  std::shared_ptr<Ledger> ledger_ = std::make_shared<Ledger>();
};

class HeapShares::Account {
 public:
  Account(std::shared_ptr<Ledger> ledger, std::string tenant)
      : ledger_(std::move(ledger)), tenant_(std::move(tenant)) {}
  Account(const Account&) = delete;
  Account& operator=(const Account&) = delete;
  ~Account() { ledger_->accounts.erase(tenant_); }

  // Once all accounts together are at the node's bound, only those that hold little have room.
  bool has_room_for(size_t bytes) const;

 private:
  friend class HeapCharge;
  void change(size_t from_bytes, size_t to_bytes);

  std::shared_ptr<Ledger> ledger_;
  std::string tenant_;
  size_t bytes_ = 0;
};

// Counts bytes against an account, if there is one, until it is destroyed.
class HeapCharge {
 public:
  HeapCharge() = default;
  HeapCharge(const HeapCharge&) = delete;
  HeapCharge& operator=(const HeapCharge&) = delete;
  ~HeapCharge() { set(nullptr, 0); }

  void set(const std::shared_ptr<HeapShares::Account>& account, size_t bytes);
  size_t bytes() const { return bytes_; }

 private:
  std::shared_ptr<HeapShares::Account> account_;
  size_t bytes_ = 0;
};

}  // namespace shardkeep::net
