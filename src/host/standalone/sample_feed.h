// Moves samples from a file or a pipe into the front end, and keeps the oscillator in step with them.
#pragma once

#include <stop_token>

#include "recording/reader.h"
#include "standalone/arrival_clock.h"
#include "standalone/oscillator.h"
#include "standalone/settings.h"

namespace canopy::standalone {

struct SampleFeed {
  // Plays at the speed of real time, from the first sample at `origin_ns` (os::monotonic_ns), which may be
  // past. Returns once the last epoch's deadline has passed.
  void play(std::int64_t origin_ns, const std::stop_token& stop);
  // Takes samples as they come. Their end is an error.
  void follow(const std::stop_token& stop);
  // The same from Settings::radio, which never ends.
  void listen(const std::stop_token& stop) const;
  // For a guest: counts from `origin_ns` on the host's crystal, without what a time service adds to it.
  void keep_time(std::int64_t origin_ns, const std::stop_token& stop);
  // Takes the next live frame, which has arrived whole at this time. It is empty if the front end is silent.
  void take(std::span<const hal::Sample> frame, std::int64_t monotonic_ns, std::int64_t slewed_ns);

  const Settings& settings;
  const Warn& warn;
  frontend::Feeder& feeder;
  Oscillator& oscillator;
  std::atomic<std::uint64_t>& slipped_ms;  // as ArrivalClock counts them
  ArrivalClock arrivals{};
  std::int64_t next_frame = 0;
};

// Live samples that come in pieces of any size, on the caller's thread.
class PushedSamples {
 public:
  explicit PushedSamples(SampleFeed feed);

  // Throws InputError if they are no numbers, or come faster than real time.
  void push(ByteView bytes);
  // Counts samples that the radio has lost. Each frame that lacks any is a gap.
  void skip(std::int64_t samples);

 private:
  void take(ByteView bytes, bool are_lost);

  SampleFeed feed_;
  recording::Reader reader_;
  std::vector<hal::Sample> frame_;
  Bytes begun_;  // of a frame that the last piece ended in
  bool is_begun_lost_ = false;
};

}  // namespace canopy::standalone
