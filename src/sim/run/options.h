// The choices that apply to a run in real time and in virtual time alike.
#pragma once

#include <cstdint>
#include <functional>

#include "base/types.h"

namespace canopy::run {

enum class Signal { kSamples, kCorrelator };

struct Options {
  // Correlator outputs save making and correlating samples, which take some milliseconds each for a
  // device-second. They are off because they are a model that bypasses the device's correlator. Use them for
  // runs of many fixes. See journal/testing/signal-modes.md.
  Signal signal = Signal::kSamples;
  // Gains nothing: it takes the links away. Turn it on for the baseline. See
  // journal/position/fusion-limit-results.md.
  bool solo = false;
  // Lets the checker judge each claim and each grid's timing, and so find faults that a wide bound hides. It
  // is off because it writes over 10 KB a fix. Its CPU was not measured. Turn it on whenever a run is to find
  // faults. See journal/testing/checking-claims.md.
  bool audit = false;
  bool coherent = true;
  // In real time, venues that never hear each other begin their seconds at different instants, so that their
  // daemons do not all rush for one deadline, and a machine carries more of them: 355 on 8 cores had 70 to
  // 91% good fixes, against 37 to 47%. It is off because it is a gain of the runner, which would flatter a
  // measurement of the daemon. Turn it on to fit a metro on fewer machines. See
  // journal/system/runner-placement.md.
  bool stagger = false;
  // In virtual time, about so many devices share each core of machines with two, and computing takes time. It
  // shows what load costs at a fraction of a real run's CPU. It is off because its costs are a model. Turn it
  // on to try a change of the timetable or of shedding. See journal/system/levelling-off.md.
  double devices_per_core = 0;
  // `covered` follows world::covered_by_twin_rule, which has shown four wrong fixes outside the envelope. It
  // is off because it judges more than is promised. Turn it on for regression scenarios. See
  // journal/position/own-signal-latch.md.
  bool twin_rule = false;
  // For tests in virtual time: a device's samples reach it only in whole buffers of this length, and it is
  // told that they may lag the antenna by this much.
  std::int64_t buffer_ns = 1;
  double sample_delay_s = 0;
  // For such tests too: from this time on, device 1's ranging radio counts this far ahead of its samples.
  double stamps_ahead_from_s = 0;
  std::int64_t stamps_ahead_ns = 0;
  // It gains as much again after each such period, if that is not zero.
  std::int64_t stamps_ahead_every_ns = 0;
  // And if this is not zero, the counts of all ranging radios have this period.
  std::int64_t stamps_wrap_ns = 0;
  // And what goes on the air in place of each datagram, as from another release. `to` is 0 for a multicast.
  std::function<Bytes(DeviceId from, DeviceId to, ByteView datagram)> rewrite_datagram{};
};

// The last window's output is due 250 ms after the scenario ends.
inline constexpr double kOverrunS = 0.4;

}  // namespace canopy::run
