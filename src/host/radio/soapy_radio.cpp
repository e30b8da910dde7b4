#include "radio/soapy_radio.h"

#include <SoapySDR/Errors.h>
#include <fmt/core.h>

#include <thread>
#include <utility>

#include "hal/hardware.h"
#include "os/descriptor.h"
#include "radio/tuned_device.h"

namespace canopy::radio {
namespace {

constexpr long kTimeoutUs = 100'000;
// Some drivers only time out when their device is pulled.
constexpr std::int64_t kLongestSilenceNs = 2 * kNsPerSecond;
constexpr std::int64_t kReopenNs = kNsPerSecond;
constexpr std::int64_t kMeasuredNs = 200 * kNsPerMs;
// For what no driver shows: the device's own queue, and the bus.
constexpr double kHiddenDelayS = 0.01;

class SoapyRadio final : public standalone::Radio {
 public:
  SoapyRadio(standalone::RadioSettings settings, recording::Warn warn)
      : settings_(std::move(settings)), warn_(std::move(warn)) {
    format_ = device_.emplace(settings_).format();
    settings_.rate_hz = format_.rate_hz;
    delay_s_ = measure_delay_s();
    if (delay_s_ > hal::kMostSampleDelayS) {
      throw InputError(fmt::format("--radio {}: its samples come {:.2f} s late, and at most {} s will do",
                                   settings_.name, delay_s_, hal::kMostSampleDelayS));
    }
  }

  const recording::Format& format() const override { return format_; }
  double delay_s() const override { return delay_s_; }

  Block read() override {
    if (!counted_to_ns_) counted_to_ns_ = os::monotonic_ns();
    if (!device_) return await_return();
    const TunedDevice::Read read = read_device();
    if (read.count > 0) return block_of(read);
    has_overflowed_ |= read.count == SOAPY_SDR_OVERFLOW || read.count == SOAPY_SDR_CORRUPTION;
    const bool is_silent = os::monotonic_ns() - *counted_to_ns_ > kLongestSilenceNs;
    if (read.count == SOAPY_SDR_STREAM_ERROR || (is_silent && read.count != SOAPY_SDR_OVERFLOW)) {
      warn_(fmt::format("--radio {} gives no samples. It is opened again as soon as it is back",
                        settings_.name));
      device_.reset();
    }
    return {};
  }

 private:
  double seconds_of(std::int64_t samples) const { return static_cast<double>(samples) / format_.rate_hz; }
  std::int64_t samples_in(std::int64_t ns) const {
    return std::llround(static_cast<double>(ns) * 1e-9 * format_.rate_hz);
  }
  std::size_t bytes_of(std::size_t samples) const { return samples * format_.type.bits_per_sample() / 8; }

  TunedDevice::Read read_device() {
    buffer_.resize(bytes_of(device_->buffer_samples()));
    return device_->read(buffer_, kTimeoutUs);
  }

  // A driver may hold one whole buffer back. A device with a clock also shows what waits beyond that.
  double measure_delay_s() {
    std::optional<double> least_lag_s;
    std::optional<std::int64_t> first_ns;
    for (const std::int64_t began_ns = os::monotonic_ns();
         os::monotonic_ns() < (first_ns ? *first_ns + kMeasuredNs : began_ns + kLongestSilenceNs);) {
      const TunedDevice::Read read = read_device();
      if (read.count == SOAPY_SDR_STREAM_ERROR) break;
      if (read.count <= 0) continue;
      if (!first_ns) first_ns = os::monotonic_ns();
      const std::optional<std::int64_t> now_ns = device_->clock_ns();
      if (!now_ns || !read.time_ns) continue;
      const double lag_s = static_cast<double>(*now_ns - *read.time_ns) * 1e-9 - seconds_of(read.count);
      least_lag_s = std::min(least_lag_s.value_or(lag_s), lag_s);
    }
    device_->stop();
    if (!first_ns) throw InputError(fmt::format("--radio {} opens, but gives no samples", settings_.name));
    return seconds_of(static_cast<std::int64_t>(device_->buffer_samples())) +
           std::max(least_lag_s.value_or(0), 0.0) + kHiddenDelayS;
  }

  Block block_of(const TunedDevice::Read& read) {
    const std::int64_t now_ns = os::monotonic_ns();
    Block block{0, ByteView(buffer_).first(bytes_of(read.count))};
    if (std::exchange(has_returned_, false)) {
      block.lost = std::max<std::int64_t>(samples_in(now_ns - *counted_to_ns_) - read.count, 0);
    } else if (read.time_ns && next_time_ns_) {
      block.lost = lost_by_stamps(*read.time_ns, read.count, now_ns);
    }
    // Without stamps the size of a loss is unknown. One sample marks it, and the later arrivals then show it.
    if (std::exchange(has_overflowed_, false)) block.lost = std::max<std::int64_t>(block.lost, 1);
    if (!first_ns_) first_ns_ = now_ns;
    counted_ += block.lost + read.count;
    counted_to_ns_ = now_ns;
    next_time_ns_ = read.time_ns;
    if (next_time_ns_) *next_time_ns_ += std::llround(seconds_of(read.count) * 1e9);
    return block;
  }

  // A stamp that would put the count ahead of real time is a step of the device's clock, and no loss.
  std::int64_t lost_by_stamps(std::int64_t time_ns, int count, std::int64_t now_ns) const {
    constexpr double kMostRateError = 2e-4;
    constexpr std::int64_t kMostFirstBacklogNs = 500 * kNsPerMs;
    const std::int64_t lost = samples_in(time_ns - *next_time_ns_);
    const double most =
        static_cast<double>(samples_in(now_ns - *first_ns_ + kMostFirstBacklogNs)) * (1 + kMostRateError);
    return lost > 0 && static_cast<double>(counted_ + lost + count) <= most ? lost : 0;
  }

  // The count goes on by the host's clock, so the first samples after a return are about in their place.
  Block await_return() {
    if (os::monotonic_ns() >= next_try_ns_) reopen();
    if (!device_) std::this_thread::sleep_for(std::chrono::microseconds(kTimeoutUs));
    const std::int64_t now_ns = os::monotonic_ns();
    const std::int64_t lost = samples_in(now_ns - *std::exchange(counted_to_ns_, now_ns));
    if (!first_ns_) first_ns_ = now_ns;
    counted_ += lost;
    return {lost};
  }

  void reopen() {
    next_try_ns_ = os::monotonic_ns() + kReopenNs;
    try {
      const recording::Format& now = device_.emplace(settings_).format();
      if (now.type != format_.type || now.rate_hz != format_.rate_hz || now.if_hz != format_.if_hz)
        throw InputError(
            fmt::format("--radio {} is back with another format. Restart the daemon", settings_.name));
      warn_(fmt::format("--radio {} is back", settings_.name));
      has_returned_ = true;
      complaint_.clear();
    } catch (const InputError& error) {
      device_.reset();
      if (std::exchange(complaint_, error.what()) != error.what()) warn_(complaint_);
    }
  }

  standalone::RadioSettings settings_;
  recording::Warn warn_;
  std::optional<TunedDevice> device_;  // nothing while it is gone
  recording::Format format_;
  double delay_s_ = 0;
  Bytes buffer_;

  std::int64_t counted_ = 0;  // samples given or lost, from the first block until these instants of the host
  std::optional<std::int64_t> first_ns_;
  std::optional<std::int64_t> counted_to_ns_;
  std::optional<std::int64_t> next_time_ns_;  // the stamp that the next block should have
  bool has_overflowed_ = false;
  bool has_returned_ = false;
  std::int64_t next_try_ns_ = 0;
  std::string complaint_;  // the last one about opening it
};

}  // namespace

std::unique_ptr<standalone::Radio> open_radio(const standalone::RadioSettings& settings,
                                              recording::Warn warn) {
  return std::make_unique<SoapyRadio>(settings, std::move(warn));
}

}  // namespace canopy::radio
