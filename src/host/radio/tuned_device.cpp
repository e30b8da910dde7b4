#include "radio/tuned_device.h"

#include <SoapySDR/Errors.h>
#include <SoapySDR/Formats.h>
#include <fmt/format.h>

#include <SoapySDR/Modules.hpp>
#include <SoapySDR/Registry.hpp>
#include <utility>

#include "gnss/signal.h"

namespace canopy::radio {
namespace {

constexpr int kRx = SOAPY_SDR_RX;
constexpr std::size_t kChannel = 0;

// A bare word is a driver's name. Without a driver, SoapySDR would ask them all, and some search the network.
SoapySDR::Kwargs arguments_of(const std::string& name) {
  SoapySDR::Kwargs arguments =
      SoapySDR::KwargsFromString(name.find('=') == std::string::npos ? "driver=" + name : name);
  SoapySDR::loadModules();
  std::vector<std::string> drivers;
  for (const auto& [driver, find] : SoapySDR::Registry::listFindFunctions()) {
    if (driver != "null") drivers.push_back(driver);
  }
  if (!arguments.contains("driver") || std::ranges::count(drivers, arguments["driver"]) == 0) {
    throw InputError(fmt::format(
        "it must name an installed SoapySDR driver, as in rtlsdr or driver=rtlsdr,serial=1. Installed: {}",
        drivers.empty() ? "none. Debian's are soapysdr-module-*" : fmt::to_string(fmt::join(drivers, ", "))));
  }
  return arguments;
}

// The core's own rates need no resampling. Failing those, the lowest that is enough costs the least.
double best_rate_hz(const SoapySDR::RangeList& ranges) {
  const auto lowest_from = [&](double least_hz) {
    double lowest_hz = INFINITY;
    for (const SoapySDR::Range& range : ranges) {
      if (range.maximum() >= least_hz) lowest_hz = std::min(lowest_hz, std::max(range.minimum(), least_hz));
    }
    return lowest_hz;
  };
  constexpr double kMostWorthHz = 6.2e6;
  const double wide_hz = lowest_from(hal::width_hz(hal::Band::kWide));
  const double rate_hz = wide_hz <= kMostWorthHz ? wide_hz : lowest_from(hal::width_hz(hal::Band::kNarrow));
  return std::isfinite(rate_hz) ? rate_hz : recording::kLeastRateHz;
}

void set_gain(SoapySDR::Device& device, std::optional<double> gain_db) {
  // Most radios clip near the top of their range behind an active antenna.
  constexpr double kUsualShare = 0.6;
  const SoapySDR::Range range = device.getGainRange(kRx, kChannel);
  if (gain_db && !(*gain_db >= range.minimum() && *gain_db <= range.maximum()))
    throw InputError(fmt::format("--radio-gain-db must be from {} to {}", range.minimum(), range.maximum()));
  const bool has_automatic = device.hasGainMode(kRx, kChannel);
  if (has_automatic) device.setGainMode(kRx, kChannel, !gain_db);
  if (gain_db || !has_automatic)
    device.setGain(kRx, kChannel, gain_db.value_or(std::lerp(range.minimum(), range.maximum(), kUsualShare)));
}

// Each driver has its own name for it. One that can power both ports has `rx` in the receiver's.
void set_bias_tee(SoapySDR::Device& device, bool on) {
  std::optional<std::string> chosen;
  for (const SoapySDR::ArgInfo& setting : device.getSettingInfo()) {
    if (setting.type == SoapySDR::ArgInfo::BOOL && setting.key.starts_with("bias") &&
        (!chosen || setting.key.ends_with("rx")))
      chosen = setting.key;
  }
  if (on && !chosen)
    throw InputError("its driver has no bias tee. Leave out --bias-tee, and power the antenna");
  if (chosen) device.writeSetting(*chosen, on ? "true" : "false");
}

// An RTL-SDR's buffers last 64 ms by default, which would hold up each answer. These last 8 ms, and half a
// second of them can wait.
SoapySDR::Kwargs stream_arguments(const SoapySDR::Device& device) {
  const SoapySDR::ArgInfoList known = device.getStreamArgsInfo(kRx, kChannel);
  if (std::ranges::count(known, "bufflen", &SoapySDR::ArgInfo::key) == 0) return {};
  return {{"bufflen", "32768"}, {"buffers", "64"}};
}

}  // namespace

void TunedDevice::Unmake::operator()(SoapySDR::Device* device) const {
  try {
    SoapySDR::Device::unmake(device);
  } catch (const std::exception&) {  // NOLINT(bugprone-empty-catch): an unplugged device has nothing to lose
  }
}

TunedDevice::TunedDevice(const standalone::RadioSettings& settings) try {
  const SoapySDR::Kwargs arguments = arguments_of(settings.name);
  if (SoapySDR::Device::enumerate(arguments).empty())
    throw InputError("no such device is plugged in, or this user may not open it");
  device_.reset(SoapySDR::Device::make(arguments));
  SoapySDR::Device& device = *device_;
  device.setSampleRate(kRx, kChannel,
                       settings.rate_hz.value_or(best_rate_hz(device.getSampleRateRange(kRx, kChannel))));
  device.setFrequency(kRx, kChannel, gnss::kCarrierHz - settings.if_hz);
  format_.rate_hz = device.getSampleRate(kRx, kChannel);
  format_.if_hz = gnss::kCarrierHz - device.getFrequency(kRx, kChannel);
  if (!(format_.rate_hz >= recording::kLeastRateHz && format_.rate_hz <= recording::kMostRateHz))
    throw InputError(
        fmt::format("it runs at {:.0f} samples a second, and 2 to 100 million are needed", format_.rate_hz));
  if (!(format_.band_hz() >= 0.9 * gnss::kChipRateHz))
    throw InputError(fmt::format("it is tuned to {:.0f} Hz, where L1 is not in its band",
                                 gnss::kCarrierHz - format_.if_hz));
  set_gain(device, settings.gain_db);
  set_bias_tee(device, settings.bias_tee);

  double full_scale = 0;
  std::string type = device.getNativeStreamFormat(kRx, kChannel, full_scale);
  if (type != SOAPY_SDR_CS8 && type != SOAPY_SDR_CS16) type = SOAPY_SDR_CF32;
  format_.type = recording::parse_sample_type(type == SOAPY_SDR_CS8    ? "ci8"
                                              : type == SOAPY_SDR_CS16 ? "ci16"
                                                                       : "cf32");
  stream_ = device.setupStream(kRx, type, {kChannel}, stream_arguments(device));
  buffer_samples_ = device.getStreamMTU(stream_);
} catch (const std::exception& error) {
  throw InputError(fmt::format("--radio {}: {}", settings.name, error.what()));
}

TunedDevice::~TunedDevice() {
  try {
    stop();
    device_->closeStream(stream_);
  } catch (const std::exception&) {  // NOLINT(bugprone-empty-catch): as in Unmake
  }
}

TunedDevice::Read TunedDevice::read(Bytes& buffer, long timeout_us) try {
  if (!is_streaming_ && device_->activateStream(stream_) != 0) return {SOAPY_SDR_STREAM_ERROR, {}};
  is_streaming_ = true;
  const std::array<void*, 1> channels{buffer.data()};
  int flags = 0;
  long long time_ns = 0;
  const int count =
      device_->readStream(stream_, channels.data(), buffer_samples_, flags, time_ns, timeout_us);
  return {count, (flags & SOAPY_SDR_HAS_TIME) != 0 ? std::optional<std::int64_t>(time_ns) : std::nullopt};
} catch (const std::exception&) {
  return {SOAPY_SDR_STREAM_ERROR, {}};
}

void TunedDevice::stop() {
  if (std::exchange(is_streaming_, false)) device_->deactivateStream(stream_);
}

std::optional<std::int64_t> TunedDevice::clock_ns() const {
  return device_->hasHardwareTime() ? std::optional<std::int64_t>(device_->getHardwareTime()) : std::nullopt;
}

}  // namespace canopy::radio
