// A scenario file, with its defaults. Names and meanings are in docs/simulator.md.
#pragma once

#include <algorithm>
#include <filesystem>
#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <string>
#include <string_view>

#include "gnss/geodesy.h"
#include "gnss/satellite.h"
#include "world/random.h"

namespace canopy::world {

inline constexpr std::size_t kMaxScenarioBytes = 1 << 20;
inline constexpr double kMaxDurationS = 86400;
inline constexpr int kMaxDevicesInVenue = 2000;
inline constexpr int kMaxVenueCopies = 10000;       // over all venues
inline constexpr int kMaxDevicesAtOnce = 200000;    // crowds included
inline constexpr int kMaxDevicesOverRun = 1000000;  // as expected from churn
inline constexpr int kMaxAnchorsInVenue = 255;
inline constexpr int kMaxEvents = 200;
inline constexpr double kOldCopyAgeS = 20;     // of the disk that a kill puts back
inline constexpr double kRepeaterGainDb = 20;  // always a liar's, and a repeater's by default
inline constexpr double kMaxExtraM = 50;       // of the ionosphere, either way
inline constexpr double kMaxSlopeMDeg = 5;

struct LinkSettings {
  double kbit_s = 300;
  double range_m = 300;
  Interval delay_ms{50, 300};
  double loss = 0.02;
  double duplicate = 0.005;
  bool multicast = false;            // one datagram can reach every member of a group that is in range
  std::optional<double> air_mbit_s;  // if set, neighbours share one channel of this rate
  bool listed = true;       // if not, no hardware lists the neighbours, and devices find them by multicast
  bool fixed_list = false;  // a list is of all the run's other devices, and never changes
};

// The keys that a `link` event sets.
struct LinkChange {
  std::optional<double> kbit_s;
  std::optional<double> range_m;
  std::optional<Interval> delay_ms;
  std::optional<double> loss;
  std::optional<double> duplicate;
  std::optional<bool> multicast;
  std::optional<double> air_mbit_s;
};

struct ClockSettings {
  Interval offset_ppm{-2, 2};
  Interval ramp_ppb_s{-2, 2};
  Interval carrier_offset_hz{0, 0};  // of the tuner, apart from the sample clock
};

enum class RangingErrorKind { kModel, kWifi };

struct RangingSettings {
  RangingErrorKind errors = RangingErrorKind::kModel;  // Wi-Fi's replace the next three
  double sigma_m = 1;
  double blocked = 0.3;
  double blocked_excess_m = 4;
  bool timestamps = true;         // if not, an exchange gives the distance alone
  std::optional<double> range_m;  // if not set, the link's
  double distance_only = 0;       // the share of devices whose radios give no timestamps
  double foreign_timestamps = 0;  // the share whose timestamps are not on the oscillator of their samples
  std::optional<int> partners;    // if set, a radio holds sessions with at most this many peers
};

struct DeviceSettings {
  double used = 0;  // the share that enter with the data folder of an earlier day
  // Devices feel a ride begin. That takes `life/mall` from 68% good fixes to 85, and the sound rate of
  // `abyss` from 54% to 72. It is off because it is optional equipment, whose figures are given apart. Turn
  // it on for devices that report their acceleration. See journal/position/calm.md.
  bool accelerometer = false;
  double ephemerides = 1;  // the share that enter with valid ones. The others have yesterday's
};

struct BulletinSettings {
  // The share of devices that get the operator's bulletins directly. Bulletins give a fix to devices without
  // ephemerides, and carry floors and anchors. It is 0 because they are optional equipment, whose figures are
  // given apart. Raise it for a network that has an operator. See journal/system/bulletins.md.
  double reach = 0;
  // A surveyed receiver measures the ionosphere, which takes the median bound in `concrete` from 72 to 58 m,
  // and gives it 89% good fixes. It is off because it is optional equipment. Turn it on, with a `reach`,
  // where a roof has one. See journal/position/all-clear.md.
  bool all_clear = false;
  int every_s = 1800;  // the operator signs one at the start, and then so often
  int life_s = 7200;
  double until_s = kMaxDurationS;  // it signs none after this

  bool has_all_clear() const { return all_clear && reach > 0; }
  // When the bulletin that is the newest at `time_s` was signed.
  std::int64_t issued_s(double time_s) const {
    return static_cast<std::int64_t>(std::clamp(time_s, 0.0, until_s)) / every_s * every_s;
  }
};

// Added to the vertical delay of the broadcast model.
struct IonosphereSettings {
  double extra_m = 0;
  double east_m_deg = 0;  // for each degree between the venue and the point where a signal crosses it
  double north_m_deg = 0;
};

// The keys that a `storm` event sets.
struct IonosphereChange {
  std::optional<double> extra_m;
  std::optional<double> east_m_deg;
  std::optional<double> north_m_deg;
};

struct AssistSettings {
  double position_m = 300;
  double time_ms = 20;
  double frequency_ppm = 0.1;
  bool follows = true;  // if not, its place stays where the device entered
};

// How the navigation file of a venue's devices differs from the world's.
struct OwnFile {
  double sigma_m =
      0;  // each satellite's clock is off by a Gaussian draw, and its records state this accuracy
  double wrong_m = 0;  // the clock of the highest GPS satellite is off by this much more, unannounced
  bool ionosphere = true;
  double from_s = 0;  // until then they have the world's

  bool operator==(const OwnFile&) const = default;
};

enum class AnchorLayout { kRim, kFloor };

struct Venue {
  std::string name = "central";
  double east_m = 0;
  double north_m = 0;
  double height_m = 0;  // of its lowest floor, above the origin
  double radius_m = 120;
  int floors = 2;
  Interval devices{40, 40};  // whole numbers, both included
  // Further devices, which have no front end and fix from their neighbours' grids. There are none by default,
  // because they add no signal and their figures are given apart. Add them, with `link.multicast`, where
  // phones cannot take samples. See journal/system/guests.md.
  int guests = 0;
  int copies = 1;
  double spacing_m = 1000;
  Interval cn0_dbhz{15, 20};
  double rician_k_db = 3;
  double echo_delay_m = 15;
  double shared_excess_m = 3;
  Interval sky_blocked_deg{0, 0};  // clockwise from `low` to `high`, which may be the smaller
  double walking = 0.6;
  double churn_per_min = 0.1;
  double barometers = 1;  // the share of the devices that enter here with one
  // It broadcasts the reading of a surveyed barometer, which takes the right floor from 64% of fixes to 98.
  // It is off because an operator must install one. Turn it on where floors matter. See
  // journal/position/likely-floor.md.
  bool reference_pressure = false;
  OwnFile navigation{};
  // Fixed ranging responders, which give small groups a narrow bound: six take a lone rider from no good fix
  // to about 85%. There are none by default, because an operator must install them. Add them where crowds are
  // rare, with a `bulletin.reach` that brings their list. See journal/position/anchors.md.
  int anchors = 0;
  int anchors_wrong = 1;  // that its signed list allows for
  AnchorLayout anchor_layout = AnchorLayout::kRim;
};

enum class EventKind {
  kKill,
  kPause,
  kPartition,
  kIsolate,
  kLink,
  kDisk,
  kClockJump,
  kFade,
  kSampleGap,
  kStrongSatellite,
  kReflection,
  kJammer,
  kBadRanging,
  kBadAssist,
  kBadBarometer,
  kLiar,
  kRepeater,
  kCarry,
  kCrowd,
  kForge,
  kTransfer,
  kBadAnchor,
  kDeadAnchor,
  kStorm,
  kSlowCpu,
};
inline constexpr int kEventKinds = static_cast<int>(EventKind::kSlowCpu) + 1;

// What a `kill` does to the device's folder.
enum class DiskDamage { kKeep, kTorn, kOld, kEmpty };

// What a `forge` makes of its devices' grids, or of their reports. docs/simulator.md describes each.
enum class Forgery { kHonest, kShifted, kMoved, kScattered, kLate, kNoise, kGarbage };
enum class Among { kAll, kReceivers, kGuests };
enum class Beacons { kHonest, kFast, kSilent };
enum class Relaying { kHonest, kWithheld, kDamaged, kForged, kReplayed };

// As scenario files spell them.
std::string_view name_of(EventKind kind);
std::string_view name_of(DiskDamage damage);

inline constexpr double kEastDeg = 90;  // headings are clockwise from north

struct Event {
  double at_s = 60;
  double for_s = 10;
  EventKind kind = EventKind::kKill;
  std::string venue;  // empty for every venue
  double share = 1;
  std::string group{};  // events with one name draw the same devices
  Among among = Among::kAll;

  DiskDamage disk = DiskDamage::kKeep;     // kill
  double clock_step_s = 0;                 // kill
  bool one_way = false;                    // partition
  LinkChange link;                         // link
  double sync_ms = 0;                      // disk
  bool full = false;                       // disk
  double factor = 1;                       // slow_cpu
  double jump_us = 0;                      // clock_jump
  double jump_ppm = 0;                     // clock_jump
  double db = 0;                           // fade, repeater
  double gap_ms = 0;                       // sample_gap
  bool silent = false;                     // sample_gap, bad_barometer
  bool stuck = false;                      // bad_barometer
  int satellites = 1;                      // strong_satellite, reflection
  double cn0_dbhz = 45;                    // strong_satellite
  double excess_m = 0;                     // reflection, bad_ranging
  double jn_db = 0;                        // jammer
  double offset_hz = 0;                    // jammer
  double position_m = 0;                   // bad_assist
  double time_s = 0;                       // bad_assist
  double offset_m = 0;                     // bad_barometer, liar, repeater, bad_anchor
  double speed_m_s = 0;                    // carry
  std::optional<double> accel_m_s2;        // carry; if not set, the speed changes at once
  bool vertical = false;                   // carry: up, as in a lift, whatever its heading
  std::optional<double> heading_deg{};     // carry, bad_assist, liar, repeater, bad_anchor
  std::string to{};                        // transfer
  int devices = 0;                         // crowd
  Forgery grids = Forgery::kShifted;       // forge, which also has offset_m, time_s, db and speed_m_s
  Forgery reports = Forgery::kHonest;      // forge
  double precision = 1;                    // forge
  Beacons beacons = Beacons::kHonest;      // forge
  Relaying bulletins = Relaying::kHonest;  // forge
  bool two_faced = false;                  // forge
  IonosphereChange ionosphere{};           // storm
  double rise_s = 600;                     // storm

  double end_s() const { return at_s + for_s; }
  bool applies_to(const Venue& place) const { return venue.empty() || venue == place.name; }
  bool active(double now_s) const { return now_s >= at_s && now_s < end_s(); }
};

// Devices of another scenario, with their ids, oscillators and keys.
struct Owners {
  std::uint64_t seed = 0;
  std::vector<DeviceId> ids;  // in order, one for each device of this scenario
};

struct Scenario {
  std::uint64_t seed = 1;
  double duration_s = 120;
  std::int64_t start_unix_s = 1709280000;  // 2024-03-01T08:00:00Z
  gnss::Geodetic origin{47.60, -122.34, 20};
  gnss::SystemSet systems = gnss::SystemSet::all();
  std::filesystem::path galileo_codes;  // empty for balanced random codes
  std::filesystem::path navigation;     // empty for the built-in constellation
  double elevation_mask_deg = 7;
  int sample_rate_hz = 4096000;  // a multiple of 1000
  // Draws ids from all 32 bits, as users' may be. What that finds was not measured by itself. It is off
  // because small ids are easier to read. Turn it on in searches for faults. See
  // journal/bugs/test-searches-lacked-a-daemons-inputs.md.
  bool sparse_ids = false;
  LinkSettings link;
  ClockSettings clock;
  RangingSettings ranging;
  AssistSettings assist;
  DeviceSettings device;
  BulletinSettings bulletin;
  IonosphereSettings ionosphere;
  std::vector<Venue> venues;
  std::vector<Event> events;
  std::optional<Owners> owners;  // only in the earlier day of used devices, and not a key of the file

  std::uint64_t hardware_seed() const { return owners ? owners->seed : seed; }
};

// The default for the scenario's systems: the subcarriers of Galileo and BeiDou need twice GPS's band.
int usual_sample_rate_hz(const Scenario& scenario);

// A value that replaces the file's. The key is a path such as "link.kbit_s". "venue.devices" is that key of
// every venue and "venue.hall.devices" of one; "event.fade.db" is that key of every event of the kind.
struct Change {
  std::string key;
  std::string value;  // in TOML
};
// One change for each value of "KEY=VALUE,VALUE,...". Throws InputError.
std::vector<Change> parse_changes(std::string_view text);

// Both throw InputError with the file, line and key. `path` names the text in errors, and the files that it
// names are relative to its folder.
Scenario load_scenario(const std::filesystem::path& path, std::span<const Change> changes = {});
Scenario parse_scenario(std::string_view toml, const std::filesystem::path& path = "scenario",
                        std::span<const Change> changes = {});

// Every key with its value, defaults included, in the shape of the file.
nlohmann::json to_json(const Scenario& scenario);
// parse_scenario gives the same scenario back, to the last bit.
std::string to_toml(const Scenario& scenario);

}  // namespace canopy::world
