// A daemon's keys, read again when their files change.
#pragma once

#include <future>

#include "daemon/keys/key_file.h"

namespace canopy::daemon {

class KeyWatcher {
 public:
  using Note = std::function<void(const std::string&)>;

  // With no `key` the device has no keys. With no `members` the list is beside the key. The newest list that
  // has been used is recorded in the folder `data`. If the list is older than that, the device has no keys
  // until the list is replaced. Throws InputError.
  KeyWatcher(DeviceId id, std::filesystem::path key, std::filesystem::path members,
             const std::filesystem::path& data, Note note);

  const link::Keyring& keyring() const { return held_.keyring; }
  // Of the newest member list that has been used. Zero under a shared key.
  std::uint32_t revision() const { return held_.rank.revision; }
  // Whether the list in the file has been refused as older than that.
  bool is_list_old() const { return is_list_old_; }
  // Call at every step. True if keyring() has changed. A long list takes some milliseconds to check, so
  // another thread reads it. Files that cannot be used are reported, and the keys in use stay.
  bool poll(std::int64_t now_ns);
  // Makes the next poll() read the files whether or not they seem changed.
  void reload() {
    seen_ = {};
    checked_ns_.reset();
  }

 private:
  struct Loaded {
    link::Keyring keyring;
    ListRank rank;
    std::string description;
  };
  // Of each file: its inode, size and time of change.
  using Stamps = std::array<std::array<std::int64_t, 3>, 2>;

  Stamps stamps() const;
  Loaded load() const;
  // Why a list of this rank may not replace the one in use, or nothing.
  std::string objection(const ListRank& rank) const;
  // False if the list is refused.
  bool adopt(Loaded loaded);
  void record_rank();

  const DeviceId id_;
  const std::filesystem::path key_;
  const std::filesystem::path members_;
  const std::filesystem::path rank_file_;
  const Note note_;
  Stamps seen_{};
  std::optional<std::int64_t> checked_ns_;
  Loaded held_;
  bool is_list_old_ = false;
  ListRank recorded_;
  // Last, since their threads read the members above.
  std::future<std::optional<ListRank>> recording_;
  std::future<Loaded> loading_;
};

}  // namespace canopy::daemon
