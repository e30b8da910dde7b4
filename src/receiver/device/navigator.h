// What a device does in one epoch, without the clock that says when: look, slice, fuse, and steer.
#pragma once

#include "correlation/pilot_integration.h"
#include "correlation/power_history.h"
#include "device/device.h"
#include "device/duty_cycle.h"
#include "steering/steering.h"

namespace canopy::device {

class Navigator {
 public:
  Navigator(const Settings& settings, relative_nav::Neighbourhood& neighbourhood);

  void add_readings(const hal::Readings& readings);
  bool assisted() const { return assisted_; }
  const Tracker& tracker() const { return steering_.tracker(); }
  std::size_t neighbours() const { return neighbours_; }
  // Any message from a peer.
  void hear(const link::Received& received) { monitor_.hear(received); }
  // What the monitor must remember across a restart.
  Bytes state() const { return monitor_.state(); }
  void restore(ByteView state) { monitor_.restore(state); }
  void hear_greeting() { monitor_.hear_greeting(); }
  // Whether the open epoch's grid holds enough signal to make this device a witness.
  bool is_witness() const { return own_ && Monitor::is_witness(own_->grid); }
  std::uint64_t grids_gated() const { return grids_gated_; }

  // Opens an epoch whose signal is taken up to `to_s` of its window. Zero takes none, and leaves only peers'
  // grids.
  void begin(Epoch epoch, double to_s, const hal::Capabilities& capabilities);
  void advance(hal::Correlator& correlator);
  // For the open epoch, and for the next in case that one opens late.
  hal::SleepPlan sleep_plan() const;

  struct Slices {
    std::optional<hal::GridRecord> grid;
    Bytes shortlist;
  };
  Slices slice();

  struct Answer {
    hal::Output output;
    Bytes alignment;
  };
  // `own_is_durable` says whether a fix may name the device's own grid. The neighbour list is late if a
  // device that is not in it has just been heard.
  Answer answer(const Inbox& inbox, bool own_is_durable, const link::Sample& sample);
  // The work after the answer, which has no deadline.
  void close(const Inbox& inbox);

 private:
  FusionInput input() const;
  void choose_grids(const Inbox& inbox, bool own_is_durable);
  void update_monitor(const Reference& clock, const Inbox& inbox, const link::Sample& sample);
  hal::Reason objection(const Fusion& fusion);

  Settings settings_;
  relative_nav::Neighbourhood& neighbourhood_;
  hal::Capabilities capabilities_;
  bool assisted_ = false;
  std::optional<double> height_m_;
  std::size_t neighbours_ = 0;
  std::uint64_t grids_gated_ = 0;
  Steering steering_;
  PowerHistory levels_;
  PilotIntegrator pilots_;
  Monitor monitor_;
  DutyCycle duty_cycle_;

  // Of the open epoch.
  Epoch epoch_ = 0;
  double to_s_ = 0;
  Gap gap_;
  LocalNs instant_ = 0;
  std::optional<Window> window_;
  std::optional<NamedGrid> own_;
  std::vector<const NamedGrid*> grids_;
  bool provisional_ = false;  // grids_ holds provisional grids, which steer but give no fix
  Fusion fusion_;
};

}  // namespace canopy::device
