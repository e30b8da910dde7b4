// The hardware's end of the interface to canopyd: one block of shared memory. No call waits for canopyd or
// enters the kernel, and canopyd may die, restart or pause at any time. Samples may be fed from one thread
// and everything else from another.
#pragma once

#include <filesystem>

#include "frontend/neighbour.h"
#include "hal/hardware.h"
#include "hal/samples.h"
#include "os/descriptor.h"

namespace canopy::frontend {

struct Layout;

// canopyd sees a frame only once its oscillator has passed it, so a feeder may write this far ahead.
inline constexpr int kMaxFramesAhead = 200;

// Timestamps that count from 1970 or 1980 are too large for the device. They become a count that wraps every
// 18 years, which gives the same distance. Feeder::push does this.
hal::RangingResult with_short_counts(hal::RangingResult result);

struct RangingRequest {
  DeviceId peer = 0;
  LocalNs at = 0;               // when canopyd asked
  hal::RangingToken token = 0;  // for the result to carry
};

class Feeder {
 public:
  // In anonymous memory. Pages that are never written, such as those of unused samples, cost nothing.
  explicit Feeder(int samples_per_frame);
  // In a file, best on a tmpfs. It replaces any file of that name.
  Feeder(int samples_per_frame, const std::filesystem::path& file);
  // canopyd exits when it sees that its feeder has closed, or that another has replaced its file.
  ~Feeder();

  // For canopyd's --frontend. Set the clock before canopyd starts.
  const std::string& path() const { return path_; }

  // The oscillator reads `local` at `monotonic_ns` (os::monotonic_ns), and runs `rate_ppm` fast. canopyd
  // extrapolates, so once a second is plenty, and at once after a jump.
  void set_clock(std::int64_t monotonic_ns, LocalNs local, double rate_ppm = 0);

  // Fill the span, then commit. Frames increase; those left out are gaps.
  std::span<hal::Sample> begin_frame(std::int64_t index);
  void commit_frame(std::int64_t index);
  // Says that the frames before `end` that were not committed are lost.
  void skip_to(std::int64_t end);
  // Says that the next frame's number is this much higher, to make up for frames that were lost some time ago
  // and only now missed. Those since then had too low a number, and canopyd may have set its clock by them.
  void note_skip(std::int64_t frames);
  // Says that this many frames may have been lost, though the numbers have not been moved on. It holds until
  // the next call, which comes after note_skip() if they were.
  void set_overdue(std::int64_t frames);
  // The frames that canopyd last said it does not need. A front end may sleep through them to save power, if
  // it asks again every 0.1 s. Those that it leaves out with sleep_through() do not count as lost.
  hal::SleepPlan sleep_plan();
  void sleep_through(std::int64_t index);

  // The latest of each is kept, so a restarted canopyd has them at once.
  void set_navigation(const gnss::NavigationData& navigation);  // at most kMaxEphemerides
  void set_assistance(const hal::Assistance& assistance);       // also at once after any jump of the clock
  // The first kMaxNeighbours. `is_exact` if no other device can come into reach.
  void set_neighbours(std::span<const Neighbour> neighbours, bool is_exact = false);
  void set_link(const RadioLink& link);

  // These may be pushed early: canopyd sees each once its oscillator reads `at`, or `arrives`.
  void push(const hal::MotionSample& sample);
  void push(const hal::AccelerationSample& sample);
  void push(const hal::BarometerSample& sample);
  void push(const hal::RangingResult& result, LocalNs arrives);

  // The requests since the last call. The limit of 8 a second is the feeder's to enforce.
  std::vector<RangingRequest> take_ranging_requests();
  // The multicast groups that canopyd has joined, if they have changed since the last call.
  std::optional<std::vector<hal::GroupId>> take_groups();
  // Where the latest canopyd receives datagrams, as it would say in its beacon. Port 0 until one has started.
  os::UdpAddress daemon_address() const;

 private:
  Feeder(int samples_per_frame, os::Descriptor file, std::string path);

  os::Descriptor file_;
  os::SharedMapping mapping_;
  Layout& layout_;
  std::string path_;
  int samples_per_frame_;
  std::uint64_t requests_taken_ = 0;
  std::uint64_t groups_seen_ = 0;
  std::uint64_t sleep_plan_seen_ = 0;
  hal::SleepPlan sleep_plan_;
};

}  // namespace canopy::frontend
