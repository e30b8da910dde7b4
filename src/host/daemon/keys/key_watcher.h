// A daemon's keys, read again when their files change.
#pragma once

#include <future>

#include "daemon/keys/key_file.h"

namespace canopy::daemon {

class KeyWatcher {
 public:
  using Note = std::function<void(const std::string&)>;

  // With no `key` the device has no keys. With no `members` the list is beside the key. Throws InputError.
  KeyWatcher(DeviceId id, std::filesystem::path key, std::filesystem::path members, Note note);

  const link::Keyring& keyring() const { return held_.keyring; }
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
    std::uint32_t revision = 0;
    std::string description;
    std::optional<link::PublicKey> newest_issuer{};  // in the key file; none under a shared key
    bool by_newest_issuer = false;                   // it has signed the list
  };
  // Of each file: its inode, size and time of change.
  using Stamps = std::array<std::array<std::int64_t, 3>, 2>;

  Stamps stamps() const;
  Loaded load() const;
  void adopt(Loaded loaded);

  const DeviceId id_;
  const std::filesystem::path key_;
  const std::filesystem::path members_;
  const Note note_;
  Stamps seen_{};
  std::optional<std::int64_t> checked_ns_;
  Loaded held_;
  std::future<Loaded> loading_;  // last, since its thread reads the members above
};

}  // namespace canopy::daemon
