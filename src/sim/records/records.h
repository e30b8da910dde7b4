// What a run records, as the checker reads it. formats.h describes the files.
#pragma once

#include <map>
#include <optional>
#include <string>

#include "base/types.h"
#include "hal/grid_log.h"
#include "hal/output.h"

namespace canopy::records {

// Longer runs are refused, so that no file can make the checker allocate without limit.
inline constexpr double kMaxDurationS = 1e6;
inline constexpr std::int64_t kMaxEpoch = 100'000'000'000;

struct Place {
  double lat_deg = 0;
  double lon_deg = 0;
  double height_m = 0;
};

// The C/N0 of a satellite in a blocked sector. JSON has no infinity.
inline constexpr double kNoSignalDbHz = -999;

struct SatelliteLine {
  int prn = 0;
  double code_phase_chips = 0;
  double doppler_hz = 0;
  double cn0_dbhz = 0;
  gnss::System system = gnss::System::kGps;

  gnss::SatelliteId id() const { return {system, prn}; }
  bool blocked() const { return cn0_dbhz <= kNoSignalDbHz; }
};

// The least and the greatest value of each component of a velocity: east, north and up.
struct VelocityRange {
  Vec3 least_m_s = Vec3::Zero();
  Vec3 most_m_s = Vec3::Zero();

  void extend(const VelocityRange& other) {
    least_m_s = least_m_s.cwiseMin(other.least_m_s);
    most_m_s = most_m_s.cwiseMax(other.most_m_s);
  }
};

struct TruthLine {
  DeviceId device = 0;
  Epoch epoch = 0;
  std::string venue;  // with the number of its copy, as in "block.3"
  double age_s = 0;
  bool running = true;
  bool covered = true;
  bool signal = true;
  Place place;
  std::vector<SatelliteLine> satellites;
  double link_bytes = 0;
  int cluster = 0;        // devices within link range on all machines, this one included
  double peer_power = 0;  // the signal power of the running devices that can reach it, over its own
  // The windows in which a device enters and leaves have no line. Its first and last lines say where it is at
  // their ends.
  std::optional<Place> before{};
  std::optional<Place> after{};
  // A fix that names a grid of one of these is uncovered, because too many neighbours are in harsher venues.
  std::vector<DeviceId> uncovering_peers{};
  // Over the window. Surveys have none, and neither have the folders of earlier versions.
  std::optional<VelocityRange> velocity{};
  // In a run with bulletins, whose floors are named by their number from 0: the nearest floor, and the most
  // floors that a venue has in a bulletin that is in force.
  std::string floor{};
  int signed_floors = 0;
  bool guest = false;

  bool covers(const std::vector<DeviceId>& senders) const;
  // For a fix of the window before or after, whose own list of such peers is not recorded.
  bool covers_edges() const { return covered && uncovering_peers.empty(); }
};

// A name that is not of the form <device>/<epoch>/<part> has device 0, and its whole text as the part.
struct GridName {
  DeviceId device = 0;
  Epoch epoch = 0;
  std::string part;
  // NOLINTNEXTLINE(modernize-use-nullptr): clang-tidy 14 misreads a defaulted <=>.
  friend auto operator<=>(const GridName&, const GridName&) = default;
};

struct OutputLine {
  DeviceId device = 0;
  Epoch epoch = 0;
  hal::Status status = hal::Status::kNoFix;
  std::string reason;
  std::string reason_code;
  double latency_ms = 0;
  bool pooled = false;
  int peers = 0;
  bool coherent = false;
  std::vector<GridName> grids;
  std::optional<Place> place;
  double bound_h_m = 0;
  double bound_v_m = 0;
  // A fix that states none, as those of early versions, has its other bounds here.
  double sound_bound_h_m = 0;
  double sound_bound_v_m = 0;
  std::string bound_h_hypothesis;
  std::string bound_v_hypothesis;
  double confidence = 0;
  double radius95_m = 0;
  Vec3 velocity_enu_m_s = Vec3::Constant(NAN);  // a component that the fix leaves out is not a number
  std::vector<SatelliteLine> satellites;
  std::string floor{};
  std::string sound_bound_h_hypothesis{};
  std::string bound_cause{};
  std::optional<hal::Estimate> estimate{};

  // The device of each grid.
  std::vector<DeviceId> senders() const;
};

struct LoggedGrid {
  GridName name;
  gnss::SatelliteSet satellites;
  int from_ms = 0;
  int to_ms = 0;
  std::uint64_t hash = 0;  // payload_hash()
};

// One thing seen from outside a device. Only datagrams that carry a grid are recorded.
struct AuditRecord {
  enum class Kind { kSynced, kSent, kDelivered };
  DeviceId device = 0;  // whose disk synced, who sent, or who it was delivered to
  Kind kind = Kind::kSynced;
  double time_s = 0;  // true time since the run's start
  DeviceId peer = 0;  // the other end; 0 for a sync
  GridName grid;
  std::uint64_t hash = 0;  // payload_hash()
};

struct EventInfo {
  std::string kind;
  double at_s = 0;
  double for_s = 0;
  std::string venue;              // its name without a copy's number; empty for every venue
  std::vector<DeviceId> devices;  // those that it drew; this machine's are enough
  double kbit_s = 0;              // the budget that a link event sets, or 0
  double time_s = 0;              // how wrong a bad_assist event makes the time
  std::string group{};            // events with one name draw the same devices
  bool only_bulletins = false;    // a forge that alters nothing else, so its devices stay sound
  double factor = 0;              // by which a slow_cpu event slows the computing, or 0 if not recorded
  double counted_gap_ms = 0;      // what a sample_gap drops in each second, if the samples' count shows it
};

struct CpuUse {
  double device_seconds = 0;  // served on this machine
  double canopyd_s = 0;
  double world_s = 0;  // everything else: signal, links, recorder
};

// Epochs [from, to) of which this machine may have lost the records, because it had no power.
struct Downtime {
  Epoch from = 0;
  Epoch to = 0;
};

// A span of the run in which no datagram came from these devices, because they had crashed, or their machine
// was gone, cut off or frozen. The checker counts none of them as in reach meanwhile, or as a witness in the
// 4 s after. A cut that stops only what this machine sends is not seen, and nor is a daemon that ends on
// another machine.
struct Silence {
  static constexpr double kLeastS = 1.2;

  double from_s = 0;
  double to_s = 0;
  std::vector<DeviceId> devices;  // in order

  bool operator==(const Silence&) const = default;
};

// A device has a truth line for each of the run's seconds [first_s, end_s).
struct Stay {
  DeviceId device = 0;
  std::int64_t first_s = 0;
  std::int64_t end_s = 0;
  bool has_ephemerides = true;  // when it enters
};

// The part of run.json that the checker reads.
struct RunInfo {
  std::string name;  // of the scenario
  std::uint64_t seed = 0;
  std::string signal = "samples";  // or "correlator"
  bool virtual_time = false;
  bool solo = false;
  bool audit = false;
  bool twin_rule = false;    // `covered` is by the wider envelope of version 0.1
  bool scored = true;        // false for recordings without truth: their truth lines hold their own fixes
  bool reason_codes = true;  // false in the folders of version 0.1
  Epoch start_epoch = 0;     // the GPS second at which the run starts
  double duration_s = 0;
  double kbit_s = 300;
  std::vector<std::string> hosts;  // empty on one machine
  int host_index = 0;
  // The hash of all that the machines of a run in real time agree on, its start included. Else empty.
  std::string run_id;
  std::vector<Stay> stays;  // of this machine's devices; folders of version 0.2 have none
  // Venues without copies whose names have a dot, so that "gate.2" is not taken for a copy of "gate".
  std::vector<std::string> dotted_venues;
  std::vector<EventInfo> events;
  std::vector<Downtime> down;
  std::vector<Silence> silences;
  int crashes = 0;       // how often a daemon ended that no event ended
  bool complete = true;  // false until the run has ended in order: its files may stop anywhere
  // The logs may lack grids that other records name: the run is still going, or it was in virtual time, which
  // writes them last, and was killed. Not part of run.json.
  bool logs_lag = false;
  // What the monotonic clock of this machine read at the start of a run in real time.
  std::optional<std::int64_t> clock_zero_ns;
  // The devices of this machine whose own time began later than that, under --stagger.
  std::map<DeviceId, std::int64_t> lag_ns;
  CpuUse cpu;

  // The name by which events know a venue: "block" for its copy "block.3".
  std::string without_copy_number(const std::string& venue) const;
};

// The first half of the BLAKE2b-128 that `canopy log` prints.
std::uint64_t payload_hash(ByteView payload);
// Throws InputError.
DeviceId parse_device(std::string_view text);
GridName parse_grid_name(std::string_view text);
std::string to_string(const GridName& name);

OutputLine output_line(const hal::Output& output, double latency_ms);
LoggedGrid logged_grid(DeviceId device, const hal::GridRecord& record);

}  // namespace canopy::records
