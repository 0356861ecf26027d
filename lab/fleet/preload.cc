#include "lab/fleet/preload.h"

#include "base/check.h"
#include "core/paxos/mark.h"
#include "core/paxos/snapshots.h"
#include "core/placement/code.h"
#include "core/placement/placement.h"
#include "core/session/context/context.h"
#include "core/stripe/scatter.h"

namespace shardkeep::fleet {
namespace {

using Header = wire::RecordHeader;

constexpr uint64_t kSnapshotId = 1;

Header::Class class_of(const load::SessionPlan& plan, size_t index, size_t blocks) {
  if (index < plan.pinned_blocks(blocks)) return Header::PINNED;
  const bool in_window = index < plan.critical_first || blocks - index <= plan.critical_last;
  return in_window ? Header::WINDOW : Header::BULK;
}

// The last extent is the open one, and may be empty.
void cut_into_extents(PreloadedSession& session, const wire::Code& code) {
  const Limits limits;
  if (!session.parent.empty()) session.plan.critical_share = 1;
  const std::vector<uint32_t> sizes = session.plan.draw_preload();
  PreloadedExtent empty{code.k(), static_cast<uint32_t>(bulk_spread(code).target),
                        static_cast<uint32_t>(critical_spread(code).target)};
  session.extents.push_back(empty);
  for (size_t index = 0, bytes = 0; index < sizes.size(); ++index) {
    auto& blocks = session.extents.back().blocks;
    blocks.push_back(
        {sizes[index], static_cast<uint32_t>(class_of(session.plan, index, sizes.size()))});
    bytes += sizes[index];
    if (bytes < limits.extent_bytes && blocks.size() < limits.extent_records) continue;
    bytes = 0;
    empty.first_index = index + 1;
    session.extents.push_back(empty);
  }
}

void add_snapshot(wire::Manifest& manifest, const wire::Mark& end) {
  manifest.mutable_forkable()->set_snapshots_taken(1);
  wire::Snapshot& snapshot = *manifest.mutable_forkable()->add_snapshots();
  snapshot.set_id(kSnapshotId);
  *snapshot.mutable_at() = moment_of(open_extent(manifest).position(), end);
  for (const wire::Extent& extent : manifest.extents()) snapshot.add_extents(extent.id());
}

// A parent comes before its forks.
void add_bases(std::deque<PreloadedSession>& sessions) {
  const wire::Manifest* parent = nullptr;
  for (PreloadedSession& session : sessions) {
    if (session.parent == session.plan.name) parent = &session.manifest;
    if (session.parent.empty() || parent == &session.manifest) continue;
    session.manifest.add_bases()->set_snapshot(kSnapshotId);
    inherit(session.manifest, *parent);
  }
}

class PlacementContext {
 public:
  PlacementContext(Cluster& cluster, const std::vector<const wire::Member*>& members)
      : cluster_(cluster), random_(cluster.seed), topology_(members) {
    for (size_t i = 0; i < members.size(); ++i)
      sites_[NodeId{members[i]->node()}] = {members[i], i};
    const auto code = code_for({}, static_cast<int>(topology_.racks().size()));
    if (!code) throw std::runtime_error("the cluster has too few racks for the default tolerance");
    code_ = *code;
  }

  const wire::Code& code() const { return code_; }

  void begin(PreloadedSession& session) {
    session.manifest.set_name(session.plan.name);
    session.manifest.set_id(raw(random_.id<SessionId>()));
    session.manifest.set_critical_first(session.plan.critical_first);
    session.manifest.set_critical_last(session.plan.critical_last);
  }

  std::vector<size_t> next_racks(const PreloadedSession& session) const {
    const std::vector fitness(topology_.racks().size(), Fitness::kGood);
    return choose_racks(topology_, fitness, session.manifest, code_);
  }

  void add_extent(PreloadedSession& session, const std::vector<size_t>& racks) {
    wire::Manifest& manifest = session.manifest;
    const size_t position = manifest.extents_size();
    const PreloadedExtent& contents = session.extents[position];
    wire::Mark mark;
    mark.set_owner(raw(random_.id<HandleId>()));
    if (position > 0) mark.set_owner(open_extent(manifest).mark().owner());
    mark.set_blocks(contents.first_index);
    wire::Extent& extent = *manifest.add_extents();
    extent.set_id(raw(random_.id<ExtentId>()));
    extent.set_position(position);
    *extent.mutable_code() = code_;
    *extent.mutable_mark() = mark;

    for (size_t i = 0; i < contents.blocks.size(); ++i) add_record(mark);
    mark.set_blocks(contents.first_index + contents.blocks.size());
    mark.set_closed(position + 1 < session.extents.size());
    if (mark.closed()) *extent.mutable_mark() = mark;
    if (!mark.closed() && session.parent == manifest.name()) add_snapshot(manifest, mark);
    for (const size_t rack : racks) {
      Site& site = choose_in(topology_.racks()[rack]);
      wire::Holder& holder = *extent.add_slots()->mutable_holder();
      holder.set_node(site.member->node());
      holder.set_incarnation(site.member->incarnation());
      holder.set_rack(site.member->rack());
      wire::StoredHolding state;
      state.set_session(manifest.name());
      state.set_session_id(manifest.id());
      state.set_position(position);
      state.set_incarnation(holder.incarnation());
      // Nobody asks for the vote of an extent that was sealed before they first saw it.
      if (!mark.closed() && length_of(mark) > 0) *state.mutable_vote()->mutable_mark() = mark;
      const auto slot = static_cast<uint32_t>(extent.slots_size() - 1);
      memory_of(site).preload({ExtentId{extent.id()}, slot}, state, contents,
                              cluster_.engine.now());
      if (slot < contents.critical_slots)
        session.first_holders.push_back(&cluster_.nodes[site.host]);
    }
  }

 private:
  struct Site {
    const wire::Member* member = nullptr;
    size_t host = 0;
  };

  Memory& memory_of(const Site& site) { return cluster_.nodes[site.host].memory(); }

  // The better of two, as a gateway's search finds it.
  Site& choose_in(const Rack& rack) {
    const auto all_good = [](const Rack&, NodeId) { return Fitness::kGood; };
    std::vector<NodeId> candidates = candidates_in(rack, all_good, random_.next());
    candidates.resize(std::min<size_t>(candidates.size(), 2));
    std::pair<double, Site*> best{-1, nullptr};
    for (const NodeId node : candidates) {
      const Memory& memory = memory_of(sites_.at(node));
      if (memory.fragment_bytes > memory.capacity_bytes) {
        throw std::runtime_error("the preload does not fit in the nodes' memory");
      }
      const double drawn = placement_score(memory.capacity_bytes - memory.fragment_bytes,
                                           memory.capacity_bytes, random_);
      if (drawn > best.first) best = {drawn, &sites_.at(node)};
    }
    return *best.second;
  }

  Cluster& cluster_;
  Random random_;
  Topology topology_;
  wire::Code code_;
  std::unordered_map<NodeId, Site> sites_;
};

}  // namespace

bool PreloadedSession::is_parked() const {
  const auto is_none = [](load::Pace pace) { return pace.per_s == 0 && !pace.flat_out; };
  return is_none(plan.bursts) && is_none(plan.reads) && plan.turns.empty() &&
         plan.recreated_at_s.empty();
}

void preload(Cluster& cluster, std::deque<PreloadedSession>& sessions) {
  std::deque<wire::Member> members;
  std::vector<const wire::Member*> pointers;
  for (const Node& node : cluster.nodes) {
    pointers.push_back(&members.emplace_back(node.server()->report().member()));
  }
  PlacementContext placer(cluster, pointers);
  cluster.engine.for_each(sessions.size(),
                          [&](size_t i) { cut_into_extents(sessions[i], placer.code()); });
  std::vector<PreloadedSession*> growing;
  for (PreloadedSession& session : sessions) {
    placer.begin(session);
    growing.push_back(&session);
  }
  while (!growing.empty()) {
    std::vector<std::vector<size_t>> racks(growing.size());
    cluster.engine.for_each(growing.size(),
                            [&](size_t i) { racks[i] = placer.next_racks(*growing[i]); });
    for (size_t i = 0; i < growing.size(); ++i) placer.add_extent(*growing[i], racks[i]);
    std::erase_if(growing, [](const PreloadedSession* session) {
      return session->manifest.extents_size() == std::ssize(session->extents);
    });
  }
  add_bases(sessions);
}

Publisher::Publisher(Cluster& cluster, Process& process, std::function<void()> ready)
    : cluster_(cluster),
      process_(process),
      connections_(cluster.etcd->connect(process)),
      catalog_(process.runtime(), pointers_to(connections_), NodeIdentity().cluster),
      peers_(process.runtime(), process),
      empty_membership_(peers_, catalog_),
      manifests_(process.runtime(), process, catalog_, empty_membership_),
      step_(catalog_.open(Cluster::kId, std::move(ready))) {}

void Publisher::create(wire::Manifest manifest, std::function<void(const ManifestRead&)> done) {
  step_ = manifests_.create(std::move(manifest), 0, [done](const auto& outcome) {
    check(outcome && outcome->applied, "a preloaded session can be created");
    done(outcome->now);
  });
}

void Publisher::announce(const wire::Manifest& manifest, Revision revision) {
  const auto request = std::make_shared<wire::Request>();
  wire::ManifestChanged& hint = *request->mutable_manifest_changed();
  hint.set_session(manifest.name());
  hint.set_revision(revision);
  *hint.mutable_manifest() = manifest;
  for (const NodeId node : nodes_of(manifest)) {
    wire::Holder holder;
    holder.set_node(raw(node));
    process_.send_for_free(cluster_.node_of(holder).host(), request);
  }
}

}  // namespace shardkeep::fleet
