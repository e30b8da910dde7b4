// A whole host for the device core. A file of samples stands in for the radio, and there are no peers.
//
//   printf '[[venue]]\nname = "window"\ndevices = 1\ncn0_dbhz = [33, 38]\n' > window.toml
//   canopy generate window.toml --out sky --seconds 20 --rate 2048000
//   embed sky.sigmf-data sky.rnx 2024-03-01T08:00:00Z 47.6 -122.34 log
#include <device/device.h>
#include <dsp/sample_correlator.h>
#include <gnss/rinex.h>
#include <store/folder_disk.h>
#include <store/threaded_log.h>

#include <cmath>
#include <cstdio>
#include <fstream>
#include <random>
#include <semaphore>

namespace {

using namespace canopy;

// The radio and its oscillator: signed bytes of I and Q at 2.048 Msps. A real one fills the ring by itself.
class Radio final : public hal::SampleSource {
 public:
  explicit Radio(const char* path) : file_(path, std::ios::binary) {
    if (!file_) throw InputError(std::string("cannot read ") + path);
  }

  LocalNs now() const { return now_; }
  // Where firmware would sleep. False at the end of the file.
  bool run_until(LocalNs time) {
    for (now_ = time; end_frame_ < time / kNsPerMs; ++end_frame_) {
      Frame& frame = ring_[end_frame_ % kHeldFrames];
      if (!file_.read(reinterpret_cast<char*>(frame.data()), sizeof frame)) return false;
    }
    return true;
  }

  int samples_per_frame() const override { return hal::kSamplesPerMs; }
  std::int64_t end_frame() override { return end_frame_; }
  std::span<const hal::Sample> frame(std::int64_t index) override {
    if (index < 0 || index >= end_frame_ || index < end_frame_ - kHeldFrames) return {};
    return ring_[index % kHeldFrames];
  }

 private:
  using Frame = std::array<hal::Sample, hal::kSamplesPerMs>;
  static constexpr std::int64_t kHeldFrames = 400;

  std::ifstream file_;
  std::vector<Frame> ring_ = std::vector<Frame>(kHeldFrames);
  std::int64_t end_frame_ = 0;
  LocalNs now_ = 0;
};

// Assistance once a second. A board with sensors adds its neighbours, ranging, motion and height in poll().
class Board final : public hal::Hardware {
 public:
  Board(const Radio& radio, gnss::NavigationData navigation, gnss::GpsTime start, gnss::Geodetic place)
      : radio_(radio),
        navigation_(std::make_shared<const gnss::NavigationData>(std::move(navigation))),
        start_(start),
        place_(place) {}

  LocalNs now() override { return radio_.now(); }
  void request_ranging(DeviceId /*peer*/, hal::RangingToken /*token*/) override {}
  hal::Readings poll() override {
    hal::Readings readings;
    readings.navigation = std::exchange(navigation_, nullptr);
    if (now() < next_assistance_) return readings;
    next_assistance_ = now() + kNsPerSecond;
    readings.assistance = hal::Assistance{.at = now(),
                                          .time = start_ + static_cast<double>(now()) / kNsPerSecond,
                                          .time_limit_s = 0.2,
                                          .position = place_,
                                          .position_limit_m = 1000,
                                          .frequency_ppm = 0,
                                          .frequency_limit_ppm = 2,
                                          .link_kbit_s = 300,
                                          .sample_delay_s = 0};
    return readings;
  }

 private:
  const Radio& radio_;
  std::shared_ptr<const gnss::NavigationData> navigation_;  // until it has been handed over
  gnss::GpsTime start_;
  gnss::Geodetic place_;
  LocalNs next_assistance_ = 0;
};

// To pool, pass these datagrams to and from the short-range radio, and give the settings a key.
class NoPeers final : public hal::Network {
 public:
  void send(DeviceId /*to*/, ByteView /*datagram*/) override {}
  void flush() override {}
  ByteView receive() override { return {}; }
};

class Printer final : public hal::OutputSink {
 public:
  explicit Printer(const Radio& radio) : radio_(radio) {}

  void keep_alignment(Epoch /*epoch*/, ByteView /*alignment*/) override {}
  void emit(const hal::Output& output, LocalNs due) override {
    const hal::Fix& fix = output.fix;
    if (output.status != hal::Status::kFix) {
      std::printf("no position: %s\n", output.reason.c_str());
    } else if (radio_.now() <= due) {
      std::printf("%.6f %.6f, within %.0f m\n", fix.position.lat_deg, fix.position.lon_deg,
                  std::ceil(fix.bound_h_m));
    }
  }

 private:
  const Radio& radio_;
};

}  // namespace

int main(int argc, char** argv) try {
  if (argc != 7) throw InputError("usage: embed SAMPLES NAVIGATION UTC LATITUDE LONGITUDE LOG_FOLDER");
  std::random_device random;
  device::Settings settings;
  settings.id = 1;
  settings.entropy = std::uint64_t{random()} << 32 | random();
  settings.solo = true;

  Radio radio(argv[1]);
  Board board(radio, gnss::read_navigation(argv[2]), gnss::parse_utc(argv[3]),
              {std::stod(argv[4]), std::stod(argv[5]), 0});
  dsp::SampleCorrelator correlator(radio);
  NoPeers network;
  std::counting_semaphore<> log_settled(0);
  store::FolderDisk disk(argv[6], store::FolderDisk::Access::kWrite);
  store::ThreadedLog log(disk, settings.id, [&] { log_settled.release(); });
  Printer printer(radio);
  device::Device device(settings, {board, correlator, network, log, printer});

  // Step at the time that the device asks for, and whenever the log has settled. Here the radio's time stands
  // still while the disk works.
  for (LocalNs next = 0; radio.run_until(next);) {
    next = device.step();
    const bool busy = log.busy();
    if (busy) log_settled.acquire();
    if (busy || log_settled.try_acquire()) next = radio.now();
  }
  return 0;
} catch (const std::exception& error) {
  std::fprintf(stderr, "embed: %s\n", error.what());
  return 1;
}
