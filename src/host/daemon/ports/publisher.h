// Hands the device's outputs to its clients.
#pragma once

#include "daemon/fleet/whereabouts.h"
#include "daemon/options.h"
#include "daemon/ports/broadcaster.h"
#include "daemon/ports/nmea_port.h"
#include "daemon/ports/poller.h"
#include "daemon/status.h"
#include "daemon/synchronised_clock.h"
#include "frontend/receiver.h"
#include "hal/output.h"

namespace canopy::daemon {

class Publisher final : public hal::OutputSink {
 public:
  // Gets whole lines inside this process, and must check their deadlines itself.
  using Reader = std::function<void(std::string_view)>;

  // `nmea` may be null. Throws InputError.
  Publisher(const Options& options, frontend::Receiver& clock, Poller& poller, NmeaPort* nmea,
            Reader reader = {});

  void emit(const hal::Output& output, LocalNs due) override;
  void keep_alignment(Epoch epoch, ByteView alignment) override;
  // Call after each step. A run of `missed` waits for it, so that it goes out in one piece.
  void flush();

  bool has_published() const { return last_.has_value(); }
  // Only to the readers of the port that have asked for such lines.
  void say_starting(std::string_view line);

  // For its leap seconds. It may be null.
  void set_navigation(std::shared_ptr<const gnss::NavigationData> navigation) {
    navigation_ = std::move(navigation);
  }
  // The present GPS second, counted on from the latest output.
  std::optional<Epoch> present_epoch() const;
  // Fills in the latest output, and the counts of outputs and of clients.
  void describe(Status& status) const;
  const std::optional<LastPlace>& last_place() const { return last_place_; }

 private:
  using Deadline = frontend::Deadline;

  struct HeldFix {
    hal::Output output;
    Deadline deadline;
  };

  std::string json_line(hal::Output output, std::optional<Deadline> deadline = {}) const;
  void release();
  void publish_in_time(const hal::Output& output, const Deadline& deadline);
  void fill_gap_before(const hal::Output& output, const Deadline& deadline);
  void publish(const hal::Output& output, const Deadline& deadline);

  frontend::Receiver& clock_;
  SynchronisedClock wall_clock_;
  hal::Reason clock_went_back_;
  std::optional<Broadcaster> json_port_;  // a device inside another program has none
  Reader reader_;
  std::string missed_lines_;
  NmeaPort* nmea_;
  std::shared_ptr<const gnss::NavigationData> navigation_;
  std::optional<LastOutput> last_;
  std::optional<LastPlace> last_place_;
  hal::Reason why_withheld_ = hal::Reason::kNone;  // the latest output, if its deadline could not be placed
  std::int64_t last_at_ns_ = 0;                    // on os::boottime_ns
  std::int64_t last_due_ns_ = 0;                   // likewise
  std::uint64_t fixes_ = 0;
  std::uint64_t no_fixes_ = 0;
  std::uint64_t missed_ = 0;
  std::filesystem::path audit_;
  bool audit_failing_ = false;
  std::optional<HeldFix> held_;  // until its alignment is written
};

}  // namespace canopy::daemon
