#include "io/crypto/key_schedule.h"

#include "base/check.h"
#include "io/crypto/layout.h"

namespace shardkeep {
namespace {

constexpr Digest kZeros{};

Digest finished_with(const TrafficSecret& secret, const Digest& transcript) {
  TrafficSecret key{.size = sizeof(Digest)};
  expand_label(secret.view(), "finished", {}, std::span(key.bytes).first(key.size));
  return hmac(key.view(), transcript);
}

}  // namespace

void expand_label(ByteView secret, std::string_view label, ByteView context, ByteSpan into) {
  constexpr std::string_view kPrefix = "tls13 ";
  std::array<std::byte, 2 * sizeof(Digest)> text{};
  check(into.size() <= sizeof(Digest) &&
            5 + kPrefix.size() + label.size() + context.size() <= text.size(),
        "one block is expanded, from a short label");
  ByteSpan room = text;
  const auto put = [&](ByteView part) {
    copy_bytes(part, std::exchange(room, room.subspan(part.size())));
  };
  const auto put_byte = [&](size_t value) { put(std::array{static_cast<std::byte>(value)}); };
  put_byte(0);
  put_byte(into.size());
  put_byte(kPrefix.size() + label.size());
  put(bytes_of(kPrefix));
  put(bytes_of(label));
  put_byte(context.size());
  put(context);
  put_byte(1);  // The number of the block.
  const auto block =
      TrafficSecret::of(hmac(secret, ByteView(text).first(text.size() - room.size())));
  copy_bytes(block.view().first(into.size()), into);
}

KeySchedule::KeySchedule(ByteView key)
    : stage_(TrafficSecret::of(hmac(kZeros, key.empty() ? kZeros : key))) {}

Digest KeySchedule::binder(ByteView hello) const {
  return finished_with(derive("ext binder", Sha256().digest()), Sha256().add(hello).digest());
}

TrafficSecrets KeySchedule::for_the_handshake(ByteView exchanged) {
  mix_in(exchanged);
  const Digest hellos = transcript();
  return {derive("c hs traffic", hellos), derive("s hs traffic", hellos)};
}

Digest KeySchedule::finished(const TrafficSecret& sender) const {
  return finished_with(sender, transcript());
}

TrafficSecrets KeySchedule::for_the_data() {
  mix_in(kZeros);
  const Digest all = transcript();
  return {derive("c ap traffic", all), derive("s ap traffic", all)};
}

TrafficSecret KeySchedule::derive(std::string_view label, const Digest& transcript) const {
  TrafficSecret secret{.size = sizeof(Digest)};
  expand_label(stage_.view(), label, transcript, std::span(secret.bytes).first(secret.size));
  return secret;
}

void KeySchedule::mix_in(ByteView key) {
  stage_ = TrafficSecret::of(hmac(derive("derived", Sha256().digest()).view(), key));
}

}  // namespace shardkeep
