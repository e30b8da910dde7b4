// What one machine found in its share of a run, and the evidence that other machines' shares are held to.
#pragma once

#include <filesystem>
#include <set>

#include "check/tally.h"

namespace canopy::check {

// Counts for each second of the run, in one venue with all its copies.
struct Timeline {
  std::vector<Rate> good;    // of eligible devices
  std::vector<Rate> fixing;  // of running devices, warm-up included
};

struct VenueTally {
  Rate good;
  std::set<Epoch> fixed_epochs;
};

// One device's grids of one part. The digest adds up the fingerprints of the contents that were delivered.
struct UsedGrids {
  std::set<Epoch> epochs;
  std::uint32_t digest = 0;
};

struct SenderLog {
  std::map<std::string, std::map<Epoch, std::uint16_t>> fingerprints;  // by part; all 0 without --audit
  Epoch kept_from = 0;  // older grids may have aged out of the log
};

struct Summary {
  RunInfo run;
  Tally tally;
  std::map<std::string, Timeline> timelines;
  std::map<std::string, VenueTally> venues;
  std::vector<Rate> good_of_drawn;  // for each event: its own devices, while it lasted
  std::map<DeviceId, SenderLog> logged;
  std::map<DeviceId, std::map<std::string, UsedGrids>> used;  // of senders on other machines, by part
};

// Gzipped JSON, by convention summary.json.gz. Both throw InputError.
void write_summary(const Summary& summary, const std::filesystem::path& file);
Summary read_summary(const std::filesystem::path& file);

}  // namespace canopy::check
