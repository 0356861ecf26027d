#include "read_back.h"

#include "stream_reader.h"

namespace shardkeep::load {

void read_back(RealBackend& backend, const std::string& name, std::function<void()> done) {
  const CallId call = backend.history.call("open", {{"session", name}});
  const auto opened = [&backend, call, done](Result<Session> session, Time time) {
    backend.record(call, session, time, session ? describe(*session) : boost::json::object{});
    if (!session) return done();
    // One stream for each class, so that the history says which class a lost block had.
    const OpenSession handle{*session, call};
    auto bulk = std::make_shared<StreamReader>(backend, handle, Blocks::kBulk, false);
    std::make_shared<StreamReader>(backend, handle, Blocks::kCritical, false)
        ->run([bulk, handle, done] { bulk->run([handle, done] { done(); }); });
  };
  backend.client->open_async(name, {}, backend.on_answer<Session>(opened));
}

}  // namespace shardkeep::load
