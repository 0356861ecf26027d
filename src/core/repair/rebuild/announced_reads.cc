#include "core/repair/rebuild/announced_reads.h"

#include "core/repair/tuning.h"
#include "wire/reply.h"

namespace shardkeep::repair {

AnnouncedReads::Key AnnouncedReads::key_of(const wire::Rebuild& rebuild) {
  return {ExtentId{rebuild.extent()}, id_of(rebuild.header()), NodeId{rebuild.sources(0).node()}};
}

wire::Reply AnnouncedReads::answer(const wire::Rebuild& notice) {
  const Key key = key_of(notice);
  if (notice.withdraws()) {
    if (admits(notice)) reads_.erase(key);
    return {};
  }
  if (reads_.size() >= kMaxRebuildJobs) return reply_of(wire::Reply::UNAVAILABLE);
  const HoldingKey slot{ExtentId{notice.extent()}, notice.slot()};
  if (!ctx_.store.find(slot)) return reply_of(wire::Reply::NO_SLOT);
  // A block of which no header is left would be called lost without a question about rebuilds.
  if (!ctx_.store.put_header(slot, notice.header(), Purpose::kRepair)) {
    return reply_of(wire::Reply::FULL);
  }
  Read& read = reads_[key];
  if (read.ticket == 0) read.ticket = ctx_.runtime.random.next() | 1;
  read.expiry = ctx_.runtime.clock.after(kRebuildFetchTimeout + kRebuildWaitTimeout,
                                         [this, key] { reads_.erase(Key(key)); });
  wire::Reply reply;
  reply.mutable_rebuilt()->set_ticket(read.ticket);
  return reply;
}

bool AnnouncedReads::admits(const wire::Rebuild& offer) const {
  const auto read = reads_.find(key_of(offer));
  return read != reads_.end() && read->second.ticket == offer.ticket();
}

bool AnnouncedReads::has_any_of(ExtentId extent, RecordId record) const {
  return reads_.lower_bound({extent, record, NodeId{}}) !=
         reads_.upper_bound({extent, record, NodeId{UINT64_MAX}});
}

}  // namespace shardkeep::repair
