#include "pool/trial.h"

#include <fmt/core.h>

#include <algorithm>

#include "gnss/left_out.h"
#include "gnss/rinex.h"
#include "os/file.h"
#include "pool/survey.h"
#include "pool/takes.h"
#include "recording/sigmf.h"
#include "toml_text/keys.h"
#include "toml_text/parse.h"

namespace canopy::pool {
namespace {

namespace fs = std::filesystem;
using toml_text::Keys;

constexpr std::size_t kMaxFileBytes = 1 << 20;
// Further apart than this, one of the start times has the wrong day or zone.
constexpr double kMostStartsApartS = 3000;

// What the top of the file says for all receivers, and each may say again for itself.
struct Shared {
  standalone::Settings settings;
  recording::FormatOptions format;
  std::optional<gnss::Geodetic> position;
};

Shared read_shared(Keys& keys, Shared shared) {
  for (const standalone::NumberSetting& setting : standalone::kNumberSettings) {
    double& value = shared.settings.*setting.member;
    value = keys.number(setting.key, setting.least, setting.most).value_or(value);
  }
  recording::FormatOptions& format = shared.format;
  if (const std::string type = keys.text("format"); !type.empty()) format.type = type;
  if (const auto rate_hz = keys.number("rate", 0, recording::kMostRateHz)) format.rate_hz = rate_hz;
  if (const auto if_hz = keys.number("if", -gnss::kCarrierHz, gnss::kCarrierHz)) format.if_hz = if_hz;
  if (const auto bytes = keys.integer("header_bytes", 0, std::int64_t{1} << 40)) format.header_bytes = *bytes;
  format.invert_q = keys.flag("invert_q").value_or(format.invert_q);
  if (const auto position = keys.place("position")) shared.position = position;
  return shared;
}

gnss::Geodetic moved(const gnss::Geodetic& origin, const Vec3& offset_m) {
  return gnss::to_geodetic(gnss::to_ecef(origin) + gnss::enu_from_ecef(origin).transpose() * offset_m);
}

// `trial.position` is filled in from the first recording that has one.
Receiver read_receiver(Keys& keys, Shared& trial, DeviceId place_in_file, const recording::Warn& warn) {
  const Shared own = read_shared(keys, trial);
  Receiver receiver;
  receiver.id = static_cast<DeviceId>(
      keys.integer("id", 1, std::numeric_limits<DeviceId>::max()).value_or(place_in_file));
  standalone::Settings& settings = receiver.settings = own.settings;
  const fs::path samples = keys.path("samples");
  const std::optional<gnss::GpsTime> time = keys.utc("time");
  settings.sensors = keys.path("sensors");
  receiver.offset_m = keys.offset("offset_m");
  receiver.up_m = keys.number("up_m", -1000, 1000);
  if (receiver.offset_m && receiver.up_m) keys.refuse("up_m", "is already in `offset_m`");
  if (receiver.offset_m) receiver.up_m = receiver.offset_m->z();
  if (keys.is_text("truth")) {
    receiver.true_track = read_track(keys.path("truth"));
  } else {
    receiver.true_place = keys.place("truth");
  }
  keys.finish();

  if (samples.empty()) keys.refuse("samples", "is required: the receiver's recording");
  try {
    settings.samples = recording::describe(samples, own.format, warn);
  } catch (const InputError& error) {
    keys.refuse("samples",
                fmt::format("cannot be used: {}. Here an option is a key without its dashes", error.what()));
  }
  if (!fs::is_regular_file(settings.samples.data))
    keys.refuse("samples", "must be a file: " + settings.samples.data.string());
  if (const fs::path metadata = recording::sigmf_sibling(settings.samples.data, "meta"); fs::exists(metadata))
    receiver.live = standalone::read_live_facts(metadata);
  // A device that has had no sensors has recorded an empty file.
  if (receiver.live && fs::exists(settings.sensors) && !os::has_content(settings.sensors))
    settings.sensors.clear();
  if (time) settings.samples.start = time;
  if (!settings.samples.start) keys.refuse("time", "is required: the UTC of the recording's first sample");
  if (!trial.position) trial.position = settings.samples.position;
  const std::optional<gnss::Geodetic> position = own.position ? own.position : trial.position;
  if (!position) keys.refuse("position", "is required: a rough [latitude, longitude, height]");
  settings.position = *position;
  return receiver;
}

void check_against_earlier(const Keys& keys, const Receiver& receiver, std::span<const Receiver> earlier) {
  for (const Receiver& other : earlier) {
    if (other.id == receiver.id)
      keys.refuse("id", fmt::format("{} is taken by an earlier receiver", other.id));
    if (fs::equivalent(other.settings.samples.data, receiver.settings.samples.data)) {
      keys.refuse("samples",
                  fmt::format("is receiver {}'s too, and its noise would be summed twice", other.id));
    }
    if (other.has_truth() != receiver.has_truth())
      keys.refuse("truth", "must be known for every receiver, or for none");
    if (const double apart_s = receiver.start() - other.start(); std::abs(apart_s) > kMostStartsApartS) {
      keys.refuse("time",
                  fmt::format("is {:.0f} s from receiver {}'s: check its date and zone", apart_s, other.id));
    }
  }
}

// A measured distance goes before one from the offsets.
void add_offsets(Trial& trial) {
  for (const Receiver& a : trial.receivers) {
    if (a.offset_m) trial.site.offsets_m[a.id] = *a.offset_m;
    for (const Receiver& b : trial.receivers) {
      if (a.id < b.id && a.offset_m && b.offset_m)
        trial.distances.add(a.id, b.id, (*a.offset_m - *b.offset_m).norm());
    }
  }
}

Trial read_keys(Keys& keys, const recording::Warn& warn) {
  Trial trial;
  Shared shared = read_shared(keys, {});
  const fs::path navigation = keys.path("navigation");
  const fs::path distances = keys.path("distances");
  const fs::path galileo_codes = keys.path("galileo_codes");
  const std::vector<std::string> systems = keys.texts("systems");
  const std::optional<gnss::Geodetic> origin = keys.place("true_origin");
  trial.site.limit_m = keys.number("offset_limit_m", 0, 1000).value_or(trial.site.limit_m);
  trial.site.heading_limit_deg =
      keys.number("heading_limit_deg", 0, 180).value_or(trial.site.heading_limit_deg);
  std::vector<Keys> tables = keys.tables("receiver");
  keys.finish();
  if (navigation.empty()) keys.refuse("navigation", "is required: a RINEX navigation file");
  if (tables.empty() || tables.size() > kMaxReceivers)
    keys.refuse("receiver", fmt::format("must stand from 1 to {} times", kMaxReceivers));

  for (Keys& table : tables) {
    Receiver receiver = read_receiver(table, shared, static_cast<DeviceId>(trial.receivers.size() + 1), warn);
    if (origin && !receiver.has_truth()) {
      if (!receiver.offset_m)
        table.refuse("truth", "is required without `offset_m`, since the trial has a `true_origin`");
      receiver.true_place = moved(*origin, *receiver.offset_m);
      receiver.truth_is_surveyed = true;
    }
    check_against_earlier(table, receiver, trial.receivers);
    trial.receivers.push_back(std::move(receiver));
  }
  const Receiver& first = trial.receivers.front();
  trial.origin_height_m =
      shared.position ? shared.position->height_m : first.settings.position.height_m - first.up_m.value_or(0);
  if (!distances.empty()) trial.distances = read_distances(distances, trial.receivers);
  add_offsets(trial);
  trial.systems = standalone::choose_systems(systems, galileo_codes, "`galileo_codes`", warn);
  trial.navigation = trial.systems.keep_used(gnss::read_navigation(navigation));
  if (const std::string left_out = gnss::describe_left_out(trial.navigation, trial.receivers.front().start());
      !left_out.empty())
    warn(left_out);
  trial.navigation = gnss::vetted(trial.navigation);
  for (Receiver& receiver : trial.receivers) {
    receiver.unlisted_leap_seconds = gnss::unlisted_leap_seconds(trial.navigation, receiver.start());
    gnss::require_coverage(trial.navigation, receiver.start(), navigation, trial.systems.used);
    if (tables.size() > 1 && receiver.settings.sensors.empty() && !trial.distances.includes(receiver.id)) {
      warn(fmt::format("receiver {} has no `offset_m`, distance or `sensors`, so it cannot pool",
                       receiver.id));
    }
  }
  return trial;
}

}  // namespace

bool Trial::is_replay() const {
  return distances.empty() && std::ranges::all_of(receivers, [](const Receiver& receiver) {
           return receiver.live && !receiver.up_m;
         });
}

Trial read_trial(const fs::path& file, const recording::Warn& warn) {
  std::error_code shown_by_read;
  toml::table table = fs::is_directory(file, shown_by_read)
                          ? trial_of_takes(file, warn)
                          : toml_text::parse(os::read_file(file, kMaxFileBytes), file.string());
  fill_from_takes(table, file.parent_path());
  Keys keys(table, file);
  Trial trial = read_keys(keys, warn);
  trial.name = (file.has_filename() ? file : file.parent_path()).stem();
  return trial;
}

}  // namespace canopy::pool
