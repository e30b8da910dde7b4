#include "daemon/keys/key_watcher.h"

#include <fmt/core.h>
#include <sys/stat.h>

#include <algorithm>

namespace canopy::daemon {
namespace {

constexpr std::int64_t kCheckPeriodNs = 2 * kNsPerSecond;

std::array<std::int64_t, 3> stamp_of(const std::filesystem::path& file) {
  struct stat status {};
  if (::stat(file.c_str(), &status) != 0) return {-1, 0, 0};
  return {static_cast<std::int64_t>(status.st_ino), status.st_size,
          status.st_ctim.tv_sec * kNsPerSecond + status.st_ctim.tv_nsec};
}

}  // namespace

KeyWatcher::KeyWatcher(DeviceId id, std::filesystem::path key, std::filesystem::path members, Note note)
    : id_(id),
      key_(std::move(key)),
      members_(members.empty() ? key_.parent_path() / kMemberListName : std::move(members)),
      note_(std::move(note)) {
  if (key_.empty()) return;
  seen_ = stamps();
  held_ = load();
  if (!held_.newest_issuer || held_.keyring.empty()) note_(held_.description);
}

KeyWatcher::Stamps KeyWatcher::stamps() const { return {stamp_of(key_), stamp_of(members_)}; }

KeyWatcher::Loaded KeyWatcher::load() const {
  const auto content = read_key_file(key_);
  if (const auto* shared = std::get_if<link::NetworkKey>(&content)) {
    return {link::shared_keyring(*shared, id_), 0,
            key_.string() +
                " is a shared key: any device that has it can pose as any other. `canopy keys certify` "
                "gives each its own"};
  }
  const auto& keys = std::get<std::vector<link::DeviceKey>>(content);
  for (const link::DeviceKey& key : keys) {
    if (key.id == id_) continue;
    throw InputError(fmt::format("{} is the key of device {}, but --id is {}", key_.string(), key.id, id_));
  }
  if (stamp_of(members_).front() < 0) {
    throw InputError(
        fmt::format("a device's key needs the operator's member list. Copy it to {}, or name it with "
                    "--members",
                    members_.string()));
  }
  const link::MemberList list = read_member_list(members_);
  if (std::ranges::none_of(keys, [&](const link::DeviceKey& key) { return list.is_issued_by(key.issuer); })) {
    throw InputError(
        fmt::format("{} is not from the operator that certified {}", members_.string(), key_.string()));
  }
  const link::Membership& membership = list.membership();
  Loaded loaded{list.keyring(keys), membership.revision,
                fmt::format("using revision {} of the member list, with {} members", membership.revision,
                            membership.members.size())};
  loaded.newest_issuer = keys.back().issuer;
  loaded.by_newest_issuer = list.is_issued_by(keys.back().issuer);
  if (loaded.keyring.empty()) {
    const bool revoked = std::ranges::binary_search(membership.revoked, id_);
    loaded.description = fmt::format("device {} is {} in {}, so it has no peers", id_,
                                     revoked ? "revoked" : "not listed", members_.string());
  } else if (loaded.keyring.back().from_second != membership.generations.back().from_second) {
    loaded.description += ". The operator's key is being replaced, and this device needs its new key file";
  }
  return loaded;
}

// An old list is genuine too, and would let a revoked device back in. So would a new one that is signed only
// with an operator's key that has been replaced, and whose revision means nothing.
void KeyWatcher::adopt(Loaded loaded) {
  const bool same_key = loaded.newest_issuer == held_.newest_issuer;
  if (same_key && held_.by_newest_issuer && !loaded.by_newest_issuer) {
    throw InputError(members_.string() + " is signed only with an operator's key that has been replaced");
  }
  if (same_key && loaded.by_newest_issuer == held_.by_newest_issuer && loaded.revision < held_.revision) {
    throw InputError(fmt::format("{} is revision {}, older than revision {}", members_.string(),
                                 loaded.revision, held_.revision));
  }
  held_ = std::move(loaded);
  note_(held_.description);
}

bool KeyWatcher::poll(std::int64_t now_ns) {
  if (loading_.valid()) {
    if (loading_.wait_for(std::chrono::seconds(0)) != std::future_status::ready) return false;
    try {
      adopt(loading_.get());
      return true;
    } catch (const InputError& error) {
      note_(fmt::format("{}. The keys in use stay", error.what()));
      return false;
    }
  }
  if (key_.empty() || (checked_ns_ && now_ns - *checked_ns_ < kCheckPeriodNs)) return false;
  checked_ns_ = now_ns;
  if (const Stamps present = stamps(); present != seen_) {
    seen_ = present;
    loading_ = std::async(std::launch::async, [this] { return load(); });
  }
  return false;
}

}  // namespace canopy::daemon
