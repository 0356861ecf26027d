#include "core/catalog/write_probe.h"

#include <fmt/format.h>

#include <algorithm>

#include "core/catalog/fleet_pace.h"
#include "core/catalog/tuning.h"

namespace shardkeep {
namespace {

constexpr const char* kConsequence =
    "Sessions cannot be created or deleted, and repair cannot move slots";

}  // namespace

WriteProbe::WriteProbe(Runtime runtime, Catalog& catalog) : runtime_(runtime), catalog_(catalog) {
  probe_later();
}

bool WriteProbe::is_out_of_reach() const { return unanswered_probes_ == kProbesBeforeOutOfReach; }

void WriteProbe::probe_later() {
  Duration pause = write_probe_pause(catalog_.fleet_size());
  if (!alarm_.empty() || unanswered_probes_ > 0) pause /= kWriteProbeSpeedupUnderAlarm;
  step_ = runtime_.clock.after(runtime_.random.around(pause), [this] { probe(false); });
}

void WriteProbe::probe(bool has_just_read) {
  step_ = catalog_.try_a_write([this, has_just_read](const Status& status) {
    if (!status) return on_failure(status.error(), has_just_read);
    alarm_.clear();
    unanswered_probes_ = 0;
    probe_later();
  });
}

// Any error but kFull may be an election or an outage. It counts only if a read through the leader
// then succeeds, and a second write fails too.
void WriteProbe::on_failure(const Error& error, bool has_just_read) {
  if (error.code == ErrorCode::kFull) {
    alarm_ = fmt::format(
        "etcd is full (NOSPACE). {}. Run `etcdctl defrag --cluster`, or raise "
        "--quota-backend-bytes on every member; then run `etcdctl alarm disarm`",
        kConsequence);
  } else if (is_refusal(error)) {
    alarm_ = fmt::format(
        "{}. {}. Check the certificates, and that etcd's user with the common name of node.pem has "
        "the role root",
        error.message, kConsequence);
  } else if (has_just_read) {
    alarm_ = fmt::format(
        "etcd answers reads, but its writes fail ({}). {}. Check its log, its disks and "
        "`etcdctl alarm list`",
        error.message, kConsequence);
  } else {
    step_ = catalog_.get({}, Consistency::kLinearizable, [this](const auto& read) {
      unanswered_probes_ = read ? 0 : std::min(unanswered_probes_ + 1, kProbesBeforeOutOfReach);
      read ? probe(true) : probe_later();
    });
    return;
  }
  unanswered_probes_ = 0;
  probe_later();
}

}  // namespace shardkeep
