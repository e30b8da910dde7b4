// The audit file of a device's alignments, from which `canopy replay` recomputes fixes.
#pragma once

#include <filesystem>
#include <map>
#include <optional>
#include <string>

#include "base/types.h"

namespace canopy::store {

// audit/<device>.alignments: outside the device's folder, which events may erase.
std::filesystem::path alignment_path(const std::filesystem::path& run, DeviceId device);

// Appends to the file, creating it and its folder if need be, for its owner alone to read. Waits for the
// disk, but does not sync.
bool append_alignment(const std::filesystem::path& file, Epoch epoch, ByteView alignment);

// The first one kept for each of `epochs`, which are sorted. Throws InputError if the file cannot be read.
std::map<Epoch, Bytes> find_alignments(const std::filesystem::path& file, std::span<const Epoch> epochs);

// What canopyd made of an alignment, so that a daemon started by hand can be replayed from this file alone.
struct RecordedOutput {
  std::string version;  // of the build
  std::string json_line;
};
bool append_answer(const std::filesystem::path& file, Epoch epoch, const RecordedOutput& answer);

struct AuditedFix {
  Bytes alignment;
  std::optional<RecordedOutput> answer;
};
// In the order written. There are several if a recording was played again into the same file. Throws
// InputError if the file cannot be read.
std::vector<AuditedFix> find_fixes(const std::filesystem::path& file, Epoch epoch);

}  // namespace canopy::store
