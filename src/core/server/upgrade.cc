#include "core/server/upgrade.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "core/catalog/epoch_record.h"
#include "core/membership/registrar.h"
#include "core/server/tuning.h"
#include "wire/version.h"

namespace shardkeep {

Upgrade::Upgrade(Runtime runtime, Transport& transport, Catalog& catalog, NodeId self)
    : runtime_(runtime), transport_(transport), catalog_(catalog), self_(self) {
  catalog_.on_other_wire_version([this] {
    if (!step_) step_ = runtime_.clock.after(0s, [this] { look(); });
  });
}

// The catalog itself refuses every call meanwhile.
void Upgrade::look() {
  const KvTxn txn{.reads = {{.key = id_key(catalog_.name())},
                            some_member_keys(catalog_.prefix(), kMembersAskedForTheirVersion)}};
  step_ = catalog_.etcd().txn(txn, Urgency::kForeground, [this](const Result<KvReply>& reply) {
    if (!reply) return wait("this node cannot finish its upgrade: " + reply.error().message);
    id_page_ = reply->pages[0];
    const uint32_t version = wire_version_in(id_page_);
    if (cluster_in(id_page_) != catalog_.stamp().cluster || version == kWireVersion) return end();
    version > kWireVersion ? wait(other_wire_version(version).message) : ask(reply->pages[1]);
  });
}

void Upgrade::ask(const KvPage& members) {
  of_this_version_ = 1;
  of_other_versions_.clear();
  wire::Request ping;
  ping.mutable_ping();
  for (const KvEntry& entry : members.entries) {
    wire::Stored stored;
    wire::Member member;
    if (!stored.ParseFromString(entry.value) || !member.ParseFromString(stored.value())) continue;
    if (is_off_the_list(member) || NodeId{member.node()} == self_) continue;
    const auto on_reply = [this, name = member.name()](const wire::Reply& reply) {
      if (reply.is_of_another_version()) of_other_versions_.push_back(name);
      if (reply.status() != wire::Reply::UNREACHABLE) ++of_this_version_;
      if (--unanswered_ == 0) decide();
    };
    calls_.push_back(transport_.call_node(member.address(), NodeId{member.node()},
                                          catalog_.stamp().cluster, ping, {}, on_reply));
  }
  unanswered_ = calls_.size();
  step_ = runtime_.clock.after(calls_.empty() ? 0s : kWaitForVersions, [this] { decide(); });
}

void Upgrade::decide() {
  calls_.clear();
  if (of_this_version_ > of_other_versions_.size()) return raise_the_version();
  wait(fmt::format(
      "this node does not join while the cluster runs an earlier release, as {} does. This one has "
      "version {} of shardkeep's protocol, so it cannot be brought in rack by rack: stop all "
      "nodes, "
      "and start them with the same release",
      std::ranges::min(of_other_versions_), kWireVersion));
}

void Upgrade::raise_the_version() {
  const std::string key = id_key(catalog_.name());
  const KvTxn txn{.conditions = {{.key = key, .revision = id_page_.entries.front().revision}},
                  .writes = {{key, id_value(catalog_.stamp().cluster, epoch_in(id_page_))}}};
  step_ = catalog_.etcd().txn(txn, Urgency::kForeground, [this](const Result<KvReply>& reply) {
    if (!reply) return wait("this node cannot finish its upgrade: " + reply.error().message);
    if (reply->succeeded)
      spdlog::info("the cluster now has version {} of shardkeep's protocol", kWireVersion);
    look();
  });
}

void Upgrade::wait(std::string why) {
  if (why != alarm_) spdlog::warn("{}", why);
  alarm_ = std::move(why);
  step_ = runtime_.clock.after(runtime_.random.around(kUpgradeRetryDelay), [this] { look(); });
}

void Upgrade::end() {
  alarm_.clear();
  step_ = nullptr;
}

}  // namespace shardkeep
