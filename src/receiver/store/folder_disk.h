// A real folder.
#pragma once

#include <atomic>
#include <filesystem>

#include "os/descriptor.h"
#include "store/disk.h"

namespace canopy::store {

class FolderDisk final : public Disk {
 public:
  enum class Access { kRead, kWrite };

  // To write, it creates the folder, closes it to other users, and locks it until the process ends. Throws
  // InputError.
  FolderDisk(std::filesystem::path folder, Access access);

  std::vector<std::string> list() const override;
  Bytes read(const std::string& name) const override;
  bool create(const std::string& name) override;
  bool write(std::size_t offset, ByteView bytes) override;
  bool sync() override;
  void shorten(std::size_t size) override;
  void remove(const std::string& name) override;

  // Whether create() has found the folder deleted or moved. Nothing can be written then, even if another
  // takes its name. Safe to call from any thread.
  bool is_gone() const { return is_gone_; }

 private:
  std::filesystem::path path_;
  os::Descriptor folder_;
  os::Descriptor file_;
  std::filesystem::path file_path_;
  std::atomic<bool> is_gone_ = false;
  std::vector<std::filesystem::path> unsynced_parents_;
};

}  // namespace canopy::store
