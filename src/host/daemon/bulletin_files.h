// A daemon's bulletins on disk: the files that the operator drops in, a copy of the newest in its data
// folder, so that it has ephemerides when it restarts underground, and that one's heads in a second place, so
// that it takes no older one if the folder is restored. A disk may stall, so other threads read and write
// them.
#pragma once

#include <filesystem>
#include <future>

#include "daemon/worker.h"
#include "device/device.h"

namespace canopy::daemon {

class BulletinFiles {
 public:
  using Note = std::function<void(const std::string&)>;

  // Hands the device what the files hold now. One that is absent or damaged is reported, and is no error.
  BulletinFiles(const std::vector<std::filesystem::path>& dropped, const std::filesystem::path& data,
                const std::filesystem::path& heads, const link::Keyring& signers, device::Device& device,
                Note note);

  // Call at every step.
  void poll(std::int64_t now_ns);
  // Offers every file again, as when a new member list may have its signer.
  void offer_again();

 private:
  struct File {
    std::filesystem::path path;
    std::string content{};
    std::string error{};      // why it could not be read, or written
    std::string complaint{};  // the last about it that was reported
    bool is_unwritten = false;
    bool has_spare_room = false;
    bool waits_for_time = false;  // it was refused by a date, which a later or surer time may change
  };

  static File read(File file);
  void offer(File& file);
  void keep(std::int64_t now_ns);
  static std::vector<File> write(std::vector<File> files);

  device::Device& device_;
  const Note note_;
  File kept_;
  File heads_;
  std::vector<File> dropped_;
  std::int64_t looked_ns_ = 0;
  std::int64_t retried_ns_ = 0;
  std::int64_t settled_ns_ = 0;  // when no write was last under way
  std::uint64_t kept_edition_ = 0;
  std::optional<std::int64_t> retry_at_ns_;  // while writes fail
  std::vector<std::future<File>> looking_;   // for each of dropped_
  std::vector<Worker> lookers_;
  std::future<std::vector<File>> writing_;
};

}  // namespace canopy::daemon
