#include "standalone/sensor_gate.h"

#include "base/invariant.h"
#include "os/file.h"

namespace canopy::standalone {
namespace {

// The device has no use for an older reading.
constexpr std::int64_t kOldestNs = 30 * kNsPerSecond;
// A hundred times what a driver writes in that time.
constexpr std::size_t kMostSeen = 1 << 16;
// A driver may round its clock, or date a reading by its schedule.
constexpr std::int64_t kMostLeadNs = 50 * kNsPerMs;

}  // namespace

Boot Boot::present() {
  const std::string text = os::read_file("/proc/sys/kernel/random/boot_id", 4096);
  return {text.substr(0, text.find('\n'))};
}

void SensorGate::set_time(LocalNs now) {
  const std::int64_t present_ns = boot_.now_ns();
  origin_ns_ = present_ns - now;
  horizon_ns_ = std::max(horizon_ns_, present_ns - kOldestNs);
  seen_.erase(seen_.begin(), seen_.lower_bound({horizon_ns_, 0}));
}

SensorGate::Verdict SensorGate::admit(SensorLine& line) {
  if (line.boot_id != boot_.id) return Verdict::kOtherBoot;
  if (line.at > boot_.now_ns() + kMostLeadNs) return Verdict::kFuture;
  // A driver may give its list or its position only on a change, so the latest holds however old it is.
  if (line.is_list() || line.is_position()) {
    std::int64_t& latest_ns = line.is_list() ? listed_at_ns_ : placed_at_ns_;
    if (line.at < latest_ns) return Verdict::kSuperseded;
    latest_ns = line.at;
    return Verdict::kAdmitted;
  }
  if (line.at < horizon_ns_) return Verdict::kOld;
  if (!origin_ns_ || line.at < *origin_ns_) return Verdict::kSuperseded;
  if (!seen_.emplace(line.at, std::hash<std::string>()(sensor_json(line))).second)
    return Verdict::kSuperseded;
  if (seen_.size() > kMostSeen) {
    horizon_ns_ = seen_.begin()->first + 1;
    seen_.erase(seen_.begin(), seen_.lower_bound({horizon_ns_, 0}));
  }

  line.at -= *origin_ns_;
  CANOPY_INVARIANT(line.at >= 0);
  if (auto* motion = std::get_if<hal::MotionSample>(&line.reading)) motion->at = line.at;
  if (auto* felt = std::get_if<hal::AccelerationSample>(&line.reading)) felt->at = line.at;
  if (auto* raw = std::get_if<reckoning::RawReading>(&line.reading)) raw->at = line.at;
  if (auto* height = std::get_if<hal::BarometerSample>(&line.reading)) height->at = line.at;
  if (auto* ranging = std::get_if<hal::RangingResult>(&line.reading);
      ranging != nullptr && ranging->distance_m && ranging->sent != 0) {
    if (ranging->sent <= *origin_ns_)
      return ranging->sent < horizon_ns_ ? Verdict::kOldExchange : Verdict::kSuperseded;
    ranging->sent -= *origin_ns_;
  }
  return Verdict::kAdmitted;
}

}  // namespace canopy::standalone
