#include "core/manifests/manifest_keys.h"

#include <fmt/format.h>

#include "base/hash.h"

namespace shardkeep {
namespace {

constexpr uint64_t kTombstoneBuckets = 65536;
constexpr size_t kIdDigits = 16;

std::string epitaph_of(std::string_view name) { return fmt::format("expired {:x}", hash_of(name)); }

}  // namespace

std::string key_of(std::string_view name) { return std::string(kManifestKeyPrefix).append(name); }

std::string tombstone_of(std::string_view name) {
  return fmt::format("{}{:04x}", kTombstoneKeyPrefix, hash_of(name) % kTombstoneBuckets);
}

KvWrite burial_of(std::string_view name, std::optional<uint64_t> expired_id) {
  return write_of(tombstone_of(name),
                  expired_id ? fmt::format("{} {:x}", epitaph_of(name), *expired_id) : "1");
}

std::optional<uint64_t> expired_id_in(const Catalog::Item& tombstone, std::string_view name) {
  const std::string epitaph = epitaph_of(name) + " ";
  const std::string value = tombstone.value.value_or("") + " ";
  if (!value.starts_with(epitaph)) return std::nullopt;
  return std::strtoull(value.c_str() + epitaph.size(), nullptr, 16);
}

std::string link_to(std::string_view name, uint64_t session_id) {
  wire::Manifest link;
  link.set_name(std::string(name));
  link.set_heir(session_id);
  return link.SerializeAsString();
}

// A damaged manifest must never pass for a link, since its nodes would then free the session.
uint64_t linked_id(const Catalog::Item& item) {
  wire::Manifest link;
  const bool is_link = item.value && link.ParseFromString(*item.value) &&
                       item.key == key_of(link.name()) &&
                       item.value == link_to(link.name(), link.heir());
  return is_link ? link.heir() : 0;
}

std::string tombstone_of(std::string_view session, uint64_t snapshot) {
  return tombstone_of(forks_of(session, snapshot));
}

// With its length, no name's prefix is the start of another's.
std::string forks_of(std::string_view session) {
  return fmt::format("{}{}/{}/", kForkKeyPrefix, session.size(), session);
}

std::string forks_of(std::string_view session, uint64_t snapshot) {
  return fmt::format("{}{:0{}x}/", forks_of(session), snapshot, kIdDigits);
}

std::string after_forks_of(std::string_view session, uint64_t snapshot) {
  std::string key = forks_of(session, snapshot);
  ++key.back();
  return key;
}

std::string reference_of(const wire::Manifest& manifest) {
  if (manifest.bases().empty()) return {};
  const wire::Base& parent = *manifest.bases().rbegin();
  return forks_of(parent.session(), parent.snapshot()) + manifest.name();
}

ForkKey fork_in(std::string_view key, std::string_view parent) {
  const std::string rest(key.substr(forks_of(parent).size()));
  return {std::strtoull(rest.c_str(), nullptr, 16),
          rest.substr(std::min(rest.size(), kIdDigits + 1))};
}

// The catalog reads nothing that is not in an envelope.
KvWrite write_of(std::string key, std::string value) {
  wire::Stored stored;
  stored.set_value(std::move(value));
  return {std::move(key), stored.SerializeAsString()};
}

}  // namespace shardkeep
