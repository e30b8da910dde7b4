// One device's records on their way to the run's folder.
#pragma once

#include <mutex>

#include "run/folder.h"
#include "run/progress.h"
#include "run/records.h"

namespace canopy::run {

// Any thread may add, and never waits for the disk. One thread at a time flushes.
class FileRecords final : public Records {
 public:
  FileRecords(const Folder& folder, DeviceId id, Progress& progress)
      : folder_(folder), id_(id), progress_(progress) {}

  void add_output(const hal::Output& output, double latency_ms) override;
  void add_truth(const records::TruthLine& truth) override;
  void add_audit(const records::AuditRecord& record) override;

  // Writes what waits, if that is at least `least_bytes`.
  void flush(std::size_t least_bytes = 1);

 private:
  struct Texts {
    std::string outputs;
    std::string truth;
    std::string audit;
    std::size_t size() const { return outputs.size() + truth.size() + audit.size(); }
  };

  void add(std::string Texts::*file, std::string_view line);

  const Folder& folder_;
  DeviceId id_;
  Progress& progress_;
  std::mutex mutex_;
  Texts waiting_;
};

}  // namespace canopy::run
