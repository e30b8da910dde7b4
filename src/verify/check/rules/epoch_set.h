// A set of epochs, held as runs of consecutive ones: a device's whole run is usually one or two.
#pragma once

#include <optional>

#include "base/types.h"

namespace canopy::check {

struct EpochSet {
  struct Run {
    Epoch first = 0;
    Epoch count = 0;
  };
  std::vector<Run> runs;

  // Epochs are appended in increasing order.
  void append(Epoch epoch) {
    if (runs.empty() || runs.back().first + runs.back().count != epoch) runs.push_back({epoch, 0});
    ++runs.back().count;
  }

  // How many members are below `epoch`, if it is one itself.
  std::optional<std::size_t> rank(Epoch epoch) const {
    Epoch below = 0;
    for (const Run& run : runs) {
      if (epoch >= run.first && epoch < run.first + run.count) return below + epoch - run.first;
      below += run.count;
    }
    return std::nullopt;
  }

  std::size_t size() const {
    std::size_t members = 0;
    for (const Run& run : runs) members += run.count;
    return members;
  }

  template <typename Visit>
  void for_each(Visit visit) const {
    for (const Run& run : runs) {
      for (Epoch epoch = run.first; epoch < run.first + run.count; ++epoch) visit(epoch);
    }
  }
};

}  // namespace canopy::check
