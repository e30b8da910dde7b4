#include <sys/epoll.h>

#include <map>
#include <mutex>

#include "generator/correlator/simulated_correlator.h"
#include "realtime/sources/signal_source.h"

namespace canopy::realtime {
namespace {

constexpr int kTurnMs = 100;
// canopyd knows its oscillator's reading only to about a millisecond.
constexpr double kClockSlackS = 0.002;

// One device's correlator, on the real clock.
struct Caller final : hal::Correlator {
  Caller(const Stage& stage, std::shared_ptr<Rig> shared)
      : clock(stage.clock), rig(std::move(shared)), drawn(stage.world, rig->id) {}

  hal::Capabilities capabilities() const override { return drawn.capabilities(); }
  std::int64_t end_sample() override { return at_present().end_sample(); }
  void correlate(std::span<const hal::Replica> replicas, std::span<hal::BlockGrid> grids) override {
    at_present().correlate(replicas, grids);
  }
  void correlate_shifts(std::span<const hal::Replica> pilots, int shifts,
                        std::span<std::complex<float>> prompts, std::span<float> fills) override {
    at_present().correlate_shifts(pilots, shifts, prompts, fills);
  }
  void scan(std::span<const hal::Replica> replicas, hal::LagProfile& sum) override {
    at_present().scan(replicas, sum);
  }
  void scan_shifts(std::span<const hal::Replica> pilots, std::span<hal::LagProfile> sums) override {
    at_present().scan_shifts(pilots, sums);
  }
  hal::Correlator& at_present() {
    drawn.set_now(rig->truth.oscillator().local_ns(clock.now_s() + kClockSlackS));
    return drawn;
  }

  const Clock& clock;
  std::shared_ptr<Rig> rig;
  generator::SimulatedCorrelator drawn;
  std::mutex mutex;
};

class CorrelatorSource final : public SignalSource {
 public:
  explicit CorrelatorSource(const Stage& stage) : stage_(stage), epoll_(epoll_create1(EPOLL_CLOEXEC)) {
    if (!epoll_) os::fail("epoll_create1");
  }

  void add(std::shared_ptr<Rig> rig) override {
    const DeviceId id = rig->id;
    const auto caller = std::make_shared<Caller>(stage_, std::move(rig));
    const double now_s = stage_.clock.now_s();
    const std::lock_guard lock(mutex_);
    std::erase_if(callers_, [&](const auto& entry) { return entry.second->rig->leave_s < now_s; });
    callers_[id] = caller;
    watch(*caller, EPOLL_CTL_ADD);
  }

  bool turn() override {
    epoll_event event{};
    if (epoll_wait(epoll_.get(), &event, 1, kTurnMs) != 1) return true;
    if (const std::shared_ptr<Caller> caller = find(event.data.u32)) {
      const std::lock_guard lock(caller->mutex);
      caller->rig->correlator->serve(*caller);
      watch(*caller, EPOLL_CTL_MOD);
    }
    return true;
  }

 private:
  std::shared_ptr<Caller> find(DeviceId id) {
    const std::lock_guard lock(mutex_);
    const auto entry = callers_.find(id);
    return entry == callers_.end() ? nullptr : entry->second;
  }

  // One event wakes one thread, which then has the device to itself.
  void watch(const Caller& caller, int operation) {
    epoll_event event{EPOLLIN | EPOLLONESHOT, {.u32 = caller.rig->id}};
    if (epoll_ctl(epoll_.get(), operation, caller.rig->correlator->fd(), &event) != 0) os::fail("epoll_ctl");
  }

  const Stage& stage_;
  os::Descriptor epoll_;
  std::mutex mutex_;
  std::map<DeviceId, std::shared_ptr<Caller>> callers_;
};

}  // namespace

std::unique_ptr<SignalSource> make_correlator_source(const Stage& stage) {
  return std::make_unique<CorrelatorSource>(stage);
}

}  // namespace canopy::realtime
