// The device's navigation records, and how its peers' differ from them. Grids carry only a digest of their
// records until two devices find that theirs differ. They then state the range that each slice lies about, so
// that the difference cancels.
#pragma once

#include <memory>

#include "correlation/grid.h"
#include "gnss/navigation.h"

namespace canopy::device {

// What one navigation file predicts in one epoch.
class Predictor {
 public:
  using File = std::shared_ptr<const gnss::NavigationData>;
  Predictor(File file, Epoch epoch);

  // Nothing if one of the grid's satellites has no record.
  std::optional<std::uint16_t> digest(const Grid& grid) const;
  // For each slice, at the grid's reference. Not a number for a satellite that has no record, or is too low.
  std::vector<double> ranges_m(const Grid& grid) const;

 private:
  File file_;
  Epoch epoch_;
  std::array<const gnss::Ephemeris*, gnss::kSatelliteIndices> records_{};
  // Most peers' grids have the same satellites, and so the same digest as the last grid.
  mutable std::vector<gnss::SatelliteId> last_satellites_;
  mutable std::optional<std::uint16_t> last_digest_;
};

class RecordBook {
 public:
  // How long grids go on stating their predictions. It outlasts the turns of a crowd, and a run of losses.
  static constexpr int kMemoryEpochs = 30;

  // A file comes into force with the next epoch, so that a window is read under the records that made it.
  void receive(const gnss::NavigationData& navigation);
  // True if navigation() has changed.
  bool begin(Epoch epoch);
  const gnss::NavigationData& navigation() const { return *file_; }

  // For an own grid of the open epoch, once it has its last slices.
  void state_basis(Grid& grid) const;
  // Sets the record offsets of a peer's grid of the open epoch.
  void compare(Grid& grid);

  void note_request() { asked_epochs_ = kMemoryEpochs; }
  bool needs_predictions() const { return differing_epochs_ > 0; }

 private:
  Predictor::File file_ = std::make_shared<const gnss::NavigationData>();
  Predictor::File next_file_;
  Predictor::File former_file_;
  Predictor present_{file_, 0};
  std::optional<Predictor> former_;  // for a while after a renewal, since peers may still have that file
  // Each counts down.
  int renewed_epochs_ = 0;
  int differing_epochs_ = 0;
  int asked_epochs_ = 0;
};

}  // namespace canopy::device
