#include "daemon/keys/key_watcher.h"

#include <fmt/core.h>
#include <sys/stat.h>

#include <algorithm>

namespace canopy::daemon {
namespace {

constexpr std::int64_t kCheckPeriodNs = 2 * kNsPerSecond;
constexpr const char* kRankFileName = "members.revision";

std::array<std::int64_t, 3> stamp_of(const std::filesystem::path& file) {
  struct stat status {};
  if (::stat(file.c_str(), &status) != 0) return {-1, 0, 0};
  return {static_cast<std::int64_t>(status.st_ino), status.st_size,
          status.st_ctim.tv_sec * kNsPerSecond + status.st_ctim.tv_nsec};
}

}  // namespace

KeyWatcher::KeyWatcher(DeviceId id, std::filesystem::path key, std::filesystem::path members,
                       const std::filesystem::path& data, Note note)
    : id_(id),
      key_(std::move(key)),
      members_(members.empty() ? key_.parent_path() / kMemberListName : std::move(members)),
      rank_file_(data / kRankFileName),
      note_(std::move(note)) {
  if (key_.empty()) return;
  seen_ = stamps();
  held_.rank = recorded_ = read_list_rank(rank_file_);
  Loaded loaded = load();
  if (const std::string refusal = objection(loaded.rank); !refusal.empty()) {
    is_list_old_ = true;
    note_(refusal + ". This device has no peers until it gets the latest list");
    return;
  }
  held_ = std::move(loaded);
  if (held_.rank.revision == 0 || held_.keyring.empty()) note_(held_.description);
  record_rank();
}

KeyWatcher::Stamps KeyWatcher::stamps() const { return {stamp_of(key_), stamp_of(members_)}; }

KeyWatcher::Loaded KeyWatcher::load() const {
  const auto content = read_key_file(key_);
  if (const auto* shared = std::get_if<link::NetworkKey>(&content)) {
    return {link::shared_keyring(*shared, id_),
            {},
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
  Loaded loaded{list.keyring(keys),
                {keys.back().issuer, list.is_issued_by(keys.back().issuer), membership.revision},
                fmt::format("using revision {} of the member list, with {} members", membership.revision,
                            membership.members.size())};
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
std::string KeyWatcher::objection(const ListRank& rank) const {
  if (rank.newest_issuer != held_.rank.newest_issuer) return {};
  if (held_.rank.by_newest_issuer && !rank.by_newest_issuer)
    return members_.string() + " is signed only with an operator's key that has been replaced";
  if (rank.by_newest_issuer != held_.rank.by_newest_issuer || rank.revision >= held_.rank.revision) return {};
  return fmt::format("{} is revision {}, older than revision {}", members_.string(), rank.revision,
                     held_.rank.revision);
}

bool KeyWatcher::adopt(Loaded loaded) {
  const std::string refusal = objection(loaded.rank);
  is_list_old_ = !refusal.empty();
  if (is_list_old_) {
    note_(refusal + ". The keys in use stay");
    return false;
  }
  held_ = std::move(loaded);
  record_rank();
  note_(held_.description);
  return true;
}

// Another thread waits for the disk. A write that fails is tried again at the next check of the files.
void KeyWatcher::record_rank() {
  if (recording_.valid()) {
    if (recording_.wait_for(std::chrono::seconds(0)) != std::future_status::ready) return;
    if (const std::optional<ListRank> written = recording_.get()) recorded_ = *written;
  }
  if (held_.rank.revision == 0 || held_.rank == recorded_) return;
  recording_ = std::async(std::launch::async, [this, rank = held_.rank]() -> std::optional<ListRank> {
    try {
      write_list_rank(rank_file_, rank);
      return rank;
    } catch (const InputError&) {
      return std::nullopt;  // the status already says that this disk fails
    }
  });
}

bool KeyWatcher::poll(std::int64_t now_ns) {
  if (loading_.valid()) {
    if (loading_.wait_for(std::chrono::seconds(0)) != std::future_status::ready) return false;
    try {
      return adopt(loading_.get());
    } catch (const InputError& error) {
      note_(fmt::format("{}. The keys in use stay", error.what()));
      return false;
    }
  }
  if (key_.empty() || (checked_ns_ && now_ns - *checked_ns_ < kCheckPeriodNs)) return false;
  checked_ns_ = now_ns;
  record_rank();
  if (const Stamps present = stamps(); present != seen_) {
    seen_ = present;
    loading_ = std::async(std::launch::async, [this] { return load(); });
  }
  return false;
}

}  // namespace canopy::daemon
