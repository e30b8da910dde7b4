// An operator's folder, and watchers of its files.
#pragma once

#include <sched.h>
#include <sys/mount.h>

#include <fstream>
#include <map>
#include <thread>

#include "daemon/keys/key_folder.h"
#include "daemon/keys/key_watcher.h"
#include "link/identity/sealer.h"
#include "support.h"

namespace canopy::daemon {

namespace fs = std::filesystem;

// Runs `work` with a disk of 256 KiB at `folder`. False if it may not mount one. Only its thread, and what
// that starts, enters the new mount namespace.
inline bool with_small_disk(const fs::path& folder, const std::function<void()>& work) {
  bool is_mounted = false;
  std::thread([&] {
    is_mounted = ::unshare(CLONE_NEWNS) == 0 &&
                 ::mount(nullptr, "/", nullptr, MS_REC | MS_PRIVATE, nullptr) == 0 &&
                 ::mount("tmpfs", folder.c_str(), "tmpfs", 0, "size=256k") == 0;
    if (is_mounted) work();
  }).join();
  return is_mounted;
}

class Keys : public Daemons {
 protected:
  testing::Outcome keys(const char* command, const Words& more = {}) const {
    return testing::run_canopy(Words{"keys", command, folder_} + more);
  }
  fs::path key_of(int id) const { return folder_ / "devices" / (std::to_string(id) + ".key"); }
  fs::path data_of(int id) const {
    fs::create_directory(file(id, ".data"));
    return file(id, ".data");
  }
  KeyWatcher watcher(int id) {
    return {static_cast<DeviceId>(id), key_of(id), members_, data_of(id),
            [this](const std::string& text) { noted_ = text; }};
  }
  // Device 1 of a network that is being upgraded, still without a key file of its own.
  KeyWatcher straggler() {
    return {1, dir_ / "shared.key", members_, data_of(1), [this](const std::string& text) { noted_ = text; }};
  }
  void start_upgrade(std::uint32_t now_second) {
    fs::create_directory(folder_);
    for (const fs::path& file : {folder_ / "operator.key", dir_ / "shared.key"})
      write_key_file(file, link::NetworkKey{7});
    keys("certify", {"1-3"});
    at(now_second).roll(now_second + 10, true);
  }
  KeyFolder at(std::uint32_t second) const { return {folder_, KeyFolder::Open::kExisting, second}; }
  // With device 1's record, as a daemon that is running or stopped has written it.
  void reconcile(std::uint32_t second, std::uint32_t from_second) const {
    at(second).reconcile(std::array{data_of(1) / "members.revision"}, from_second);
  }
  // All that a neighbour can pass on to it.
  static std::vector<link::Notice> notices_for(const KeyWatcher& device, const link::Keyring& neighbour) {
    link::Sealer sealer(1, device.keyring());
    std::vector<link::Notice> notices;
    for (const Bytes& datagram : neighbour.at(0).notices->all()) {
      if (std::optional<link::Notice> notice = sealer.open_notice(datagram)) notices.push_back(*notice);
    }
    return notices;
  }
  std::map<fs::path, std::string> folder_content() const {
    std::map<fs::path, std::string> files;
    for (const fs::directory_entry& entry : fs::recursive_directory_iterator(folder_)) {
      if (entry.path().string().find(".key.revision") != std::string::npos) continue;  // a daemon's
      files[entry.path()] = entry.is_regular_file() ? testing::read_text(entry.path()) : "";
    }
    return files;
  }
  // What it notes of the files as they are now.
  std::string next_note(KeyWatcher& watcher) {
    noted_.clear();
    eventually([&] {
      watcher.poll(now_ns_ += 3 * kNsPerSecond);
      return !noted_.empty();
    });
    watcher.wait();
    watcher.poll(now_ns_);
    watcher.wait();
    return noted_;
  }

  const fs::path folder_ = dir_ / "operator";
  const fs::path members_ = folder_ / "members";
  std::string noted_;
  std::int64_t now_ns_ = 0;
};

}  // namespace canopy::daemon
