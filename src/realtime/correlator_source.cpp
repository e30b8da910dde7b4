#include <sys/epoll.h>

#include <map>
#include <mutex>

#include "generator/simulated_correlator.h"
#include "realtime/signal_source.h"

namespace canopy::realtime {
namespace {

constexpr int kTurnMs = 100;

class CorrelatorSource final : public SignalSource {
 public:
  explicit CorrelatorSource(const Stage& stage) : stage_(stage), epoll_(epoll_create1(EPOLL_CLOEXEC)) {
    if (!epoll_) os::fail("epoll_create1");
  }

  void add(std::shared_ptr<Rig> rig) override {
    const DeviceId id = rig->id;
    const auto caller = std::make_shared<Caller>(stage_.world, std::move(rig));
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
      // A call can come at any moment of serve(), and canopyd asks for nothing beyond its own clock.
      caller->correlator.set_now(caller->rig->truth.oscillator().local_ns(stage_.clock.now_s() + 1));
      caller->server.serve(caller->correlator);
      watch(*caller, EPOLL_CTL_MOD);
    }
    return true;
  }

 private:
  struct Caller {
    Caller(const world::World& world, std::shared_ptr<Rig> shared)
        : rig(std::move(shared)), server(*rig->correlator), correlator(world, rig->id) {}

    std::shared_ptr<Rig> rig;
    frontend::CorrelatorServer& server;
    generator::SimulatedCorrelator correlator;
    std::mutex mutex;
  };

  std::shared_ptr<Caller> find(DeviceId id) {
    const std::lock_guard lock(mutex_);
    const auto entry = callers_.find(id);
    return entry == callers_.end() ? nullptr : entry->second;
  }

  // One event wakes one thread, which then has the device to itself.
  void watch(const Caller& caller, int operation) {
    epoll_event event{EPOLLIN | EPOLLONESHOT, {.u32 = caller.rig->id}};
    if (epoll_ctl(epoll_.get(), operation, caller.server.fd(), &event) != 0) os::fail("epoll_ctl");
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
