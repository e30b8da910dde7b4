// Takes each of the device's grids through the log. Only a grid that comes out may be published or used.
#pragma once

#include "correlation/grid.h"
#include "hal/grid_log.h"
#include "link/message.h"

namespace canopy::device {

class GridWriter {
 public:
  explicit GridWriter(hal::GridLog& log) : log_(log) {}

  // Logs the grid and returns true, unless its epoch has been used. `oldest` is the first epoch that an
  // earlier run of this device cannot have used, whatever has become of its disk.
  bool submit(const hal::GridRecord& record, Epoch oldest, LocalNs now);
  // Logs a grid whose epoch is only a guess, which leaves that epoch unused.
  void submit_provisional(hal::GridRecord record, LocalNs now);
  // The epoch's grid, once it is durable.
  std::optional<link::SharedGrid> durable(Epoch epoch, LocalNs now);
  bool pending(Epoch epoch);

  // How long the log has lately taken, at worst.
  double lag_s() const { return lag_s_; }

 private:
  struct Entry {
    link::SharedGrid grid;
    hal::GridLog::Ticket ticket;
    LocalNs submitted;
    bool timed = false;
  };

  void append(const hal::GridRecord& record, LocalNs now);

  hal::GridLog& log_;
  std::optional<Epoch> last_used_;
  std::optional<Entry> last_;
  double lag_s_ = 0;
};

}  // namespace canopy::device
