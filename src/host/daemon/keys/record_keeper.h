// The two files that hold a device's record, either of which is enough. A disk may stall, so another thread
// writes them.
#pragma once

#include <future>

#include "daemon/keys/list_record.h"
#include "daemon/worker.h"

namespace canopy::daemon {

// Empty if the file is absent or cannot be read.
std::string content_or_nothing(const std::filesystem::path& file, std::size_t max_bytes);

class RecordKeeper {
 public:
  using Note = std::function<void(const std::string&)>;
  using Files = std::array<std::filesystem::path, 2>;

  RecordKeeper(DeviceId id, Files files, Note note);
  RecordKeeper(const RecordKeeper&) = delete;
  RecordKeeper& operator=(const RecordKeeper&) = delete;
  // Writes what is due.
  ~RecordKeeper();

  // Call once, with the operator's keys that the key file names. Returns what is damaged if no copy is sound.
  std::string read(std::span<const Authority> authorities);
  const Files& files() const { return files_; }
  // Call keep() after a change.
  ListRecord& record() { return record_; }
  const ListRecord& record() const { return record_; }
  // Starts to bring both files up to date, or leaves that to poll() if a write is under way. The files may
  // know more than this daemon, which could not read one at the start, or shares it with others.
  void keep();
  // Has another file written with the record, as soon as the disk allows.
  void keep_beside(const std::filesystem::path& file, std::shared_ptr<const std::string> content);
  // Whether that file's first write is still to end, and whether its last has failed.
  bool is_due(const std::filesystem::path& file) const { return extras_.contains(file) || writing_.valid(); }
  bool has_failed(const std::filesystem::path& file) const { return written_.failed.contains(file); }
  // True if a file has added to the record since the last call.
  bool poll();
  // Returns once no write is under way.
  void wait() const;

 private:
  using Extras = std::map<std::filesystem::path, std::shared_ptr<const std::string>>;
  struct Written {
    // For each file: what it is known to hold, and the error of its last write.
    std::array<ListRecord, 2> copies;
    std::array<std::string, 2> texts;
    std::array<std::string, 2> errors;
    Extras failed;

    std::string warning() const;
  };

  void write_copy(std::size_t k, const ListRecord& record, Written& written) const;
  Written write(const ListRecord& record, Written written, const Extras& extras) const;
  bool finish_write();

  const DeviceId id_;
  const Files files_;
  const Note note_;
  std::vector<Authority> authorities_;
  ListRecord record_;
  Written written_;
  std::string warned_;
  Extras extras_;
  unsigned writes_ = 0;
  bool has_merged_ = false;
  bool is_due_ = false;
  std::future<Written> writing_;
  Worker writer_;  // last, since its thread reads the members above
};

}  // namespace canopy::daemon
