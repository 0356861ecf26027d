#include "read_back.h"

#include "streamer.h"

namespace shardkeep::load {

void read_back(Context& context, const std::string& name, std::function<void()> done) {
  const CallId call = context.history.call("open", {{"session", name}});
  const auto opened = [&context, call, done](Result<Session> session, Time time) {
    context.record(call, session, time, session ? describe(*session) : boost::json::object{});
    if (!session) return done();
    // One stream for each class, so that the history says which class a lost block had.
    const Handle handle{*session, call};
    auto bulk = std::make_shared<Streamer>(context, handle, Blocks::kBulk, false);
    std::make_shared<Streamer>(context, handle, Blocks::kCritical, false)
        ->run([bulk, handle, done](Time) { bulk->run([handle, done](Time) { done(); }); });
  };
  context.client->open_async(name, {}, context.on_answer<Session>(opened));
}

}  // namespace shardkeep::load
