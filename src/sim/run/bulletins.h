// The bulletins of a run's operator. They follow from the seed, as its keys do.
#pragma once

#include <functional>
#include <mutex>

#include "bulletin/venues.h"
#include "world/world.h"

namespace canopy::run {

// One for each copy of each venue, with floors named by their number from 0.
bulletin::Venues venues_of(const world::World& world);

// A surveyed receiver's signed item, and the epoch in which it measured.
struct Statement {
  Epoch epoch = 0;
  Bytes item{};
};
// Gives the newest up to an epoch, or an empty one.
using Statements = std::function<Statement(Epoch)>;

// Any thread may call any method.
class Bulletins {
 public:
  explicit Bulletins(const world::World& world, Statements statements = {})
      : world_(world), statements_(std::move(statements)) {}

  // Whether the device gets them from the operator, and not only from peers.
  bool reach(DeviceId id) const;
  // It changes whenever at() does.
  std::int64_t edition(double time_s) const;
  // The file of signed items that the operator hands out then. Throws InputError if the venues do not fit.
  Bytes at(double time_s) const;

 private:
  Statement statement(double time_s) const;

  const world::World& world_;
  Statements statements_;
  mutable std::mutex mutex_;
  mutable std::optional<std::int64_t> signed_s_;
  mutable Bytes bulletin_;  // of that time
};

}  // namespace canopy::run
