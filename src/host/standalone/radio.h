// A radio that canopyd reads by itself.
#pragma once

#include "recording/description.h"

namespace canopy::standalone {

struct RadioSettings {
  std::string name;  // as SoapySDR takes it
  std::optional<double> rate_hz{};
  double if_hz = 0;
  std::optional<double> gain_db{};
  // Powers an active antenna, which gains 20 dB or more. It is off because it can damage an antenna that
  // shorts its cable. Turn it on for any GNSS patch that takes its power so. See journal/system/radio.md.
  bool bias_tee = false;
};

class Radio {
 public:
  struct Block {
    std::int64_t lost = 0;  // samples, just before these
    ByteView bytes{};       // valid until the next call
  };

  virtual ~Radio() = default;

  // A signed format, in which zero bytes are silence.
  virtual const recording::Format& format() const = 0;
  // The most by which the newest sample of a prompt block lags the antenna.
  virtual double delay_s() const = 0;
  // Returns within a fraction of a second, with or without samples. A radio that has gone loses them all.
  virtual Block read() = 0;
};

}  // namespace canopy::standalone
