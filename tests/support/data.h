// Recordings and orbits from elsewhere, which the repository does not hold.
#pragma once

#include <gtest/gtest.h>

#include <cstdlib>
#include <filesystem>

namespace canopy::testing {

inline std::filesystem::path outside_data(const std::filesystem::path& name) {
  const char* folder = std::getenv("CANOPY_DATA");
  return (folder != nullptr ? folder : CANOPY_SOURCE_DIR "/../shared/data") / name;
}

// Its tests are skipped where the data is absent.
class NeedsOutsideData : public ::testing::Test {
 protected:
  void SetUp() override {
    if (!std::filesystem::exists(outside_data("nav"))) {
      GTEST_SKIP() << "no data in " << outside_data("") << ": set CANOPY_DATA";
    }
  }
};

}  // namespace canopy::testing
