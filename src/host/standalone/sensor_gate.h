// Admits each live sensor line of this run once, at its own time.
//
// A live line names its boot and its time on CLOCK_BOOTTIME, so the verdict rests on the line alone. Where
// the line stands in its file, who put it there and how often it is read do not matter.
#pragma once

#include <functional>
#include <set>

#include "os/descriptor.h"
#include "standalone/sensor_line.h"

namespace canopy::standalone {

// The machine's present boot.
struct Boot {
  // Throws InputError.
  static Boot present();

  std::string id;
  std::function<std::int64_t()> now_ns = os::boottime_ns;
};

class SensorGate {
 public:
  enum class Verdict : std::uint8_t {
    kAdmitted,
    kSuperseded,  // it has been admitted before, or a later list has, or it is from just before the first
                  // sample
    kOtherBoot,
    kOld,
    kOldExchange,  // the line itself is recent
    kFuture,
  };

  explicit SensorGate(Boot boot) : boot_(std::move(boot)) {}

  // The oscillator reads `now`. Until the first call only lists and positions are admitted.
  void set_time(LocalNs now);
  // Moves the times of a line that it admits to the oscillator, unless it is a list or a position.
  Verdict admit(SensorLine& line);
  // The oscillator's reading at a time on CLOCK_BOOTTIME, as of the last set_time().
  LocalNs local(std::int64_t boottime_ns) const { return boottime_ns - origin_ns_.value_or(0); }
  const Boot& boot() const { return boot_; }

 private:
  Boot boot_;
  std::optional<std::int64_t> origin_ns_;  // when the oscillator read zero
  std::int64_t listed_at_ns_ = 0;
  std::int64_t placed_at_ns_ = 0;
  // Every reading from `horizon_ns_` on that has been admitted: its time, and a hash of its content.
  std::set<std::pair<std::int64_t, std::size_t>> seen_;
  std::int64_t horizon_ns_ = 0;
};

}  // namespace canopy::standalone
