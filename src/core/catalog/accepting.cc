// The catalog's part in accepting a rollback of etcd: it begins a new epoch (R8).
#include <algorithm>

#include "core/catalog/catalog.h"
#include "core/catalog/epoch_record.h"
#include "wire/cluster_id.h"
#include "wire/version.h"

namespace shardkeep {
namespace {

Error unavailable(std::string why) { return {ErrorCode::kUnavailable, std::move(why)}; }

}  // namespace

class Catalog::Accepting : public Operation {
 public:
  Accepting(Catalog& catalog, wire::AcceptRollback request, Callback<wire::Accepted> done)
      : catalog_(catalog), request_(std::move(request)), done_(std::move(done)) {
    // A proven read raises the alarm if anything can.
    step_ = catalog_.get({}, Consistency::kProven, [this](const auto&) { ask({}); });
  }

 private:
  void ask(KvTxn txn) {
    txn.reads = {{.key = id_key(catalog_.name_)}};
    step_ = catalog_.client_.txn(txn, Urgency::kForeground, [this](const Result<KvReply>& reply) {
      reply ? on_reply(*reply) : finish(done_, unavailable(reply.error().message));
    });
  }

  void on_reply(const KvReply& reply) {
    const CatalogStamp own = catalog_.stamp_;
    if (cluster_in(reply.pages[0]) != own.cluster) {
      return finish(done_, unavailable("etcd does not hold cluster " + text_of(own.cluster)));
    }
    if (const uint32_t version = wire_version_in(reply.pages[0]); version > kWireVersion)
      return finish(done_, other_wire_version(version));
    const EpochRecord found = epoch_in(reply.pages[0]);
    if (!is_over(found, reply.cluster_id) && !is_from_a_snapshot(reply.pages[0], reply)) {
      wire::Accepted accepted;
      accepted.set_epoch(found.number);
      accepted.set_has_begun_it(has_found_it_over_);
      return finish(done_, accepted);
    }
    has_found_it_over_ = true;
    Runtime& runtime = catalog_.runtime_;
    const uint64_t next =
        epoch_after(std::max(found.number, own.epoch), runtime.clock.wall_time(), runtime.random);
    const std::string key = id_key(catalog_.name_);
    ask({.conditions = {{.key = key, .revision = reply.pages[0].entries.front().revision}},
         .writes = {{key, id_value(own.cluster, {next, reply.cluster_id})}}});
  }

  // Whether etcd has been rolled back since that epoch began. An alarm from an earlier epoch is
  // about a rollback that has been accepted already.
  bool is_over(EpochRecord epoch, uint64_t etcd_id) const {
    return (epoch.number != 0 && !epoch.is_of(etcd_id)) ||
           (!catalog_.alarm_.empty() && catalog_.stamp_.epoch >= epoch.number) ||
           (request_.has_rolled_back_in() && request_.rolled_back_in() == epoch.number);
  }

  Catalog& catalog_;
  const wire::AcceptRollback request_;
  Callback<wire::Accepted> done_;
  bool has_found_it_over_ = false;
  Pending step_;
};

Pending Catalog::accept_rollback(const wire::AcceptRollback& request,
                                 Callback<wire::Accepted> done) {
  return std::make_unique<Accepting>(*this, request, std::move(done));
}

}  // namespace shardkeep
