// What one machine found in its share of a run, and the evidence that other machines' shares are held to.
#pragma once

#include <filesystem>

#include "check/epoch_set.h"
#include "check/tally.h"

namespace canopy::check {

// Counts for each second of the run, in one venue with all its copies.
struct Timeline {
  std::vector<Rate> good;    // of eligible devices
  std::vector<Rate> fixing;  // of running devices, warm-up included
};

struct VenueTally {
  Rate good;
  EpochSet fixed_epochs;
};

// One device's grids of one part that were used. The digest adds up the fingerprints of what was delivered.
struct UsedGrids {
  EpochSet epochs;
  bool has_digest = true;
  std::uint32_t digest = 0;
};

struct LoggedGrids {
  EpochSet epochs;
  std::vector<std::uint16_t> fingerprints;  // one for each epoch, with --audit
};

struct SenderLog {
  std::map<std::string, LoggedGrids> parts;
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
