#include "run/file_records.h"

#include "client/json.h"
#include "records/formats.h"

namespace canopy::run {
namespace {

// About half an hour of records.
constexpr std::size_t kMaxWaitingBytes = 16 << 20;

}  // namespace

void FileRecords::add_output(const hal::Output& output, double latency_ms) {
  std::string line;
  client::append_json(line, output, latency_ms);
  add(&Texts::outputs, line);
  progress_.count(output);
}

void FileRecords::add_truth(const records::TruthLine& truth) {
  add(&Texts::truth, records::format_truth(truth));
}

void FileRecords::add_audit(const records::AuditRecord& record) {
  add(&Texts::audit, records::format_audit(record));
}

void FileRecords::add(std::string Texts::*file, std::string_view line) {
  const std::lock_guard lock(mutex_);
  if (waiting_.size() > kMaxWaitingBytes) {
    throw InputError("the disk under " + folder_.path().string() + " cannot keep up with the run's records");
  }
  waiting_.*file += line;
}

void FileRecords::flush(std::size_t least_bytes) {
  Texts texts;
  {
    const std::lock_guard lock(mutex_);
    if (waiting_.size() < least_bytes) return;
    std::swap(texts, waiting_);
  }
  if (!texts.audit.empty()) append_to_file(folder_.audit(id_), texts.audit);
  if (!texts.outputs.empty()) append_to_file(folder_.outputs(id_), texts.outputs);
  if (!texts.truth.empty()) append_to_file(folder_.truth(id_), texts.truth);
}

}  // namespace canopy::run
