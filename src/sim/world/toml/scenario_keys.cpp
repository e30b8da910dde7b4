#include "world/toml/scenario_keys.h"

#include <array>

namespace canopy::world {
namespace {

constexpr Need kOptional = Need::kOptional;
constexpr Need kRequired = Need::kRequired;
constexpr Interval kShare{0, 1};
constexpr Interval kKbitS{0, 1e6};
constexpr Interval kRangeM{0, 1e5};
constexpr Interval kDelayMs{0, 60000};
constexpr Interval kAirMbitS{1e-3, 1e5};
constexpr Interval kCn0{-20, 70};
constexpr Interval kPlaceM{-5e5, 5e5};
constexpr Interval kExtraM{-kMaxExtraM, kMaxExtraM};
constexpr Interval kSlopeMDeg{-kMaxSlopeMDeg, kMaxSlopeMDeg};

constexpr std::array<std::string_view, kEventKinds> kKindNames = {
    "kill",       "pause",      "partition",   "isolate",    "link",
    "disk",       "clock_jump", "fade",        "sample_gap", "strong_satellite",
    "reflection", "jammer",     "bad_ranging", "bad_assist", "bad_barometer",
    "liar",       "repeater",   "carry",       "crowd",      "forge",
    "transfer",   "bad_anchor", "dead_anchor", "storm",      "slow_cpu"};
constexpr std::array<std::string_view, 3> kAmongNames = {"all", "receivers", "guests"};
constexpr std::array<std::string_view, 3> kBeaconsNames = {"honest", "fast", "silent"};
constexpr std::array<std::string_view, 5> kRelayingNames = {"honest", "withheld", "damaged", "forged",
                                                            "replayed"};
constexpr std::array<std::string_view, 7> kForgeryNames = {"honest", "shifted", "moved",  "scattered",
                                                           "late",   "noise",   "garbage"};
constexpr std::array<std::string_view, 2> kAnchorLayoutNames = {"rim", "floor"};
constexpr std::array<std::string_view, 2> kRangingErrorsNames = {"model", "wifi"};
constexpr std::array<std::string_view, 4> kDamageNames = {"keep", "torn", "old", "empty"};

template <typename Enum>
void visit_enum(Table& table, std::string_view key, Enum& value, std::span<const std::string_view> names) {
  int index = static_cast<int>(value);
  table.choice(key, index, names);
  value = static_cast<Enum>(index);
}

void visit_optional(Table& table, std::string_view key, std::optional<double>& value, Interval allowed) {
  if (!table.wants(key, value.has_value())) return;
  double number = value.value_or(0);
  table.real(key, number, allowed, kRequired);
  value = number;
}

void visit_path(Table& table, std::string_view key, std::filesystem::path& path) {
  std::string text = path.string();
  table.text(key, text);
  path = text;
}

void visit_link(Table& table, LinkSettings& link) {
  table.real("kbit_s", link.kbit_s, kKbitS, kOptional);
  table.real("range_m", link.range_m, kRangeM, kOptional);
  table.draw("delay_ms", link.delay_ms, kDelayMs, false);
  table.real("loss", link.loss, kShare, kOptional);
  table.real("duplicate", link.duplicate, kShare, kOptional);
  table.flag("multicast", link.multicast);
  table.flag("listed", link.listed);
  table.flag("fixed_list", link.fixed_list);
  visit_optional(table, "air_mbit_s", link.air_mbit_s, kAirMbitS);
}

void visit_link_change(Table& table, LinkChange& link) {
  visit_optional(table, "kbit_s", link.kbit_s, kKbitS);
  visit_optional(table, "range_m", link.range_m, kRangeM);
  if (table.wants("delay_ms", link.delay_ms.has_value())) {
    Interval delay_ms = link.delay_ms.value_or(Interval{});
    table.draw("delay_ms", delay_ms, kDelayMs, false);
    link.delay_ms = delay_ms;
  }
  visit_optional(table, "loss", link.loss, kShare);
  visit_optional(table, "duplicate", link.duplicate, kShare);
  if (table.wants("multicast", link.multicast.has_value())) {
    bool multicast = link.multicast.value_or(false);
    table.flag("multicast", multicast);
    link.multicast = multicast;
  }
  visit_optional(table, "air_mbit_s", link.air_mbit_s, kAirMbitS);
}

void visit_extra_keys(Table& table, Event& event) {
  switch (event.kind) {
    case EventKind::kKill:
      visit_enum(table, "disk", event.disk, kDamageNames);
      table.real("clock_step_s", event.clock_step_s, {-1e9, 1e9}, kOptional);
      break;
    case EventKind::kPause:
    case EventKind::kIsolate:
    case EventKind::kDeadAnchor:
      break;
    case EventKind::kPartition:
      table.flag("one_way", event.one_way);
      break;
    case EventKind::kLink:
      visit_link_change(table, event.link);
      break;
    case EventKind::kDisk:
      table.flag("full", event.full);
      table.real("sync_ms", event.sync_ms, {0, 6e5}, event.full ? kOptional : kRequired);
      break;
    case EventKind::kSlowCpu:
      table.real("factor", event.factor, {1, 1e4}, kRequired);
      break;
    case EventKind::kClockJump:
      table.real("jump_us", event.jump_us, {-2e6, 2e6}, kOptional);
      table.real("jump_ppm", event.jump_ppm, {-100, 100}, kOptional);
      break;
    case EventKind::kFade:
      table.real("db", event.db, {0, 1000}, kRequired);
      break;
    case EventKind::kSampleGap:
      table.real("gap_ms", event.gap_ms, {0, 1000}, kRequired);
      table.flag("silent", event.silent);
      break;
    case EventKind::kStrongSatellite:
      table.whole("satellites", event.satellites, {0, 200}, kOptional);
      table.real("cn0_dbhz", event.cn0_dbhz, kCn0, kOptional);
      break;
    case EventKind::kReflection:
      table.whole("satellites", event.satellites, {0, 200}, kOptional);
      table.real("excess_m", event.excess_m, {0, 1e6}, kRequired);
      break;
    case EventKind::kJammer:
      table.real("jn_db", event.jn_db, {-100, 100}, kRequired);
      table.real("offset_hz", event.offset_hz, {-12.5e6, 12.5e6}, kOptional);
      break;
    case EventKind::kBadRanging:
      table.real("excess_m", event.excess_m, {0, 1e5}, kRequired);
      break;
    case EventKind::kBadAssist:
      table.real("time_s", event.time_s, {-1e9, 1e9}, kOptional);
      table.real("position_m", event.position_m, {0, 2e7},
                 table.wants("time_s", true) ? kOptional : kRequired);
      break;
    case EventKind::kBadBarometer:
      table.flag("stuck", event.stuck);
      table.flag("silent", event.silent);
      table.real("offset_m", event.offset_m, {-1e5, 1e5},
                 event.stuck || event.silent ? kOptional : kRequired);
      break;
    case EventKind::kRepeater:
      table.real("offset_m", event.offset_m, {0, 1e5}, kRequired);
      if (!table.wants("db", true)) event.db = kRepeaterGainDb;
      table.real("db", event.db, {-100, 100}, kOptional);
      break;
    case EventKind::kLiar:
    case EventKind::kBadAnchor:
      table.real("offset_m", event.offset_m, {0, 1e5}, kRequired);
      break;
    case EventKind::kCarry:
      table.real("speed_m_s", event.speed_m_s, {-300, 300}, kRequired);
      visit_optional(table, "accel_m_s2", event.accel_m_s2, {1e-4, 1e4});
      table.flag("vertical", event.vertical);
      break;
    case EventKind::kTransfer:
      table.text("to", event.to);
      break;
    case EventKind::kStorm:
      table.real("rise_s", event.rise_s, {0, 1e6}, kOptional);
      visit_optional(table, "extra_m", event.ionosphere.extra_m, kExtraM);
      visit_optional(table, "east_m_deg", event.ionosphere.east_m_deg, kSlopeMDeg);
      visit_optional(table, "north_m_deg", event.ionosphere.north_m_deg, kSlopeMDeg);
      break;
    case EventKind::kForge:
      visit_enum(table, "grids", event.grids, kForgeryNames);
      visit_enum(table, "reports", event.reports, kForgeryNames);
      table.real("offset_m", event.offset_m, {0, 1e5}, kOptional);
      table.real("time_s", event.time_s, {-1e3, 1e3}, kOptional);
      table.real("speed_m_s", event.speed_m_s, {-300, 300}, kOptional);
      table.real("db", event.db, {-100, 100}, kOptional);
      table.real("precision", event.precision, {0.01, 100}, kOptional);
      visit_enum(table, "beacons", event.beacons, kBeaconsNames);
      visit_enum(table, "bulletins", event.bulletins, kRelayingNames);
      table.flag("two_faced", event.two_faced);
      break;
    case EventKind::kCrowd:
      table.whole("devices", event.devices, {0, kMaxDevicesInVenue}, kRequired);
      break;
  }
}

}  // namespace

std::string_view name_of(EventKind kind) { return kKindNames.at(static_cast<std::size_t>(kind)); }
std::string_view name_of(DiskDamage damage) { return kDamageNames.at(static_cast<std::size_t>(damage)); }

int usual_sample_rate_hz(const Scenario& scenario) {
  return scenario.systems == gnss::SystemSet{gnss::System::kGps} ? 2048000 : 4096000;
}

void visit_settings(Table& table, Scenario& scenario) {
  table.seed("seed", scenario.seed);
  table.real("duration_s", scenario.duration_s, {1, kMaxDurationS}, kOptional);
  table.date("start", scenario.start_unix_s);
  table.systems("systems", scenario.systems);
  visit_path(table, "navigation", scenario.navigation);
  visit_path(table, "galileo_codes", scenario.galileo_codes);
  table.real("elevation_mask_deg", scenario.elevation_mask_deg, {0, 90}, kOptional);
  if (!table.wants("sample_rate_hz", true)) scenario.sample_rate_hz = usual_sample_rate_hz(scenario);
  table.whole("sample_rate_hz", scenario.sample_rate_hz, {2e6, 25e6}, kOptional);
  table.flag("sparse_ids", scenario.sparse_ids);
  table.table("origin", [&](Table& origin) {
    origin.real("lat_deg", scenario.origin.lat_deg, {-90, 90}, kOptional);
    origin.real("lon_deg", scenario.origin.lon_deg, {-180, 360}, kOptional);
    origin.real("height_m", scenario.origin.height_m, {-1000, 9000}, kOptional);
  });
  table.table("link", [&](Table& link) { visit_link(link, scenario.link); });
  table.table("clock", [&](Table& clock) {
    clock.draw("offset_ppm", scenario.clock.offset_ppm, {-100, 100}, false);
    clock.draw("ramp_ppb_s", scenario.clock.ramp_ppb_s, {-100, 100}, false);
    clock.draw("carrier_offset_hz", scenario.clock.carrier_offset_hz, {-5000, 5000}, false);
  });
  table.table("ranging", [&](Table& ranging) {
    visit_enum(ranging, "errors", scenario.ranging.errors, kRangingErrorsNames);
    ranging.real("sigma_m", scenario.ranging.sigma_m, {0, 1000}, kOptional);
    ranging.real("blocked", scenario.ranging.blocked, kShare, kOptional);
    ranging.real("distance_only", scenario.ranging.distance_only, kShare, kOptional);
    ranging.real("foreign_timestamps", scenario.ranging.foreign_timestamps, kShare, kOptional);
    ranging.real("blocked_excess_m", scenario.ranging.blocked_excess_m, {0, 1000}, kOptional);
    ranging.flag("timestamps", scenario.ranging.timestamps);
    visit_optional(ranging, "range_m", scenario.ranging.range_m, kRangeM);
    if (ranging.wants("partners", scenario.ranging.partners.has_value())) {
      int partners = scenario.ranging.partners.value_or(0);
      ranging.whole("partners", partners, {0, kMaxDevicesAtOnce}, kRequired);
      scenario.ranging.partners = partners;
    }
  });
  table.table("device", [&](Table& device) {
    device.real("used", scenario.device.used, kShare, kOptional);
    device.flag("accelerometer", scenario.device.accelerometer);
    device.real("ephemerides", scenario.device.ephemerides, kShare, kOptional);
  });
  table.table("bulletin", [&](Table& bulletin) {
    bulletin.real("reach", scenario.bulletin.reach, kShare, kOptional);
    bulletin.flag("all_clear", scenario.bulletin.all_clear);
    bulletin.whole("every_s", scenario.bulletin.every_s, {1, kMaxDurationS}, kOptional);
    bulletin.whole("life_s", scenario.bulletin.life_s, {1, 4 * 3600}, kOptional);
    bulletin.real("until_s", scenario.bulletin.until_s, {0, kMaxDurationS}, kOptional);
  });
  table.table("ionosphere", [&](Table& ionosphere) {
    ionosphere.real("extra_m", scenario.ionosphere.extra_m, kExtraM, kOptional);
    ionosphere.real("east_m_deg", scenario.ionosphere.east_m_deg, kSlopeMDeg, kOptional);
    ionosphere.real("north_m_deg", scenario.ionosphere.north_m_deg, kSlopeMDeg, kOptional);
  });
  table.table("assist", [&](Table& assist) {
    assist.real("position_m", scenario.assist.position_m, {0, 1e6}, kOptional);
    assist.real("time_ms", scenario.assist.time_ms, {0, 6e5}, kOptional);
    assist.real("frequency_ppm", scenario.assist.frequency_ppm, {0, 100}, kOptional);
    assist.flag("follows", scenario.assist.follows);
  });
}

void visit_venue(Table& table, Venue& venue) {
  table.text("name", venue.name);
  table.real("east_m", venue.east_m, kPlaceM, kOptional);
  table.real("north_m", venue.north_m, kPlaceM, kOptional);
  table.real("height_m", venue.height_m, {-1000, 1000}, kOptional);
  table.real("radius_m", venue.radius_m, {0, 1e4}, kOptional);
  table.whole("floors", venue.floors, {1, 200}, kOptional);
  table.draw("devices", venue.devices, {0, kMaxDevicesInVenue}, true);
  table.whole("guests", venue.guests, {0, kMaxDevicesInVenue}, kOptional);
  table.whole("copies", venue.copies, {1, kMaxVenueCopies}, kOptional);
  table.real("spacing_m", venue.spacing_m, {0, 1e5}, kOptional);
  table.draw("cn0_dbhz", venue.cn0_dbhz, kCn0, false);
  table.real("rician_k_db", venue.rician_k_db, {-100, 200}, kOptional);
  table.real("echo_delay_m", venue.echo_delay_m, {0, 1000}, kOptional);
  table.real("shared_excess_m", venue.shared_excess_m, {0, 1000}, kOptional);
  table.sector("sky_blocked_deg", venue.sky_blocked_deg);
  table.real("walking", venue.walking, kShare, kOptional);
  table.real("barometers", venue.barometers, kShare, kOptional);
  table.flag("reference_pressure", venue.reference_pressure);
  table.real("churn_per_min", venue.churn_per_min, {0, 60}, kOptional);
  table.whole("anchors", venue.anchors, {0, kMaxAnchorsInVenue}, kOptional);
  table.whole("anchors_wrong", venue.anchors_wrong, {0, kMaxAnchorsInVenue}, kOptional);
  visit_enum(table, "anchor_layout", venue.anchor_layout, kAnchorLayoutNames);
  table.table("navigation", [&](Table& navigation) {
    navigation.real("sigma_m", venue.navigation.sigma_m, {0, 1000}, kOptional);
    navigation.real("wrong_m", venue.navigation.wrong_m, {-1e5, 1e5}, kOptional);
    navigation.flag("ionosphere", venue.navigation.ionosphere);
    navigation.real("from_s", venue.navigation.from_s, {0, kMaxDurationS}, kOptional);
  });
}

void visit_event(Table& table, Event& event) {
  table.real("at_s", event.at_s, {0, kMaxDurationS}, kOptional);
  table.real("for_s", event.for_s, {0, 1e6}, kOptional);
  visit_enum(table, "kind", event.kind, kKindNames);
  table.text("venue", event.venue);
  table.real("share", event.share, kShare, kOptional);
  table.text("group", event.group);
  visit_enum(table, "among", event.among, kAmongNames);
  visit_extra_keys(table, event);
  if (event.kind == EventKind::kCarry || event.kind == EventKind::kBadAssist ||
      event.kind == EventKind::kLiar || event.kind == EventKind::kRepeater ||
      event.kind == EventKind::kBadAnchor)
    visit_optional(table, "heading_deg", event.heading_deg, {-360, 720});
}

}  // namespace canopy::world
