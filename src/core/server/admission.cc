#include "core/server/admission.h"

#include "core/catalog/forget.h"
#include "core/catalog/tuning.h"

namespace shardkeep {

Admission::Admission(Clock& clock, Catalog& catalog, const Membership& membership)
    : clock_(clock), catalog_(catalog), membership_(membership) {
  ask_etcd_later();
}

bool Admission::may_vote() const { return !is_waiting() && !membership_.is_excluded(); }

std::string Admission::alarm() const {
  if (may_vote() || clock_.now() - started_ < kAdmissionAlarmAfter) return "";
  return "this node does not vote until it has registered in etcd, since it may have been "
         "forgotten";
}

// An etcd that is full takes no registration.
void Admission::ask_etcd_later() {
  asking_etcd_ = clock_.after(kAskEtcdForAdmissionPeriod, [this] {
    if (!is_waiting()) return;
    const wire::Member& self = membership_.self();
    const auto on_read = [this, &self](const Result<std::vector<Catalog::Item>>& items) {
      wire::Member record;
      is_admitted_ |= items && record.ParseFromString(items->front().value.value_or("")) &&
                      record.node() == self.node() && !record.forgotten() &&
                      items->back().changed_at < items->front().changed_at;
      ask_etcd_later();
    };
    asking_etcd_ = catalog_.get({member_key(self.name()), summons_key(NodeId{self.node()})},
                                Consistency::kLogged, on_read);
  });
}

}  // namespace shardkeep
