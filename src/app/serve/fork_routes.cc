#include "app/serve/ownership.h"
#include "app/serve/routes.h"

namespace shardkeep::serve {

// With a generation it is the owner's, and otherwise it fences nobody.
void take_snapshot(Request& request) {
  SnapshotOptions options{.label = request.target.text("label").value_or(""),
                          .keep_last = request.target.number("keep_last", 1, kMaxSnapshots)};
  Snapshot taken;
  const auto take = [&](View& view) {
    options.timeout = request.time_left();
    taken = request.fiber.value_of<Snapshot>(
        [&](auto done) { view.handle.snapshot_async(options, done); });
  };
  if (request.generation()) {
    OwnersWrite(request).run(take);
  } else {
    read_through_a_reader(request, take);
  }
  request.answer(described(taken), 201);
}

void list_snapshots(Request& request) {
  const auto snapshots = request.fiber.value_of<std::vector<Snapshot>>([&](auto done) {
    request.caller.client.snapshots_async(request.name(), request.timeout, done);
  });
  send_lines(request, snapshots, [](const Snapshot& snapshot) { return described(snapshot); });
}

void drop_snapshot(Request& request) {
  const Snapshot snapshot = request.snapshot();
  request.fiber.value_of<Ok>(
      [&](auto done) { request.caller.client.drop_async(snapshot, request.timeout, done); });
  request.answer({});
}

void fork_snapshot(Request& request) {
  const Snapshot from = request.snapshot();
  const CreateOptions options = create_options_in(request);
  begin_tenancy(request, 201, [&](auto done) {
    request.caller.client.fork_async(from, request.path.at("child"), options, done);
  });
}

void rewind_session(Request& request) {
  const Snapshot to = request.snapshot();
  uint32_t length = 0;
  OwnersWrite(request).run([&](View& owner) {
    const auto new_length = [&](Ok) { return owner.handle.size(); };
    length = owner.length = request.fiber.value_of<uint32_t>([&](auto done) {
      owner.handle.rewind_async(to, {.timeout = request.time_left()}, converted(done, new_length));
    });
  });
  request.answer({{"length", length}});
}

}  // namespace shardkeep::serve
