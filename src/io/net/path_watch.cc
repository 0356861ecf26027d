#include "io/net/path_watch.h"

#include "io/net/limits.h"

namespace shardkeep::net {

void PathWatch::look_later() {
  timer_ = runtime_.clock.after(kPathPeriod, [this] { look(); });
}

// A caller that only waits sends nothing that could go unacknowledged, so it sends keepalives.
// Those also draw a reset from a peer that has rebooted.
void PathWatch::look() {
  timer_ = nullptr;
  ByteStream* stream = hooks_.stream();
  const bool is_stalled = stream != nullptr && stream->is_unacknowledged_for(kPathPeriod);
  if (is_stalled && has_another_path_) {
    runtime_.counters.add("net.dead_paths");
    return std::function(hooks_.on_dead_path)();
  }
  const bool probes = stream != nullptr && hooks_.waits_in_vain(runtime_.clock.now() - kPathPeriod);
  const bool was_probing = std::exchange(is_probing_, probes);
  if (stream != nullptr && (probes || was_probing)) stream->probe_often(probes);
  if (!is_stalled) {
    dial_ = nullptr;
    has_another_path_ = false;
  } else if (!dial_) {
    try_another_path();
  }
  if (is_stalled || probes || hooks_.has_calls()) look_later();
}

// The connection gets a whole period more, since an outage of all paths may just have ended.
void PathWatch::try_another_path() {
  dial_ = dial(io_, runtime_, to_, {}, [this](auto stream) {
    dial_ = nullptr;
    has_another_path_ = stream.ok();
    if (has_another_path_) look_later();
  });
}

}  // namespace shardkeep::net
