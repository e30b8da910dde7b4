#include "daemon/host.h"

#include <sodium.h>

#include "daemon/key_file.h"
#include "daemon/publisher.h"
#include "daemon/stream_correlator.h"
#include "daemon/udp_network.h"
#include "device/device.h"
#include "frontend/remote_correlator.h"
#include "store/folder_disk.h"
#include "store/threaded_log.h"

namespace canopy::daemon {
namespace {

// The longest sleep, so that a jump of the oscillator or a closed front end is noticed.
constexpr std::int64_t kMaxSleepNs = 250 * kNsPerMs;

device::Settings settings_of(const Options& options) {
  device::Settings settings;
  settings.id = options.id;
  settings.key = random_key();
  if (!options.key.empty()) settings.key = read_key_file(options.key);
  ::randombytes_buf(&settings.entropy, sizeof settings.entropy);
  settings.solo = options.solo;
  settings.audit = !options.audit.empty();
  settings.coherent = options.coherent;
  return settings;
}

std::unique_ptr<hal::Correlator> open_correlator(const Options& options, frontend::Receiver& front_end) {
  if (options.correlator.empty()) return std::make_unique<StreamCorrelator>(front_end);
  return std::make_unique<frontend::RemoteCorrelator>(os::Endpoint(options.correlator), front_end);
}

class Host {
 public:
  explicit Host(const Options& options);
  void run();

 private:
  os::Descriptor stop_signals_ = stop_signals();
  Poller poller_;
  Bell log_settled_;
  device::Settings settings_;
  store::FolderDisk disk_;  // its lock comes before anything that another daemon could notice
  store::ThreadedLog log_;
  frontend::Receiver front_end_;
  std::unique_ptr<hal::Correlator> correlator_;
  UdpNetwork network_;
  Publisher publisher_;
  device::Device device_;
  bool stopping_ = false;
  bool step_now_ = false;
};

Host::Host(const Options& options)
    : settings_(settings_of(options)),
      disk_(options.data, store::FolderDisk::Access::kWrite),
      log_(disk_, options.id, [this] { log_settled_.ring(); }),
      front_end_(options.frontend),
      correlator_(open_correlator(options, front_end_)),
      network_(os::parse_udp_address(options.udp), [this](DeviceId id) { return front_end_.address_of(id); }),
      publisher_(options, front_end_, poller_),
      device_(settings_, {front_end_, *correlator_, network_, log_, publisher_}) {
  front_end_.announce(network_.address());
  poller_.watch(stop_signals_.get(), [this] { stopping_ = true; });
  poller_.watch(log_settled_.fd(), [this] {
    log_settled_.silence();
    step_now_ = true;
  });
}

void Host::run() {
  while (!stopping_ && !front_end_.closed()) {
    const LocalNs next = device_.step();
    network_.flush();
    publisher_.flush();
    const std::int64_t wake_ns =
        std::min(front_end_.host_time_ns(next) + 1, os::monotonic_ns() + kMaxSleepNs);
    do {
      poller_.wait_until(wake_ns);
    } while (!stopping_ && !std::exchange(step_now_, false) && os::monotonic_ns() < wake_ns);
  }
}

}  // namespace

void run_device(const Options& options) { std::make_unique<Host>(options)->run(); }

}  // namespace canopy::daemon
