// One SoapySDR device, from when it is opened and tuned to L1 until it is closed.
#pragma once

#include <SoapySDR/Device.hpp>
#include <memory>

#include "standalone/radio.h"

namespace canopy::radio {

class TunedDevice {
 public:
  // Throws InputError.
  explicit TunedDevice(const standalone::RadioSettings& settings);
  TunedDevice(const TunedDevice&) = delete;
  TunedDevice& operator=(const TunedDevice&) = delete;
  ~TunedDevice();

  // As the device has taken the settings, which may be rounded.
  const recording::Format& format() const { return format_; }
  // The samples that it gathers before it hands any on.
  std::size_t buffer_samples() const { return buffer_samples_; }

  struct Read {
    int count = 0;                        // of samples, or a SOAPY_SDR error
    std::optional<std::int64_t> time_ns;  // of the first, on the device's clock
  };
  // Starts the stream if need be. `buffer` holds buffer_samples().
  Read read(Bytes& buffer, long timeout_us);
  // Until the next read().
  void stop();
  std::optional<std::int64_t> clock_ns() const;

 private:
  struct Unmake {
    void operator()(SoapySDR::Device* device) const;
  };

  std::unique_ptr<SoapySDR::Device, Unmake> device_;
  SoapySDR::Stream* stream_ = nullptr;
  bool is_streaming_ = false;
  recording::Format format_;
  std::size_t buffer_samples_ = 0;
};

}  // namespace canopy::radio
