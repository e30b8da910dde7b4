// The SoapySDR driver `file`: plays signed bytes at 2.048 Msps in real time, as an RTL-SDR would hand them
// on.
//
// Its arguments are `path`, `start_ns` (the first sample's time on CLOCK_MONOTONIC), `folder`, and optionally
// `stamps`, `lag_ms` and `bias`. A test steers it by files in that folder: it is gone while `unplugged`
// exists, and overflows by 137.3 ms when `overflow` appears. It appends what it is told to `settings`.
#include <SoapySDR/Formats.h>

#include <SoapySDR/Device.hpp>
#include <SoapySDR/Registry.hpp>
#include <filesystem>
#include <fstream>
#include <iomanip>
#include <thread>

namespace {

namespace fs = std::filesystem;
using Clock = std::chrono::steady_clock;

constexpr double kRateHz = 2'048'000;
constexpr std::int64_t kOverflowSamples = 281'190;

SoapySDR::ArgInfo named(const std::string& key, SoapySDR::ArgInfo::Type type) {
  SoapySDR::ArgInfo info;
  info.key = key;
  info.type = type;
  return info;
}

class FileRadio final : public SoapySDR::Device {
 public:
  explicit FileRadio(SoapySDR::Kwargs arguments)
      : folder_(arguments["folder"]),
        file_(arguments["path"], std::ios::binary),
        start_(std::chrono::nanoseconds(std::stoll(arguments["start_ns"]))),
        lag_(std::stoll("0" + arguments["lag_ms"])),
        has_stamps_(arguments.contains("stamps")),
        bias_key_(arguments["bias"]) {}

  SoapySDR::RangeList getSampleRateRange(int /*direction*/, size_t /*channel*/) const override {
    return {{225'001, 300'000}, {900'001, 3'200'000}};
  }
  void setSampleRate(int /*direction*/, size_t /*channel*/, double hz) override { note("rate", hz); }
  double getSampleRate(int /*direction*/, size_t /*channel*/) const override { return kRateHz; }
  using Device::getFrequency;
  using Device::setFrequency;
  void setFrequency(int /*direction*/, size_t /*channel*/, double hz,
                    const SoapySDR::Kwargs& /*more*/) override {
    note("frequency", frequency_hz_ = hz);
  }
  double getFrequency(int /*direction*/, size_t /*channel*/) const override { return frequency_hz_; }
  using Device::getGainRange;
  using Device::setGain;
  SoapySDR::Range getGainRange(int /*direction*/, size_t /*channel*/) const override { return {0, 49.6}; }
  void setGain(int /*direction*/, size_t /*channel*/, double db) override { note("gain", db); }
  bool hasGainMode(int /*direction*/, size_t /*channel*/) const override { return true; }
  void setGainMode(int /*direction*/, size_t /*channel*/, bool on) override { note("automatic", on); }
  using Device::getSettingInfo;
  using Device::writeSetting;
  SoapySDR::ArgInfoList getSettingInfo() const override {
    return {named("digital_agc", SoapySDR::ArgInfo::BOOL), named(bias_key_, SoapySDR::ArgInfo::BOOL)};
  }
  void writeSetting(const std::string& key, const std::string& value) override { note(key, value); }

  bool hasHardwareTime(const std::string& /*what*/) const override { return has_stamps_; }
  long long getHardwareTime(const std::string& /*what*/) const override {
    return (Clock::now() - start_).count();
  }

  std::string getNativeStreamFormat(int /*direction*/, size_t /*channel*/,
                                    double& full_scale) const override {
    full_scale = 128;
    return SOAPY_SDR_CS8;
  }
  SoapySDR::ArgInfoList getStreamArgsInfo(int /*direction*/, size_t /*channel*/) const override {
    return {named("bufflen", SoapySDR::ArgInfo::INT)};
  }
  SoapySDR::Stream* setupStream(int /*direction*/, const std::string& format,
                                const std::vector<size_t>& /*channels*/,
                                const SoapySDR::Kwargs& arguments) override {
    if (format != SOAPY_SDR_CS8) throw std::runtime_error("only CS8");
    if (arguments.contains("bufflen")) buffer_samples_ = std::stoll(arguments.at("bufflen")) / 2;
    return reinterpret_cast<SoapySDR::Stream*>(this);
  }
  size_t getStreamMTU(SoapySDR::Stream* /*stream*/) const override { return buffer_samples_; }
  int activateStream(SoapySDR::Stream* /*stream*/, int /*flags*/, long long /*time_ns*/,
                     size_t /*count*/) override {
    next_ = static_cast<std::int64_t>(std::chrono::duration<double>(Clock::now() - start_).count() * kRateHz);
    return 0;
  }

  int readStream(SoapySDR::Stream* /*stream*/, void* const* buffers, size_t /*count*/, int& flags,
                 long long& time_ns, long /*timeout_us*/) override {
    if (fs::exists(folder_ / "unplugged")) return SOAPY_SDR_STREAM_ERROR;
    if (fs::remove(folder_ / "overflow")) {
      next_ += kOverflowSamples;
      return SOAPY_SDR_OVERFLOW;
    }
    if (!file_.seekg(2 * next_).read(static_cast<char*>(buffers[0]), 2 * buffer_samples_))
      return SOAPY_SDR_STREAM_ERROR;
    flags = has_stamps_ ? SOAPY_SDR_HAS_TIME : 0;
    time_ns = time_of(next_).count();
    next_ += buffer_samples_;
    std::this_thread::sleep_until(start_ + time_of(next_) + lag_);
    return static_cast<int>(buffer_samples_);
  }

 private:
  static std::chrono::nanoseconds time_of(std::int64_t sample) {
    return std::chrono::nanoseconds(sample * 15625 / 32);
  }

  template <typename T>
  void note(const std::string& name, const T& value) const {
    std::ofstream(folder_ / "settings", std::ios::app)
        << std::setprecision(12) << name << '=' << value << '\n';
  }

  fs::path folder_;
  std::ifstream file_;
  Clock::time_point start_;
  std::chrono::milliseconds lag_;
  bool has_stamps_;
  std::string bias_key_;
  double frequency_hz_ = 0;
  std::int64_t buffer_samples_ = 131'072;
  std::int64_t next_ = 0;
};

SoapySDR::KwargsList find(const SoapySDR::Kwargs& arguments) {
  if (!arguments.contains("folder") || fs::exists(fs::path(arguments.at("folder")) / "unplugged")) return {};
  return {arguments};
}

SoapySDR::Device* make(const SoapySDR::Kwargs& arguments) { return new FileRadio(arguments); }

const SoapySDR::Registry kRegistry("file", find, make, SOAPY_SDR_ABI_VERSION);

}  // namespace
