#include "daemon/record/recorder.h"

#include <fmt/core.h>

#include <numeric>

#include "daemon/note.h"
#include "daemon/record/take_text.h"
#include "os/file.h"
#include "standalone/worker.h"

namespace canopy::daemon {
namespace {

// A ranging result's arrival is recorded to half of this.
constexpr std::int64_t kTurnNs = 25 * kNsPerMs;
constexpr int kTurnsInBatch = 10;
// Several seconds of samples wait for a stalled disk. Later ones become a gap.
constexpr std::size_t kMostUnwrittenBytes = 48 << 20;
constexpr std::size_t kMostCopiedBytes = 64 << 20;
constexpr double kMostPositionLimitM = 30'000;

bool has_numbers(const hal::Assistance& assistance) {
  return gnss::is_on_earth(assistance.position) && assistance.sample_delay_s <= hal::kMostSampleDelayS &&
         std::isfinite(assistance.time.fraction + assistance.time_limit_s + assistance.position_limit_m);
}

void add_line(std::multimap<LocalNs, std::string>& lines, const standalone::SensorLine& line) {
  lines.emplace(line.at, standalone::sensor_json(line));
}

}  // namespace

std::size_t Recorder::Batch::bytes() const {
  std::size_t sum = readings.size() + outputs.size();
  for (const Frames& run : frames) sum += run.bytes.size();
  return sum;
}

Recorder::Recorder(const Options& options, const std::string& front_end)
    : options_(options),
      front_end_(front_end),
      first_frame_(options.standalone ? 0 : std::max<LocalNs>(front_end_.now(), 0) / kNsPerMs),
      facts_{.solo = options.solo, .guest = options.guest, .coherent = options.coherent, .neighbours = {}},
      take_(options.record, std::llround(options.record_limit_gb * 1e9)) {
  if (!options.standalone) front_end_.limit_sample_delay(options.sample_delay_s);
  thread_ = std::jthread([this](const std::stop_token& stop) {
    try {
      run(stop);
    } catch (const std::exception& error) {
      if (!has_stopped_.exchange(true)) note(fmt::format("the recording has stopped: {}", error.what()));
    }
  });
}

void Recorder::add_outputs(std::string_view lines) {
  const std::lock_guard lock(outputs_mutex_);
  if (!has_stopped_) outputs_ += lines;
}

void Recorder::run(const std::stop_token& stop) {
  for (int turn = 1; !stop.stop_requested() && !has_stopped_; ++turn) {
    standalone::nap(kTurnNs, stop);
    copy_frames();
    copy_readings();
    if (turn % kTurnsInBatch == 0 || stop.stop_requested()) hand_over();
  }
}

void Recorder::copy_frames() {
  const std::int64_t end = front_end_.end_frame();
  const std::size_t frame_bytes = front_end_.samples_per_frame() * sizeof(hal::Sample);
  for (next_frame_ = std::max(next_frame_, end - frontend::kHeldFrames); next_frame_ < end; ++next_frame_) {
    const std::span<const hal::Sample> frame = front_end_.frame(next_frame_);
    if (frame.empty()) continue;
    std::vector<Frames>& runs = batch_.frames;
    const std::int64_t index = next_frame_ - first_frame_;
    if (runs.empty() ||
        runs.back().first + static_cast<std::int64_t>(runs.back().bytes.size() / frame_bytes) != index)
      runs.push_back({index, ""});
    std::string& bytes = runs.back().bytes;
    bytes.append(reinterpret_cast<const char*>(frame.data()), frame_bytes);
    if (front_end_.take_overrun()) bytes.resize(bytes.size() - frame_bytes);
  }
}

void Recorder::note_assistance(const hal::Assistance& assistance, Lines& lines) {
  const LocalNs origin = first_frame_ * kNsPerMs;
  if (!settings_) {
    settings_ = playing_settings(options_, assistance, origin, front_end_.samples_per_frame());
    facts_.sample_delay_s = std::max(assistance.sample_delay_s.value_or(0), 0.0);
    facts_.time_covers_present = assistance.time_covers_present;
  }
  const gnss::Geodetic& place = assistance.position;
  const LocalNs at = std::max<LocalNs>(assistance.at - origin, 0);
  if (gnss::to_ecef(place) != gnss::to_ecef(settings_->position) ||
      assistance.position_limit_m != settings_->position_limit_m) {
    add_line(lines, {at, standalone::RoughPosition{
                             at, place.lat_deg, place.lon_deg, place.height_m,
                             std::clamp(assistance.position_limit_m, 1.0, kMostPositionLimitM)}});
  }
}

// A device that plays the recording has not made this run's requests, so each result must state its own time.
std::optional<hal::RangingResult> Recorder::on_recordings_count(hal::RangingResult result) {
  const std::optional<hal::RangingToken> token = std::exchange(result.token, {});
  if (!result.distance_m && result.sent_is_local && first_frame_ == 0) return result;
  const bool states_time = result.distance_m ? result.sent != 0 : result.sent_is_local;
  if (!states_time && !token) return std::nullopt;
  if (!result.distance_m) result.distance_m = stamps_.distance_m(result);
  result.sent = (states_time ? result.sent : token.value_or(0)) - first_frame_ * kNsPerMs;
  return result.sent > 0 && std::isfinite(*result.distance_m) ? std::optional(result) : std::nullopt;
}

void Recorder::copy_readings() {
  const hal::Readings readings = front_end_.poll();
  const LocalNs origin = first_frame_ * kNsPerMs;
  const LocalNs now = front_end_.now() - origin;
  const LocalNs arrived_at = std::midpoint(std::max(std::exchange(polled_at_, now), now - 2 * kTurnNs), now);
  Lines lines;
  const auto add = [&](const auto& samples) {
    for (auto sample : samples) {
      sample.at -= origin;
      add_line(lines, {sample.at, sample});
    }
  };
  add(readings.motion);
  add(readings.acceleration);
  add(readings.barometer);
  for (const hal::RangingResult& result : readings.ranging) {
    if (const auto kept = on_recordings_count(result)) add_line(lines, {arrived_at, *kept});
  }
  if (readings.assistance && has_numbers(*readings.assistance)) note_assistance(*readings.assistance, lines);
  for (const auto& [at, text] : lines) {
    if (at < std::max<LocalNs>(latest_line_at_ - standalone::kMostDisorderNs, 0)) continue;
    latest_line_at_ = std::max(latest_line_at_, at);
    batch_.readings += text;
  }

  if (readings.neighbours) {
    if (facts_.neighbours.size() < frontend::kMaxNeighbours)
      facts_.neighbours.insert(readings.neighbours->begin(), readings.neighbours->end());
    facts_.neighbours_are_exact = readings.neighbours_are_exact;
  }
  const hal::LinkOffer& offer = front_end_.link().offer;
  const bool has_interface = !options_.multicast.interface.empty();
  facts_.multicast = has_interface || offer.multicast;
  facts_.needs_discovery = has_interface || offer.needs_discovery;
  facts_.air_mbit_s = options_.multicast.air_mbit_s > 0 ? options_.multicast.air_mbit_s : offer.air_mbit_s;
}

void Recorder::hand_over() {
  if (batch_.bytes() + unwritten_bytes_ > kMostUnwrittenBytes) {
    batch_.frames.clear();
    if (batch_.bytes() > kMostUnwrittenBytes / 8) batch_.readings.clear();
    if (settings_ && !std::exchange(has_dropped_, true))
      note("the recording has a gap, since its disk is too slow for the samples");
    return;
  }
  if (!settings_) return;
  {
    const std::lock_guard lock(outputs_mutex_);
    batch_.outputs = std::exchange(outputs_, {});
  }
  if (handed_facts_ != facts_) batch_.facts = handed_facts_ = facts_;
  unwritten_bytes_ += batch_.bytes();
  writer_.run([this, batch = std::exchange(batch_, {}), settings = *settings_] {
    try {
      if (!has_stopped_) write(batch, settings);
    } catch (const std::exception& error) {
      if (!has_stopped_.exchange(true)) note(fmt::format("the recording has stopped: {}", error.what()));
    }
    unwritten_bytes_ -= batch.bytes();
  });
}

// Returns the copy's ending, or none if there is no such file yet.
std::string Recorder::copy_beside(const std::filesystem::path& file, const std::string& ending) {
  std::error_code absent;
  if (!std::filesystem::is_regular_file(file, absent) || !os::has_content(file)) return "";
  take_.replace(ending, os::read_file(file, kMostCopiedBytes));
  return ending;
}

void Recorder::write(const Batch& batch, const standalone::Settings& settings) {
  const bool is_first = !std::exchange(has_begun_, true);
  if (is_first) {
    take_.set_stem(take_stem(options_.id, settings));
    galileo_codes_ = copy_beside(options_.galileo_codes, ".galileo.txt");
  }
  const bool lacked_navigation = navigation_.empty();
  if (lacked_navigation && options_.standalone) {
    const std::filesystem::path& file = options_.standalone->navigation;
    navigation_ = copy_beside(file, file.extension() == ".gz" ? ".rnx.gz" : ".rnx");
  }
  if (batch.facts) take_.replace(".sigmf-meta", take_metadata(settings, *batch.facts));
  take_.append(".sensors.jsonl", batch.readings);
  take_.append(".outputs.jsonl", batch.outputs);
  if (is_first || (lacked_navigation && !navigation_.empty()))
    take_.replace(".toml", take_config(options_, settings, navigation_, galileo_codes_));
  const std::size_t frame_bytes = front_end_.samples_per_frame() * sizeof(hal::Sample);
  for (const Frames& run : batch.frames) take_.write_at(".sigmf-data", run.first * frame_bytes, run.bytes);
  if (is_first && !options_.quiet)
    note("recording to " + take_.path(".toml").string() + " and the files beside it");
}

}  // namespace canopy::daemon
