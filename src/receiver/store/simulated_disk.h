// A disk in memory that can forget or garble the pages that were being written. A copy is a snapshot.
#pragma once

#include <filesystem>
#include <map>
#include <random>

#include "store/disk.h"

namespace canopy::store {

// Leaves of an unsynced write what a power cut might: nothing, a first part, or garbage. Half of the time it
// does the same to the whole pages that the write touches, synced bytes included. `written` is a part of
// `file`.
void tear_write(std::span<std::uint8_t> file, std::span<std::uint8_t> written, std::mt19937_64& random);

class SimulatedDisk final : public Disk {
 public:
  std::vector<std::string> list() const override;
  Bytes read(const std::string& name) const override;
  bool create(const std::string& name) override;
  bool write(std::size_t offset, ByteView bytes) override;
  bool sync() override;
  void shorten(std::size_t size) override;
  void remove(const std::string& name) override;

  // Writes a whole file durably, or else leaves it as it was.
  void replace(const std::string& name, Bytes content) {
    if (!full_ && !syncs_fail_) synced_[name] = std::move(content);
  }

  // While the disk is full, every write fails.
  void set_full(bool full) { full_ = full; }
  // A failed sync loses the writes that it covered.
  void set_syncs_fail(bool fail) { syncs_fail_ = fail; }

  // These three are for the time between one log's end and the next one's start.
  void tear(std::uint64_t seed);
  void restore(const SimulatedDisk& snapshot);
  void erase();

  // Writes the synced content into a real folder, which it creates.
  void dump(const std::filesystem::path& folder) const;

 private:
  struct Write {
    std::string name;
    std::size_t offset = 0;
    Bytes bytes;
  };

  std::map<std::string, Bytes> synced_;
  std::vector<Write> unsynced_;
  std::string current_;
  bool full_ = false;
  bool syncs_fail_ = false;
};

}  // namespace canopy::store
