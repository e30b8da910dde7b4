// Hands the device's outputs to its clients.
#pragma once

#include "daemon/options.h"
#include "daemon/ports/broadcaster.h"
#include "daemon/ports/nmea_port.h"
#include "daemon/ports/poller.h"
#include "daemon/status.h"
#include "frontend/receiver.h"
#include "hal/output.h"

namespace canopy::daemon {

class Publisher final : public hal::OutputSink {
 public:
  // `nmea` may be null. Throws InputError.
  Publisher(const Options& options, frontend::Receiver& clock, Poller& poller, NmeaPort* nmea);

  void emit(const hal::Output& output, LocalNs due) override;
  void keep_alignment(Epoch epoch, ByteView alignment) override;
  // Call after each step. A run of `missed` waits for it, so that it goes out in one piece.
  void flush();

  void set_unlisted_leap_seconds(int seconds) { unlisted_leap_seconds_ = seconds; }
  // Fills in the latest output and the counts of clients.
  void describe(Status& status) const;

 private:
  struct HeldFix {
    hal::Output output;
    LocalNs due = 0;
  };

  std::string json_line(hal::Output output, std::optional<std::int64_t> deadline_ns = {}) const;
  void release();
  void publish_in_time(const hal::Output& output, LocalNs due);
  void publish(const hal::Output& output, LocalNs due);

  frontend::Receiver& clock_;
  hal::Reason clock_went_back_;
  Broadcaster json_port_;
  std::string missed_lines_;
  NmeaPort* nmea_;
  int unlisted_leap_seconds_ = 0;
  std::optional<LastOutput> last_;
  std::int64_t last_at_ns_ = 0;
  std::filesystem::path audit_;
  bool audit_failing_ = false;
  std::optional<HeldFix> held_;  // until its alignment is written
};

}  // namespace canopy::daemon
