// The choices that apply to a run in real time and in virtual time alike.
#pragma once

namespace canopy::run {

enum class Signal { kSamples, kCorrelator };

struct Options {
  Signal signal = Signal::kSamples;
  bool solo = false;
  bool audit = false;
  bool coherent = true;
  bool twin_rule = false;  // `covered` follows world::covered_by_twin_rule
};

// The last window's output is due 250 ms after the scenario ends.
inline constexpr double kOverrunS = 0.4;

}  // namespace canopy::run
