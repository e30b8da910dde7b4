// Gives a device the records of its own navigation file, with a bulletin's for as long as that holds.
#pragma once

#include "bulletin/held.h"

namespace canopy::bulletin {

class OrbitSource {
 public:
  using File = std::shared_ptr<const gnss::NavigationData>;

  void set_own(File own) {
    own_ = std::move(own);
    is_own_new_ = true;
  }

  // Call before each epoch. True if in_force() has changed.
  bool renew(const Held& held, Epoch epoch);

  const File& in_force() const { return in_force_; }
  // Whether too few of those records are valid in the open epoch.
  bool are_lacking() const { return are_lacking_; }

 private:
  File own_ = std::make_shared<const gnss::NavigationData>();
  bool is_own_new_ = false;
  File bulletins_;
  File in_force_ = own_;
  Epoch epoch_ = 0;
  bool are_lacking_ = false;
};

}  // namespace canopy::bulletin
