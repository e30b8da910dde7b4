// What a device can ask of the host that shares its cores among programs.
#pragma once

namespace canopy::hal {

class Scheduler {
 public:
  virtual ~Scheduler() = default;
  // Lets all else that wants this core go first. It returns at once if there is nothing.
  virtual void give_way() = 0;
};

}  // namespace canopy::hal
