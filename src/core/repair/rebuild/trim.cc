#include "core/repair/rebuild/trim.h"

#include <algorithm>

#include "base/check.h"
#include "core/paxos/rounds.h"
#include "core/repair/context/questions.h"
#include "core/repair/rebuild/notices.h"
#include "core/repair/tuning.h"

namespace shardkeep::repair {
namespace {

class Trim : public Operation {
 public:
  Trim(RepairContext& ctx, const wire::SessionView& view, uint32_t blocks, uint64_t stamp,
       std::vector<Surplus> surpluses, Callback<Ok> done)
      : ctx_(ctx),
        view_(view),
        blocks_(blocks),
        stamp_(stamp),
        surpluses_(std::move(surpluses)),
        began_(ctx.now()),
        done_(std::move(done)) {
    check(!surpluses_.empty() && stamp_ != 0, "a trim has work, and a stamp that can void it");
    verify([this] {
      verified_.front().extents.front().extent.mark().closed() ? ask_catalog() : ask_slots();
    });
  }

 private:
  void verify(std::function<void()> then) {
    InventoryScope scope;
    for (const Surplus& surplus : surpluses_) {
      uint32_t& from = scope.try_emplace(surplus.extent, UINT32_MAX).first->second;
      from = std::min(from, surplus.record.number);
    }
    const auto on_listed = [this, then = std::move(then)](Inventory inventory) {
      verified_.push_back(std::move(inventory));
      then();
    };
    step_ = take_inventory(ctx_, view_.manifest(), scope, {.verify = true}, silent_, on_listed);
  }

  // Holders change only once an extent is sealed, which takes a closed mark on a majority. Asking
  // the slots keeps etcd out of the usual case: a moving critical window causes a trim with every
  // append.
  void ask_slots() {
    slots_.emplace(ctx_.client.peers, view_);
    step_ = peek_round(*slots_, [this](const Tally& tally) {
      tally.outcome == Tally::Outcome::kMajority && !tally.highest.closed() ? ask_length()
                                                                            : give_up();
    });
  }

  void ask_catalog() {
    const std::string& name = view_.manifest().name();
    step_ = ctx_.manifests.get(name, Consistency::kProven, [this, &name](const auto& read) {
      if (read) ctx_.cache.learn(name, *read);
      read && read->changed_at == view_.revision() ? ask_length() : give_up();
    });
  }

  void ask_length() {
    step_ = check_length(ctx_, view_, blocks_,
                         [this](bool is_as_long) { is_as_long ? on_confirmed() : give_up(); });
  }

  void on_confirmed() {
    if (ctx_.now() - began_ <= kVerifyAgainAfter) return release(0);
    ctx_.runtime.counters.add("repair.trims_verified_again");
    verify([this] { release(0); });
  }

  SlotMask spare_slots(const Surplus& surplus) const {
    SlotMask spare = surplus.slots;
    for (const Inventory& inventory : verified_) {
      const auto record = contents_of(inventory, surplus.extent).find(surplus.record);
      const SlotMask held = record ? record->holders.fragment : SlotMask();
      spare &= surplus_of(held, surplus.wanted, surplus.staying);
      const Copies copies{.staying = held & surplus.staying & ~spare, .going = spare};
      check(still_needed({surplus.wanted}, copies).none(), "a trim leaves a block whole");
    }
    return spare;
  }

  void release(size_t begin) {
    const size_t end = std::min(begin + kRecordsPerStep, surpluses_.size());
    std::map<std::pair<ExtentId, int>, wire::Request> requests;
    for (size_t i = begin; i < end; ++i) {
      const Surplus& surplus = surpluses_[i];
      const SlotMask spare = spare_slots(surplus);
      for (int slot = 0; slot < kMaxSlots; ++slot) {
        if (!spare[slot]) continue;
        *requests[{surplus.extent, slot}].mutable_release()->add_surplus() =
            record_ref(surplus.record);
      }
    }
    Questions questions;
    for (auto& [place, request] : requests) {
      const auto [extent, slot] = place;
      wire::Release& release = *request.mutable_release();
      release.mutable_slot()->set_extent(raw(extent));
      release.mutable_slot()->set_slot(slot);
      release.set_stamp(stamp_);
      release.set_recoveries(view_.manifest().recoveries());
      ctx_.runtime.counters.add("repair.trims", release.surplus_size());
      const NodeId holder = contents_of(verified_.front(), extent).slots[slot].holder.node;
      questions.emplace_back(holder, std::move(request));
    }
    step_ = ask_all(
        ctx_, questions, kTrimTimeout, [this, end, sent = ctx_.now()](const Replies& replies) {
          const auto answered = std::ranges::count(replies, wire::Reply::OK, &wire::Reply::status);
          if (answered < std::ssize(replies)) return give_up();
          if (end == surpluses_.size()) return finish(done_, Ok{});
          ctx_.now() - sent <= kVerifyAgainAfter ? release(end) : give_up();
        });
  }

  static const ExtentInventory& contents_of(const Inventory& inventory, ExtentId extent) {
    return *std::ranges::find(inventory.extents, raw(extent),
                              [](const ExtentInventory& contents) { return contents.extent.id(); });
  }

  void give_up() {
    finish(done_, Error{ErrorCode::kUnavailable, "the trim could not be confirmed"});
  }

  RepairContext& ctx_;
  const wire::SessionView& view_;
  const uint32_t blocks_;
  const uint64_t stamp_;
  const std::vector<Surplus> surpluses_;
  const Time began_;
  Callback<Ok> done_;
  std::set<NodeId> silent_;
  std::vector<Inventory> verified_;  // One or two.
  std::optional<Slots> slots_;
  Pending step_;
};

}  // namespace

Pending trim(RepairContext& ctx, const wire::SessionView& view, uint32_t blocks, uint64_t stamp,
             std::vector<Surplus> surpluses, Callback<Ok> done) {
  return std::make_unique<Trim>(ctx, view, blocks, stamp, std::move(surpluses), std::move(done));
}

}  // namespace shardkeep::repair
