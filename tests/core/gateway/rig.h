// The fixture of the gateway's tests, which sends requests as a client would.
#pragma once

#include "core/paxos/mark.h"
#include "tests/core/catalog/rig.h"
#include "wire/extent.h"
#include "wire/packed.h"

namespace shardkeep {

// A client of the session "s", which talks to the first node that is running.
struct GatewayTest : ClusterTest {
  wire::Reply ask(const wire::Request& request) {
    const auto& node =
        *std::ranges::find_if(nodes, [](auto& n) { return n->process.is_running(); });
    const Duration began = world.now();
    const auto reply = await<wire::Reply>([&](auto done) {
      return client.call(node->self.address(), request, {}, [done](wire::Reply& r) {
        if (r.has_view()) unpack(*r.mutable_view()->mutable_manifest());
        done(r);
      });
    });
    took = world.now() - began;
    return *reply;
  }

  wire::Reply lookup(bool linearizable = false) {
    wire::Request request;
    request.mutable_lookup()->set_session(name);
    request.mutable_lookup()->set_linearizable(linearizable);
    return ask(request);
  }

  wire::Reply prepare(uint64_t position, const std::vector<uint64_t>& avoid = {}) {
    wire::Request request;
    request.mutable_prepare()->set_session(name);
    request.mutable_prepare()->set_session_id(session_id);
    request.mutable_prepare()->set_position(position);
    request.mutable_prepare()->mutable_avoid()->Add(avoid.begin(), avoid.end());
    request.mutable_prepare()->set_known_successors(kMaxSuccessors);
    return ask(request);
  }

  // Has one more reserved.
  wire::Extent successor(uint64_t position, const std::vector<uint64_t>& avoid = {}) {
    const wire::Manifest manifest = prepare(position, avoid).view().manifest();
    return manifest.successors().empty() ? wire::Extent() : *manifest.successors().rbegin();
  }

  wire::Request creation() {
    const wire::Prepared prepared = prepare(0).prepared();
    wire::Request request;
    wire::Manifest& manifest = *request.mutable_create()->mutable_manifest();
    manifest.set_name(name);
    manifest.set_id(session_id);
    *manifest.add_extents() = prepared.extent();
    request.mutable_create()->set_prepared_at(prepared.revision());
    return request;
  }

  wire::Extent create() {
    const wire::Reply reply = ask(creation());
    EXPECT_EQ(reply.status(), wire::Reply::OK) << reply.detail();
    return reply.view().manifest().extents().at(0);
  }

  wire::Request sealing(const wire::Extent& open, int records) {
    wire::Request request;
    wire::Seal& seal = *request.mutable_seal();
    seal.set_session(name);
    seal.set_session_id(session_id);
    wire::Roll& roll = *seal.mutable_roll();
    roll.set_extent(open.id());
    for (int i = 0; i < records; ++i) add_record(*roll.mutable_final_mark());
    roll.mutable_final_mark()->set_closed(true);
    roll.mutable_final_mark()->set_owner(77);
    roll.mutable_final_mark()->set_blocks(records);
    roll.set_successor(successor(open.position() + 1).id());
    return request;
  }

  wire::Reply remove(uint64_t closed_extent) {
    wire::Request request;
    request.mutable_remove()->set_session(name);
    request.mutable_remove()->set_session_id(session_id);
    request.mutable_remove()->set_closed_extent(closed_extent);
    return ask(request);
  }

  sim::Process& client = world.spawn("client");
  std::string name = "s";
  uint64_t session_id = 1;
  Duration took{};
};

}  // namespace shardkeep
